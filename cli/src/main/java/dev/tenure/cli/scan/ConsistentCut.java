package dev.tenure.cli.scan;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.segment.SegmentReader;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.Mark;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Selects one position in each object's history, such that no selected write follows from one that
 * is not selected.
 *
 * <p>It starts from one time, which is right for every kind of causality while the clocks agree.
 * Whatever the clocks say, it adds the writes that {@link CutBounds} requires. It then moves
 * objects until each message is in its sender's outbox or applied, and none is applied without
 * having been sent: forward by {@link CutExtension}, or, where the cut cannot grow, back by {@link
 * MessageCheck}.
 *
 * <p>Thread: one thread makes one visit.
 */
public final class ConsistentCut {
  /** Long enough for the recovery of a node that has just failed. */
  public static final long LOG_TIMEOUT_MILLIS = 10_000;

  /**
   * How long before a requested time, or the end of an incomplete log, the cause of each message
   * event is held in memory. {@link EarlierMessages} covers the records before that.
   */
  private static final long MESSAGE_WINDOW_MILLIS = 10_000;

  private static final HistoryPoint NO_RECORDS = new HistoryPoint.AtSequence(0);
  private static final HistoryPoint ALL_RECORDS = new HistoryPoint.AtSequence(Long.MAX_VALUE);

  /** Gets each object, or its tombstone, on any thread. A later visit replaces an earlier one. */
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
  private final CutLogs logs;
  private final MessageReader reader;
  private final List<String> defects = new ArrayList<>();

  /** An empty list of {@code objects} selects all. */
  public ConsistentCut(
      BucketSession session, ObjectScan scan, List<ObjectId> objects, long logTimeoutMillis) {
    this.session = session;
    this.scan = scan;
    this.objects = objects;
    this.logs = new CutLogs(session, logTimeoutMillis, objects.isEmpty());
    this.reader = new MessageReader(session);
  }

  /**
   * Visits a cut with every write that was confirmed before this call, unless {@link
   * #describeDefects} then says otherwise.
   *
   * @param label names the work in the progress report
   */
  public void visitCurrent(UnchangedObjects unchanged, String label, Visitor visitor) {
    var content = new CutContent(session, reader, objects, visitor);
    if (objects.size() == 1) {
      refreshLogs();
      Function<StoredObject, Position> selector =
          object -> {
            logs.noteLag(object);
            return selectPosition(object, ALL_RECORDS, NO_RECORDS);
          };
      visitObjects(
          unchanged,
          label,
          content,
          object -> Selection.create(object.head(), selector.apply(object)),
          selector);
      return;
    }
    var bounds = new CutBounds(session, scan, objects, unchanged);
    var inboxes = new DeletedInboxes(session);
    bounds.readEarlierPositions();
    List<Lease> openLeases = refreshLogs();
    bounds.readRequiredPositions(
        object -> {
          logs.noteLag(object);
          inboxes.addSender(object);
        });
    var point = new HistoryPoint.AtTime(CommandEnvironment.getCurrent().getWallMillis());
    if (logs.isComplete()) {
      refreshLogs();
      visitObjects(
          unchanged,
          label,
          content,
          bounds::getEarlier,
          object -> {
            logs.noteLag(object);
            if (bounds.getEarlier(object).isErasedIn(object)) {
              inboxes.addSender(object);
            }
            return selectPosition(object, point, bounds.getRequired(object));
          });
      defects.addAll(
          new CutExtension(session, scan, reader, content, bounds, logs, inboxes)
              .raisePositions(label));
    } else {
      session.refreshLogs(SegmentReader.NO_WAIT);
      long endMillis = computeEarliestEndMillis(openLeases, point);
      var earlier = new EarlierMessages(session, reader);
      visitObjects(
          unchanged,
          label,
          content,
          object ->
              earlier.addObject(
                  object, findCheckedSelection(object, bounds.getEarlier(object), endMillis)),
          object -> selectPosition(object, point, bounds.getRequired(object)));
      defects.addAll(
          new MessageCheck(session, scan, reader, content, earlier, point).lowerPositions(label));
    }
    defects.addAll(bounds.describeMissingWrites(content));
  }

  /** Visits the cut of the writes that their owners stamped up to {@code point}. */
  public void visitAt(HistoryPoint.AtTime point, String label, Visitor visitor) {
    var content = new CutContent(session, reader, objects, visitor);
    var checkedAfter =
        new HistoryPoint.AtTime(
            computeEarliestEndMillis(refreshLogs(), point) - MESSAGE_WINDOW_MILLIS);
    var earlier = new EarlierMessages(session, reader);
    visitObjects(
        (_, _) -> Optional.empty(),
        label,
        content,
        object -> {
          var checked =
              Selection.create(object.head(), selectPosition(object, checkedAfter, NO_RECORDS));
          return objects.size() == 1 ? checked : earlier.addObject(object, checked);
        },
        object -> {
          logs.noteLag(object);
          Mark selected = session.findPrefixEnd(object.history(), point);
          return findRetainedPosition(object.head(), selected.position());
        });
    if (objects.size() != 1) {
      // A complete log then has the cause of every visited record.
      refreshLogs();
      defects.addAll(
          new MessageCheck(session, scan, reader, content, earlier, point).lowerPositions(label));
    }
  }

  /** Makes later reads wait for the writes confirmed so far, and returns the open leases. */
  public List<Lease> refreshLogs() {
    return logs.refreshLogs();
  }

  /**
   * Describes each log that may lack confirmed writes, because its owner is dead or cannot upload,
   * and each object that lacks such writes or whose messages may not be exact.
   */
  public List<String> describeDefects() {
    return Stream.concat(logs.describeLaggingLogs(), defects.stream()).toList();
  }

  /**
   * Returns {@code position}, or what a deletion or a purge since its selection has left in its
   * place.
   */
  public static Position findRetainedPosition(Head head, Position position) {
    Position start = head.manifest().getStart().position();
    if (position.epoch() <= head.claim().baseEpoch()
        || (head.manifest().startsAtImport() && position.equals(start))) {
      return Position.START;
    }
    return position.sequence() < start.sequence() ? start : position;
  }

  private static long computeEarliestEndMillis(List<Lease> openLeases, HistoryPoint.AtTime end) {
    return openLeases.stream()
        .mapToLong(Lease::uploadedThroughMillis)
        .reduce(end.timeMillis(), Math::min);
  }

  /**
   * A record that is in a head can have its cause in the part of a log that the bucket lacks, which
   * starts at {@code endMillis}. So can a purged record, which then counts as unchecked.
   */
  private Selection findCheckedSelection(StoredObject object, Selection earlier, long endMillis) {
    long startMillis = object.head().manifest().getStart().timeMillis();
    Position position =
        startMillis <= endMillis - MessageCheck.MAX_SKEW_MILLIS
            ? selectPosition(
                object, new HistoryPoint.AtTime(endMillis - MESSAGE_WINDOW_MILLIS), NO_RECORDS)
            : Position.START;
    return earlier.isErasedIn(object) || earlier.position().sequence() <= position.sequence()
        ? earlier
        : Selection.create(object.head(), position);
  }

  private void visitObjects(
      UnchangedObjects unchanged,
      String label,
      CutContent content,
      Function<StoredObject, Selection> findChecked,
      Function<StoredObject, Position> selector) {
    scan.visit(
        objects,
        (key, etag) -> {
          Optional<Position> known = unchanged.findPosition(key, etag);
          known.ifPresent(position -> content.addUnchangedObject(key, position));
          return known.isEmpty();
        },
        label,
        key -> content.visitObject(key, findChecked, selector));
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
