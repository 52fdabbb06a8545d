package dev.tenure.cli.scan;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.CommandEnvironment;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.recovery.SegmentReader;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.BucketHistories;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.CutHold;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HoldKeys;
import dev.tenure.core.storage.history.Mark;
import dev.tenure.wire.FormatVersion;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects one position in each object's history, such that no selected write follows from one that
 * is not selected.
 *
 * <p>It starts from one time, which is right for every kind of causality while the clocks agree.
 * Whatever the clocks say, it adds the writes that {@link CutBounds} requires. {@link MessageCheck}
 * then moves objects back until each message is in its sender's outbox or applied, and none is
 * applied without having been sent. The writes that were confirmed at the creation of the {@link
 * CutHold} are such a cut, so none of them is removed.
 *
 * <p>Thread: one thread makes one visit.
 */
public final class ConsistentCut {

  /**
   * How long before a requested time, or the end of an incomplete log, the cause of each message
   * event is held in memory. {@link EarlierMessages} covers the records before that.
   */
  private static final long MESSAGE_WINDOW_MILLIS = 10_000;

  private static final int NO_CLUSTER = 0;
  private static final UnchangedObjects NO_UNCHANGED_OBJECTS = (_, _) -> Optional.empty();
  private static final HistoryPoint NO_RECORDS = new HistoryPoint.AtSequence(0);
  private static final HistoryPoint ALL_RECORDS = new HistoryPoint.AtSequence(Long.MAX_VALUE);

  /** Gets each object, or its tombstone, on any thread. A later visit replaces an earlier one. */
  public interface Visitor {
    /** {@code position} is in the object's history, or is {@link Position#START}. */
    void visitObject(StoredObject object, Position position);
  }

  /** Lets a caller skip the objects that an earlier cut holds in full. */
  public interface UnchangedObjects {
    /**
     * Returns the last position of the object if its head with {@code etag} needs no visit. Any
     * thread calls it.
     */
    Optional<Position> findPosition(ObjectKey key, String etag);
  }

  private final BucketSession session;
  private final ObjectScan scan;
  private final List<ObjectId> objects;
  private final long logTimeoutMillis;
  private final int formatVersion;
  private final long startMillis = CommandEnvironment.getCurrent().getWallMillis();
  private final long startStoreMillis;
  private final Set<IncarnationId> incompleteLogs = new LinkedHashSet<>();
  private final MessageReader reader;
  private final List<String> defects = new ArrayList<>();
  private @Nullable CutHold hold;

  /** An empty list of {@code objects} selects all. */
  public ConsistentCut(
      BucketSession session, ObjectScan scan, List<ObjectId> objects, long logTimeoutMillis) {
    this.session = session;
    this.scan = scan;
    this.objects = objects;
    this.logTimeoutMillis = logTimeoutMillis;
    this.formatVersion =
        session
            .readKey(ClusterIdentity.KEY, body -> Json.findFormatVersion(body).orElse(NO_CLUSTER))
            .orElse(NO_CLUSTER);
    this.reader = new MessageReader(session);
    this.startStoreMillis = session.getStoreMillis();
  }

  /**
   * Visits a cut with every write that was confirmed before this call, unless {@link
   * #describeDefects} then says otherwise.
   *
   * @param label names the work in the progress report
   */
  public void visitCurrent(UnchangedObjects unchanged, String label, Visitor visitor) {
    var content = new CutContent(session, reader, objects, visitor);
    runUnderHold(
        () -> {
          if (objects.size() == 1) {
            visitSingleObject(
                label,
                content,
                object ->
                    excludeLateErasure(object, selectPosition(object, ALL_RECORDS, NO_RECORDS)));
          } else {
            var bounds = new CutBounds(session, scan, objects, unchanged);
            bounds.readEarlierPositions(
                hold == null ? Long.MAX_VALUE : startStoreMillis - MessageCheck.MAX_SKEW_MILLIS);
            visitWithinBounds(bounds, unchanged, label, content);
          }
        });
  }

  /** Visits the one named object at {@code position}, which is in its history or is an error. */
  public void visitAtPosition(Position position, String label, Visitor visitor) {
    var content = new CutContent(session, reader, objects, visitor);
    runUnderHold(() -> visitSingleObject(label, content, _ -> position));
    // No later write matters.
    incompleteLogs.clear();
  }

