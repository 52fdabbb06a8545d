package dev.tenure.core.object.activation;

import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Succession.HeirLog;
import dev.tenure.core.object.directory.TailResolver;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.StoredHead;
import org.jspecify.annotations.Nullable;

/** Decides what an {@link Activation} does with a head (R12). Its methods have no effects. */
final class ActivationPlanner {
  sealed interface Plan {
    /** The object does not exist, and no waiting request may create it. */
    record Refuse() implements Plan {}

    /** Another incarnation runs the object, or is its heir. */
    record Redirect(Member owner) implements Plan {}

    /** The bucket has no head. */
    record Create() implements Plan {}

    /** The head is released, or is a tombstone. */
    record Claim() implements Plan {}

    /** The head names this incarnation, which may have run that epoch and so starts another. */
    record Reclaim() implements Plan {}

    /** The previous owner has written the head for this incarnation (R19). */
    record Transfer() implements Plan {}

    /** The lease of {@code owner} decides, through {@link #planSuccession}. */
    record Resolve(IncarnationId owner) implements Plan {}

    /** The claim adds the tail of the closed owner, and then that of {@code heirLog}. */
    record Takeover(@Nullable HeirLog heirLog) implements Plan {}

    /**
     * Only this incarnation may replace the head (R22).
     *
     * @param isConfirmed whether the witness allows the object to start before its claim
     */
    record Inherit(HeirLog heirLog, boolean isConfirmed) implements Plan {}

    /** The floor may have passed a checkpoint or a release that followed the read of the head. */
    record Reread() implements Plan {}
  }

  private ActivationPlanner() {}

  /**
   * Plans from the head alone.
   *
   * @param trustedOwner the owner's member, if the requests may go there without a lease read
   * @param offeredEpoch see {@link IncomingMove#getSenderEpoch}
   */
  static Plan planHead(
      IncarnationId local,
      StoredHead stored,
      boolean mayCreate,
      @Nullable Member trustedOwner,
      long offeredEpoch) {
    Head head = stored.head();
    IncarnationId owner = head.owner();
    if (head.id() == null && !mayCreate) {
      return new Plan.Refuse();
    } else if (owner == null) {
      return stored.etag() == null ? new Plan.Create() : new Plan.Claim();
    } else if (owner.equals(local)) {
      return head.epoch() > offeredEpoch ? new Plan.Transfer() : new Plan.Reclaim();
    }
    return trustedOwner == null ? new Plan.Resolve(owner) : new Plan.Redirect(trustedOwner);
  }

  /**
   * Plans for a head that names another incarnation, whose lease has been resolved.
   *
   * @param witness read before {@code head}; null if a handover has supplied that
   * @param readStartNanos when the read of {@code head} started; null if it cannot be inherited
   */
  static Plan planSuccession(
      Member local,
      Head head,
      TailResolver.Result resolved,
      @Nullable HeadWitness witness,
      @Nullable Long readStartNanos) {
    return switch (resolved) {
      case TailResolver.Owned(Member owner) -> new Plan.Redirect(owner);
      case TailResolver.Closed closed -> new Plan.Takeover(closed.heirLog());
      case TailResolver.Inherited(Member heir, HeirLog heirLog, long revocationSeenNanos) -> {
        if (!heir.equals(local)) {
          yield new Plan.Redirect(heir);
        }
        yield readStartNanos != null && readStartNanos - revocationSeenNanos < 0
            ? new Plan.Reread()
            : new Plan.Inherit(heirLog, witness != null && witness.confirmsOwner(head));
      }
    };
  }
}
