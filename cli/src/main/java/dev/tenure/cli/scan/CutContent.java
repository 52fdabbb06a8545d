package dev.tenure.cli.scan;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Mark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Passes objects to the visitor of a {@link ConsistentCut}, and records what the visitor got and
 * what that presupposes of other objects.
 *
 * <p>Thread: any, with one call at a time for each object.
 */
final class CutContent {
  /**
   * The record of {@code dependent} at {@code mark}, which follows {@code previous}, needs {@code
   * cause}.
   *
   * @param receipt a position of the counterpart that includes the cause, if the record states one
   */
  record Dependency(
      MessageEvent cause,
      ObjectKey dependent,
      Position previous,
      Mark mark,
      @Nullable Position receipt) {
    static Optional<Dependency> find(ObjectKey dependent, MessageReader.RecordedEvent recorded) {
      return recorded
          .event()
          .findCause()
          .map(
              cause ->
                  new Dependency(
                      cause, dependent, recorded.previous(), recorded.mark(), recorded.receipt()));
    }

    /** Returns an upper bound of the epoch in which the counterpart recorded the cause. */
    long getLastCauseEpoch() {
      if (cause.kind() == MessageEvent.Kind.SEND) {
        return cause.order().epoch();
      }
      return receipt == null ? Long.MAX_VALUE - 1 : receipt.epoch();
    }

    ObjectKey getCounterpart() {
      return cause.kind() == MessageEvent.Kind.SEND
          ? MessageEvent.parseSender(cause.inboxKey())
          : cause.target();
    }
  }

  private final BucketSession session;
  private final long firstEpoch;
  private final MessageReader reader;
  private final ConsistentCut.Visitor visitor;
  private final Set<ObjectKey> namedKeys;

  /** By the high half of the key, which keeps millions of objects small. */
  private final Long2ObjectHashMap<Selection> selections = new Long2ObjectHashMap<>();

  private final Map<ObjectKey, MessageState> states = new HashMap<>();
  private final Set<ObjectKey> excludedKeys = ConcurrentHashMap.newKeySet();
  private final Set<ObjectKey> erasedKeys = ConcurrentHashMap.newKeySet();
  private final LongHashSet deletedHashes = new LongHashSet();
  private final LongHashSet unchangedEmptyVersions = new LongHashSet();
  private final List<Dependency> dependencies = new ArrayList<>();

  /** An empty list of {@code objects} selects all. */
  CutContent(
      BucketSession session,
      MessageReader reader,
      List<ObjectId> objects,
      ConsistentCut.Visitor visitor) {
    this.session = session;
    this.firstEpoch = session.readFirstEpoch();
    this.reader = reader;
    this.visitor = visitor;
    this.namedKeys = objects.stream().map(ObjectKey::of).collect(Collectors.toSet());
  }

  /** Returns an empty set if the cut has all objects. */
  Set<ObjectKey> getNamedKeys() {
    return namedKeys;
  }

  /** Whether the object belongs to the cut, and has not been reported as damaged. */
  boolean isCovered(ObjectKey key) {
    return (namedKeys.isEmpty() || namedKeys.contains(key)) && !excludedKeys.contains(key);
  }

  void excludeFromChecks(ObjectKey key) {
    excludedKeys.add(key);
  }

  /**
   * Like {@link BucketSession#readObjectOrTombstone}. A failure excludes the object from checks.
   */
  <T> T readObject(ObjectKey key, Function<StoredObject, T> action) {
    try {
      return session.readObjectOrTombstone(key, action);
    } catch (BucketSession.HistoryException e) {
      excludeFromChecks(key);
      throw e;
    }
  }

  /**
   * Visits an object at the position that {@code selector} returns.
   *
   * @param findChecked returns the selection up to which records need no check
   */
  void visitObject(
      ObjectKey key,
      Function<StoredObject, Selection> findChecked,
      Function<StoredObject, Position> selector) {
    readObject(
        key, object -> visitPosition(object, findChecked.apply(object), selector.apply(object)));
  }

  synchronized void addUnchangedObject(ObjectKey key, String etag, Position last) {
    selections.put(key.high(), Selection.createUnchanged(last, firstEpoch));
    if (last.sequence() == 0) {
      unchangedEmptyVersions.add(ObjectScan.computeVersion(etag));
    }
  }

  /** Notes that an erasure has removed unchecked records, unless an earlier cut has its result. */
  synchronized void addErasedObject(StoredObject object) {
    if (!unchangedEmptyVersions.contains(ObjectScan.computeReleasedVersion(object.stored()))) {
      erasedKeys.add(object.history().objectKey());
    }
  }

  Set<ObjectKey> getErasedKeys() {
    return erasedKeys;
  }

  /** Whether the name was visited, and an object of that name had been deleted. */
  synchronized boolean hasDeletion(ObjectKey key) {
    return deletedHashes.contains(key.high());
  }

  synchronized boolean hasAnyDeletion() {
    return !deletedHashes.isEmpty();
  }

  Selection getSelection(ObjectKey key) {
    return findVisited(key).orElse(Selection.createAbsent(firstEpoch));
  }

  synchronized Optional<Selection> findVisited(ObjectKey key) {
    return Optional.ofNullable(selections.get(key.high()));
  }

  /** Returns the selected state of an object that was erased or has recent messages. */
  synchronized Optional<MessageState> findState(ObjectKey key) {
    return Optional.ofNullable(states.get(key));
  }

  /** Whether {@link #findState} shows that the cut has {@code event} of the object {@code key}. */
  boolean isKnownToInclude(ObjectKey key, MessageEvent event) {
    return findState(key).filter(state -> state.includes(event)).isPresent();
  }

  /** Returns the dependencies that visits have added since the last call. */
  synchronized List<Dependency> drainDependencies() {
    List<Dependency> drained = List.copyOf(dependencies);
    dependencies.clear();
    return drained;
  }

  private Position visitPosition(StoredObject object, Selection checked, Position position) {
    ObjectKey key = object.history().objectKey();
    var events = new ArrayList<MessageReader.RecordedEvent>();
    reader.visitEvents(
        object, checked.findRetainedSuccessor(object), position.sequence(), events::add);
    boolean isErased = checked.isErasedIn(object);
    MessageState state = isErased || !events.isEmpty() ? reader.readState(object, position) : null;
    visitor.visitObject(object, position);
    synchronized (this) {
      selections.put(key.high(), Selection.create(object.head(), position));
      if (object.head().isTombstone()
          || object.head().erasureLimit().deletedEpoch() >= firstEpoch) {
        deletedHashes.add(key.high());
      }
      states.remove(key);
      if (state != null) {
        states.put(key, state);
        if (isErased && (checked.isDeletedIn(object) || state.hasUsedMessages())) {
          addErasedObject(object);
        }
      }
      for (MessageReader.RecordedEvent recorded : events) {
        Dependency.find(key, recorded).ifPresent(dependencies::add);
      }
    }
    return position;
  }
}
