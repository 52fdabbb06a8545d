package dev.tenure.core.storage.history;

import static dev.tenure.core.storage.history.HistoryResult.chain;
import static java.util.Objects.requireNonNull;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.recovery.SegmentReader;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.Succession.HeirLog;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.storage.history.HistoryResult.Cause;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads objects from the bucket alone, including the writes that are still only in segments. Each
 * log is read once, so a result holds at least what the bucket held when this instance was created.
 *
 * <p>Invariant: a head is read after its owner's log and that of its heir (R22), so no record is
 * missed between a floor that rose and a head that is older than that floor.
 *
 * <p>Thread: the event loop.
 */
public final class BucketHistories {
  /** What may follow a history that was read from the bucket. */
  public enum Extent {
    /** No write of its epoch: the object has no owner, or the owner's log is closed. */
    CLOSED,
    /** Only writes that were confirmed after the reader was created. */
    OPEN,
    /** Also earlier writes, which are in a part of the owner's log that the bucket lacks. */
    INCOMPLETE,
    /** Only writes that were confirmed after the creation of the hold whose head this is. */
    HELD
  }

  /** A head, and the history that it and its owner's segments hold. */
  public record StoredObject(StoredHead stored, History history, Extent extent) {
    public boolean isComplete() {
      return extent != Extent.INCOMPLETE;
    }

    public boolean isHeld() {
      return extent == Extent.HELD;
    }

    public Head head() {
      return stored.head();
    }

    /**
     * Whether the object reached {@code position} after {@code sequence}, in this history or beyond
     * its end. A deleted or lost position does not count.
     */
    public boolean hasPositionAfter(long sequence, Position position) {
      if (position.epoch() > head().epoch() || position.sequence() > history.getLast().sequence()) {
        return mayHaveUnreadWrites(position.epoch());
      }
      return position.sequence() > sequence
          && !head().getLineage().classifyPosition(position).isExplainedAbsence();
    }

    /** Whether committed writes of {@code epoch} may follow this history. */
    public boolean mayHaveUnreadWrites(long epoch) {
      return extent != Extent.CLOSED && epoch >= head().epoch();
    }
  }

  /** The objects that will be read, and where their records from the logs are kept. */
  public record Scope(Predicate<ObjectKey> objectFilter, RecordSpool spool) {
    public static Scope createInMemory() {
      return new Scope(_ -> true, RecordSpool.createInMemory());
    }
  }

  private final HistoryStore store;
  private final RecordSpool spool;

  /** The event loop replaces it, and the workers that decode tails read it. */
  private volatile Map<IncarnationId, SpooledLog> spooledLogs = Map.of();

  private final SegmentReader segments;
  private final Map<IncarnationId, Pending<SegmentReader.Result>> logs = new HashMap<>();
  private final Map<IncarnationId, Long> completionOrder = new HashMap<>();
  private final Set<IncarnationId> incompleteLogs = new LinkedHashSet<>();
  private final @Nullable CutHold hold;
  private final boolean checksHeads;

  /** Takes what the bucket holds, also a head that is behind its witness. */
  public BucketHistories(HistoryStore store, Scope scope) {
    this(store, scope, SegmentReader.NO_WAIT, null, false);
  }

  /**
   * Waits for each log's committed entries; see {@link SegmentReader} for the timeout. An object
   * that is erased under {@code hold} is read as it was before that. The read of a damaged head
   * fails (R18); a separate check could see a head that its owner has stored again since.
   */
  public BucketHistories(
      HistoryStore store, Scope scope, long logTimeoutMillis, @Nullable CutHold hold) {
    this(store, scope, logTimeoutMillis, hold, true);
  }

  private BucketHistories(
      HistoryStore store,
      Scope scope,
      long logTimeoutMillis,
      @Nullable CutHold hold,
      boolean checksHeads) {
    this.spool = scope.spool();
    this.hold = hold;
    this.checksHeads = checksHeads;
    this.store = store;
    this.segments =
        new SegmentReader(
            store.getBucket(), store.getScheduler(), logTimeoutMillis, scope.objectFilter());
  }

  /** Reads an object. One that does not exist has a head without an id. */
  public void readObject(ObjectKey objectKey, Consumer<HistoryResult<StoredObject>> callback) {
    segments.checkSelected(objectKey);
    if (hold == null) {
      readCurrent(objectKey, callback);
      return;
    }
    readCurrent(
        objectKey,
        chain(
            callback,
            current ->
                hold.findHeldHead(
                    objectKey,
                    current.head(),
                    HistoryResult.map(
                        callback,
                        held ->
                            held.map(head -> createHeldObject(objectKey, head)).orElse(current)))));
  }

  /** Returns the owners of the objects that were read without all of their confirmed writes. */
  public List<IncarnationId> listIncompleteLogs() {
    return List.copyOf(incompleteLogs);
  }

  private static StoredObject createHeldObject(ObjectKey objectKey, Head head) {
    return createObject(objectKey, new StoredHead(head, null), Tail.EMPTY, Extent.HELD);
  }

