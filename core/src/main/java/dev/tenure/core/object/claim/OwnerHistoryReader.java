package dev.tenure.core.object.claim;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.residency.LoadMemory;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryReader;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.LoadLimit;
import dev.tenure.core.storage.history.LostWrites;
import dev.tenure.core.storage.history.RestoredState;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the history of an object on its owner, including the records that are not checkpointed. A
 * read that fails is repeated if the head has changed, because a checkpoint deletes the snapshot
 * that it supersedes. A collector can do so as soon as the bucket has applied the head, which may
 * be before the owner knows it.
 *
 * <p>Invariant: damage is reported only if the bucket's head still holds this claim afterwards.
 *
 * <p>Thread: the event loop.
 */
record OwnerHistoryReader(
    Ownership<?> ownership, Checkpointer checkpointer, HeadUpdates updates, Retention retention)
    implements OwnedHistory {
  private static final Logger LOGGER = LoggerFactory.getLogger(OwnerHistoryReader.class);

  @Override
  public void findSurvivingPosition(Position position, Consumer<HistoryResult<Position>> callback) {
    this.<Position>read(
        (history, next) -> createReader().findSurvivingPosition(history, position, next),
        result -> {
          if (result instanceof Failure<Position> failure
              && failure.cause() == HistoryResult.Cause.EXPIRED) {
            callback.accept(
                new Success<>(checkpointer.getHead().getLineage().judgeExpiredPosition(position)));
          } else {
            callback.accept(result);
          }
        });
  }

  @Override
  public boolean needsBucketToCheck(Position position) {
    return HistoryReader.needsBucketToCheck(checkpointer.getHistory(), position);
  }

  @Override
  public void selectLostWrites(
      List<WriteRecord> salvaged, Consumer<HistoryResult<LostWrites>> callback) {
    read(
        (history, next) ->
            LostWrites.select(
                createReader(), history, checkpointer.getHead().claim(), salvaged, next),
        callback);
  }

  @Override
  public void readRecords(
      long afterSequence, long maxBytes, Consumer<HistoryResult<List<WriteRecord>>> callback) {
    if (failIfDeleted(callback)) {
      return;
    }
    // Whole chunks are read, at both ends of the range, and are held compressed and decoded.
    long chunkBytes = ownership.getHost().config().history().chunkBytes();
    long readBytes =
        Math.min(
                checkpointer.getHistory().estimateBytesAfter(afterSequence) - 2 * chunkBytes,
                maxBytes)
            + 2 * chunkBytes;
    HistoryStore store = ownership.getHost().urgentStore();
    var unreadableKey = new AtomicReference<String>();
    var limit =
        new LoadLimit(
            LoadLimit.DEFAULT.windowBytes(), _ -> true, Runnable::run, true, unreadableKey::set);
    var reader = new HistoryReader(store.withLoadLimit(limit));
    Consumer<HistoryResult<List<WriteRecord>>> onResult =
        result -> {
          if (result instanceof Failure<?> failure
              && failure.cause() == HistoryResult.Cause.UNREADABLE) {
            // An outage can last for any time, so the read waits without its memory.
            store.waitForBlob(
                Objects.requireNonNull(unreadableKey.get()),
                () -> readRecords(afterSequence, maxBytes, callback));
          } else {
            callback.accept(result);
          }
        };
    ownership
        .getHost()
        .node()
        .memory()
        .reserve(
            getObjectId(),
            MemoryPurpose.HISTORY,
            2 * readBytes,
            reservation ->
                this.<List<WriteRecord>>read(
                    (history, next) -> reader.readRecords(history, afterSequence, maxBytes, next),
                    result -> {
                      onResult.accept(result);
                      reservation.release();
                    }),
            error ->
                callback.accept(new Failure<>(HistoryResult.Cause.NO_MEMORY, error.message())));
  }

  @Override
  public void readState(HistoryPoint point, Consumer<HistoryResult<RestoredState>> callback) {
    readState(point, () -> false, callback);
  }

  @Override
  public void readState(
      HistoryPoint point,
      BooleanSupplier isExpired,
      Consumer<HistoryResult<RestoredState>> callback) {
    if (failIfDeleted(callback)) {
      return;
    }
    var memory = ownership.getHost().createLoadMemory(getObjectId(), retention.getHistoryPurpose());
    memory.releaseWhileBlobsAreUnreadable();
    memory.setExpiryCondition(isExpired);
    this.<ObjectState>read(
        (history, next) -> memory.buildStateAt(history, point, next),
        HistoryResult.chain(
            callback,
            state -> {
              if (retention.isRemoving(state.getPosition())) {
                memory.close();
                callback.accept(
                    new Failure<>(
                        HistoryResult.Cause.EXPIRED,
                        "the history is no longer available at position " + state.getPosition()));
              } else {
                callback.accept(
                    new Success<>(
                        new RestoredState(state.getPosition(), state, memory.getReservation())));
              }
            }));
  }

  @Override
  public void findPurgeSequence(HistoryPoint point, Consumer<HistoryResult<Long>> callback) {
    read((history, next) -> createReader().findPurgeSequence(history, point, next), callback);
  }

  void readLatestState(LoadMemory memory, Consumer<HistoryResult<ObjectState>> callback) {
    memory.releaseWhileBlobsAreUnreadable();
    read((history, next) -> ownership.getLoader().loadState(history, null, memory, next), callback);
  }

  /** Passes {@code result} on, unless it is damage that a later owner's deletions explain. */
  <T> void checkDamage(HistoryResult<T> result, Consumer<HistoryResult<T>> callback) {
    if (!isDamage(result)) {
      callback.accept(result);
      return;
    }
    checkClaim(
        result,
        checked -> {
          if (checked instanceof Failure<T> failure && isDamage(failure)) {
            LOGGER.error(
                "cannot read the history of {}: {}",
                checkpointer.getHistory().objectKey(),
                failure.message());
            ownership.getHost().recordEvent("history_damaged");
          }
          callback.accept(checked);
        });
  }

  private <T> void checkClaim(HistoryResult<T> result, Consumer<HistoryResult<T>> callback) {
    Head claimed = checkpointer.getHead();
    ownership
        .getHost()
        .urgentStore()
        .readHead(
            checkpointer.getHistory().objectKey(),
            HistoryResult.chain(
                callback,
                stored -> {
                  Head current = stored.head();
                  boolean isMoved =
                      stored.etag() != null
                          && (current.epoch() != claimed.epoch()
                              || !ownership.getLog().getIncarnation().equals(current.owner()));
                  callback.accept(
                      isMoved
                          ? new Failure<>(
                              HistoryResult.Cause.MOVED, "the object is changing its owner")
                          : result);
                }));
  }

  private static boolean isDamage(HistoryResult<?> result) {
    return result instanceof Failure<?> failure && failure.cause() == HistoryResult.Cause.DAMAGED;
  }

  /** Work that waited for the bucket can start a read after this claim has written a tombstone. */
  private <T> boolean failIfDeleted(Consumer<HistoryResult<T>> callback) {
    boolean isDeleted = checkpointer.getHead().isTombstone();
    if (isDeleted) {
      callback.accept(new Failure<>(HistoryResult.Cause.MOVED, "the object has been deleted"));
    }
    return isDeleted;
  }

  private ObjectId getObjectId() {
    return Objects.requireNonNull(checkpointer.getHead().id());
  }

  private <T> void read(
      BiConsumer<History, Consumer<HistoryResult<T>>> operation,
      Consumer<HistoryResult<T>> callback) {
    long revision = checkpointer.getHead().revision();
    operation.accept(
        checkpointer.getHistory(),
        result -> {
          Runnable finish =
              () -> {
                if (result instanceof Failure<T> && revision != checkpointer.getHead().revision()) {
                  read(operation, callback);
                } else {
                  checkDamage(result, callback);
                }
              };
          if (isDamage(result)) {
            updates.completeClaim(() -> checkpointer.awaitHeadWrite(finish));
          } else {
            finish.run();
          }
        });
  }

  private HistoryReader createReader() {
    return new HistoryReader(ownership.getHost().urgentStore());
  }
}
