package dev.tenure.cli.scan;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.MessageDependency;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.Mark;
import dev.tenure.core.storage.history.ObjectImporter;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.agrona.collections.Long2LongHashMap;

/**
 * Lowers the positions of a {@link ConsistentCut} until every {@link MessageDependency} of a
 * selected record holds.
 *
 * <p>Invariant: only a record whose dependency fails is removed, with its successors. The result is
 * therefore the latest consistent cut below the first one.
 *
 * <p>Thread: any for {@link #addObject}.
 */
final class MessageCheck {
  private static final long PAGE_BYTES = 1 << 20;
  private static final long NOT_SELECTED = -1;

  /**
   * The record of {@code dependent} that follows {@code previous} needs {@code condition}.
   *
   * @param precedesLogRead whether the record existed before the logs were read
   */
  private record Requirement(
      ObjectKey dependent,
      Position previous,
      boolean precedesLogRead,
      Predicate<StateView> condition) {}

  private final BucketSession session;
  private final MemoryBudget memory = new MemoryBudget();

  /** By the high half of the key, which keeps millions of objects small. */
  private final Long2LongHashMap sequences = new Long2LongHashMap(NOT_SELECTED);

  private final Map<ObjectKey, Position> dependentPositions = new HashMap<>();
  private final Map<ObjectKey, Queue<Requirement>> requirementsByCounterpart =
      new ConcurrentHashMap<>();

  /** The selected sequence of an object that was never added. */
  private final long defaultSequence;

  /** If the cut {@code coversAllObjects}, one that it lacks has no selected write. */
  MessageCheck(BucketSession session, boolean coversAllObjects) {
    this.session = session;
    this.defaultSequence = coversAllObjects ? 0 : NOT_SELECTED;
  }

  /** Adds an object whose records up to {@code position} need no check. */
  synchronized void addUnchangedObject(ObjectKey key, Position position) {
    sequences.put(key.high(), position.sequence());
  }

  /**
   * Returns whether {@code position} may have to be lowered.
   *
   * @param checkedAfter the causes of the records up to it are known to be selected
   * @param earlierRecords those that existed before the logs were read
   */
  boolean addObject(
      StoredObject object,
      Position position,
      HistoryPoint checkedAfter,
      HistoryPoint earlierRecords) {
    History history = object.history();
    boolean isDependent =
        !checkedAfter.includes(history.getLast())
            && new RecordScan(object, checkedAfter, earlierRecords)
                .addRequirements(position.sequence());
    synchronized (this) {
      sequences.put(history.objectKey().high(), position.sequence());
      if (isDependent) {
        dependentPositions.put(history.objectKey(), position);
      }
    }
    return isDependent;
  }

  /** Returns the sequence up to which the cut has the object's records, or a negative number. */
  synchronized long getSelectedSequence(ObjectKey key) {
    return sequences.getOrDefault(key.high(), defaultSequence);
  }

  /** Returns the final position of each object for which {@link #addObject} returned true. */
  Map<ObjectKey, Position> resolvePositions() {
    Set<ObjectKey> uncheckedKeys = requirementsByCounterpart.keySet();
    while (!uncheckedKeys.isEmpty()) {
      var violations = new ConcurrentLinkedQueue<Requirement>();
      Workers.runAll(
          uncheckedKeys,
          key -> session.readObject(key, this::findViolations).ifPresent(violations::addAll));
      uncheckedKeys = new HashSet<>();
      for (Requirement violation : violations) {
        ObjectKey key = violation.dependent();
        if (violation.previous().sequence() < sequences.get(key.high())) {
          sequences.put(key.high(), violation.previous().sequence());
          dependentPositions.put(key, violation.previous());
          uncheckedKeys.add(key);
        }
      }
      uncheckedKeys.retainAll(requirementsByCounterpart.keySet());
    }
    return dependentPositions;
  }

