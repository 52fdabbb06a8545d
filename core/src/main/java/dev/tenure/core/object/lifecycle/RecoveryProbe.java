package dev.tenure.core.object.lifecycle;

import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.segment.SegmentScan;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.object.claim.HostContext;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Finds out for a forced deletion whether the recovery of a log waits for a damaged segment.
 *
 * <p>Invariant: such a log has no fence, so it counts as blocked only after its lease has expired,
 * when its owner releases no more output (R3).
 *
 * <p>Thread: the event loop.
 */
record RecoveryProbe(HostContext<?> host, IncarnationId incarnation, BooleanSupplier isCancelled) {
  private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Runs {@code onBlocked} at most once, and not after {@code isCancelled} has become true. */
  void awaitBlockedRecovery(Runnable onBlocked) {
    host.scheduler().schedule(POLL_NANOS, () -> checkLease(onBlocked));
  }

  private void checkLease(Runnable onBlocked) {
    if (!isCancelled.getAsBoolean()) {
      host.cluster()
          .findUploadedEndIfExpired(
              incarnation,
              found ->
                  found.ifPresentOrElse(
                      uploaded -> scanSegments(uploaded, onBlocked),
                      () -> awaitBlockedRecovery(onBlocked)));
    }
  }

  private void scanSegments(LogPoint uploaded, Runnable onBlocked) {
    new SegmentScan(
            host.node().backgroundBucket(),
            host.scheduler(),
            incarnation,
            uploaded,
            SegmentScan.Buffers.SEQUENTIAL,
            _ -> () -> !isCancelled.getAsBoolean(),
            end -> {
              if (end instanceof SegmentScan.Damaged && !isCancelled.getAsBoolean()) {
                onBlocked.run();
              }
            })
        .start();
  }
}
