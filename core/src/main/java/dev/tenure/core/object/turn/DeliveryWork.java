package dev.tenure.core.object.turn;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.object.claim.OwnedObject;
import dev.tenure.core.object.model.InboxEntry;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies one sender's outbox messages from {@code index} on, each in its own transaction.
 *
 * <p>Invariant: a message's record also stores the sender's {@link InboxEntry}, and a message that
 * it covers is skipped. The answer counts the messages that the sender may remove.
 */
public record DeliveryWork(
    Exchange exchange,
    ObjectId sender,
    InboxEntry.LostEpochs lostEpochs,
    List<Item> items,
    int index)
    implements CallHandler {
  static final String OPERATION = "deliver";

  private static final Logger LOGGER = LoggerFactory.getLogger(DeliveryWork.class);

  record Item(UUID clusterId, Position order, byte[] payload, boolean isSalvaged) {}

  /** An import or a recovery can return the messages of a deleted epoch, so it counts as lost. */
  public static Invocation.Call createCall(
      OwnedObject sender, long firstEpoch, List<OutboxEntry.Delivery> batch) {
    var writer = new ByteWriter().writeString(sender.getId().toString());
    long deletedEpoch = sender.getClaim().baseEpoch();
    writer.writeVarint(
        Math.max(
            EpochWork.getLastSalvageableEpoch(sender),
            deletedEpoch >= firstEpoch ? deletedEpoch : 0));
    batch.forEach(
        delivery ->
            writer
                .writeUuid(delivery.clusterId())
                .writePosition(delivery.order())
                .writeBytes(delivery.payload())
                .writeBoolean(delivery.mayFollowLaterMessages(sender.getClaim())));
    return new Invocation.Call(OPERATION, writer.toByteArray(), true);
  }

  static DeliveryWork read(Exchange exchange, ByteReader reader, OwnedObject receiver) {
    ObjectId sender = ObjectId.parse(reader.readString());
    var lostEpochs =
        new InboxEntry.LostEpochs(reader.readVarint(), EpochWork.getLastSalvageableEpoch(receiver));
    var items = new ArrayList<Item>();
    do {
      items.add(
          new Item(
              reader.readUuid(), reader.readPosition(), reader.readBytes(), reader.readBoolean()));
    } while (reader.hasRemaining());
    return new DeliveryWork(exchange, sender, lostEpochs, items, 0);
  }

  public static int decodeAppliedCount(byte[] answer) {
    return (int) new ByteReader(answer).readVarint();
  }

  static InboxEntry loadInbox(ObjectRuntime runtime, String inboxKey) {
    return InboxEntry.load(runtime.getState(), runtime.getAppliedBeforeDeletion(), inboxKey);
  }

  /** Whether a message is to be skipped. It reports one that may not have been applied. */
  static boolean isApplied(
      ObjectRuntime runtime,
      String inboxKey,
      InboxEntry inbox,
      Position order,
      boolean isSalvaged) {
    if (isSalvaged && inbox.isForgotten(order)) {
      LOGGER.error(
          "a salvaged message is skipped, because it is too old to be told from a repeat: target={}, sender={}, order={}",
          runtime.getObjectId(),
          SystemKeys.parseInboxSender(inboxKey),
          order);
      runtime.emit(actor -> actor.recordEvent("salvaged_message_skipped"));
    }
    return inbox.isApplied(order, isSalvaged);
  }

  @Override
  public void run(ObjectRuntime runtime) {
    Item item = items.get(index);
    String inboxKey = SystemKeys.getInboxKey(item.clusterId(), sender);
    InboxEntry inbox = loadInbox(runtime, inboxKey);
    if (!isApplied(runtime, inboxKey, inbox, item.order(), item.isSalvaged())) {
      HandlerTransaction transaction = runtime.begin(CallHandler.createPrincipal(sender), false);
      Refusal refusal =
          runtime.invoke(
              "onDelivery",
              object -> object.onDelivery(sender, runtime.getMemory().copyInput(item.payload())));
      if (refusal != null && !refusal.isDeliberate()) {
        refuse(runtime, refusal);
        return;
      }
      if (refusal != null) {
        LOGGER.info(
            "{} refused a message from {}: {}",
            runtime.getObjectId(),
            sender,
            refusal.error().code());
      }
      InboxEntry updated = inbox.addMessage(item.order(), runtime.getEpoch(), lostEpochs);
      transaction.applyUnchecked(new Operation.SystemPut(inboxKey, updated.encode()));
      transaction.commit();
    }
    if (index + 1 < items.size()) {
      exchange.emitPartialOutcome(runtime, createAnswer(runtime, index + 1));
      runtime
          .getOutput()
          .setFollowUp(new DeliveryWork(exchange, sender, lostEpochs, items, index + 1));
    } else {
      answerCount(runtime, items.size());
    }
  }

  @Override
  public void refuse(ObjectRuntime runtime, Refusal refusal) {
    if (index == 0) {
      CallHandler.super.refuse(runtime, refusal);
    } else {
      answerCount(runtime, index);
    }
  }

  /** A batch that has started gets its outcome when the object ends its exchanges. */
  @Override
  public void cancel() {
    if (index == 0) {
      CallHandler.super.cancel();
    }
  }

  @Override
  public int getSenderFingerprint() {
    return 31 * sender.toString().hashCode() + getFingerprint();
  }

  @Override
  public byte[] getPayload() {
    return items.get(index).payload();
  }

  private void answerCount(ObjectRuntime runtime, int count) {
    exchange.emitOutcome(runtime, createAnswer(runtime, count));
  }

  /**
   * The position has the current epoch, because a deleted predecessor may have applied the
   * messages.
   */
  private static InvocationResult createAnswer(ObjectRuntime runtime, int count) {
    return Exchange.createAnswer(
        new ByteWriter().writeVarint(count).toByteArray(),
        new Position(runtime.getEpoch(), runtime.getPosition().sequence()));
  }
}