  /** One object has no messages to check, so it needs one wait for the logs. */
  private void visitSingleObject(
      String label, CutContent content, Function<StoredObject, Position> selector) {
    var bounds = new CutBounds(session, scan, objects, NO_UNCHANGED_OBJECTS);
    bounds.readEarlierPositions(Long.MAX_VALUE);
    Function<StoredObject, Selection> findChecked =
        object -> {
          if (!object.isHeld() && bounds.getEarlier(object).isDeletedIn(object)) {
            content.addErasedObject(object);
          }
          return Selection.create(object.head(), object.history().getLast().position());
        };
    readWithFreshLogs(
        () -> visitObjects(NO_UNCHANGED_OBJECTS, label, content, findChecked, selector));
    checkHold(content);
  }

  private Position excludeLateErasure(StoredObject object, Position position) {
    return new ErasureRequests(session, object)
        .excludeProvenRequest(
            position, startMillis, request -> followsHold(object.history().objectKey(), request));
  }

  private boolean followsHold(ObjectKey key, Position request) {
    CutHold acquired = hold;
    return acquired != null
        && session.<Boolean>await(callback -> acquired.checkLateRequest(key, request, callback));
  }

  private void visitWithinBounds(
      CutBounds bounds, UnchangedObjects unchanged, String label, CutContent content) {
    List<Lease> openLeases = session.readOpenLeases();
    readWithFreshLogs(bounds::readRequiredPositions);
    var point = new HistoryPoint.AtTime(CommandEnvironment.getCurrent().getWallMillis());
    var earlier = new EarlierMessages(session, reader);
    Function<StoredObject, Position> selector =
        object -> {
          Position selected = selectPosition(object, point, bounds.getRequired(object));
          Position position = excludeLateErasure(object, selected);
          if (position.sequence() < bounds.getEarlier(object).position().sequence()) {
            position = selected;
          }
          if (object.isHeld() || !position.equals(selected)) {
            bounds.dropRequired(object.history().objectKey());
          }
          return position;
        };
    boolean hasAllLogs = incompleteLogs.isEmpty();
    if (hasAllLogs) {
      readWithFreshLogs(
          () -> visitObjects(unchanged, label, content, bounds::getEarlier, selector));
      if (formatVersion < FormatVersion.ERASURE_LIMIT) {
        // The removals of an earlier release have no receipt, so their causes must be readable.
        session.refreshLogs(logTimeoutMillis, hold);
      }
    } else {
      session.refreshLogs(SegmentReader.NO_WAIT, hold);
      long endMillis = computeEarliestEndMillis(openLeases, point);
      visitObjects(
          unchanged,
          label,
          content,
          object ->
              earlier.addObject(
                  object, findCheckedSelection(object, bounds.getEarlier(object), endMillis)),
          selector);
    }
    var check = new MessageCheck(session, scan, reader, content, earlier, formatVersion);
    defects.addAll(check.lowerPositions(label));
    defects.addAll(new ErasureCheck(session, scan, reader, content, earlier, null).findDefects());
    if (hasAllLogs) {
      check.getLoweredKeys().forEach(bounds::dropRequired);
      checkHold(content);
    } else {
      addErasureDefects(content);
    }
    defects.addAll(bounds.describeMissingWrites(content));
  }

  /** Visits the cut of the writes that their owners stamped up to {@code point}. */
  public void visitAt(HistoryPoint.AtTime point, String label, Visitor visitor) {
    var content = new CutContent(session, reader, objects, visitor);
    Function<StoredObject, Position> selector =
        object ->
            findRetainedPosition(
                object.head(), session.findPrefixEnd(object.history(), point).position());
    runUnderHold(
        () -> {
          if (objects.size() == 1) {
            visitSingleObject(label, content, selector);
          } else {
            visitStampedWrites(point, label, content, selector);
          }
        });
  }

  private void visitStampedWrites(
      HistoryPoint.AtTime point,
      String label,
      CutContent content,
      Function<StoredObject, Position> selector) {
    var checkedAfter =
        new HistoryPoint.AtTime(
            computeEarliestEndMillis(session.readOpenLeases(), point) - MESSAGE_WINDOW_MILLIS);
    var earlier = new EarlierMessages(session, reader);
    readWithFreshLogs(
        () ->
            visitObjects(
                NO_UNCHANGED_OBJECTS,
                label,
                content,
                object ->
                    earlier.addObject(
                        object,
                        Selection.create(
                            object.head(), selectPosition(object, checkedAfter, NO_RECORDS))),
                selector));
    // A complete log then has the cause of every visited record.
    session.refreshLogs(logTimeoutMillis, hold);
    defects.addAll(
        new MessageCheck(session, scan, reader, content, earlier, formatVersion)
            .lowerPositions(label));
    defects.addAll(new ErasureCheck(session, scan, reader, content, earlier, point).findDefects());
    addErasureDefects(content);
  }

