package dev.tenure.core.object.host;

import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.Ownership;
import dev.tenure.core.object.claim.ResidentObject;

/**
 * The periodic decisions about one incarnation's objects: checkpoints, idle objects, memory
 * pressure and the floor.
 *
 * <p>Thread: the event loop.
 */
final class Maintenance<R extends ResidentObject> {
  private static final double HIGH_MEMORY_SHARE = 0.8;
  private static final double LOW_MEMORY_SHARE = 0.7;

  /** By how much of the log's target size an object's checkpoint may be early. */
  private static final double FIRST_ROUND_SPREAD = 15 / 16.0;

  private static final double LATER_ROUND_SPREAD = 1 / 16.0;
  private static final double OVERDUE_SHARE = 1.25;

  /** For the node. A drain must release them all. */
  private static final int MAX_KEPT_CLAIMS = 4096;

  /** A kept claim holds up to 36 KiB, so they take about a 16th of the memory at most. */
  private static final int BYTES_PER_KEPT_CLAIM = 512 << 10;

  private final Ownership<R> ownership;
  private final HostContext<R> host;
  private final ObjectMover<R> mover;
  private final int maxKeptClaimCount;
  private long lastOutageNanos;

  /** Those of the previous pass, and those that the current one has added. */
  private int keptClaimCount;

  private int visitedClaimCount;

  /** The objects of the current pass that have records in the log. */
  private int loggedObjectCount;

  private long targetBytes;

  /** The number of waits for memory that had started at the end of the previous pass. */
  private long previousWaitTotal;

  Maintenance(Ownership<R> ownership, ObjectMover<R> mover) {
    this.mover = mover;
    this.ownership = ownership;
    this.host = ownership.getHost();
    long limitBytes =
        Math.min(
            host.config().memoryLimitBytes(), host.node().memory().getBudget().getLimitBytes());
    this.maxKeptClaimCount =
        host.node()
            .getShardShare((int) Math.min(MAX_KEPT_CLAIMS, limitBytes / BYTES_PER_KEPT_CLAIM));
    this.lastOutageNanos = host.scheduler().getMonotonicNanos();
  }

  void maintainObjects(Runnable onDone) {
    boolean mayRelease = isIdleReleaseAllowed();
    keptClaimCount = visitedClaimCount;
    visitedClaimCount = 0;
    targetBytes =
        ownership.getLog().getTargetBytes(loggedObjectCount * host.node().getShardCount());
    loggedObjectCount = 0;
    ownership.measureObjects(
        object -> maintainObject(object, mayRelease), () -> relieveMemoryPressure(onDone));
  }

  private void maintainObject(ClaimedObject<R> object, boolean mayRelease) {
    if (!object.isRunning()) {
      return;
    }
    loggedObjectCount += object.getFirstRequiredOffset() < Long.MAX_VALUE ? 1 : 0;
    boolean isIdle = mayRelease && object.isIdle();
    if (isIdle && !mayKeepClaim(object)) {
      object.requestRelease(_ -> object.isIdle() && isIdleReleaseAllowed());
    } else if (isCheckpointDue(object) || (isIdle && object.getBufferedBytes() > 0)) {
      // A checkpoint can store a snapshot only while the state is in memory.
      if (!ownership.getLog().defersCheckpoints()) {
        object.requestCheckpoint();
      }
    } else if (isIdle
        && !object.getResidency().isWritingImage()
        // An eviction counts on the queued images, and its own wait behind them.
        && !host.images().isBacklogged()
        && object.getResidency().tryStartHibernation(() -> {})) {
      keptClaimCount++;
    }
    ownership.getImageRefresher().checkImage(object.getResidency());
    boolean isKept =
        object.getResidency().isWritingImage() || object.getResidency().isHibernating();
    visitedClaimCount += isKept && object.getResident().getConnectionCount() == 0 ? 1 : 0;
  }

  /**
   * Each object shortens the timeout by its own fraction, so that objects which became idle
   * together are not released together. One without writes must not delay an import or a recovery.
   */
  private boolean mayKeepClaim(ClaimedObject<R> object) {
    long claimNanos = host.config().claimTimeout().toNanos();
    long keptNanos = claimNanos - host.config().idleTimeout().toNanos();
    return keptNanos > 0
        && object.getResident().getIdleNanos() < claimNanos - getKeyFraction(object) * keptNanos / 4
        && object.getLastPosition().sequence() > 0
        && object.getResidency().canKeepImage()
        && (object.getResidency().isHibernating()
            || object.getResidency().isWritingImage()
            || keptClaimCount < maxKeptClaimCount);
  }

