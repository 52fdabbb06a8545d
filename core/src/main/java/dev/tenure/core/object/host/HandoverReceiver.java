package dev.tenure.core.object.host;

import dev.tenure.api.ObjectId;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.activation.ActivationContext;
import dev.tenure.core.object.activation.IncomingMove;
import dev.tenure.core.object.activation.Locator;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.Ownership;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.object.host.HandoverMessage.Offer;
import dev.tenure.core.port.ExpiringMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The target's side of {@link HandoverSender}. It accepts offers and prepares their states, which
 * an activation then takes.
 *
 * <p>Thread: the shard.
 */
final class HandoverReceiver<R extends ResidentObject> {
  private static final long MAX_OFFER_ID = 1L << 62;

  private final Ownership<R> ownership;
  private final HostContext<R> host;
  private final Locator<R> locator;
  private final ExpiringMap<ObjectId, IncomingMove> incoming;

  HandoverReceiver(ActivationContext<R> context, Locator<R> locator) {
    this.ownership = context.ownership();
    this.host = ownership.getHost();
    this.locator = locator;
    this.incoming = context.incomingMoves();
  }

  void handleMessage(HandoverMessage message, LongConsumer reply) {
    switch (message) {
      case Offer offer -> handleOffer(offer, reply);
      case HandoverMessage.Part part ->
          continueMove(
              part.id(),
              part.offerId(),
              reply,
              (move, onResult) -> move.addPart(part.encoded(), onResult));
      case HandoverMessage.Prepare prepare ->
          continueMove(
              prepare.id(),
              prepare.offerId(),
              reply,
              (move, onResult) -> prepareState(move, prepare, onResult));
      case HandoverMessage.Released released -> {
        locator.adopt(released.id(), released.head());
        reply.accept(HandoverMessage.DECLINED);
      }
    }
  }

  /** Whether a sender may be writing a head that names this incarnation. */
  boolean expectsTransfer() {
    return incoming.streamValues().anyMatch(IncomingMove::isPrepared);
  }

  /** A node without the bucket would stop the object when its lease expires. */
  private boolean hasBucket() {
    return !ownership.getLog().isPaused() && !ownership.getLog().isBucketFailing();
  }

  private void handleOffer(Offer offer, LongConsumer reply) {
    var memory = host.createLoadMemory(offer.id(), MemoryPurpose.LOAD);
    incoming.expire(offer.id());
    if (!hasSchemaVersion(offer.id(), offer.schemaVersion())
        || !hasBucket()
        || !ownership.canAccept(offer.stateBytes())
        || !leavesRoomToGrow(offer.stateBytes())
        || !memory.getReservation().tryGrowTo(offer.stateBytes())) {
      reply.accept(HandoverMessage.DECLINED);
      return;
    }
    long offerId = host.node().random().nextLong(1, MAX_OFFER_ID);
    incoming.put(offer.id(), new IncomingMove(offerId, memory, host.urgentStore()));
    host.placement()
        .admitMove(
            offer.id(),
            offer.load(),
            offer.isForBalance(),
            isAdmitted -> {
              if (!isAdmitted) {
                incoming.expire(offer.id());
              }
              reply.accept(isAdmitted ? offerId : HandoverMessage.DECLINED);
            });
  }

  /** Otherwise a large object that left a full node would soon have to move again. */
  private boolean leavesRoomToGrow(long stateBytes) {
    MemoryBudget budget = host.node().memory().getBudget();
    return stateBytes + Math.min(8 * stateBytes, budget.getLimitBytes() / 8)
        <= budget.getAttainableBytes(MemoryPurpose.LOAD);
  }

  private boolean hasSchemaVersion(ObjectId objectId, int schemaVersion) {
    return host.factory().getSchemaVersions().getOrDefault(objectId.type(), -1) >= schemaVersion;
  }

  /** Runs {@code step} and renews the offer's lifetime, if the offer still exists. */
  private void continueMove(
      ObjectId objectId,
      long offerId,
      LongConsumer reply,
      BiConsumer<IncomingMove, Consumer<Boolean>> step) {
    IncomingMove move = incoming.get(objectId);
    if (move == null || move.getOfferId() != offerId) {
      reply.accept(HandoverMessage.DECLINED);
      return;
    }
    incoming.put(objectId, move);
    step.accept(move, isDone -> reply.accept(isDone ? offerId : HandoverMessage.DECLINED));
  }

  private void prepareState(
      IncomingMove move, HandoverMessage.Prepare prepare, Consumer<Boolean> callback) {
    ObjectId objectId = prepare.id();
    Consumer<Boolean> onLoaded =
        isLoaded -> {
          boolean isCurrent = move.equals(incoming.get(objectId));
          boolean isReady = isLoaded && isCurrent && ownership.isAccepting();
          if (isCurrent && !isReady) {
            incoming.expire(objectId);
          }
          callback.accept(isReady);
        };
    if (prepare.target().equals(ownership.getLog().getIncarnation())
        && hasSchemaVersion(objectId, prepare.head().schemaVersion())) {
      move.prepare(ownership, ObjectKey.of(objectId), prepare.head(), onLoaded);
    } else {
      onLoaded.accept(false);
    }
  }
}