  /**
   * A cause that a complete history lacks was deleted or declared lost, and is no fault of the cut.
   * Removing its effect would omit a confirmed write.
   */
  private List<Requirement> findViolations(StoredObject counterpart) {
    History history = counterpart.history();
    long sequence = getSelectedSequence(history.objectKey());
    boolean isLatest = sequence == history.getLast().sequence();
    if (sequence == NOT_SELECTED || (isLatest && counterpart.head().owner() == null)) {
      return List.of();
    }
    var point =
        new HistoryPoint.AtSequence(Math.max(sequence, history.manifest().getStart().sequence()));
    return memory.runWithin(
        history.estimateRestoreBytes(),
        () -> {
          ObjectState state = session.readState(counterpart, point);
          // Messages to an object that has deleted itself may be dropped.
          if (state.getSystemValue(LifecycleMarks.DELETED) != null) {
            return List.of();
          }
          var violations =
              new ArrayList<>(requireNonNull(requirementsByCounterpart.get(history.objectKey())));
          violations.removeIf(requirement -> requirement.condition().test(state));
          if (counterpart.isComplete()
              && violations.stream().anyMatch(Requirement::precedesLogRead)) {
            ObjectState latest = isLatest ? state : session.readState(counterpart, null);
            violations.removeIf(
                violation -> violation.precedesLogRead() && !violation.condition().test(latest));
          }
          return violations;
        });
  }

  private final class RecordScan {
    private final StoredObject object;
    private final Map<Long, Operation.AddOutboxEntry> outbox = new HashMap<>();
    private final Position start;
    private final HistoryPoint earlierRecords;
    private boolean hasEarlierEntries;
    private Position previous;
    private boolean isDependent;

    RecordScan(StoredObject object, HistoryPoint checkedAfter, HistoryPoint earlierRecords) {
      this.object = object;
      this.earlierRecords = earlierRecords;
      this.start = session.findRetainedPrefixEnd(object.history(), checkedAfter).position();
      this.previous = start;
    }

    /** Returns whether a record up to {@code lastSequence} has a dependency. */
    boolean addRequirements(long lastSequence) {
      while (previous.sequence() < lastSequence) {
        session.readRecords(object.history(), previous.sequence(), PAGE_BYTES).stream()
            .limit(lastSequence - previous.sequence())
            .forEach(this::addRecord);
      }
      return isDependent;
    }

    private void addRecord(WriteRecord record) {
      boolean isImported = record.principal().equals(ObjectImporter.PRINCIPAL);
      for (Operation operation : record.operations()) {
        if (operation instanceof Operation.AddOutboxEntry entry) {
          outbox.put(entry.id(), entry);
        } else if (!isImported) {
          findDependency(operation).ifPresent(dependency -> addRequirement(record, dependency));
        }
      }
      previous = record.position();
    }

    private Optional<MessageDependency> findDependency(Operation operation) {
      if (!(operation instanceof Operation.RemoveOutboxEntry(long id))) {
        return MessageDependency.findForApplication(operation);
      }
      if (!outbox.containsKey(id) && !hasEarlierEntries) {
        hasEarlierEntries = true;
        memory
            .runWithin(
                object.history().estimateRestoreBytes(),
                () -> session.readState(object, new HistoryPoint.AtSequence(start.sequence())))
            .scanOutbox(0)
            .forEachRemaining(entry -> outbox.put(entry.id(), entry));
      }
      Operation.AddOutboxEntry removed = outbox.remove(id);
      return removed != null && OutboxEntry.decode(removed) instanceof OutboxEntry.Delivery delivery
          ? Optional.of(
              MessageDependency.createForRemoval(requireNonNull(object.head().id()), delivery))
          : Optional.empty();
    }

    private void addRequirement(WriteRecord record, MessageDependency dependency) {
      boolean isEarlier = earlierRecords.includes(new Mark(record.position(), record.timeMillis()));
      isDependent = true;
      requirementsByCounterpart
          .computeIfAbsent(
              ObjectKey.of(dependency.counterpart()), _ -> new ConcurrentLinkedQueue<>())
          .add(
              new Requirement(
                  object.history().objectKey(), previous, isEarlier, dependency.condition()));
    }
  }
}
