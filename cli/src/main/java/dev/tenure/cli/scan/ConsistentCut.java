package dev.tenure.cli.scan;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.segment.SegmentReader;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.Mark;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Selects one position in each object's history, such that no selected write follows from one that
 * is not selected.
 *
 * <p>It starts from one time, which is right for every kind of causality while the clocks agree.
 * Whatever the clocks say, it adds the writes that {@link CutBounds} requires, and then moves
 * objects back until each message is in its sender's outbox or applied, and none is applied without
 * having been sent. Only objects with recent messages wait for that step, and all others are
 * visited as they are read.
 *
 * <p>Thread: one thread makes one visit.
 */
public final class ConsistentCut {
  /** Long enough for the recovery of a node that has just failed. */
  public static final long LOG_TIMEOUT_MILLIS = 10_000;

  /** How long before a requested time messages are checked. */
  private static final long MESSAGE_WINDOW_MILLIS = 10_000;

  private static final HistoryPoint NO_RECORDS = new HistoryPoint.AtSequence(0);
  private static final HistoryPoint ALL_RECORDS = new HistoryPoint.AtSequence(Long.MAX_VALUE);

  /** Gets each object, or its tombstone, on any thread. */
  public interface Visitor {
    /** {@code position} is in the object's history, or is {@link Position#START}. */
    void visitObject(StoredObject object, Position position);
  }

  /** Lets a caller skip the objects that an earlier cut holds in full. */
  public interface UnchangedObjects {
    /** Returns the last position of the object if its head with {@code etag} needs no visit. */
    Optional<Position> findPosition(ObjectKey key, String etag);
  }

  private final BucketSession session;
  private final ObjectScan scan;
  private final List<ObjectId> objects;
  private final long logTimeoutMillis;
  private final MessageCheck messages;
  private final Set<IncarnationId> laggingLogs = ConcurrentHashMap.newKeySet();
  private List<String> erasureConflicts = List.of();

  /** An empty list of {@code objects} selects all. */
  public ConsistentCut(
      BucketSession session, ObjectScan scan, List<ObjectId> objects, long logTimeoutMillis) {
    this.session = session;
    this.scan = scan;
    this.objects = objects;
    this.logTimeoutMillis = logTimeoutMillis;
    this.messages = new MessageCheck(session, objects.isEmpty());
  }

  /**
   * Visits a cut with every write that was confirmed before this call, unless {@link
   * #describeDefects} then says otherwise.
   *
   * @param label names the work in the progress report
   */
  public void visitCurrent(UnchangedObjects unchanged, String label, Visitor visitor) {
    if (objects.size() == 1) {
      refreshLogs();
      visitObjects(
          unchanged,
          label,
          visitor,
          object -> {
            noteLag(object);
            return selectPosition(object, ALL_RECORDS, NO_RECORDS);
          },
          (_, _) -> false);
      return;
    }
    var bounds = new CutBounds(session, scan, objects, unchanged);
    bounds.readEarlierPositions();
    refreshLogs();
    bounds.readRequiredPositions(this::noteLag);
    var point = new HistoryPoint.AtTime(System.currentTimeMillis());
    boolean isComplete = laggingLogs.isEmpty();
    if (isComplete) {
      refreshLogs();
    } else {
      session.refreshLogs(SegmentReader.NO_WAIT);
    }
    var erasures = new ErasureCheck(session);
    visitObjects(
        unchanged,
        label,
        (object, position) -> {
          visitor.visitObject(object, position);
          if (bounds.wasErased(object)) {
            erasures.addErasedObject(object, position);
          }
        },
        object -> {
          if (isComplete) {
            noteLag(object);
          }
          return selectPosition(object, point, bounds.getRequired(object));
        },
        (object, position) ->
            messages.addObject(
                object, position, bounds.getEarlier(object), bounds.getRequired(object)));
    if (erasures.hasErasedObjects() && laggingLogs.isEmpty()) {
      checkErasures(bounds, erasures);
    }
  }