  /** Replaces the state with an image. The records leave memory with the checkpoint. */
  private boolean tryKeepClaim(ClaimedObject<R> object) {
    if (object.getResidency().isWritingImage()) {
      return true;
    }
    if (!mayKeepClaim(object)
        || object.isSnapshotDue()
        || host.images().isBacklogged()
        || !object.getResidency().tryStartHibernation(object::requestCheckpoint)) {
      return false;
    }
    keptClaimCount++;
    visitedClaimCount++;
    return true;
  }

  private void relieveMemoryPressure(Runnable onDone) {
    long limitBytes = host.config().memoryLimitBytes();
    long requestedBytes = ownership.takeRequestedBytes();
    double allowedBytes = limitBytes - requestedBytes;
    MemoryBudget budget = host.node().memory().getBudget();
    long usedBytes = ownership.getMemoryBytes();
    boolean isOutage = ownership.getLog().isBucketFailing();
    double excessBytes =
        Math.max(
            budget.getEvictionBytes(), budget.getOverdueLoadBytes(previousWaitTotal, isOutage));
    previousWaitTotal = budget.getWaitTotal();
    if (requestedBytes <= budget.getMaxStateBytes()) {
      excessBytes =
          Math.max(
              excessBytes, (double) requestedBytes - budget.getAttainableBytes(MemoryPurpose.LOAD));
    }
    if (usedBytes > Math.min(allowedBytes, limitBytes * HIGH_MEMORY_SHARE)) {
      excessBytes =
          Math.max(excessBytes, usedBytes - Math.min(allowedBytes, limitBytes * LOW_MEMORY_SHARE));
    }
    ownership.getImageRefresher().setPaused(excessBytes > 0);
    if (excessBytes > 0) {
      // What a shard cannot free remains an excess in the others' next pass.
      new Eviction<>(
              ownership, mover, this::tryKeepClaim, excessBytes / host.node().getShardCount())
          .start(onDone);
    } else {
      onDone.run();
    }
  }

  /** Objects that start together, or that an outage has held up, are spread over a whole round. */
  private boolean isCheckpointDue(ClaimedObject<R> object) {
    ReplicatedLog log = ownership.getLog();
    long offset = object.getFirstRequiredOffset();
    double share =
        offset < log.getUploadedEnd() ? (double) log.getBytesAfter(offset) / targetBytes : 0;
    double spread = object.isCheckpointPaced() ? LATER_ROUND_SPREAD : FIRST_ROUND_SPREAD;
    boolean isDue =
        share >= 1 - spread * getKeyFraction(object)
            || isBelowTarget(object, offset)
            || object.getBufferedBytes() >= host.config().checkpointBytes();
    if (isDue) {
      object.setCheckpointPaced(share < OVERDUE_SHARE);
    }
    return isDue;
  }

  /**
   * All busy objects have records in the same segment, so they would checkpoint in one burst. Each
   * therefore lags the target by its own fraction, up to a half, of the batches above the target. A
   * full log does not grow, so no object may lag then.
   */
  private boolean isBelowTarget(ClaimedObject<R> object, long offset) {
    ReplicatedLog log = ownership.getLog();
    double maxAge = log.getAppendedEnd() - log.getCheckpointTarget();
    if (log.hasCapacity()) {
      maxAge *= 1 + getKeyFraction(object) / 2;
    }
    return offset < log.getAppendedEnd() - (long) maxAge;
  }

  /** Returns a number from 0 to 1 that is uniform over the objects. */
  private static double getKeyFraction(ClaimedObject<?> object) {
    return (object.getKey().low() & 0xffff) / (double) 0x10000;
  }

  /**
   * A release during a bucket outage would make the object unavailable until the outage ends, and
   * the time of an outage is not idleness.
   */
  private boolean isIdleReleaseAllowed() {
    long nowNanos = host.scheduler().getMonotonicNanos();
    if (ownership.getLog().isPaused()) {
      lastOutageNanos = nowNanos;
    }
    return nowNanos - lastOutageNanos >= host.config().idleTimeout().toNanos()
        && !host.node().backgroundBucket().hasFailures();
  }
}
