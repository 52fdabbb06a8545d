package dev.tenure.cli.scan;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.scan.CutContent.Dependency;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Mark;
import dev.tenure.core.storage.history.Positions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Summarizes the records that precede those whose causes {@link CutContent} holds, so that {@link
 * MessageCheck} covers messages with any stamp.
 *
 * <p>Invariant: a state that includes the highest cause of one kind between two objects includes
 * the lower ones, so only the highest is kept.
 *
 * <p>Thread: any.
 */
final class EarlierMessages {
  private static final BinaryOperator<MessageEvent> SELECT_HIGHEST =
      BinaryOperator.maxBy(Comparator.comparing(MessageEvent::order, Positions.WRITE_ORDER));

  /** A record of {@code dependent}, possibly a purged one, needs {@code cause}. */
  record HighestCause(ObjectKey dependent, MessageEvent cause) {}

  /** The records after {@code start} and through {@code end}, which lead to {@code state}. */
  private record Summary(Selection start, Position end, MessageState state) {}

  private final BucketSession session;
  private final MessageReader reader;
  private final Map<ObjectKey, Summary> summaries = new ConcurrentHashMap<>();
  private final Map<ObjectKey, Set<HighestCause>> causesByCounterpart = new ConcurrentHashMap<>();
  private final Map<ObjectKey, MessageState> purgedStates = new ConcurrentHashMap<>();
  private final Set<ObjectKey> damagedKeys = ConcurrentHashMap.newKeySet();

  EarlierMessages(BucketSession session, MessageReader reader) {
    this.session = session;
    this.reader = reader;
  }

  /**
   * Summarizes the records of {@code object} through {@code selection}, which it returns. Damaged
   * records do not fail the visit, because the selected state may not need them.
   */
  Selection addObject(StoredObject object, Selection selection) {
    ObjectKey key = object.history().objectKey();
    try {
      addSummary(object, selection.findRetainedSuccessor(object));
    } catch (BucketSession.HistoryException e) {
      if (session.readHead(key).head().revision() != object.head().revision()) {
        throw e;
      }
      damagedKeys.add(key);
    }
    return selection;
  }

  /** Returns the objects that {@link #addObject} could not summarize. */
  Set<ObjectKey> getDamagedKeys() {
    return damagedKeys;
  }

  private void addSummary(StoredObject object, Position end) {
    ObjectKey key = object.history().objectKey();
    MessageState state = reader.readState(object, end);
    if (!state.hasUsedMessages()) {
      return;
    }
    Position start = Selection.getFirstPosition(object);
    if (start.sequence() > 0) {
      purgedStates.put(key, start.equals(end) ? state : reader.readState(object, start));
    }
    summaries.put(key, new Summary(Selection.create(object.head(), start), end, state));
    if (state.hasUsedOutbox()) {
      readHighestRemovals(object, start, end).forEach(event -> addCause(key, event));
    }
    listHighestApplications(key, state).forEach(event -> addCause(key, event));
  }

  Set<ObjectKey> getCounterparts() {
    return causesByCounterpart.keySet();
  }

  Set<HighestCause> getCauses(ObjectKey counterpart) {
    return causesByCounterpart.getOrDefault(counterpart, Set.of());
  }

  /** Returns the state after the summarized records, if the object had used messages by then. */
  Optional<MessageState> findState(ObjectKey key) {
    return Optional.ofNullable(summaries.get(key)).map(Summary::state);
  }

  /** Returns the earliest state that a purge has left of an object that has used messages. */
  Optional<MessageState> findPurgedState(ObjectKey key) {
    return Optional.ofNullable(purgedStates.get(key));
  }

  boolean hasPurgedSender() {
    return purgedStates.values().stream().anyMatch(MessageState::hasUsedOutbox);
  }

  /** Whether summarized records of {@code object} were erased after {@link #addObject}. */
  boolean isErased(StoredObject object) {
    return getSummary(object).start().isErasedIn(object);
  }

  /**
   * Reads the dependencies of the summarized events that match {@code filter}. That of a purged
   * application follows {@link Position#START}.
   */
  List<Dependency> readDependencies(StoredObject object, Predicate<MessageEvent> filter) {
    ObjectKey key = object.history().objectKey();
    Summary summary = getSummary(object);
    var dependencies = new ArrayList<Dependency>();
    Mark start = object.head().manifest().getStart();
    findPurgedState(key).stream()
        .flatMap(state -> listHighestApplications(key, state))
        .filter(filter)
        .map(event -> event.findCause().orElseThrow())
        .forEach(
            cause -> dependencies.add(new Dependency(cause, key, Position.START, start, null)));
    reader.visitEvents(
        object,
        summary.start().position(),
        summary.end().sequence(),
        recorded ->
            Dependency.find(key, recorded)
                .filter(_ -> filter.test(recorded.event()))
                .ifPresent(dependencies::add));
    return dependencies;
  }

  private Summary getSummary(StoredObject object) {
    return requireNonNull(summaries.get(object.history().objectKey()));
  }

  private void addCause(ObjectKey dependent, MessageEvent event) {
    causesByCounterpart
        .computeIfAbsent(event.getCounterpart(), _ -> ConcurrentHashMap.newKeySet(1))
        .add(new HighestCause(dependent, event.findCause().orElseThrow()));
  }

  private static Stream<MessageEvent> listHighestApplications(ObjectKey key, MessageState state) {
    return state.getInbox().entrySet().stream()
        .map(
            entry ->
                new MessageEvent(
                    MessageEvent.Kind.APPLICATION,
                    entry.getKey(),
                    key,
                    entry.getValue().getHighestOrder()));
  }

  /** A state does not name the targets of its removed messages, so this reads the records. */
  private Collection<MessageEvent> readHighestRemovals(
      StoredObject object, Position start, Position end) {
    var removals = new HashMap<Map.Entry<String, ObjectKey>, MessageEvent>();
    reader.visitEvents(
        object,
        start,
        end.sequence(),
        recorded -> {
          MessageEvent event = recorded.event();
          if (event.kind() == MessageEvent.Kind.REMOVAL) {
            removals.merge(Map.entry(event.inboxKey(), event.target()), event, SELECT_HIGHEST);
          }
        });
    return removals.values();
  }
}
