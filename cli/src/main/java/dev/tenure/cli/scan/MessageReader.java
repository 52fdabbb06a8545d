package dev.tenure.cli.scan;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.object.model.DeliveryReceipt;
import dev.tenure.core.object.model.InboxEntry;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.Mark;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads what the records and states of objects say about messages.
 *
 * <p>Thread: any.
 */
final class MessageReader {
  private static final long PAGE_BYTES = 1 << 20;

  /**
   * An event in the record at {@code mark}, which follows {@code previous}.
   *
   * @param receipt the position in the record's {@link DeliveryReceipt}
   */
  record RecordedEvent(
      MessageEvent event, Position previous, Mark mark, @Nullable Position receipt) {}

  private final BucketSession session;
  private final MemoryBudget memory = new MemoryBudget();

  MessageReader(BucketSession session) {
    this.session = session;
  }

  /** {@code position} is in the history, or is {@link Position#START}. */
  MessageState readState(StoredObject object, Position position) {
    if (position.sequence() == 0) {
      return new MessageState(object.head(), new ObjectState());
    }
    return memory.runWithin(
        object.history().estimateRestoreBytes(),
        () ->
            new MessageState(
                object.head(), session.readState(object, new HistoryPoint.AtPosition(position))));
  }

  MessageState readLatestState(StoredObject object) {
    return readState(
        object,
        ConsistentCut.findRetainedPosition(object.head(), object.history().getLast().position()));
  }

  /** Visits the events of all records after {@code start}, in order. */
  void visitLaterEvents(StoredObject object, Position start, Consumer<RecordedEvent> visitor) {
    visitEvents(object, start, object.history().getLast().sequence(), visitor);
  }

  /** {@code start} is in the history, or is {@link Position#START} if nothing is purged. */
  void visitEvents(
      StoredObject object, Position start, long lastSequence, Consumer<RecordedEvent> visitor) {
    var decoder = new EventDecoder(object, start);
    Position previous = start;
    long sequence = Math.max(start.sequence(), object.head().manifest().getStart().sequence());
    while (sequence < lastSequence) {
      for (WriteRecord record : session.readRecords(object.history(), sequence, PAGE_BYTES)) {
        sequence = record.position().sequence();
        if (sequence > lastSequence) {
          return;
        }
        for (MessageEvent event : decoder.decodeRecord(record)) {
          visitor.accept(
              new RecordedEvent(
                  event,
                  previous,
                  new Mark(record.position(), record.timeMillis()),
                  DeliveryReceipt.findTargetPosition(record)));
        }
        previous = record.position();
      }
    }
  }

  /** Tracks the outbox, because a removal names only an id. */
  private final class EventDecoder {
    private final StoredObject object;
    private final Position start;
    private final Map<Long, Optional<MessageEvent>> removalsById = new HashMap<>();
    private @Nullable MessageState startState;

    EventDecoder(StoredObject object, Position start) {
      this.object = object;
      this.start = start;
    }

    /** The records of an import repeat a state, and are no events. */
    List<MessageEvent> decodeRecord(WriteRecord record) {
      var events = new ArrayList<MessageEvent>();
      record.operations().forEach(operation -> decodeOperation(operation).ifPresent(events::add));
      return record.principal().equals(ObjectImporter.PRINCIPAL) ? List.of() : events;
    }

    private Optional<MessageEvent> decodeOperation(Operation operation) {
      return switch (operation) {
        case Operation.AddOutboxEntry entry -> addOutboxEntry(entry);
        case Operation.RemoveOutboxEntry(long id) -> removeOutboxEntry(id);
        case Operation.SystemPut(String key, byte[] value)
            when key.startsWith(SystemKeys.INBOX_PREFIX) ->
            Optional.of(
                new MessageEvent(
                    MessageEvent.Kind.APPLICATION,
                    key,
                    object.history().objectKey(),
                    InboxEntry.decode(value).order()));
        default -> Optional.empty();
      };
    }

    /** An entry without a payload only sets the counter of ids. */
    private Optional<MessageEvent> addOutboxEntry(Operation.AddOutboxEntry entry) {
      if (entry.payload().length > 0
          && OutboxEntry.decode(entry) instanceof OutboxEntry.Delivery delivery) {
        ObjectId sender = requireNonNull(object.head().id());
        removalsById.put(
            entry.id(),
            Optional.of(MessageEvent.create(MessageEvent.Kind.REMOVAL, sender, delivery)));
        return Optional.of(MessageEvent.create(MessageEvent.Kind.SEND, sender, delivery));
      }
      removalsById.put(entry.id(), Optional.empty());
      return Optional.empty();
    }

    private Optional<MessageEvent> removeOutboxEntry(long id) {
      if (removalsById.containsKey(id)) {
        return requireNonNull(removalsById.remove(id));
      }
      if (startState == null) {
        startState = readState(object, start);
      }
      return startState.findPendingRemoval(id);
    }
  }
}
