package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.log.segment.SegmentScan;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.TaskLimiter;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Sizes the buffers of a node's recoveries and drains by its memory, and bounds how many are in
 * use, however many logs it recovers and however long they are.
 *
 * <p>Invariant: without a {@link TransferPermit}, a recovery holds only first pages. Thread: the
 * log's loop.
 */
public final class RecoveryBuffers {
  /** A transfer holds about this many segments: its entries, and an encoding or a scan. */
  private static final int SEGMENTS_PER_TRANSFER = 4;

  private static final int PAGES_PER_SEGMENT = 4;
  private static final int FIRST_PAGES_PER_SEGMENT = 16;
  private static final int READ_AHEADS_PER_HEAP_LOG = 4;

  private final ClusterContext cluster;
  private final TaskLimiter transfers;
  private final TaskLimiter drainReads = new TaskLimiter(1);
  private long scannedSegmentCount;

  public RecoveryBuffers(ClusterContext cluster) {
    this.cluster = cluster;
    long transferBytes = (long) SEGMENTS_PER_TRANSFER * cluster.getSegmentLimitBytes();
    this.transfers =
        new TaskLimiter(
            Math.clamp(cluster.config().heapLogBytes() / transferBytes, 1, Integer.MAX_VALUE));
  }

  /** Returns the size of the pages that a recovery with a permit requests from a disk. */
  int getPageBytes() {
    return cluster.getSegmentLimitBytes() / PAGES_PER_SEGMENT;
  }

  /** Returns the size of the pages that a recovery requests without a permit. */
  int getFirstPageBytes() {
    return cluster.getSegmentLimitBytes() / FIRST_PAGES_PER_SEGMENT;
  }

  TransferPermit createPermit() {
    return new TransferPermit(transfers);
  }

  Reservation createReservation() {
    return new Reservation(cluster.memory().getBudget(), MemoryPurpose.SEGMENT);
  }

  /** Runs a drain's read of a segment. It needs no permit, because deletions can delay it. */
  void submitDrainRead(Consumer<Runnable> read) {
    drainReads.submit(read);
  }

  /** Returns how many segments this node's scans have delivered. */
  long getScannedSegmentCount() {
    return scannedSegmentCount;
  }

  SegmentScan createScan(
      IncarnationId incarnation,
      LogPoint start,
      Function<Segment, BooleanSupplier> preparer,
      Consumer<SegmentScan.End> onEnd) {
    return new SegmentScan(
        cluster.recoveryBucket(),
        cluster.scheduler(),
        incarnation,
        start,
        new SegmentScan.Buffers(
            cluster.config().heapLogBytes() / READ_AHEADS_PER_HEAP_LOG,
            createReservation()::resizeTo),
        segment -> {
          BooleanSupplier visit = preparer.apply(segment);
          return () -> {
            scannedSegmentCount++;
            return visit.getAsBoolean();
          };
        },
        onEnd);
  }
}
