package dev.tenure.core.segment;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.lease.Lease;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.log.RecordIndex;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.port.Scheduler;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads the part of a log that is above its floor from the bucket alone, in any lease state. */
public final class SegmentReader {
  public sealed interface Result {}

  /**
   * The records above {@code lease.floor()}. Those below it are in heads, so a head that was read
   * before this call may have to be read again.
   */
  public record Records(Lease lease, RecordIndex index) implements Result {}

  public record Damaged(String reason) implements Result {}

  private final BucketClient bucket;
  private final Scheduler scheduler;

  public SegmentReader(BucketClient bucket, Scheduler scheduler) {
    this.bucket = bucket;
    this.scheduler = scheduler;
  }

  public void readLog(IncarnationId incarnation, Consumer<Result> callback) {
    readLease(incarnation, callback, lease -> scanLog(lease, callback));
  }

  private void scanLog(Lease lease, Consumer<Result> callback) {
    if (lease.state() == Lease.State.DRAINED) {
      callback.accept(new Records(lease, new RecordIndex(List.of())));
      return;
    }
    var entries = new ArrayList<LogEntry>();
    SegmentScan.start(
        bucket,
        scheduler,
        lease.incarnation(),
        lease.floor(),
        segment -> {
          entries.addAll(segment.run().entries());
          return true;
        },
        end ->
            readLease(
                lease.incarnation(),
                callback,
                current -> {
                  // Segments below a new floor, or of a drained log, may have been deleted.
                  boolean raced =
                      current.state() == Lease.State.DRAINED
                          || current.floor().offset() > lease.floor().offset() + entries.size();
                  if (raced) {
                    scanLog(current, callback);
                  } else {
                    completeScan(lease, entries, end, callback);
                  }
                }));
  }

  private void completeScan(
      Lease lease, List<LogEntry> entries, SegmentScan.End end, Consumer<Result> callback) {
    long endOffset = lease.floor().offset() + entries.size();
    Lease.Closure closure = lease.closure();
    long expectedEnd = closure == null ? lease.uploaded().offset() : closure.endOffset();
    if (end instanceof SegmentScan.Damaged(String reason)) {
      callback.accept(new Damaged(reason));
    } else if (endOffset < expectedEnd) {
      callback.accept(
          new Damaged(
              "the segments under %s end at offset %d, but the lease expects %d"
                  .formatted(Segment.getPrefix(lease.incarnation()), endOffset, expectedEnd)));
    } else {
      scheduler.runInBackground(
          () -> new Records(lease, new RecordIndex(entries)), callback::accept);
    }
  }

  private void readLease(
      IncarnationId incarnation, Consumer<Result> onDamaged, Consumer<Lease> onLease) {
    String key = Lease.getKey(incarnation);
    bucket.get(
        key,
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
