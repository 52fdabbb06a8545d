package dev.tenure.core.cluster.health;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.FailedRequests;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.Peer;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Tells a fault of this node's access to the bucket from one of the bucket. After a request has
 * failed, it writes, reads, lists and deletes a key of that size. If that stalls, it asks its peers
 * to do the same. An idle peer would otherwise prove nothing, and an idle node not its own repair.
 *
 * <p>Invariants: at most one probe runs, until it passes. A probe that a peer has asked for is
 * passed on only after a request of this node has failed too, so probes end with the failures.
 * Thread: the log's loop.
 */
final class BucketProbe {
  private static final int MIN_BODY_BYTES = 16 << 10;

  /** Stores limit the writes of one key, and a bounded set of keys bounds what a crash leaves. */
  private static final int KEY_COUNT = 8;

  /** One request that hangs must not stall a probe. */
  private static final long HEDGE_NANOS = 2 * ClusterContext.TICK_NANOS;

  private static final int INTERVAL_TICKS = 10;
  private static final int STALL_TICKS = 3;
  private static final int REQUIRED_PEER_PASS_COUNT = 4;
  private static final int MIN_LEAD_TICKS = 15;
  private static final int MAX_LEAD_TICKS = 100;
  private static final int BODY_BYTES_PER_LEAD_TICK = 512 << 10;

  /** A peer's progress during one probe of this node. */
  private static final class PeerProgress {
    final long initialPassedCount;
    long passCount;
    long firstPassTick;

    PeerProgress(long initialPassedCount) {
      this.initialPassedCount = initialPassedCount;
    }
  }

  private static final class Run {
    final int bodyBytes;
    final Map<Peer, PeerProgress> peers = new HashMap<>();
    final long initialFailureCount;
    final boolean isRequested;
    long tickCount;

    /** The value of {@link #tickCount} from which the peers are asked to probe, or 0. */
    long askingTick;

    Run(int bodyBytes, boolean isRequested, long initialFailureCount) {
      this.isRequested = isRequested;
      this.initialFailureCount = initialFailureCount;
      this.bodyBytes = bodyBytes;
    }
  }

  private final ClusterContext context;
  private final BucketClient bucket;
  private final Reservation memory;
  private @Nullable Run run;
  private long idleTickCount = INTERVAL_TICKS;
  private long completedCount;
  private long passedCount;
  private int passedBytes;
  private long passedTickCount;

  BucketProbe(ClusterContext context) {
    this.context = context;
    this.bucket = context.probeBucket();
    this.memory = new Reservation(context.memory().getBudget(), MemoryPurpose.LOG);
  }

  /**
   * @param requestedBytes the largest probe that a peer asks for, or 0
   * @param isRepeating whether to repeat the last probe although no request has failed
   */
  void tick(long requestedBytes, boolean isRepeating) {
    if (run != null) {
      run.tickCount++;
      if (run.askingTick == 0
          && run.tickCount >= STALL_TICKS
          && (!run.isRequested || countFailures(run.bodyBytes) > run.initialFailureCount)) {
        run.askingTick = run.tickCount;
      }
    } else if (requestedBytes > 0) {
      startRun(requestedBytes, true);
    } else if (++idleTickCount >= INTERVAL_TICKS) {
      OptionalInt failedBytes = context.bucketGuard().getFailedRequests().takeMaxBodyBytes();
      if (isRepeating || failedBytes.isPresent()) {
        startRun(Math.max(failedBytes.orElse(0), isRepeating ? passedBytes : 0), false);
      }
    }
  }

  void handleReport(Peer peer, HealthReport report) {
    if (run == null) {
      return;
    }
    PeerProgress progress =
        run.peers.computeIfAbsent(peer, _ -> new PeerProgress(report.passedProbeCount()));
    if (report.passedProbeBytes() >= run.bodyBytes) {
      if (progress.passCount == 0) {
        progress.firstPassTick = run.tickCount;
      }
      progress.passCount = report.passedProbeCount() - progress.initialPassedCount;
    }
  }

  /**
   * Whether {@code peer} has kept passing while this node's probe is stalled. Nodes return from an
   * outage at different times, so a peer that has stalled too needs a lead of that length.
   */
  boolean isOutperformedBy(Peer peer) {
    PeerProgress progress = run == null ? null : run.peers.get(peer);
    return run != null
        && progress != null
        && progress.passCount >= REQUIRED_PEER_PASS_COUNT
        && run.tickCount - progress.firstPassTick
            >= Math.clamp(progress.firstPassTick, MIN_LEAD_TICKS, MAX_LEAD_TICKS)
                + run.bodyBytes / BODY_BYTES_PER_LEAD_TICK;
  }

  /** Returns the body size of the running probe if the peers should run it too, and otherwise 0. */
  int getStalledBytes() {
    return run != null && run.askingTick > 0 ? run.bodyBytes : 0;
  }

  /** Whether the probe has stalled in this tick, so that the peers do not know it yet. */
  boolean hasJustStalled() {
    return run != null && run.askingTick > 0 && run.askingTick == run.tickCount;
  }

  long getRunningTicks() {
    return run == null ? 0 : run.tickCount;
  }

  /** Returns the duration of the last probe that passed, or of the running one if it is longer. */
  long getDurationTicks() {
    return Math.max(passedTickCount, getRunningTicks());
  }

  /** Returns the number of probes that have passed without a retry. */
  long getPassedCount() {
    return passedCount;
  }

  int getPassedBytes() {
    return passedBytes;
  }

  /** The requests of a large probe can be overdue because of their size alone. */
  private long countFailures(int bodyBytes) {
    FailedRequests requests = context.bucketGuard().getFailedRequests();
    return requests.getFailureCount()
        + (bodyBytes > MIN_BODY_BYTES ? 0 : requests.getOverdueCount());
  }

  private void startRun(long requiredBytes, boolean isRequested) {
    int bodyBytes =
        (int) Math.max(MIN_BODY_BYTES, Math.min(requiredBytes, context.getSegmentLimitBytes()));
    var started = new Run(bodyBytes, isRequested, countFailures(bodyBytes));
    run = started;
    memory.resizeTo(started.bodyBytes - MIN_BODY_BYTES);
    String key = "probe/" + context.localPeer().diskId() + "/" + completedCount % KEY_COUNT;
    long initialRetryCount = bucket.getRetryCount();
    new ConditionalWriter(bucket)
        .createUnlessRejected(
            key,
            new byte[started.bodyBytes],
            isStored -> readAndDeleteKey(started, key, isStored, initialRetryCount));
  }

  /** A rejection is an answer, so a run of conflicts on one key does not stall the probe. */
  private void readAndDeleteKey(Run started, String key, boolean isStored, long initialRetryCount) {
    Runnable deleteKey =
        () -> {
          // A store may throttle the deletion, because it is the second write of the key.
          boolean hasRetried = !isStored || bucket.getRetryCount() > initialRetryCount;
          bucket.delete(key, HEDGE_NANOS, () -> completeRun(started, hasRetried));
        };
    bucket.get(key, _ -> bucket.listPage(key, "", HEDGE_NANOS, _ -> deleteKey.run()));
  }

  /** A probe that needed a retry does not show that this node does better than a stalled one. */
  private void completeRun(Run passed, boolean hasRetried) {
    run = null;
    memory.release();
    idleTickCount = 0;
    completedCount++;
    passedCount += hasRetried ? 0 : 1;
    passedBytes = passed.bodyBytes;
    passedTickCount = passed.tickCount;
  }
}
