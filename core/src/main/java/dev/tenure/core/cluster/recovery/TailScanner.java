package dev.tenure.core.cluster.recovery;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.RecordIndex;
import dev.tenure.core.log.TailPage;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.log.segment.SegmentScan;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.wire.ByteReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Reads tails that exceed a {@link ScannedLog}'s partition from segments, a page at a time. Each
 * page starts in the segment in which an earlier one ended, so a tail takes one pass.
 *
 * <p>Thread: the log's loop.
 */
final class TailScanner {
  private record TailId(IncarnationId incarnation, ObjectKey key, long epoch) {
    static TailId of(PageRequest request) {
      return new TailId(request.incarnation(), request.key(), request.after().epoch());
    }
  }

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final ScanCache cache;

  /** For a sequence of a tail, a segment that none of the later records precedes. */
  private final Map<TailId, TreeMap<Long, LogPoint>> startsByTail = new HashMap<>();

  TailScanner(RecoveryContext context, ScanCache cache) {
    this.context = context;
    this.cluster = context.cluster();
    this.cache = cache;
  }

  /** Whether an earlier page of the tail was read here. */
  boolean hasScanned(PageRequest request) {
    return startsByTail.containsKey(TailId.of(request));
  }

  void readPage(Lease closed, PageRequest request, Consumer<TailPage> callback) {
    cluster.events().recordEvent("tail_page_scanned");
    cache.submitScan(new PageScan(closed, request, callback)::start);
  }

  void handleDrained(IncarnationId incarnation) {
    startsByTail.keySet().removeIf(id -> id.incarnation().equals(incarnation));
  }

  private final class PageScan {
    private final Lease lease;
    private final PageRequest request;
    private final Consumer<TailPage> callback;
    private final TreeMap<Long, LogPoint> starts;
    private final List<byte[]> records = new ArrayList<>();
    private long byteCount;
    private LogPoint next;

    PageScan(Lease lease, PageRequest request, Consumer<TailPage> callback) {
      this.lease = lease;
      this.request = request;
      this.callback = callback;
      starts = startsByTail.computeIfAbsent(TailId.of(request), _ -> new TreeMap<>());
      Map.Entry<Long, LogPoint> start = starts.floorEntry(request.after().sequence());
      next = start == null ? lease.floor() : start.getValue();
    }

    void start(Runnable onEnded) {
      context
          .buffers()
          .createScan(
              lease.incarnation(),
              next,
              this::prepareSegment,
              end -> {
                onEnded.run();
                finish(end);
              })
          .start();
    }

    private BooleanSupplier prepareSegment(Segment segment) {
      List<byte[]> found =
          new RecordIndex(segment.run().entries())
              .getTail(request.key(), request.after(), request.maxBytes() + 1);
      LogPoint end = segment.getEndPoint();
      boolean isEmpty = segment.run().entries().isEmpty();
      return () -> !isEmpty && addRecords(found, end);
    }

    /** Returns whether the scan continues. */
    private boolean addRecords(List<byte[]> found, LogPoint end) {
      byteCount += TailPage.sumLengths(found);
      if (byteCount > request.maxBytes()) {
        Position last =
            records.isEmpty() ? request.after() : new ByteReader(records.getLast()).readPosition();
        starts.put(last.sequence(), next);
      }
      records.addAll(found);
      next = end;
      return !isComplete();
    }

    private boolean isComplete() {
      return byteCount > request.maxBytes() || next.offset() >= context.getEndOffset(lease);
    }

    private void finish(SegmentScan.End end) {
      if (isComplete()) {
        context.damagedLogs().recordSuccess(this);
        callback.accept(TailPage.select(records, request.maxBytes(), true));
      } else {
        context.retryUnlessDrained(
            this,
            lease,
            end,
            () -> cache.submitScan(this::start),
            () -> callback.accept(TailPage.END));
      }
    }
  }
}
