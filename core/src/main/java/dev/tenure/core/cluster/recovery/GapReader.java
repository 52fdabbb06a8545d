package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.journal.LogCopy;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.log.segment.SegmentScan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the entries of a closed log that the heap lacks, a block at a time: from the journal, and
 * otherwise from segments. Consecutive reads continue one scan, so each segment is read once.
 *
 * <p>Thread: the log's loop.
 */
final class GapReader {
  /**
   * @param damage why the run ends before both limits of the read, or null
   */
  record Result(EntryRun run, SegmentScan.@Nullable End damage) {}

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final Lease lease;
  private final int blockWeight;
  private final List<LogEntry> entries = new ArrayList<>();
  private long weight;
  private long startOffset;
  private long endOffset;
  private @Nullable Consumer<Result> callback;

  /** Between two reads it is paused at {@link #scanned}. */
  private @Nullable SegmentScan scan;

  private LogPoint scanned;

  GapReader(RecoveryContext context, Lease closed, int blockWeight) {
    this.context = context;
    this.cluster = context.cluster();
    this.lease = closed;
    this.blockWeight = blockWeight;
    this.scanned = closed.floor();
  }

  /** Reads from {@code fromOffset} until a block is full, or up to {@code toOffset}. */
  void readBlock(long fromOffset, long toOffset, Consumer<Result> onRead) {
    startOffset = fromOffset;
    endOffset = toOffset;
    callback = onRead;
    if (scan != null && scanned.offset() == fromOffset) {
      scan.resume();
      return;
    }
    cancelScan();
    List<LogCopy> copies = context.copies().getCopies(lease.incarnation());
    if (copies.stream().noneMatch(copy -> copy.isEvicted(fromOffset))) {
      startScan();
      return;
    }
    context
        .copies()
        .getReader()
        .readRun(
            copies,
            fromOffset,
            blockWeight,
            read -> {
              read.filter(run -> run.startOffset() == fromOffset).ifPresent(this::addEntries);
              if (entries.isEmpty() && callback != null) {
                startScan();
              } else {
                completeRead(null);
              }
            });
  }

  /** Frees the segments that were read ahead. A read in progress gets no result. */
  void cancel() {
    callback = null;
    cancelScan();
  }

  private void cancelScan() {
    if (scan != null) {
      scan.cancel();
      scan = null;
    }
  }

  private void startScan() {
    cluster.events().recordEvent("tail_filled_from_segments");
    scanned = findSegmentBefore(startOffset);
    scan =
        context
            .buffers()
            .createScan(
                lease.incarnation(),
                scanned,
                segment -> () -> addSegment(segment),
                end -> {
                  scan = null;
                  completeRead(isFull() ? null : end);
                });
    scan.start();
  }

  /** Returns the last known segment boundary from the floor through {@code offset}. */
  private LogPoint findSegmentBefore(long offset) {
    return Stream.concat(
            Stream.of(lease.uploaded(), scanned),
            context.copies().getCopies(lease.incarnation()).stream().map(LogCopy::getUploaded))
        .filter(boundary -> boundary.offset() <= offset)
        .reduce(lease.floor(), LogPoint::max);
  }

  /** Returns whether the scan continues. */
  private boolean addSegment(Segment segment) {
    // The drain has emptied this segment or an earlier one.
    if (segment.run().startOffset() > getNextOffset()) {
      return false;
    }
    addEntries(segment.run());
    if (getNextOffset() >= endOffset) {
      return false;
    }
    scanned = segment.getEndPoint();
    if (isFull() && scan != null && !segment.kind().isFinal()) {
      scan.pause();
      completeRead(null);
    }
    return true;
  }

  private void addEntries(EntryRun run) {
    while (getNextOffset() < Math.min(endOffset, run.getEndOffset())) {
      entries.add(run.entries().get((int) (getNextOffset() - run.startOffset())));
      weight += entries.getLast().getWeight();
    }
  }

  private long getNextOffset() {
    return startOffset + entries.size();
  }

  private boolean isFull() {
    return weight >= blockWeight || getNextOffset() >= endOffset;
  }

  private void completeRead(SegmentScan.@Nullable End damage) {
    var result = new Result(new EntryRun(startOffset, List.copyOf(entries)), damage);
    entries.clear();
    weight = 0;
    Consumer<Result> onRead = callback;
    callback = null;
    if (onRead != null) {
      cluster.scheduler().defer(() -> onRead.accept(result));
    }
  }
}
