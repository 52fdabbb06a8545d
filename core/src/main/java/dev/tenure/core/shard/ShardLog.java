package dev.tenure.core.shard;

import static java.util.Objects.requireNonNullElse;

import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Scheduler;
import dev.tenure.wire.ByteWriter;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The node's log as one shard sees it. The records of one loop iteration form a batch, which
 * becomes one entry of the log. Offsets here count this shard's batches, and barrier ids its
 * requests.
 *
 * <p>Invariants: a barrier is requested after the input that needs it has arrived, and the log
 * starts it later still (R2). Progress that is late only delays output or pauses the shard early,
 * and the end of the incarnation is visible without passing through a queue (R3).
 *
 * <p>Thread: the shard.
 */
final class ShardLog implements ReplicatedLog {
  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** Bounds what a shard adds while the log's loop is stalled and cannot report that it is full. */
  private static final long MAX_QUEUED_BYTES = 4 << 20;

  /** A round of checkpoints costs requests for each object, so few objects need no long log. */
  private static final long TARGET_BYTES_PER_OBJECT = 512 << 10;

  private static final int MARKS_PER_TARGET = 256;

  private final IncarnationId incarnation;
  private final Scheduler scheduler;
  private final LogIntake intake;
  private final Runnable deferredFlush = this::flush;
  private final ByteWriter batch = new ByteWriter();

  /** For some offsets from the floor on, a size that the node's log had before that batch. */
  private final TreeMap<Long, Long> logBytesByOffset = new TreeMap<>(Map.of(0L, 0L));

  private long markedBytes;
  private LogProgress progress;
  private long sentEnd;
  private long sentBarrier;
  private long requestedBarrier;
  private boolean isFlushDeferred;
  private boolean isSpillFailing;
  private @Nullable Long lastPausedNanos;

  ShardLog(IncarnationId incarnation, Scheduler scheduler, LogIntake intake, LogProgress progress) {
    this.incarnation = incarnation;
    this.scheduler = scheduler;
    this.intake = intake;
    this.progress = progress;
  }

  void setProgress(LogProgress newProgress) {
    if (isPaused()) {
      lastPausedNanos = scheduler.getMonotonicNanos();
    }
    progress = newProgress;
    if (progress.appendedBytes() - markedBytes > progress.minTargetBytes() / MARKS_PER_TARGET) {
      markedBytes = progress.appendedBytes();
      logBytesByOffset.put(getAppendedEnd(), markedBytes);
    }
  }

  @Override
  public IncarnationId getIncarnation() {
    return incarnation;
  }

  @Override
  public long append(ObjectKey objectKey, ByteWriter record) {
    if (record.size() > MAX_RECORD_BYTES) {
      throw new InvariantViolationException(
          "record of object %s has %d bytes, limit is %d"
              .formatted(objectKey, record.size(), MAX_RECORD_BYTES));
    }
    if (batch.size() + record.size() > MAX_BATCH_BYTES) {
      sendBatch();
    }
    LogEntry.writeRecord(batch, objectKey, record);
    deferFlush();
    return sentEnd;
  }

  @Override
  public long getCommittedEnd() {
    return progress.committedEnd();
  }

  @Override
  public long getAppendedEnd() {
    return sentEnd + (batch.size() > 0 ? 1 : 0);
  }

  @Override
  public long startBarrier() {
    requestedBarrier = sentBarrier + 1;
    deferFlush();
    return requestedBarrier;
  }

  @Override
  public long getCompletedBarrier() {
    return progress.completedBarrier();
  }

  @Override
  public boolean isPaused() {
    return intake.hasEnded() || scheduler.getMonotonicNanos() - progress.leaseExpiryNanos() >= 0;
  }

  @Override
  public boolean wasPausedWithin(long durationNanos) {
    return isPaused()
        || (lastPausedNanos != null
            && scheduler.getMonotonicNanos() - lastPausedNanos < durationNanos);
  }

  @Override
  public boolean isBucketFailing() {
    return progress.isBucketFailing();
  }

  @Override
  public boolean defersCheckpoints() {
    return progress.defersCheckpoints();
  }

  @Override
  public boolean hasCapacity() {
    return progress.hasCapacity()
        && intake.getQueuedBytes() < MAX_QUEUED_BYTES
        && !(isSpillFailing && progress.recordHeapBytes() < Long.MAX_VALUE);
  }

  @Override
  public long getRecordHeapBytes() {
    return progress.recordHeapBytes();
  }

  @Override
  public void setSpillFailing(boolean isFailing) {
    if (isSpillFailing && !isFailing) {
      // Its progress report starts the turns that wait for capacity.
      var _ = startBarrier();
    }
    isSpillFailing = isFailing;
  }

  @Override
  public void abandonLog(String cause) {
    intake.submitAbandonment(cause);
  }

  @Override
  public long getUploadedEnd() {
    return progress.uploadedEnd();
  }

  @Override
  public long getCheckpointTarget() {
    return progress.checkpointTarget();
  }

  @Override
  public long getBytesAfter(long offset) {
    Map.Entry<Long, Long> mark =
        requireNonNullElse(logBytesByOffset.floorEntry(offset), logBytesByOffset.firstEntry());
    return progress.appendedBytes() - mark.getValue();
  }

  @Override
  public long getTargetBytes(int objectCount) {
    return Math.clamp(
        objectCount * TARGET_BYTES_PER_OBJECT,
        progress.minTargetBytes(),
        progress.maxTargetBytes());
  }

  @Override
  public void advanceFloor(long offset) {
    logBytesByOffset.headMap(requireNonNullElse(logBytesByOffset.floorKey(offset), 0L)).clear();
    intake.submitFloor(offset);
  }

  private void deferFlush() {
    if (!isFlushDeferred) {
      isFlushDeferred = true;
      scheduler.defer(deferredFlush);
    }
  }

  private void flush() {
    isFlushDeferred = false;
    sendBatch();
    if (requestedBarrier > sentBarrier) {
      sentBarrier = requestedBarrier;
      intake.submitBarrier();
    }
  }

  private void sendBatch() {
    if (batch.size() == 0) {
      return;
    }
    intake.submitBatch(new LogEntry(batch.toByteArray(), 0, batch.size()));
    sentEnd++;
    batch.truncateAndShrink(0);
  }
}
