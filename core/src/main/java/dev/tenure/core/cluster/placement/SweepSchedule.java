package dev.tenure.core.cluster.placement;

import dev.tenure.core.model.IncarnationId;
import java.util.Set;

/**
 * Decides how many of a node's socket groups are probed in each interval. A sweep probes each once.
 *
 * <p>Invariant: {@link #advance} starts a sweep only while another node is filling, or this one has
 * an excess. Sweeps that move nothing become rarer, as for a node that no load balancer lists yet.
 *
 * <p>Thread: the log's loop.
 */
final class SweepSchedule {
  private static final int INTERVALS_PER_SWEEP = 10;
  private static final int MIN_PROBES_PER_INTERVAL = 20;

  /** A filling node gets about as many objects an interval as one node probes. */
  private static final int MAX_PROBES_PER_INTERVAL = 200;

  private static final int MAX_PAUSE_INTERVALS = 16;
  private static final double ROUNDING_ERROR = 1e-9;

  /** The groups whose keys are from {@code start} to below {@code end}. Keys are below 1. */
  record Slice(double start, double end) {}

  private Set<IncarnationId> knownUnevenNodes = Set.of();
  private double nextKey;
  private double remainingShare;
  private long departedTotalAtStart;
  private int pauseLength;
  private int pausedCount;

  /** Returns the groups to probe in the next interval. {@code pace} is at most 1. */
  Slice advance(Set<IncarnationId> unevenNodes, int groupCount, long departedTotal, double pace) {
    boolean hasNewNode = !knownUnevenNodes.containsAll(unevenNodes);
    knownUnevenNodes = unevenNodes;
    boolean isProductive = hasNewNode || departedTotal > departedTotalAtStart;
    if (hasNewNode
        || (!isSweeping()
            && !unevenNodes.isEmpty()
            && (isProductive || ++pausedCount > pauseLength))) {
      startSweep();
      departedTotalAtStart = departedTotal;
      pauseLength = isProductive ? 1 : Math.min(2 * pauseLength + 1, MAX_PAUSE_INTERVALS);
      pausedCount = 0;
    }
    return takeSlice(groupCount, pace);
  }

  void startSweep() {
    remainingShare = 1;
  }

  boolean isSweeping() {
    return remainingShare >= ROUNDING_ERROR;
  }

  /** Continues the current sweep, if any, over {@code groupCount} groups. */
  Slice takeSlice(int groupCount, double pace) {
    int probeCount =
        Math.clamp(
            Math.ceilDiv(groupCount, INTERVALS_PER_SWEEP),
            MIN_PROBES_PER_INTERVAL,
            MAX_PROBES_PER_INTERVAL);
    double share = Math.clamp(remainingShare, 0, pace * probeCount / Math.max(1, groupCount));
    var slice = new Slice(nextKey, Math.min(1, nextKey + share));
    remainingShare -= slice.end() - slice.start();
    nextKey = slice.end() % 1;
    return slice;
  }
}