  private void readCurrent(ObjectKey objectKey, Consumer<HistoryResult<StoredObject>> callback) {
    long completedLogCount = completionOrder.size();
    readHead(
        objectKey,
        chain(
            callback,
            stored -> {
              IncarnationId owner = stored.head().owner();
              if (owner == null) {
                callback.accept(
                    new Success<>(createObject(objectKey, stored, Tail.EMPTY, Extent.CLOSED)));
                return;
              }
              Runnable readAgain = () -> readCurrent(objectKey, callback);
              Consumer<SegmentReader.Records> onOwnerLog =
                  records -> {
                    HeirLog heirLog =
                        records
                            .lease()
                            .getSuccession()
                            .findHeirLog(objectKey, stored.head().epoch());
                    if (heirLog == null) {
                      store.compute(
                          () ->
                              createObject(
                                  objectKey,
                                  stored,
                                  decodeTail(objectKey, stored.head(), records),
                                  findExtent(records)),
                          callback);
                    } else {
                      useLog(
                          heirLog.incarnation(),
                          completedLogCount,
                          readAgain,
                          callback,
                          heirRecords ->
                              store.compute(
                                  () ->
                                      createInheritedObject(
                                          objectKey, stored, records, heirLog, heirRecords),
                                  callback));
                    }
                  };
              useLog(owner, completedLogCount, readAgain, callback, onOwnerLog);
            }));
  }

  /**
   * Passes on a log that is among the first {@code completedLogCount}. For any other it runs {@code
   * onLate} after reading it.
   */
  private void useLog(
      IncarnationId incarnation,
      long completedLogCount,
      Runnable onLate,
      Consumer<HistoryResult<StoredObject>> onFailure,
      Consumer<SegmentReader.Records> onRecords) {
    boolean isLate = completionOrder.getOrDefault(incarnation, Long.MAX_VALUE) >= completedLogCount;
    readLog(incarnation)
        .await(
            log -> {
              if (isLate) {
                onLate.run();
                return;
              }
              switch (log) {
                case SegmentReader.Damaged(String reason) ->
                    onFailure.accept(new Failure<>(Cause.DAMAGED, reason));
                case SegmentReader.Records records -> {
                  if (!records.isComplete()) {
                    incompleteLogs.add(incarnation);
                  }
                  onRecords.accept(records);
                }
              }
            });
  }

  private void readHead(ObjectKey objectKey, Consumer<HistoryResult<StoredHead>> callback) {
    if (checksHeads) {
      new HeadCheck(store, objectKey).readIntactHead(callback);
    } else {
      store.readHead(objectKey, callback);
    }
  }

  /** Starts to read a log that many objects will need. */
  public void prefetchLog(IncarnationId incarnation) {
    readLog(incarnation);
  }

  private Pending<SegmentReader.Result> readLog(IncarnationId incarnation) {
    return logs.computeIfAbsent(
        incarnation,
        _ -> {
          var log = new Pending<SegmentReader.Result>();
          segments.readLog(
              incarnation,
              getSpooledLog(incarnation),
              result -> {
                completionOrder.put(incarnation, (long) completionOrder.size());
                log.complete(result);
              });
          return log;
        });
  }

  /** If the heir has continued the history, the result has the head that its claim stores. */
  private StoredObject createInheritedObject(
      ObjectKey objectKey,
      StoredHead stored,
      SegmentReader.Records ownerRecords,
      HeirLog heirLog,
      SegmentReader.Records heirRecords) {
    Head head = stored.head();
    Tail tail = decodeTail(objectKey, head, ownerRecords);
    Verdict verdict = ownerRecords.lease().getClosure().verdict();
    Manifest withTail =
        head.manifest().appendInline(tail.runs(), HistoryConfig.createDefault().maxEpochCount());
    List<byte[]> firstRecords = readTail(heirRecords, objectKey, new Position(heirLog.epoch(), 0));
    // After a repair of the owner's log, the heir's records beyond a gap become salvage (R10).
    if (firstRecords.isEmpty()
        || (verdict == Verdict.POSSIBLE_LOSS
            && WriteRecord.peekPosition(firstRecords.getFirst()).sequence()
                > withTail.getLast().sequence() + 1)) {
      return createObject(objectKey, stored, tail, findExtent(heirRecords));
    }
    Head inherited =
        head.passToHeir(withTail, tail.schemaVersion(), verdict, heirLog.epoch(), heirLog);
    return createObject(
        objectKey,
        new StoredHead(inherited, stored.etag()),
        decodeTail(objectKey, inherited, heirRecords),
        findExtent(heirRecords));
  }

  private SpooledLog getSpooledLog(IncarnationId incarnation) {
    var copy = new HashMap<>(spooledLogs);
    SpooledLog log = copy.computeIfAbsent(incarnation, _ -> new SpooledLog(spool));
    spooledLogs = copy;
    return log;
  }

  private List<byte[]> readTail(
      SegmentReader.Records records, ObjectKey objectKey, Position after) {
    return requireNonNull(spooledLogs.get(records.lease().incarnation()))
        .readTail(objectKey, after);
  }

  private Tail decodeTail(ObjectKey objectKey, Head head, SegmentReader.Records records) {
    List<byte[]> tail = readTail(records, objectKey, head.getTailStart());
    return Tail.decode(head, tail, HistoryConfig.createDefault().chunkBytes());
  }

  private static Extent findExtent(SegmentReader.Records records) {
    if (!records.isComplete()) {
      return Extent.INCOMPLETE;
    }
    return records.lease().isClosed() ? Extent.CLOSED : Extent.OPEN;
  }

  private static StoredObject createObject(
      ObjectKey objectKey, StoredHead stored, Tail tail, Extent extent) {
    return new StoredObject(
        stored, new History(objectKey, stored.head().manifest(), tail.runs()), extent);
  }
}
