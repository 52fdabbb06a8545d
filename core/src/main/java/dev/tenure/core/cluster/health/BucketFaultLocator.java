package dev.tenure.core.cluster.health;

import static dev.tenure.core.bucket.BucketAvailability.SMALL_BODY_BYTES;

import dev.tenure.core.bucket.BucketAvailability;
import dev.tenure.core.bucket.BucketAvailability.Kind;
import dev.tenure.core.bucket.BucketAvailability.Stall;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.health.BucketProbe.Result;
import dev.tenure.core.model.Peer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a fault of this node's access to the bucket from one of the bucket. While a {@link Stall}
 * lasts, it probes that kind of request, and asks its peers to probe all kinds. An idle peer would
 * otherwise prove nothing, and an idle node not its own repair.
 *
 * <p>Invariants: any answer to a request of the stalled kind and size, real or not, discards the
 * evidence against this node. A node that is stalled itself does not probe for its peers. Thread:
 * the log's loop.
 */
final class BucketFaultLocator {
  private static final int INTERVAL_TICKS = 10;
  private static final int LARGE_INTERVAL_TICKS = 100;

  /** The age at which a stall is reported, and the interval of its first probes. */
  private static final int STALL_TICKS = 3;

  /**
   * For this long, probes overlap, so that requests which hang by chance cannot prolong a stall.
   */
  private static final int YOUNG_STALL_TICKS = 25;

  /** A store's timeouts bound the duration of a probe, but may be long. */
  private static final int MAX_RUNNING_PROBE_COUNT = 8;

  private static final int REQUIRED_PEER_PASS_COUNT = 2;
  private static final int MIN_LEAD_TICKS = 15;
  private static final int MAX_LEAD_TICKS = 100;
  private static final int BODY_BYTES_PER_LEAD_TICK = 512 << 10;

  /** A peer's progress during one stall of this node. */
  private static final class PeerProgress {
    final long initialPassedCount;
    long passCount;
    long firstPassTick;

    PeerProgress(long initialPassedCount) {
      this.initialPassedCount = initialPassedCount;
    }
  }

  private static final class TrackedStall {
    final Stall stall;
    final Map<Peer, PeerProgress> peers = new HashMap<>();
    long ageTicks;
    long lastProbeAge;
    long nextProbeAge;

    TrackedStall(Stall stall) {
      this.stall = stall;
      // Under load, the next real answer ends most stalls.
      nextProbeAge = isLarge() ? 0 : STALL_TICKS - 1;
    }

    void shortenInterval() {
      if (!isLarge()) {
        nextProbeAge = Math.min(nextProbeAge, lastProbeAge + INTERVAL_TICKS);
      }
    }

    /** It stays below the lead that the peers need, so an idle node sees its repair in time. */
    long getIntervalTicks(boolean hasWithdrawn) {
      if (hasWithdrawn) {
        return INTERVAL_TICKS;
      } else if (isLarge()) {
        return LARGE_INTERVAL_TICKS;
      }
      return ageTicks < YOUNG_STALL_TICKS ? STALL_TICKS : Math.min(ageTicks, MAX_LEAD_TICKS) / 2;
    }

    /** A large request has failed twice before its stall is tracked, which saves two waits. */
    boolean isLarge() {
      return stall.getKind() == Kind.LARGE_PUT;
    }

    /** Nodes return from an outage at different times, so a late peer needs a longer lead. */
    boolean isOutperformedBy(Peer peer) {
      PeerProgress progress = peers.get(peer);
      int minLeadTicks = isLarge() ? INTERVAL_TICKS : MIN_LEAD_TICKS;
      return progress != null
          && progress.passCount >= REQUIRED_PEER_PASS_COUNT
          && ageTicks - progress.firstPassTick
              >= Math.clamp(progress.firstPassTick, minLeadTicks, MAX_LEAD_TICKS)
                  + stall.getBodyBytes() / BODY_BYTES_PER_LEAD_TICK;
    }
  }

  private final ClusterContext context;
  private final BucketAvailability availability;
  private final BucketProbe probe;
  private final Map<Stall, TrackedStall> stalls = new LinkedHashMap<>();

  /** The oldest stall that the peers are asked about. */
  private @Nullable TrackedStall reported;

  private boolean hasJustStalled;
  private long tickCount;
  private int runningProbeCount;

  /** A key that keeps failing starts a stall after each probe, so new stalls wait until then. */
  private long nextStallTick;

  private long nextPassTick;
  private boolean isPassRunning;
  private long passedCount;

  /** The largest body that has passed, and the probes that have, since the requests began. */
  private int passedBytes;

  private long recentPassCount;

  /** The start of the latest probe that was answered, and whether a later one has failed. */
  private long answeredTick;

  private boolean isFailing;
  private long failingSinceTick = -MAX_LEAD_TICKS;
  private long steadyTick;

  BucketFaultLocator(ClusterContext context) {
    this.context = context;
    this.availability = context.getBucketAvailability();
    this.probe = new BucketProbe(context);
  }

