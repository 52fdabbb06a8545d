package dev.tenure.core.shard;

import dev.tenure.core.cluster.replication.OwnerLog;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.port.Scheduler;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.LongArrayQueue;

/**
 * The log's end of one shard's queue, for one incarnation. It appends the shard's batches, starts
 * its barriers, and reports the progress in the shard's own numbering.
 *
 * <p>Thread: the log's loop. The shard calls the {@code submit} methods, {@link #hasEnded} and
 * {@link #getQueuedBytes}.
 */
final class LogIntake {
  private final OwnerLog log;
  private final Scheduler logLoop;
  private final Runnable onFloorAdvanced;
  private final OffsetMap offsets = new OffsetMap();
  private final LongArrayQueue uncommittedOffsets = new LongArrayQueue();
  private final LongArrayQueue incompleteBarriers = new LongArrayQueue();
  private final AtomicLong queuedBytes = new AtomicLong();
  private volatile boolean hasEnded;
  private long committedEnd;
  private long completedBarrier;

  LogIntake(OwnerLog log, Scheduler logLoop, Runnable onFloorAdvanced) {
    this.log = log;
    this.logLoop = logLoop;
    this.onFloorAdvanced = onFloorAdvanced;
  }

  void submitBatch(LogEntry batch) {
    queuedBytes.addAndGet(batch.getWeight());
    logLoop.execute(() -> appendBatch(batch));
  }

  void submitBarrier() {
    logLoop.execute(() -> incompleteBarriers.addLong(log.startBarrier()));
  }

  void submitFloor(long shardOffset) {
    logLoop.execute(
        () -> {
          offsets.advanceShardFloor(shardOffset);
          if (!hasEnded) {
            onFloorAdvanced.run();
          }
        });
  }

  void submitAbandonment(String cause) {
    logLoop.execute(() -> log.abandonLog(cause));
  }

  boolean hasEnded() {
    return hasEnded;
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  void end() {
    hasEnded = true;
  }

  long getLogFloor() {
    return offsets.getLogFloor();
  }

  LogProgress getProgress() {
    while (!uncommittedOffsets.isEmpty() && uncommittedOffsets.peekLong() < log.getCommittedEnd()) {
      uncommittedOffsets.pollLong();
      committedEnd++;
    }
    while (!incompleteBarriers.isEmpty()
        && incompleteBarriers.peekLong() <= log.getCompletedBarrier()) {
      incompleteBarriers.pollLong();
      completedBarrier++;
    }
    return new LogProgress(
        committedEnd,
        completedBarrier,
        offsets.getShardUploadedEnd(log.getUploadedEnd()),
        offsets.getShardTarget(log.getCheckpointTarget()),
        log.getAppendedBytes(),
        log.getMinTargetBytes(),
        log.getMaxTargetBytes(),
        log.getLease().getExpiryNanos(),
        log.hasCapacity(),
        log.getRecordHeapBytes(),
        log.isBucketFailing(),
        log.defersCheckpoints());
  }

  private void appendBatch(LogEntry batch) {
    queuedBytes.addAndGet(-batch.getWeight());
    if (!hasEnded) {
      long offset = log.append(batch);
      uncommittedOffsets.addLong(offset);
      offsets.addBatch(offset, logLoop.getMonotonicNanos());
    }
  }
}
