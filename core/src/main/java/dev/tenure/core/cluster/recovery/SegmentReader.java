package dev.tenure.core.cluster.recovery;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.segment.RecordSink;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.log.segment.SegmentScan;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.port.Scheduler;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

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

  /** Together they bound the heap, however many logs are read. */
  private static final int MAX_CONCURRENT_SCANS = 8;

  private static final SegmentScan.Buffers BUFFERS = new SegmentScan.Buffers(8 << 20, _ -> {});

  private record KeyedRecord(ObjectKey objectKey, byte[] record) {}

  public sealed interface Result {}

  /**
   * The sink has the records above {@code lease.floor()}. Those below it are in heads, so a head
   * that was read before this call may have to be read again.
   *
   * @param isComplete whether no record is missing that was committed before the read began
   */
  public record Records(Lease lease, boolean isComplete) implements Result {}

  public record Damaged(String reason) implements Result {}

  private final BucketClient bucket;
  private final Scheduler scheduler;
  private final long timeoutMillis;
  private final Predicate<ObjectKey> objectFilter;
  private final TaskLimiter scanLimiter = new TaskLimiter(MAX_CONCURRENT_SCANS);

  /**
   * {@code timeoutMillis} is {@link #NO_WAIT}, or how long a read waits beyond two renewal
   * intervals: first for the lease, and then for the segments. Any thread calls {@code
   * objectFilter}.
   */
  public SegmentReader(
      BucketClient bucket,
      Scheduler scheduler,
      long timeoutMillis,
      Predicate<ObjectKey> objectFilter) {
    this.objectFilter = objectFilter;
    this.bucket = bucket;
    this.scheduler = scheduler;
    this.timeoutMillis = timeoutMillis;
  }

  public void readLog(IncarnationId incarnation, RecordSink sink, Consumer<Result> callback) {
    readLease(
        incarnation,
        callback,
        lease ->
            waitForRenewal(
                lease, lease.counter() + 2, computeDeadlineNanos(lease), sink, callback));
  }

  /** Throws unless the records of {@code objectKey} reach the sinks. */
  public void checkSelected(ObjectKey objectKey) {
    if (!objectFilter.test(objectKey)) {
      throw new InvariantViolationException(
          "the logs were read without this object: objectKey=" + objectKey);
    }
  }

  private void waitForRenewal(
      Lease lease,
      long minCounter,
      long deadlineNanos,
      RecordSink sink,
      Consumer<Result> callback) {
    // A revocation raises the counter too, but keeps the owner's last content.
    if (lease.state() == Lease.State.ACTIVE && lease.counter() >= minCounter) {
      new LogRead(lease, lease.getCommittedEndBound(), computeDeadlineNanos(lease), sink, callback)
          .start();
    } else if (lease.isClosed() || hasPassed(deadlineNanos)) {
      new LogRead(lease, UNKNOWN_OFFSET, deadlineNanos, sink, callback).start();
    } else {
      pollLease(
          lease,
          callback,
          current -> waitForRenewal(current, minCounter, deadlineNanos, sink, callback));
    }
  }

  /** One attempt, from the floor of {@code firstLease}. */
  private final class LogRead {
    private final Lease firstLease;
    private final long targetOffset;
    private final long deadlineNanos;
    private final Consumer<Result> callback;
    private final RecordSink sink;
    private long endOffset;
    private LogPoint next;

    LogRead(
        Lease firstLease,
        long targetOffset,
        long deadlineNanos,
        RecordSink sink,
        Consumer<Result> callback) {
      this.sink = sink;
      this.endOffset = firstLease.floor().offset();
      this.firstLease = firstLease;
      this.targetOffset = targetOffset;
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
      this.next = firstLease.floor();
    }

    void start() {
      sink.clear();
      if (firstLease.state() == Lease.State.DRAINED) {
        finish(firstLease, true);
      } else {
        scanSegments(firstLease);
      }
    }

    private void scanSegments(Lease lease) {
      scanLimiter.submit(
          onEnded ->
              new SegmentScan(
                      bucket,
                      scheduler,
                      lease.incarnation(),
                      next,
                      BUFFERS,
                      segment -> {
                        List<KeyedRecord> records = selectRecords(segment);
                        return () -> addSegment(lease, segment, records);
                      },
                      end -> {
                        onEnded.run();
                        readLease(
                            lease.incarnation(),
                            callback,
                            current -> handleScanEnd(lease, current, end));
                      })
                  .start());
    }

    /** Returns whether the scan continues. */
    private boolean addSegment(Lease lease, Segment segment, List<KeyedRecord> records) {
      if (hasReachedEnd(lease)) {
        return false;
      }
      records.forEach(each -> sink.addRecord(each.objectKey(), each.record()));
      endOffset += segment.run().entries().size();
      next = segment.getEndPoint();
      return !hasReachedEnd(lease);
    }

    /** Segments below a new floor, or of a drained log, may have been deleted. */
    private void handleScanEnd(Lease lease, Lease current, SegmentScan.End end) {
      if (current.state() == Lease.State.DRAINED || current.floor().offset() > endOffset) {
        new LogRead(current, targetOffset, deadlineNanos, sink, callback).start();
      } else {
        completeScan(lease, end);
      }
    }

    /** {@code lease} was read before the scan. */
    private void completeScan(Lease lease, SegmentScan.End end) {
      Lease.Closure closure = lease.closure();
      long expectedEnd = closure == null ? lease.uploaded().offset() : closure.endOffset();
      if (end instanceof SegmentScan.Damaged(String reason) && !hasReachedEnd(lease)) {
        callback.accept(new Damaged(reason));
      } else if (endOffset < expectedEnd) {
        callback.accept(
            new Damaged(
                "the segments under %s end at offset %d, but the lease expects %d"
                    .formatted(Segment.getPrefix(lease.incarnation()), endOffset, expectedEnd)));
      } else if (lease.isClosed() || Math.max(endOffset, lease.checkpointedEnd()) >= targetOffset) {
        finish(lease.isClosed() ? lease : firstLease, true);
      } else if (hasPassed(deadlineNanos)) {
        finish(firstLease, false);
      } else {
        pollLease(lease, callback, this::scanSegments);
      }
    }

    /** Segments can follow the end, and a repaired final one may have lost its kind (R10). */
    private boolean hasReachedEnd(Lease lease) {
      return lease.isClosed() && endOffset >= lease.getClosure().endOffset();
    }

    private void finish(Lease lease, boolean isComplete) {
      callback.accept(new Records(lease, isComplete));
    }
  }

  private List<KeyedRecord> selectRecords(Segment segment) {
    var records = new ArrayList<KeyedRecord>();
    for (LogEntry entry : segment.run().entries()) {
      for (ByteReader reader = entry.createReader(); reader.hasRemaining(); ) {
        ObjectKey objectKey = ObjectKey.read(reader);
        if (!objectKey.isStopKey() && objectFilter.test(objectKey)) {
          records.add(new KeyedRecord(objectKey, reader.readBytes()));
        } else {
          reader.skip(reader.readLength());
        }
      }
    }
    return records;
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
