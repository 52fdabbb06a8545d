package dev.tenure.cli.scan;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Passes objects to the visitor of a {@link ConsistentCut}, and records what the visitor got and
 * what that presupposes of other objects.
 *
 * <p>Thread: any, with one call at a time for each object.
 */
final class CutContent {
  /**
   * The record of {@code dependent} that follows {@code previous} needs {@code cause}.
   *
   * @param receipt a position of the counterpart that includes the cause, if the record states one
   */
  record Dependency(
      MessageEvent cause,
      ObjectKey dependent,
      Position previous,
      long timeMillis,
      @Nullable Position receipt) {
    static Optional<Dependency> find(ObjectKey dependent, MessageReader.RecordedEvent recorded) {
      return recorded
          .event()
          .findCause()
          .map(
              cause ->
                  new Dependency(
                      cause,
                      dependent,
                      recorded.previous(),
                      recorded.mark().timeMillis(),
                      recorded.receipt()));
    }

    ObjectKey getCounterpart() {
      return cause.kind() == MessageEvent.Kind.SEND
          ? MessageEvent.parseSender(cause.inboxKey())
          : cause.target();
    }
  }

  /** An object whose records after {@code previous} are in the cut, but were erased unread. */
  record ErasedObject(Selection previous, boolean isDeleted, MessageState state) {}

  private final BucketSession session;
  private final long firstEpoch;
  private final MessageReader reader;
  private final ConsistentCut.Visitor visitor;
  private final Set<ObjectKey> namedKeys;
  private final MemoryBudget blobMemory = new MemoryBudget();

  /** By the high half of the key, which keeps millions of objects small. */
  private final Long2ObjectHashMap<Selection> selections = new Long2ObjectHashMap<>();

  private final Map<ObjectKey, MessageState> states = new HashMap<>();
  private final Set<ObjectKey> failedKeys = ConcurrentHashMap.newKeySet();
  private Map<ObjectKey, List<Dependency>> dependenciesByCounterpart = new HashMap<>();
  private Map<ObjectKey, ErasedObject> erasedObjects = new HashMap<>();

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
    return (namedKeys.isEmpty() || namedKeys.contains(key)) && !failedKeys.contains(key);
  }

  /**
   * Like {@link BucketSession#readObjectOrTombstone}. A failure excludes the object from checks.
   */
  <T> T readObject(ObjectKey key, Function<StoredObject, T> action) {
    try {
      return session.readObjectOrTombstone(key, action);
    } catch (BucketSession.HistoryException e) {
      failedKeys.add(key);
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
    var isRetry = new AtomicBoolean();
    readObject(
        key,
        object -> {
          Selection checked = findChecked.apply(object);
          Supplier<Position> visit = () -> visitPosition(object, checked, selector.apply(object));
          // The next purge may delete the blobs sooner than the visitor reads them.
          boolean losesBlobs = isRetry.getAndSet(true) || checked.isErasedIn(object);
          long byteCount =
              object.history().estimateRestoreBytes() + object.history().estimateBytesAfter(0);
          return losesBlobs && blobMemory.canHold(byteCount)
              ? blobMemory.runWithin(byteCount, () -> session.runWithCachedBlobs(object, visit))
              : visit.get();
        });
  }

  synchronized void addUnchangedObject(ObjectKey key, Position last) {
    selections.put(key.high(), Selection.createUnchanged(last, firstEpoch));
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

  /** Returns the dependencies that visits have added since the last call, by counterpart. */
  synchronized Map<ObjectKey, List<Dependency>> drainDependencies() {
    Map<ObjectKey, List<Dependency>> drained = dependenciesByCounterpart;
    dependenciesByCounterpart = new HashMap<>();
    drained.keySet().removeIf(key -> !isCovered(key));
    return drained;
  }

  /** Returns the erased objects that were visited since the last call. */
  synchronized Map<ObjectKey, ErasedObject> drainErasedObjects() {
    Map<ObjectKey, ErasedObject> drained = erasedObjects;
    erasedObjects = new HashMap<>();
    return drained;
  }

  synchronized void addDependency(ObjectKey counterpart, Dependency dependency) {
    dependenciesByCounterpart.computeIfAbsent(counterpart, _ -> new ArrayList<>()).add(dependency);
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
      states.remove(key);
      if (state != null) {
        states.put(key, state);
        if (isErased) {
          erasedObjects.put(key, new ErasedObject(checked, checked.isDeletedIn(object), state));
        }
      }
      for (MessageReader.RecordedEvent recorded : events) {
        Dependency.find(key, recorded)
            .ifPresent(dependency -> addDependency(dependency.getCounterpart(), dependency));
      }
    }
    return position;
  }
}
