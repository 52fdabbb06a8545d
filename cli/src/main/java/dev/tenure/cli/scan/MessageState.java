package dev.tenure.cli.scan;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.Position;
import dev.tenure.core.object.model.InboxEntry;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.history.Claim;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.StateView;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * The outbox and the inbox of one state, without payloads. It outlives a purge of that state.
 *
 * <p>Thread: any; it is immutable.
 */
final class MessageState {
  private final Claim claim;
  private final long epoch;
  private final long minSendEpoch;
  private final long nextOutboxId;
  private final boolean isDeleting;
  private final Map<Long, MessageEvent> pendingRemovalsById = new HashMap<>();
  private final Set<Position> pendingOrders = new HashSet<>();
  private final Map<String, InboxEntry> inbox = new HashMap<>();

  MessageState(Head head, StateView state) {
    claim = head.claim();
    epoch = state.getPosition().epoch();
    minSendEpoch = head.isSingleEpochTombstone() ? head.epoch() : 0;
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
    return event.kind() == MessageEvent.Kind.APPLICATION ? isApplied(event) : includes(event);
  }

  /** Whether this state of the target has applied the message of {@code event}, or a later one. */
  boolean isApplied(MessageEvent event) {
    return isApplied(event, false);
  }

  /** A salvaged, recovered or imported message {@code mayFollowLater} ones of its sender. */
  private boolean isApplied(MessageEvent event, boolean mayFollowLater) {
    InboxEntry entry = inbox.get(event.inboxKey());
    return (entry != null && entry.isApplied(event.order(), mayFollowLater))
        || isAppliedBeforeDeletion(event, mayFollowLater);
  }

  boolean isAppliedBeforeDeletion(MessageEvent event) {
    return isAppliedBeforeDeletion(event, false);
  }

  private boolean isAppliedBeforeDeletion(MessageEvent event, boolean mayFollowLater) {
    byte[] stored = claim.appliedWork().findInboxEntry(event.inboxKey());
    return stored != null && InboxEntry.decode(stored).isApplied(event.order(), mayFollowLater);
  }

  /** Whether the message with {@code order} was sent, and will not be sent again. */
  boolean isRemoved(Position order) {
    return isSent(order) && !pendingOrders.contains(order);
  }

  /**
   * Whether a message above {@code after} and up to {@code through} may have left the outbox. The
   * state does not name the targets of such messages.
   */
  boolean mayHaveRemoved(Position after, Position through) {
    if (after.epoch() <= claim.baseEpoch() && claim.baseEpoch() > 0) {
      return true;
    }
    if (after.epoch() != epoch) {
      return after.epoch() < epoch && nextOutboxId - 1 > pendingOrders.size();
    }
    long lastId =
        Math.min(nextOutboxId - 1, through.epoch() == epoch ? through.sequence() : Long.MAX_VALUE);
    return LongStream.rangeClosed(after.sequence() + 1, lastId)
        .anyMatch(id -> isRemoved(new Position(epoch, id)));
  }

  Optional<MessageEvent> findPendingRemoval(long outboxId) {
    return Optional.ofNullable(pendingRemovalsById.get(outboxId));
  }

  /** Whether the object may have had an epoch in which a message of {@code entry} was sent. */
  boolean mayHaveSent(InboxEntry entry) {
    return entry.overlapsSenderEpochs(minSendEpoch, claim.epoch());
  }

  /** Whether the object has neither sent nor removed a message since its {@code earlier} state. */
  boolean hasSameOutbox(MessageState earlier) {
    return nextOutboxId == earlier.nextOutboxId && pendingOrders.equals(earlier.pendingOrders);
  }

  boolean hasUsedOutbox() {
    return nextOutboxId > 1;
  }

  /** Whether the object has deleted itself, so that messages to it may be dropped. */
  boolean isDeleting() {
    return isDeleting;
  }

  /** Returns the entries by inbox key, without those of deleted predecessors. */
  Map<String, InboxEntry> getInbox() {
    return Collections.unmodifiableMap(inbox);
  }

  AppliedWork getWorkBeforeDeletion() {
    return claim.appliedWork();
  }

  private boolean isSent(Position order) {
    return order.epoch() <= claim.baseEpoch()
        || order.epoch() < epoch
        || (order.epoch() == epoch && order.sequence() < nextOutboxId);
  }
}
