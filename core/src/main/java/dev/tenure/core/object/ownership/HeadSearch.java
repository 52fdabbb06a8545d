package dev.tenure.core.object.ownership;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.storage.history.HeadCheck;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HeadStatus.Damaged;
import dev.tenure.core.storage.history.HeadStatus.Intact;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Finds the head that an activation may act on. If the bucket has none, the peers decide whether
 * the object is new, runs on one of them, or is damaged (R18).
 *
 * <p>Thread: the event loop.
 */
record HeadSearch(
    Ownership<?> ownership,
    HistoryStore store,
    ObjectId id,
    ObjectKey key,
    BooleanSupplier isCancelled,
    Consumer<Result> callback) {
  private static final long TRANSFER_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  sealed interface Result {}

  record HeadFound(Intact status) implements Result {}

  /** {@code owner} runs the object, and stores its head again. */
  record OwnerFound(Member owner) implements Result {}

  record Refused(HostError error) implements Result {}

  /** {@code onHeadRead} runs before the search waits for a peer. */
  void start(Runnable onHeadRead) {
    var owner = new Pending<Optional<Member>>();
    Runnable askPeers = () -> OwnerSearch.findOwnerWithoutHead(getHost(), id, owner::complete);
    classifyHead(
        askPeers,
        status -> {
          onHeadRead.run();
          switch (status) {
            case Damaged damaged when ownership.getRefusedObjects().get(id) != null ->
                refuseObject(damaged);
            case Damaged damaged -> findOwnerOfDamagedHead(damaged);
            case Intact intact when intact.stored().etag() != null ->
                callback.accept(new HeadFound(intact));
            case Intact absent ->
                owner.await(
                    found -> handleOwner(found, () -> callback.accept(new HeadFound(absent))));
          }
        });
  }

  private void findOwnerOfDamagedHead(Damaged damaged) {
    OwnerSearch.findOwnerOfLostHead(
        getHost(),
        id,
        found -> handleOwner(found, () -> refuseIfUnchanged(damaged)),
        silent -> callback.accept(new Refused(OwnerSearch.createSilenceError(id, silent))));
  }

  /** The lost head may be that of a transfer, which the previous owner still sends here (R19). */
  private void handleOwner(Optional<Member> owner, Runnable onUnowned) {
    if (isCancelled.getAsBoolean()) {
      return;
    }
    if (owner.isPresent()) {
      callback.accept(new OwnerFound(owner.get()));
    } else if (ownership.expectsTransfer(id)) {
      getHost().scheduler().schedule(TRANSFER_POLL_NANOS, () -> start(() -> {}));
    } else {
      onUnowned.run();
    }
  }

  /** An owner may have stored the head, and released the object, before it was asked. */
  private void refuseIfUnchanged(Damaged damaged) {
    classifyHead(
        () -> {},
        current -> {
          if (current instanceof Damaged && current.witness().equals(damaged.witness())) {
            clearOwner(damaged.witness(), () -> reportDamage(damaged));
          } else {
            start(() -> {});
          }
        });
  }

  /**
   * A revoked owner stays in the witness, so that no command replaces the head before its drain.
   */
  private void clearOwner(HeadWitness witness, Runnable onDone) {
    IncarnationId owner = witness.owner();
    if (owner == null
        || owner.equals(ownership.getLog().getIncarnation())
        || OwnerSearch.listPeers(getHost()).stream()
            .anyMatch(peer -> peer.incarnation().equals(owner))) {
      getHost().witnesses().recordRelease(key, id, witness, onDone);
    } else {
      onDone.run();
    }
  }

  private void reportDamage(Damaged damaged) {
    ownership.getRefusedObjects().put(id, true);
    new LossReporter(getHost(), key).reportDamage(damaged, () -> refuseObject(damaged));
  }

  private void refuseObject(Damaged damaged) {
    refuseObject(damaged.describe(id));
  }

  private void refuseObject(String message) {
    getHost().recordEvent("activation_damaged");
    callback.accept(new Refused(HostError.of(ErrorCode.CORRUPT_DATA, message)));
  }

  private void classifyHead(Runnable onListing, Consumer<HeadStatus> onStatus) {
    new HeadCheck(store, key)
        .classifyHead(
            onListing,
            result -> {
              if (isCancelled.getAsBoolean()) {
                return;
              }
              switch (result) {
                case Success<HeadStatus>(HeadStatus status) -> onStatus.accept(status);
                case Failure<HeadStatus> failure -> refuseObject(failure.message());
              }
            });
  }

  private HostContext<?> getHost() {
    return ownership.getHost();
  }
}