  /** Visits the cut of the writes that their owners stamped up to {@code point}. */
  public void visitAt(HistoryPoint.AtTime point, String label, Visitor visitor) {
    long earliestMillis =
        refreshLogs().stream()
            .mapToLong(Lease::uploadedThroughMillis)
            .reduce(point.timeMillis(), Math::min);
    var checkedAfter = new HistoryPoint.AtTime(earliestMillis - MESSAGE_WINDOW_MILLIS);
    visitObjects(
        (_, _) -> Optional.empty(),
        label,
        visitor,
        object -> {
          noteLag(object);
          Mark selected = session.findPrefixEnd(object.history(), point);
          return findRetainedPosition(object.head(), selected.position());
        },
        (object, position) -> messages.addObject(object, position, checkedAfter, NO_RECORDS));
  }

  /** Makes later reads wait for the writes confirmed so far, and returns the open leases. */
  public List<Lease> refreshLogs() {
    session.refreshLogs(logTimeoutMillis);
    List<Lease> openLeases = session.readOpenLeases();
    if (objects.isEmpty()) {
      openLeases.forEach(lease -> session.prefetchLog(lease.incarnation()));
    }
    return openLeases;
  }

  /**
   * Describes each log that may lack confirmed writes, because its owner is dead or cannot upload,
   * and each object whose erasure has made the cut inconsistent.
   */
  public List<String> describeDefects() {
    Stream<String> logs =
        laggingLogs.stream()
            .map(
                "log %s is not known to be in the bucket, as when its node is dead or cannot upload; later writes of its objects may be missing"
                    ::formatted);
    return Stream.concat(logs, erasureConflicts.stream()).toList();
  }

  /**
   * Returns {@code position}, or what a deletion or a purge since its selection has left in its
   * place.
   */
  public static Position findRetainedPosition(Head head, Position position) {
    Position start = head.manifest().getStart().position();
    if (position.epoch() <= head.claim().deletedEpoch()
        || (head.manifest().startsAtImport() && position.equals(start))) {
      return Position.START;
    }
    return position.sequence() < start.sequence() ? start : position;
  }

  private void checkErasures(CutBounds bounds, ErasureCheck erasures) {
    refreshLogs();
    bounds.visitObjects(
        bounds::mayHaveChanged,
        "check erasures",
        key ->
            session.readObject(
                key,
                object -> {
                  noteLag(object);
                  erasures.scanLaterRecords(object, messages.getSelectedSequence(key));
                  return key;
                }));
    erasureConflicts = erasures.describeConflicts();
  }

  /** Visits each object at once, unless it {@code dependsOnOthers}. */
  private void visitObjects(
      UnchangedObjects unchanged,
      String label,
      Visitor visitor,
      Function<StoredObject, Position> selector,
      BiPredicate<StoredObject, Position> dependsOnOthers) {
    scan.visit(
        objects,
        (key, etag) -> {
          Optional<Position> known = unchanged.findPosition(key, etag);
          known.ifPresent(position -> messages.addUnchangedObject(key, position));
          return known.isEmpty();
        },
        label,
        key ->
            session.readObjectOrTombstone(
                key,
                object -> {
                  Position position = selector.apply(object);
                  if (!dependsOnOthers.test(object, position)) {
                    visitor.visitObject(object, position);
                  }
                  return position;
                }));
    Map<ObjectKey, Position> positions = messages.resolvePositions();
    scan.visitKeys(
        positions.keySet(),
        label,
        key ->
            session.readObjectOrTombstone(
                key,
                object -> {
                  Position position =
                      findRetainedPosition(object.head(), requireNonNull(positions.get(key)));
                  visitor.visitObject(object, position);
                  return position;
                }));
  }

  private void noteLag(StoredObject object) {
    if (!object.isComplete()) {
      laggingLogs.add(requireNonNull(object.head().owner()));
    }
  }

  private Position selectPosition(StoredObject object, HistoryPoint point, HistoryPoint required) {
    Mark selected = session.findRetainedPrefixEnd(object.history(), point);
    if (!selected.equals(object.history().getLast())) {
      Mark minimum = session.findRetainedPrefixEnd(object.history(), required);
      selected = minimum.sequence() > selected.sequence() ? minimum : selected;
    }
    return findRetainedPosition(object.head(), selected.position());
  }
}
