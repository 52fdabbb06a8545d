package dev.tenure.core.object.lifecycle;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.segment.SegmentScan;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.storage.history.HistoryResult;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Finds out for a forced deletion whether a closed log has a tail of an object that a takeover can
 * read.
 *
 * <p>Invariant: a slow tail counts as unreadable only if a segment of its log is damaged or
 * missing.
 *
 * <p>Thread: the event loop.
 */
record TailProbe(HostContext<?> host, IncarnationId incarnation) {
  /** The time for a disk to supply the tail, before the segments are checked. */
  private static final long SCAN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** For the tails of two logs, a later constant overrides an earlier one. */
  enum Finding {
    EMPTY,
    READABLE,
    UNREADABLE
  }

  void probeTail(ObjectKey key, Position after, Consumer<Finding> callback) {
    var finding = new Pending<Finding>();
    var timer = host.scheduler().schedule(SCAN_DELAY_NANOS, () -> readLease(finding));
    finding.await(callback.andThen(_ -> timer.cancel()));
    host.cluster()
        .fetchTail(
            incarnation,
            key,
            after,
            1,
            page ->
                finding.complete(
                    page.isLast() && page.records().isEmpty() ? Finding.EMPTY : Finding.READABLE));
  }

  private void readLease(Pending<Finding> finding) {
    host.node()
        .backgroundBucket()
        .get(
            Lease.getKey(incarnation),
            found ->
                host.backgroundStore()
                    .compute(
                        () -> Lease.decode(incarnation, found),
                        result -> {
                          if (result instanceof HistoryResult.Success<Lease>(Lease lease)
                              && lease.state() == Lease.State.CLOSED) {
                            scanSegments(lease, finding);
                          }
                        }));
  }

  private void scanSegments(Lease closed, Pending<Finding> finding) {
    long endOffset = closed.getClosure().endOffset();
    new SegmentScan(
            host.node().backgroundBucket(),
            host.scheduler(),
            incarnation,
            closed.floor(),
            SegmentScan.Buffers.SEQUENTIAL,
            segment -> () -> !finding.isComplete() && segment.run().getEndOffset() < endOffset,
            end -> {
              if (!(end instanceof SegmentScan.Stopped)) {
                finding.complete(Finding.UNREADABLE);
              }
            })
        .start();
  }
}
