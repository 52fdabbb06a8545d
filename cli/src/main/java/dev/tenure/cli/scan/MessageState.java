package dev.tenure.cli.scan;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.Position;
import dev.tenure.core.object.model.InboxEntry;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.history.Claim;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.state.StateView;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The outbox and the inbox of one state, without payloads. It outlives a purge of that state.
 *
 * <p>Thread: any; it is immutable.
 */
final class MessageState {
  private final Claim claim;
  private final long epoch;
  private final long nextOutboxId;
  private final boolean isDeleting;
  private final Map<Long, MessageEvent> pendingRemovalsById = new HashMap<>();
  private final Set<Position> pendingOrders = new HashSet<>();
  private final Map<String, InboxEntry> inbox = new HashMap<>();

  MessageState(Head head, StateView state) {
    claim = head.claim();
    epoch = state.getPosition().epoch();
    nextOutboxId = state.getNextOutboxId();
    isDeleting = state.getSystemValue(LifecycleMarks.DELETED) != null;
    state
        .scanOutbox(0)
        .forEachRemaining(
            entry -> {
              if (OutboxEntry.decode(entry) instanceof OutboxEntry.Delivery delivery) {
                pendingRemovalsById.put(
                    entry.id(),
                    MessageEvent.create(
                        MessageEvent.Kind.REMOVAL, requireNonNull(head.id()), delivery));
                pendingOrders.add(delivery.order());
              }
            });
    state
        .listSystemKeys(SystemKeys.INBOX_PREFIX)
        .forEach(key -> inbox.put(key, InboxEntry.load(state, key)));
  }

  /** Whether the state is at or after {@code event}, which its object records. */
  boolean includes(MessageEvent event) {
    return switch (event.kind()) {
      case SEND -> isSent(event.order());
      case APPLICATION -> isApplied(event, true);
      case REMOVAL -> isRemoved(event.order());
    };
  }

  /** Like {@link #includes}, but the application of a later message counts too. */
  boolean mayInclude(MessageEvent event) {
    return event.kind() == MessageEvent.Kind.APPLICATION
        ? isApplied(event, false)
        : includes(event);
  }

  /** A salvaged, recovered or imported message {@code mayFollowLater} ones of its sender. */
  private boolean isApplied(MessageEvent event, boolean mayFollowLater) {
    InboxEntry entry = inbox.get(event.inboxKey());
    return (entry != null && entry.isApplied(event.order(), mayFollowLater))
        || isAppliedBeforeDeletion(event, mayFollowLater);
  }

  private boolean isAppliedBeforeDeletion(MessageEvent event, boolean mayFollowLater) {
    byte[] stored = claim.appliedWork().findInboxEntry(event.inboxKey());
    return stored != null && InboxEntry.decode(stored).isApplied(event.order(), mayFollowLater);
  }

  /** Whether the message with {@code order} was sent, and will not be sent again. */
  boolean isRemoved(Position order) {
    return isSent(order) && !pendingOrders.contains(order);
  }

  /** Returns the application that each message in the outbox waits for. */
  List<MessageEvent> listPendingApplications() {
    return pendingRemovalsById.values().stream()
        .map(removal -> removal.findCause().orElseThrow())
        .toList();
  }

  Optional<MessageEvent> findPendingRemoval(long outboxId) {
    return Optional.ofNullable(pendingRemovalsById.get(outboxId));
  }

  boolean hasUsedOutbox() {
    return nextOutboxId > 1;
  }

  boolean hasUsedMessages() {
    return hasUsedOutbox() || !inbox.isEmpty();
  }

  /** Whether the object has deleted itself, so that messages to it may be dropped. */
  boolean isDeleting() {
    return isDeleting;
  }

  /** Returns the entries by inbox key, without those of deleted predecessors. */
  Map<String, InboxEntry> getInbox() {
    return Collections.unmodifiableMap(inbox);
  }

  private boolean isSent(Position order) {
    return order.epoch() <= claim.baseEpoch()
        || order.epoch() < epoch
        || (order.epoch() == epoch && order.sequence() < nextOutboxId);
  }
}
