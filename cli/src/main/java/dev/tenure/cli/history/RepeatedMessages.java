package dev.tenure.cli.history;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.InboxEntry;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.StateView;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Finds the exported outbox entries that a deleted target has applied. Such a target has no line,
 * so nothing would reject their repeat after an import.
 *
 * <p>Thread: any, with one call at a time for each object.
 */
final class RepeatedMessages {
  /** A sender whose line at {@code position} is to be written without {@code outboxIds}. */
  record Sender(ObjectId id, Position position, Set<Long> outboxIds) {}

  private record PendingMessage(
      long outboxId, ObjectKey target, long inboxFingerprint, Position order, boolean isSalvaged) {}

  private record Outbox(ObjectId sender, Position position, List<PendingMessage> messages) {}

  private final Map<ObjectKey, Outbox> outboxes = new ConcurrentHashMap<>();
  private final Map<ObjectKey, Map<Long, AppliedWork.SenderEntry>> deletedInboxes =
      new ConcurrentHashMap<>();

  /** Notes an object whose applied work is in no line, in place of an earlier visit. */
  void addOmittedObject(StoredObject object) {
    ObjectKey key = object.history().objectKey();
    removeObject(key);
    Map<Long, AppliedWork.SenderEntry> inbox =
        object.head().claim().appliedWork().getInboxEntries();
    if (!inbox.isEmpty()) {
      deletedInboxes.put(key, inbox);
    }
  }

  /** Notes an object that has a line, in place of an earlier visit. */
  void addExportedObject(StoredObject object, StateView state) {
    ObjectKey key = object.history().objectKey();
    ObjectId id = requireNonNull(object.head().id());
    removeObject(key);
    var messages = new ArrayList<PendingMessage>();
    state
        .scanOutbox(0)
        .forEachRemaining(
            entry -> {
              if (OutboxEntry.decode(entry) instanceof OutboxEntry.Delivery delivery) {
                String inboxKey = SystemKeys.getInboxKey(delivery.clusterId(), id);
                messages.add(
                    new PendingMessage(
                        entry.id(),
                        ObjectKey.of(delivery.target()),
                        AppliedWork.computeInboxFingerprint(inboxKey),
                        delivery.order(),
                        delivery.mayFollowLaterMessages(object.head().claim())));
              }
            });
    if (!messages.isEmpty()) {
      outboxes.put(key, new Outbox(id, state.getPosition(), messages));
    }
  }

  /** Follows the last visit of the cut. */
  List<Sender> findSenders() {
    return outboxes.values().stream()
        .map(outbox -> new Sender(outbox.sender(), outbox.position(), findAppliedIds(outbox)))
        .filter(sender -> !sender.outboxIds().isEmpty())
        .toList();
  }

  private Set<Long> findAppliedIds(Outbox outbox) {
    return outbox.messages().stream()
        .filter(this::isApplied)
        .map(PendingMessage::outboxId)
        .collect(Collectors.toSet());
  }

  private boolean isApplied(PendingMessage message) {
    AppliedWork.SenderEntry stored =
        deletedInboxes.getOrDefault(message.target(), Map.of()).get(message.inboxFingerprint());
    return stored != null
        && InboxEntry.decode(stored.value()).isApplied(message.order(), message.isSalvaged());
  }

  private void removeObject(ObjectKey key) {
    outboxes.remove(key);
    deletedInboxes.remove(key);
  }
}
