package dev.tenure.core.storage.head;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The log of this incarnation as a shard's head writes wait for it, and the offsets that they keep
 * above its floor. No waiter runs once the incarnation has ended.
 *
 * <p>Thread: the event loop.
 */
public final class OwnLog {
  private static final long UPLOAD_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int MAX_UPLOAD_POLL_COUNT = 40;

  private record Waiter(long number, Runnable onReached) {}

  private final HeadContext context;
  private final ReplicatedLog log;
  private final PriorityQueue<Waiter> commitWaiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::number));
  private final ArrayDeque<Waiter> barrierWaiters = new ArrayDeque<>();
  private final PriorityQueue<Long> heldOffsets = new PriorityQueue<>();
  private boolean isEnded;

  public OwnLog(HeadContext context, ReplicatedLog log) {
    this.context = context;
    this.log = log;
  }

  public HeadContext getContext() {
    return context;
  }

  ReplicatedLog getLog() {
    return log;
  }

  boolean isNamedBy(Head head) {
    return log.getIncarnation().equals(head.owner());
  }

  /** A record that is only on disks cannot stand in for a witness, because those may be lost. */
  boolean isInSegment(long offset) {
    return offset < log.getUploadedEnd();
  }

  /** Waits for {@link #isInSegment} for up to 2 s, and only while uploads make progress. */
  void waitForSegment(long offset, Runnable onEnded) {
    pollSegments(offset, MAX_UPLOAD_POLL_COUNT, onEnded);
  }

  private void pollSegments(long offset, int remainingCount, Runnable onEnded) {
    if (remainingCount == 0 || isInSegment(offset) || log.isBucketFailing() || !log.hasCapacity()) {
      onEnded.run();
    } else {
      Runnable poll = () -> pollSegments(offset, remainingCount - 1, onEnded);
      context.node().scheduler().schedule(UPLOAD_POLL_NANOS, poll);
    }
  }

  void waitForCommit(long offset, Runnable onCommitted) {
    if (isEnded) {
      return;
    }
    if (offset < log.getCommittedEnd()) {
      onCommitted.run();
    } else {
      commitWaiters.add(new Waiter(offset, onCommitted));
    }
  }

  /** Runs {@code onPassed} once the log is known to have been open after this call (R2). */
  void waitForBarrier(Runnable onPassed) {
    if (!isEnded) {
      barrierWaiters.add(new Waiter(log.startBarrier(), onPassed));
    }
  }

  /** Commits a stop record (R23). {@code onCommitted} gets what lets the floor pass it. */
  void commitStopRecord(ObjectKey objectKey, long epoch, Consumer<Runnable> onCommitted) {
    long nowMillis = context.node().scheduler().getWallMillis();
    var record = new WriteRecord(new Position(epoch, 1), nowMillis, "", 0, List.of());
    long offset = log.append(objectKey.getStopKey(), ByteWriter.wrap(record.encode()));
    Runnable releaseFloor = holdFloor(offset);
    waitForCommit(offset, () -> onCommitted.accept(releaseFloor));
  }

  /** Keeps the floor at or below {@code offset} until the result runs. */
  Runnable holdFloor(long offset) {
    heldOffsets.add(offset);
    return () -> heldOffsets.remove(offset);
  }

  /** Returns {@code floorOffset}, or a lower offset that is held. */
  public long limitFloor(long floorOffset) {
    return heldOffsets.isEmpty() ? floorOffset : Math.min(floorOffset, heldOffsets.element());
  }

  public void handleProgress() {
    while (!barrierWaiters.isEmpty()
        && barrierWaiters.element().number() <= log.getCompletedBarrier()) {
      barrierWaiters.remove().onReached().run();
    }
    while (!commitWaiters.isEmpty() && commitWaiters.element().number() < log.getCommittedEnd()) {
      commitWaiters.remove().onReached().run();
    }
  }

  public boolean isEnded() {
    return isEnded;
  }

  public void end() {
    isEnded = true;
    commitWaiters.clear();
    barrierWaiters.clear();
  }
}
