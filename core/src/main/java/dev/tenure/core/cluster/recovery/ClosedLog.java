package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.LogIndex;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.journal.LogCopy;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.log.segment.SegmentScan;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.port.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The records of a closed log of which this node has a copy, indexed by object. It starts from this
 * disk's copies and fills what they lack from segments.
 *
 * <p>Invariant: an index covers the floor through the closed end, or is empty because the log is
 * drained. Thread: the log's loop.
 */
final class ClosedLog implements TailSource {

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final Lease lease;
  private final EntryWindow entries;
  private final LogIndex localIndex;
  private final List<Consumer<Loaded>> waiters = new ArrayList<>();
  private final Reservation filledMemory;
  private Cancellable pending = Cancellable.NONE;
  private @Nullable Loaded index;

  /** {@code localIndex} starts at the floor. */
  ClosedLog(RecoveryContext context, Lease closed, EntryWindow localEntries, LogIndex localIndex) {
    this.localIndex = localIndex;
    this.context = context;
    this.cluster = context.cluster();
    this.lease = closed;
    this.filledMemory = new Reservation(cluster.memory().getBudget(), MemoryPurpose.LOG);
    this.entries = localEntries;
  }

  @Override
  public void loadIndex(long hash, Consumer<Loaded> callback) {
    if (index == null) {
      waiters.add(callback);
    } else {
      callback.accept(index);
    }
  }

  @Override
  public boolean isLoaded() {
    return index != null;
  }

  @Override
  public void handleDrained() {
    pending.cancel();
    filledMemory.release();
    publishIndex(LogIndex.createEmpty(0));
  }

  void load() {
    long gapOffset = entries.findGap(lease.floor().offset());
    if (index != null) {
      return;
    }
    long endOffset = context.getEndOffset(lease);
    if (gapOffset >= endOffset) {
      LogIndex base =
          localIndex.getEndOffset() <= endOffset
              ? localIndex
              : LogIndex.createEmpty(lease.floor().offset());
      // Nothing modifies the entries from here on, so another thread may read them.
      cluster
          .scheduler()
          .runUrgently(
              () -> base.append(entries.listEntries(base.getEndOffset(), endOffset)),
              this::publishIndex);
      return;
    }
    cluster.events().recordEvent("tail_filled_from_segments");
    pending =
        SegmentScan.start(
            cluster.recoveryBucket(),
            cluster.scheduler(),
            lease.incarnation(),
            findSegmentBefore(gapOffset),
            this::mergeSegment,
            this::handleScanEnd);
  }

  /** Returns the last known segment boundary from the floor through {@code offset}. */
  private LogPoint findSegmentBefore(long offset) {
    return Stream.concat(
            Stream.of(lease.uploaded()),
            context.copies().getCopies(lease.incarnation()).stream().map(LogCopy::getUploaded))
        .filter(boundary -> boundary.offset() <= offset)
        .reduce(lease.floor(), LogPoint::max);
  }

  private boolean mergeSegment(Segment segment) {
    long previousWeight = entries.getWeight();
    entries.merge(segment.run());
    filledMemory.resizeTo(filledMemory.getByteCount() + entries.getWeight() - previousWeight);
    return entries.findGap(segment.run().getEndOffset()) < context.getEndOffset(lease);
  }

  private void handleScanEnd(SegmentScan.End end) {
    if (entries.findGap(lease.floor().offset()) >= context.getEndOffset(lease)) {
      context.damagedLogs().recordSuccess(this);
      load();
      return;
    }
    context.retryUnlessDrained(this, lease, end, this::load);
  }

  private void publishIndex(LogIndex complete) {
    if (index == null) {
      var loaded = new Loaded(complete, Long.MAX_VALUE, Map.of());
      index = loaded;
      List<Consumer<Loaded>> callbacks = List.copyOf(waiters);
      waiters.clear();
      callbacks.forEach(callback -> callback.accept(loaded));
    }
  }
}
