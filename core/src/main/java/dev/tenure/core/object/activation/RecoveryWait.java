package dev.tenure.core.object.activation;

import static java.util.Objects.requireNonNull;

import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.directory.TailResolver;
import dev.tenure.core.object.residency.StateDraft;
import dev.tenure.core.object.residency.StateLoader;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * An activation's wait for the lease of the owner that a head names, and for the recovery of its
 * log. Once that owner is revoked, the state is prefetched, so that it loads during the recovery.
 *
 * <p>Thread: the event loop.
 */
final class RecoveryWait {
  private static final long REVOCATION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * Prefetched states cannot be evicted, and a recovery may wait minutes for a disk. After this
   * time only those within a small quota are kept.
   */
  private static final long PREFETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Lookup<?> lookup;
  private final HostContext<?> host;
  private final StateLoader loader;
  private final ActivationQueue.Ticket ticket;
  private final StateDraft draft;
  private final Head head;
  private final History history;
  private final IncarnationId owner;
  private final BooleanSupplier isCancelled;
  private final Pending<Boolean> isResolved = new Pending<>();

  RecoveryWait(Lookup<?> lookup, StateDraft draft, Head head, BooleanSupplier isCancelled) {
    this.lookup = lookup;
    this.host = lookup.context.ownership().getHost();
    this.loader = lookup.context.ownership().getLoader();
    this.ticket = lookup.ticket;
    this.draft = draft;
    this.head = head;
    this.history = new History(lookup.key, head.manifest());
    this.owner = requireNonNull(head.owner());
    this.isCancelled = isCancelled;
  }

  /**
   * Passes the resolution to {@code callback}, unless the activation is cancelled first.
   *
   * @param onRevoked runs if the wait outlasts the revocation. The wait ends without a result if it
   *     completes its argument.
   */
  void start(
      Member local, Consumer<Pending<Boolean>> onRevoked, Consumer<TailResolver.Result> callback) {
    watchRevocation(isOwnerMember() ? REVOCATION_POLL_NANOS : 0, onRevoked);
    new TailResolver(host.cluster(), lookup.key, head)
        .resolveTail(
            local,
            result -> {
              isResolved.complete(true);
              if (!isCancelled.getAsBoolean()) {
                callback.accept(result);
              }
            });
  }

  private boolean isOwnerMember() {
    return host.cluster().findMember(owner) != null;
  }

  private boolean isWaiting() {
    return !isResolved.isComplete() && !isCancelled.getAsBoolean();
  }

  /**
   * A slow read of a lease is no evidence of a failover. Loading a live owner's state for it would
   * slow the bucket further.
   */
  private void watchRevocation(long delayNanos, Consumer<Pending<Boolean>> onRevoked) {
    Runnable check =
        () -> {
          if (!isWaiting() || lookup.context.ownership().isEnded()) {
            return;
          } else if (isOwnerMember()) {
            watchRevocation(REVOCATION_POLL_NANOS, onRevoked);
            return;
          }
          onRevoked.accept(isResolved);
          if (!draft.isStarted() && !lookup.placement.hasOtherHeir(owner)) {
            boolean isLocal = loader.isLocal(history);
            ticket.queuePrefetch(owner, isLocal, () -> prefetchState(isLocal));
          }
        };
    host.scheduler().schedule(delayNanos, check);
  }

  /** All objects of one log share the timeout, so later requests do not fill the memory again. */
  private void prefetchState(boolean isLocal) {
    long remainingNanos = PREFETCH_TIMEOUT_NANOS - ticket.getLaneAgeNanos();
    if (remainingNanos <= 0
        || !isWaiting()
        || lookup.placement.hasOtherHeir(owner)
        || lookup.placement.selectOtherLocation(
                head.schemaVersion(), loader.estimateStateBytes(history), false)
            != null) {
      ticket.releaseSlot();
      return;
    }
    host.recordEvent("state_prefetched");
    var isLoaded = new Pending<Boolean>();
    Cancellable timeout =
        host.scheduler().schedule(remainingNanos, () -> isLoaded.await(_ -> dropUnlessRetained()));
    isResolved.await(_ -> timeout.cancel());
    draft
        .prefetchState(history)
        .await(
            _ -> {
              isLoaded.complete(true);
              if (!isWaiting()) {
                return;
              }
              if (isLocal && host.images().findImagePosition(lookup.key) != null && tryRetain()) {
                // The next image is decoded during the recovery too.
                timeout.cancel();
                ticket.leaveLane();
              } else {
                ticket.releaseSlot();
              }
            });
  }

  private boolean tryRetain() {
    return ticket.tryRetainPrefetch(draft.getMemory().getReservation().getByteCount());
  }

  private void dropUnlessRetained() {
    if (isWaiting() && !tryRetain()) {
      host.recordEvent("prefetch_dropped");
      draft.dropState();
    }
  }
}
