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
  /** If {@code operation} notes that a message was applied, its sender must have sent it. */
  public static Optional<MessageDependency> findForApplication(Operation operation) {
    if (!(operation instanceof Operation.SystemPut(String key, byte[] value))
        || !key.startsWith(SystemKeys.INBOX_PREFIX)) {
      return Optional.empty();
    }
    Position order = InboxEntry.decode(value).order();
    return Optional.of(
        new MessageDependency(
            SystemKeys.parseInboxSender(key),
            sender ->
                sender.getPosition().epoch() > order.epoch()
                    || (sender.getPosition().epoch() == order.epoch()
                        && sender.getNextOutboxId() > order.sequence())));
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