  /** Whether a log was not in the bucket, which a later run may find there. */
  public boolean hasIncompleteLog() {
    return !incompleteLogs.isEmpty();
  }

  /**
   * Describes each log that may lack confirmed writes, because its owner is dead or cannot upload,
   * and each object that lacks such writes or whose messages may not be exact.
   */
  public List<String> describeDefects() {
    return Stream.concat(
            incompleteLogs.stream()
                .map(
                    "log %s is not known to be in the bucket, as when its node is dead or cannot upload; later writes of its objects may be missing"
                        ::formatted),
            defects.stream())
        .distinct()
        .toList();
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

  private void runUnderHold(Runnable visit) {
    if (formatVersion != NO_CLUSTER) {
      long firstEpoch = session.readFirstEpoch();
      hold =
          session
              .<Optional<CutHold>>await(
                  callback -> CutHold.acquire(session.getStore(), firstEpoch, callback))
              .orElse(null);
    }
    try {
      visit.run();
    } finally {
      if (hold != null) {
        session.runOperation(hold::release);
      }
    }
  }

  /** Under a hold, an erasure without a held head has removed only records from before the hold. */
  private void checkHold(CutContent content) {
    if (content.getErasedKeys().isEmpty()) {
      return;
    }
    if (formatVersion < FormatVersion.ERASURE_LIMIT) {
      defects.add(
          "erasures are not delayed before 'tenure enable-format %d'"
              .formatted(FormatVersion.ERASURE_LIMIT));
    } else if (hold == null) {
      defects.add(
          "erasures were not delayed, because this command cannot write to %s in %s"
              .formatted(HoldKeys.HOLD_PREFIX, session));
    } else if (!session.await(hold::checkIntact)) {
      defects.add("erasures were not delayed, because this command did not renew its hold in time");
    } else {
      return;
    }
    addErasureDefects(content);
  }

  private void addErasureDefects(CutContent content) {
    defects.addAll(
        objects.size() == 1
            ? List.of(objects.getFirst() + " was deleted during this command")
            : MessageCheck.describeObjects(
                session, content.getErasedKeys(), MessageCheck.ERASURE_DEFECT));
  }

  /** Makes the reads of {@code pass} wait for the writes confirmed so far. */
  private void readWithFreshLogs(Runnable pass) {
    BucketHistories histories = session.refreshLogs(logTimeoutMillis, hold);
    if (objects.isEmpty()) {
      session.readOpenLeases().forEach(lease -> session.prefetchLog(lease.incarnation()));
    }
    pass.run();
    incompleteLogs.addAll(
        session.<List<IncarnationId>>await(
            callback -> callback.accept(histories.listIncompleteLogs())));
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
    var heads = new CutHeads(session);
    BiPredicate<ObjectKey, String> needsVisit =
        (key, etag) -> {
          Optional<Position> known = unchanged.findPosition(key, etag);
          known.ifPresent(position -> content.addUnchangedObject(key, etag, position));
          return known.isEmpty();
        };
    Consumer<ObjectKey> visitObject =
        key -> {
          heads.markVisited(key);
          content.visitObject(
              key,
              findChecked,
              object -> {
                if (!objects.isEmpty()) {
                  ObjectScan.checkExistence(object.head());
                } else if (heads.isAborted(object.head())) {
                  content.excludeFromChecks(key);
                  return Position.START;
                }
                Position position = selector.apply(object);
                heads.checkBatch(object.head(), position);
                return position;
              });
        };
    scan.visit(objects, needsVisit, label, visitObject);
    if (objects.isEmpty()) {
      // The listing may have missed a lost head or skipped a rolled-back one, which is back by now.
      scan.visitKeys(
          heads.listUnvisitedKeys(),
          "check witnesses",
          key -> {
            String etag = session.readIntactHead(key).etag();
            if (etag != null && needsVisit.test(key, etag)) {
              visitObject.accept(key);
            }
          });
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
