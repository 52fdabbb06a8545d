package dev.tenure.cli.scan;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.MessageDependency;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.ObjectImporter;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;

/**
 * Finds the messages that a cut loses or repeats because an object was purged or deleted while the
 * cut was read. Such an object cannot go back, and its records are gone, so {@link MessageCheck}
 * misses them. They show in the records that the other end has after the cut.
 *
 * <p>Thread: any.
 */
final class ErasureCheck {
  private static final long PAGE_BYTES = 1 << 20;

  /** An erased object as the cut has it. */
  private record Erased(Position position, long deletedEpoch) {}

  /** The cut is wrong if the erased object's state in it is {@code pastMessage}. */
  private record Exchange(ObjectId counterpart, Predicate<StateView> pastMessage) {}

  private final BucketSession session;
  private final MemoryBudget memory = new MemoryBudget();
  private final Map<ObjectKey, Erased> erasedObjects = new ConcurrentHashMap<>();
  private final Map<ObjectId, Queue<Exchange>> exchangesByErased = new ConcurrentHashMap<>();
  private final Map<ObjectId, ObjectId> counterpartsByConflict = new ConcurrentHashMap<>();

  ErasureCheck(BucketSession session) {
    this.session = session;
  }

  void addErasedObject(StoredObject object, Position position) {
    erasedObjects.put(
        object.history().objectKey(), new Erased(position, object.head().claim().deletedEpoch()));
  }

  boolean hasErasedObjects() {
    return !erasedObjects.isEmpty();
  }

  /**
   * Notes the messages from and to erased objects in the records after {@code selectedSequence}.
   */
  void scanLaterRecords(StoredObject object, long selectedSequence) {
    History history = object.history();
    long sequence = Math.max(selectedSequence, history.manifest().getStart().sequence());
    while (sequence < history.getLast().sequence()) {
      for (WriteRecord record : session.readRecords(history, sequence, PAGE_BYTES)) {
        if (!record.principal().equals(ObjectImporter.PRINCIPAL)) {
          ObjectId id = requireNonNull(object.head().id());
          record.operations().forEach(operation -> addOperation(id, operation));
        }
        sequence = record.position().sequence();
      }
    }
  }

  /** Describes each erased object with such a message, once all objects are scanned. */
  List<String> describeConflicts() {
    Workers.runAll(exchangesByErased.keySet(), this::checkExchanges);
    return counterpartsByConflict.entrySet().stream()
        .map(
            conflict ->
                "%s was purged or deleted during the run, so a message between it and %s would be lost or repeated"
                    .formatted(conflict.getKey(), conflict.getValue()))
        .sorted()
        .toList();
  }

  private void addOperation(ObjectId id, Operation operation) {
    if (operation instanceof Operation.AddOutboxEntry entry
        && OutboxEntry.decode(entry) instanceof OutboxEntry.Delivery delivery) {
      addExchange(id, MessageDependency.createForRemoval(id, delivery));
    }
    MessageDependency.findAppliedMessage(operation)
        .ifPresent(
            message -> {
              Erased sender = erasedObjects.get(ObjectKey.of(message.sender()));
              if (sender != null && message.order().epoch() <= sender.deletedEpoch()) {
                counterpartsByConflict.put(message.sender(), id);
              } else {
                addExchange(id, new MessageDependency(message.sender(), message::hasLeftOutbox));
              }
            });
  }

  private void addExchange(ObjectId id, MessageDependency dependency) {
    Erased erased = erasedObjects.get(ObjectKey.of(dependency.counterpart()));
    if (erased != null && erased.position().sequence() > 0) {
      exchangesByErased
          .computeIfAbsent(dependency.counterpart(), _ -> new ConcurrentLinkedQueue<>())
          .add(new Exchange(id, dependency.condition()));
    }
  }

  private void checkExchanges(ObjectId id) {
    Position position = requireNonNull(erasedObjects.get(ObjectKey.of(id))).position();
    Queue<Exchange> exchanges = requireNonNull(exchangesByErased.get(id));
    session
        .readObjectOrTombstone(
            ObjectKey.of(id), object -> findConflict(object, position, exchanges))
        .ifPresent(exchange -> counterpartsByConflict.put(id, exchange.counterpart()));
  }

  /** A state that a further erasure has removed counts as a conflict. */
  private Optional<Exchange> findConflict(
      StoredObject object, Position position, Queue<Exchange> exchanges) {
    if (!ConsistentCut.findRetainedPosition(object.head(), position).equals(position)) {
      return Optional.of(exchanges.element());
    }
    return memory.runWithin(
        object.history().estimateRestoreBytes(),
        () -> {
          StateView state = session.readState(object, new HistoryPoint.AtPosition(position));
          return exchanges.stream().filter(each -> each.pastMessage().test(state)).findFirst();
        });
  }
}
