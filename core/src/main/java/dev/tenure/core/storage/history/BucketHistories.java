package dev.tenure.core.storage.history;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.api.Position;
import dev.tenure.core.log.segment.SegmentReader;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.storage.history.HistoryResult.Cause;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Reads objects from the bucket alone, including the writes that are still only in segments. Each
 * log is read once, so a result holds at least what the bucket held when this instance was created.
 *
 * <p>Invariant: a head is read after its owner's log, so no record is missed between a floor that
 * rose and a head that is older than that floor.
 *
 * <p>Thread: the event loop.
 */
public final class BucketHistories {
  /**
   * A head, and the history that it and its owner's segments hold.
   *
   * @param isComplete whether the history is known to have every write that was confirmed before
   *     this instance was created
   */
  public record StoredObject(StoredHead stored, History history, boolean isComplete) {
    public Head head() {
      return stored.head();
    }

    /**
     * Whether the committed write at {@code position} follows {@code sequence}, in this history or
     * in the part of the owner's log that is not in the bucket. A deleted or lost write does not.
     */
    public boolean hasWriteAfter(long sequence, Position position) {
      return position.sequence() > sequence
          && !head().claim().explainsAbsence(position)
          && (position.sequence() <= history.getLast().sequence()
              || mayHaveUnreadWrites(position.epoch()));
    }

    /** Whether committed writes of {@code epoch} may follow this history. */
    public boolean mayHaveUnreadWrites(long epoch) {
      return !isComplete && epoch >= head().epoch();
    }
  }

  private final HistoryStore store;
  private final SegmentReader segments;
  private final Map<IncarnationId, Pending<SegmentReader.Result>> logs = new HashMap<>();
  private final Map<IncarnationId, Long> completionOrder = new HashMap<>();

  public BucketHistories(HistoryStore store) {
    this(store, SegmentReader.NO_WAIT);
  }

  /** Waits for each log's committed entries; see {@link SegmentReader} for the timeout. */
  public BucketHistories(HistoryStore store, long logTimeoutMillis) {
    this.store = store;
    this.segments = new SegmentReader(store.getBucket(), store.getScheduler(), logTimeoutMillis);
  }

  /** Reads an object. One that does not exist has a head without an id. */
  public void readObject(ObjectKey objectKey, Consumer<HistoryResult<StoredObject>> callback) {
    long completedLogCount = completionOrder.size();
    store.readHead(
        objectKey,
        chain(
            callback,
            stored -> {
              IncarnationId owner = stored.head().owner();
              if (owner == null) {
                callback.accept(new Success<>(createObject(objectKey, stored, Tail.EMPTY, true)));
              } else if (completionOrder.getOrDefault(owner, Long.MAX_VALUE) < completedLogCount) {
                readLog(owner).await(log -> addTail(objectKey, stored, log, callback));
              } else {
                readLog(owner).await(_ -> readObject(objectKey, callback));
              }
            }));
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
              result -> {
                completionOrder.put(incarnation, (long) completionOrder.size());
                log.complete(result);
              });
          return log;
        });
  }

  private void addTail(
      ObjectKey objectKey,
      StoredHead stored,
      SegmentReader.Result log,
      Consumer<HistoryResult<StoredObject>> callback) {
    Head head = stored.head();
    int chunkBytes = HistoryConfig.createDefault().chunkBytes();
    switch (log) {
      case SegmentReader.Damaged(String reason) ->
          callback.accept(new Failure<>(Cause.DAMAGED, reason));
      case SegmentReader.Records records ->
          store.compute(
              () -> {
                List<byte[]> tail =
                    records.index().getTail(objectKey, head.getTailStart(), Long.MAX_VALUE);
                return createObject(
                    objectKey, stored, Tail.decode(head, tail, chunkBytes), records.isComplete());
              },
              callback);
    }
  }

  private static StoredObject createObject(
      ObjectKey objectKey, StoredHead stored, Tail tail, boolean isComplete) {
    return new StoredObject(
        stored, new History(objectKey, stored.head().manifest(), tail.runs()), isComplete);
  }
}
