package dev.tenure.core.object.model;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * What a record about a message presupposes of the object at its other end.
 *
 * @param condition holds for the states of {@code counterpart} that may be combined with the record
 */
public record MessageDependency(ObjectId counterpart, Predicate<StateView> condition) {
  /** A message that a record of its target has applied. */
  public record AppliedMessage(ObjectId sender, Position order) {
    /** Whether the sender, in {@code state}, has sent the message and will not send it again. */
    public boolean hasLeftOutbox(StateView state) {
      return isSent(state) && !state.hasOutboxEntry(order.sequence());
    }

    private boolean isSent(StateView state) {
      return state.getPosition().epoch() > order.epoch()
          || (state.getPosition().epoch() == order.epoch()
              && state.getNextOutboxId() > order.sequence());
    }
  }

  public static Optional<AppliedMessage> findAppliedMessage(Operation operation) {
    return operation instanceof Operation.SystemPut(String key, byte[] value)
            && key.startsWith(SystemKeys.INBOX_PREFIX)
        ? Optional.of(
            new AppliedMessage(SystemKeys.parseInboxSender(key), InboxEntry.decode(value).order()))
        : Optional.empty();
  }

  /** If {@code operation} notes that a message was applied, its sender must have sent it. */
  public static Optional<MessageDependency> findForApplication(Operation operation) {
    return findAppliedMessage(operation)
        .map(message -> new MessageDependency(message.sender(), message::isSent));
  }

  /** A message that has left the outbox of {@code sender} must have been applied. */
  public static MessageDependency createForRemoval(ObjectId sender, OutboxEntry.Delivery delivery) {
    String inboxKey = SystemKeys.getInboxKey(delivery.clusterId(), sender);
    Position order = delivery.order();
    boolean isSalvaged = delivery.isSalvaged();
    return new MessageDependency(
        delivery.target(),
        target -> InboxEntry.load(target, inboxKey).isApplied(order, isSalvaged));
  }
}
