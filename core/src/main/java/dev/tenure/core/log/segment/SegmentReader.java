package dev.tenure.core.log.segment;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.RecordIndex;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.port.Scheduler;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reads the part of a log that is above its floor from the bucket alone, in any lease state.
 *
 * <p>It can wait for every entry that was committed before the read began, and compares no clocks
 * for that. An owner has one lease write in flight, so the second version after one that the reader
 * saw was created after the read began, and its {@link Lease#getCommittedEndBound} covers them.
 *
 * <p>Thread: the event loop.
 */
public final class SegmentReader {
  /** The timeout that takes what the bucket holds. */
  public static final long NO_WAIT = -1;

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long UNKNOWN_OFFSET = Long.MAX_VALUE;

  public sealed interface Result {}

  /**
   * The records above {@code lease.floor()}. Those below it are in heads, so a head that was read
   * before this call may have to be read again.
   *
   * @param isComplete whether no record is missing that was committed before the read began
   */
  public record Records(Lease lease, RecordIndex index, boolean isComplete) implements Result {}

  public record Damaged(String reason) implements Result {}

  private final BucketClient bucket;
  private final Scheduler scheduler;
  private final long timeoutMillis;

  /**
   * {@code timeoutMillis} is {@link #NO_WAIT}, or how long a read waits beyond two renewal
   * intervals: first for the lease, and then for the segments.
   */
  public SegmentReader(BucketClient bucket, Scheduler scheduler, long timeoutMillis) {
    this.bucket = bucket;
    this.scheduler = scheduler;
    this.timeoutMillis = timeoutMillis;
  }

  public void readLog(IncarnationId incarnation, Consumer<Result> callback) {
    readLease(
        incarnation,
        callback,
        lease -> waitForRenewal(lease, lease.counter() + 2, computeDeadlineNanos(lease), callback));
  }

  private void waitForRenewal(
      Lease lease, long minCounter, long deadlineNanos, Consumer<Result> callback) {
    // A revocation raises the counter too, but keeps the owner's last content.
    if (lease.state() == Lease.State.ACTIVE && lease.counter() >= minCounter) {
      new LogRead(lease, lease.getCommittedEndBound(), computeDeadlineNanos(lease), callback)
          .start();
    } else if (lease.isClosed() || hasPassed(deadlineNanos)) {
      new LogRead(lease, UNKNOWN_OFFSET, deadlineNanos, callback).start();
    } else {
      pollLease(
          lease, callback, current -> waitForRenewal(current, minCounter, deadlineNanos, callback));
    }
  }

  /** One attempt, from the floor of {@code firstLease}. */
  private final class LogRead {
    private final Lease firstLease;
    private final long targetOffset;
    private final long deadlineNanos;
    private final Consumer<Result> callback;
    private final List<LogEntry> entries = new ArrayList<>();
    private LogPoint next;

    LogRead(Lease firstLease, long targetOffset, long deadlineNanos, Consumer<Result> callback) {
      this.firstLease = firstLease;
      this.targetOffset = targetOffset;
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
      this.next = firstLease.floor();
    }

    void start() {
      if (firstLease.state() == Lease.State.DRAINED) {
        finish(firstLease, true);
      } else {
        scanSegments(firstLease);
      }
    }

    private void scanSegments(Lease lease) {
      SegmentScan.start(
          bucket,
          scheduler,
          lease.incarnation(),
          next,
          segment -> {
            if (hasReachedEnd(lease)) {
              return false;
            }
            entries.addAll(segment.run().entries());
            next = segment.getEndPoint();
            return !hasReachedEnd(lease);
          },
          end ->
              readLease(
                  lease.incarnation(),
                  callback,
                  current -> {
                    // Segments below a new floor, or of a drained log, may have been deleted.
                    if (current.state() == Lease.State.DRAINED
                        || current.floor().offset() > getEndOffset()) {
                      new LogRead(current, targetOffset, deadlineNanos, callback).start();
                    } else {
                      completeScan(lease, end);
                    }
                  }));
    }

    /** {@code lease} was read before the scan. */
    private void completeScan(Lease lease, SegmentScan.End end) {
      Lease.Closure closure = lease.closure();
      long expectedEnd = closure == null ? lease.uploaded().offset() : closure.endOffset();
      if (end instanceof SegmentScan.Damaged(String reason) && !hasReachedEnd(lease)) {
        callback.accept(new Damaged(reason));
      } else if (getEndOffset() < expectedEnd) {
        callback.accept(
            new Damaged(
                "the segments under %s end at offset %d, but the lease expects %d"
                    .formatted(
                        Segment.getPrefix(lease.incarnation()), getEndOffset(), expectedEnd)));
      } else if (lease.isClosed()
          || Math.max(getEndOffset(), lease.checkpointedEnd()) >= targetOffset) {
        finish(lease.isClosed() ? lease : firstLease, true);
      } else if (hasPassed(deadlineNanos)) {
        finish(firstLease, false);
      } else {
        pollLease(lease, callback, this::scanSegments);
      }
    }

    /** Segments can follow the end, and a repaired final one may have lost its kind (R10). */
    private boolean hasReachedEnd(Lease lease) {
      return lease.isClosed() && getEndOffset() >= lease.getClosure().endOffset();
    }

    private long getEndOffset() {
      return firstLease.floor().offset() + entries.size();
    }

    private void finish(Lease lease, boolean isComplete) {
      scheduler.runInBackground(
          () -> new Records(lease, new RecordIndex(entries), isComplete), callback::accept);
    }
  }

  private long computeDeadlineNanos(Lease lease) {
    long waitMillis =
        timeoutMillis == NO_WAIT ? 0 : lease.getRevocationTimeout().toMillis() / 5 + timeoutMillis;
    return scheduler.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(waitMillis);
  }

  private boolean hasPassed(long deadlineNanos) {
    return scheduler.getMonotonicNanos() - deadlineNanos >= 0;
  }

  private void pollLease(Lease previous, Consumer<Result> onDamaged, Consumer<Lease> onLease) {
    scheduler.schedule(POLL_NANOS, () -> readLease(previous.incarnation(), onDamaged, onLease));
  }

  private void readLease(
      IncarnationId incarnation, Consumer<Result> onDamaged, Consumer<Lease> onLease) {
    bucket.get(
        Lease.getKey(incarnation),
        found -> {
          Lease lease;
          try {
            lease = Lease.decode(incarnation, found);
          } catch (MalformedDataException e) {
            onDamaged.accept(new Damaged(String.valueOf(e.getMessage())));
            return;
          }
          onLease.accept(lease);
        });
  }
}