  /**
   * @param requestedBytes the largest probe that a peer asks for, or 0
   * @param repairBytes the size of the stall that this node has withdrawn for, or 0
   */
  void tick(long requestedBytes, int repairBytes) {
    tickCount++;
    List<Stall> current = availability.listStalls();
    if (stalls.keySet().retainAll(current)) {
      // The end of one stall is the first sign of the end of an outage.
      stalls.values().forEach(TrackedStall::shortenInterval);
    }
    if (tickCount >= nextStallTick) {
      current.forEach(stall -> stalls.computeIfAbsent(stall, TrackedStall::new));
    }
    for (TrackedStall tracked : stalls.values()) {
      if (tracked.ageTicks >= tracked.nextProbeAge) {
        probeStall(tracked, repairBytes > 0);
      }
      tracked.ageTicks++;
    }
    TrackedStall previous = reported;
    reported =
        stalls.values().stream()
            .filter(tracked -> tracked.isLarge() || tracked.ageTicks > STALL_TICKS)
            .max(Comparator.comparingLong(tracked -> tracked.ageTicks))
            .orElse(null);
    hasJustStalled = previous == null && reported != null;
    long requiredBytes = Math.max(requestedBytes, repairBytes);
    if (requiredBytes == 0 || reported != null) {
      passedBytes = 0;
      recentPassCount = 0;
    } else if (!isPassRunning && tickCount >= nextPassTick) {
      startPass(limitBodyBytes(requiredBytes));
    }
  }

  void handleReport(Peer peer, HealthReport report) {
    for (TrackedStall tracked : stalls.values()) {
      PeerProgress progress =
          tracked.peers.computeIfAbsent(peer, _ -> new PeerProgress(report.passedProbeCount()));
      if (report.passedProbeBytes() >= limitBodyBytes(tracked.stall.getBodyBytes())) {
        if (progress.passCount == 0) {
          progress.firstPassTick = tracked.ageTicks;
        }
        progress.passCount = report.passedProbeCount() - progress.initialPassedCount;
      }
    }
  }

  /** Whether {@code peer} has kept passing during a stall of this node. */
  boolean isOutperformedBy(Peer peer) {
    return reported != null && reported.isOutperformedBy(peer);
  }

  /** Whether this node keeps passing the probes that it was asked for. */
  boolean isPassing() {
    return recentPassCount >= REQUIRED_PEER_PASS_COUNT;
  }

  /** Whether a body of {@code bodyBytes} has passed since the last reported stall. */
  boolean hasPassed(int bodyBytes) {
    return passedBytes >= bodyBytes;
  }

  /** Returns the body size that the peers should probe with, or 0. */
  int getStalledBytes() {
    return reported == null ? 0 : limitBodyBytes(reported.stall.getBodyBytes());
  }

  /** Whether a stall is reported from this tick on, so that the peers do not know it yet. */
  boolean hasJustStalled() {
    return hasJustStalled;
  }

  long getStalledTicks() {
    return reported == null ? 0 : reported.ageTicks - 1;
  }

  long getPassedCount() {
    return passedCount;
  }

  int getPassedBytes() {
    return passedBytes;
  }

  /** The result is positive, because 0 in a report means no stall. */
  private int limitBodyBytes(long bodyBytes) {
    return Math.clamp(bodyBytes, 1, Math.max(SMALL_BODY_BYTES, context.getSegmentLimitBytes()));
  }

  private void probeStall(TrackedStall tracked, boolean hasWithdrawn) {
    Kind kind = tracked.stall.getKind();
    boolean isLarge = tracked.isLarge();
    // The probe of a read starts with a write.
    if ((kind == Kind.GET && stalls.keySet().stream().anyMatch(each -> each.getKind() == Kind.PUT))
        || runningProbeCount >= (isLarge ? 1 : MAX_RUNNING_PROBE_COUNT)) {
      return;
    }
    tracked.lastProbeAge = tracked.ageTicks;
    tracked.nextProbeAge = tracked.ageTicks + tracked.getIntervalTicks(hasWithdrawn);
    probe.probeKind(
        kind,
        limitBodyBytes(tracked.stall.getBodyBytes()),
        observeProbe(
            result -> {
              if (result != Result.FAILED) {
                // A probe can be smaller than the stalled request, or meet a conflict.
                availability.dismissStall(tracked.stall);
                nextStallTick = tickCount + INTERVAL_TICKS;
              }
            }));
  }

  /** One large body suffices, and an overloaded bucket gets none. */
  private void startPass(int requiredBytes) {
    int bodyBytes =
        requiredBytes <= passedBytes || availability.hasRecentFailure(context.getNowNanos())
            ? Math.min(requiredBytes, SMALL_BODY_BYTES)
            : requiredBytes;
    isPassRunning = true;
    nextPassTick = tickCount + INTERVAL_TICKS;
    probe.probeAllMethods(
        bodyBytes,
        observeProbe(
            result -> {
              isPassRunning = false;
              if (result != Result.FAILED) {
                passedBytes = Math.max(passedBytes, bodyBytes);
              }
              if (result == Result.PASSED && tickCount >= steadyTick) {
                passedCount++;
                recentPassCount++;
              }
            }));
  }

  /** Probes that fail now and then show a shared fault, under which others pass only by chance. */
  private Consumer<Result> observeProbe(Consumer<Result> callback) {
    long startTick = tickCount;
    runningProbeCount++;
    return result -> {
      runningProbeCount--;
      if (result != Result.FAILED) {
        answeredTick = Math.max(answeredTick, startTick);
        isFailing = false;
      } else if (!isFailing && startTick > answeredTick) {
        isFailing = true;
        if (tickCount - failingSinceTick < MAX_LEAD_TICKS) {
          steadyTick = tickCount + MAX_LEAD_TICKS;
        }
        failingSinceTick = tickCount;
      }
      callback.accept(result);
    };
  }
}
