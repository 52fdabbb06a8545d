package dev.tenure.core.activation;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.history.Claim;
import dev.tenure.core.history.History;
import dev.tenure.core.history.HistoryConfig;
import dev.tenure.core.history.HistoryPoint;
import dev.tenure.core.history.HistoryReader;
import dev.tenure.core.history.HistoryResult;
import dev.tenure.core.history.HistoryResult.Failure;
import dev.tenure.core.history.HistoryResult.Success;
import dev.tenure.core.history.HistoryStore;
import dev.tenure.core.history.LossEntry;
import dev.tenure.core.history.Pending;
import dev.tenure.core.history.RestoredState;
import dev.tenure.core.history.StoredHead;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.placement.ObjectLoad;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.state.ObjectState;
import dev.tenure.core.state.StateSnapshot;
import dev.tenure.core.state.WriteRecord;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life of one claim: running, then stopping, then gone.
 *
 * <p>Invariant (R14): the epoch is never resumed once it stops, and its head operations run one at
 * a time.
 *
 * <p>Thread: the event loop.
 */
final class ClaimedObject<R extends ResidentObject> implements OwnedObject {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClaimedObject.class);
  private static final long FIXED_MEMORY_BYTES = 4096;
  private static final long SNAPSHOT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How a claim ended. The last head is empty if the outcome of its CAS is unknown. */
  record Ending(Optional<StoredHead> lastHead) {}

  private final Ownership<R> ownership;
  private final HostContext<R> host;
  private final ObjectId id;
  private final ObjectKey key;
  private final Checkpointer checkpointer;
  private final TaskLimiter headOperations = new TaskLimiter(1);
  private final Pending<Ending> ending = new Pending<>();
  private final LoadMeter loadMeter;
  private @Nullable R resident;
  private @Nullable ObjectState state;
  private long stateBytes;
  private boolean isRunning = true;
  private boolean isAborted;
  private boolean isHandover;
  private boolean hasBackgroundTask;

  ClaimedObject(
      Ownership<R> ownership, ObjectId id, ObjectKey key, StoredHead stored, ObjectState state) {
    this.ownership = ownership;
    this.host = ownership.getHost();
    this.id = id;
    this.key = key;
    this.checkpointer = new Checkpointer(ownership, id, key, stored);
    this.loadMeter = new LoadMeter(host.scheduler().getMonotonicNanos());
    this.state = state;
    this.stateBytes = state.getByteSize();
  }

  void start() {
    ownership.addObject(this);
    resident = host.factory().createResident(this);
  }

  @Override
  public ObjectId getId() {
    return id;
  }

  @Override
  public ObjectKey getKey() {
    return key;
  }

  @Override
  public long getEpoch() {
    return getClaim().epoch();
  }

  @Override
  public ReplicatedLog getLog() {
    return ownership.getLog();
  }

  @Override
  public ObjectState getState() {
    return requireNonNull(state, "the object hibernates");
  }

  @Override
  public void replaceState(ObjectState newState) {
    state = newState;
    stateBytes = newState.getByteSize();
  }

  @Override
  public void loadState(Runnable onLoaded) {
    readLatestState(
        result -> {
          switch (result) {
            case Success<ObjectState>(ObjectState loaded) -> {
              replaceState(loaded);
              onLoaded.run();
            }
            case Failure<ObjectState> failure -> {
              LOGGER.error("cannot reload object {}: {}", key, failure.message());
              abortResident();
              releaseStopped(host.urgentStore());
            }
          }
        });
  }

  @Override
  public Position getLastPosition() {
    return checkpointer.getLastPosition();
  }

  @Override
  public int getSchemaVersion() {
    return checkpointer.getSchemaVersion();
  }

  @Override
  public List<LossEntry> getLosses() {
    return getClaim().losses();
  }

  @Override
  public int getRecentTakeoverCount() {
    return getClaim().takeovers().getRecentCount(host.scheduler().getWallMillis());
  }

  @Override
  public long append(WriteRecord record) {
    long offset = checkpointer.append(record);
    stateBytes = getState().getByteSize();
    return offset;
  }

  @Override
  public void findSurvivingPosition(Position position, Consumer<HistoryResult<Position>> callback) {
    this.<Position>read(
        (reader, history, next) -> reader.findSurvivingPosition(history, position, next),
        result ->
            callback.accept(
                result instanceof Failure<Position> failure
                        && failure.cause() == HistoryResult.Cause.EXPIRED
                    ? new Success<>(getClaim().findSurvivingPosition(position))
                    : result));
  }

  @Override
  public long estimateBytesAfter(long sequence) {
    return getHistory().interpolateBytesAfter(sequence);
  }

  @Override
  public void readRecords(
      long afterSequence, long maxBytes, Consumer<HistoryResult<List<WriteRecord>>> callback) {
    read(
        (reader, history, next) -> reader.readRecords(history, afterSequence, maxBytes, next),
        callback);
  }

  @Override
  public void readState(HistoryPoint point, Consumer<HistoryResult<RestoredState>> callback) {
    this.<ObjectState>read(
        (reader, history, next) -> reader.readState(history, point, next),
        HistoryResult.chain(
            callback,
            found ->
                callback.accept(new Success<>(new RestoredState(found.getPosition(), found)))));
  }

  @Override
  public void checkpoint(long firedMillis, Runnable onDone) {
    runCheckpoint(
        firedMillis,
        isWritten -> {
          if (isWritten) {
            onDone.run();
          }
        });
  }

  @Override
  public void release() {
    stop(ResidentObject.StopReason.RELEASED, () -> releaseStopped(host.urgentStore()));
  }

  @Override
  public void delete() {
    stop(
        ResidentObject.StopReason.DELETED,
        () -> headOperations.submit(_ -> checkpointer.writeTombstone(this::handleDeleted)));
  }

  void releaseForHandover() {
    isHandover = true;
    release();
  }

  /** Releases the object, and adds the records of {@code edit} in the same CAS. */
  void releaseWithEdit(StateEdit edit, Consumer<HistoryResult<Position>> callback) {
    Consumer<HistoryResult<List<WriteRecord>>> onRecords =
        result -> {
          if (result instanceof Success<List<WriteRecord>>(List<WriteRecord> records)) {
            records.forEach(record -> checkpointer.retain(record, record.encode()));
            state = null;
          }
          releaseStopped(host.urgentStore());
          HistoryResult.<List<WriteRecord>, Position>chain(
                  callback, _ -> callback.accept(new Success<>(getLastPosition())))
              .accept(result);
        };
    long epoch = getEpoch();
    long nowMillis = host.scheduler().getWallMillis();
    Consumer<ObjectState> computeRecords =
        current -> {
          StateSnapshot snapshot = current.snapshot();
          host.urgentStore()
              .compute(() -> edit.createRecords(snapshot, epoch, nowMillis), onRecords);
        };
    stop(
        ResidentObject.StopReason.RELEASED,
        () -> {
          if (state == null) {
            readLatestState(HistoryResult.chain(onRecords, computeRecords));
          } else {
            computeRecords.accept(state);
          }
        });
  }

  /** Checkpoints now if the release would otherwise have to upload blobs. */
  void prepareRelease(Runnable onPrepared) {
    if (checkpointer.needsUploads()) {
      runCheckpoint(ResidentObject.NO_WAKE_UP, _ -> onPrepared.run());
    } else {
      onPrepared.run();
    }
  }

  /** Queues a background checkpoint, unless one is queued or running. */
  void requestCheckpoint() {
    submitBackgroundTask(onEnded -> runCheckpoint(ResidentObject.NO_WAKE_UP, _ -> onEnded.run()));
  }

  /**
   * Queues a background release. The object keeps running until its turn, and must still be idle.
   */
  void requestRelease(Predicate<R> isStillIdle) {
    submitBackgroundTask(
        onEnded -> {
          if (isStillIdle.test(getResident())) {
            ending.await(_ -> onEnded.run());
            stop(ResidentObject.StopReason.RELEASED, () -> releaseStopped(host.backgroundStore()));
          } else {
            onEnded.run();
          }
        });
  }

  /** Drops the state and keeps the claim and the connections, if the object is idle. */
  boolean tryHibernate() {
    ObjectState dropped = state;
    if (dropped == null || !checkpointer.isCommitted() || !getResident().tryHibernate()) {
      return false;
    }
    state = null;
    stateBytes = 0;
    host.images().writeImage(key, dropped.snapshot());
    host.recordEvent("object_hibernated");
    return true;
  }

  /** Captures the state between turns; empty if the object hibernates, stops or is blocked. */
  void captureSnapshot(Consumer<Optional<StateSnapshot>> callback) {
    if (state == null || !isRunning) {
      callback.accept(Optional.empty());
      return;
    }
    var captured = new Pending<Optional<StateSnapshot>>();
    Cancellable timeout =
        host.scheduler()
            .schedule(SNAPSHOT_TIMEOUT_NANOS, () -> captured.complete(Optional.empty()));
    captured.await(callback);
    getResident()
        .captureSnapshot(
            snapshot -> {
              timeout.cancel();
              captured.complete(Optional.of(snapshot));
            });
  }

  /** Ends the claim with the incarnation. */
  void abort() {
    abortResident();
    ending.complete(new Ending(Optional.empty()));
  }

  void awaitEnding(Consumer<Ending> callback) {
    ending.await(callback);
  }

  boolean isRunning() {
    return isRunning;
  }

  R getResident() {
    return requireNonNull(resident);
  }

  Claim getClaim() {
    return checkpointer.getStoredHead().head().claim();
  }

  History getHistory() {
    return checkpointer.getHistory();
  }

  long getBufferedBytes() {
    return checkpointer.getBufferedBytes();
  }

  long getFirstUncheckpointedOffset() {
    return checkpointer.getFirstUncheckpointedOffset();
  }

  long getMemoryBytes() {
    long inlineBytes = checkpointer.getStoredHead().head().manifest().inline().length();
    return FIXED_MEMORY_BYTES + stateBytes + inlineBytes + checkpointer.getBufferedBytes();
  }

  /** Takes a load sample. */
  void measureLoad(long nowNanos) {
    loadMeter.addSample(getResident().getRequestCount(), nowNanos);
  }

  ObjectLoad getLoad() {
    return new ObjectLoad(
        id,
        key,
        getSchemaVersion(),
        loadMeter.getRequestsPerSecond(),
        stateBytes,
        loadMeter.getMeasuredNanos());
  }

  private interface HistoryRead<T> {
    void start(HistoryReader reader, History history, Consumer<HistoryResult<T>> callback);
  }

  /** Repeats a read that failed while a checkpoint may have deleted the snapshot that it used. */
  private <T> void read(HistoryRead<T> operation, Consumer<HistoryResult<T>> callback) {
    long revision = checkpointer.getStoredHead().head().revision();
    operation.start(
        new HistoryReader(host.urgentStore()),
        getHistory(),
        result -> {
          if (result instanceof Failure<T>
              && revision != checkpointer.getStoredHead().head().revision()) {
            read(operation, callback);
          } else {
            callback.accept(result);
          }
        });
  }

  private void readLatestState(Consumer<HistoryResult<ObjectState>> callback) {
    read((_, history, next) -> ownership.getLoader().loadState(history, null, next), callback);
  }

  private void submitBackgroundTask(Consumer<Runnable> task) {
    if (hasBackgroundTask || !isRunning) {
      return;
    }
    hasBackgroundTask = true;
    ownership
        .getCheckpointLimiter()
        .submit(
            onEnded -> {
              Runnable finish =
                  () -> {
                    hasBackgroundTask = false;
                    onEnded.run();
                  };
              if (isRunning) {
                task.accept(finish);
              } else {
                finish.run();
              }
            });
  }

  private void runCheckpoint(long firedMillis, Consumer<Boolean> callback) {
    if (!isRunning) {
      callback.accept(false);
      return;
    }
    headOperations.submit(
        onEnded -> {
          Consumer<Boolean> finish =
              isWritten -> {
                onEnded.run();
                callback.accept(isWritten);
              };
          if (checkpointer.isSnapshotDue()) {
            captureSnapshot(snapshot -> writeCheckpoint(snapshot, firedMillis, finish));
          } else {
            writeCheckpoint(Optional.empty(), firedMillis, finish);
          }
        });
  }

  private void writeCheckpoint(
      Optional<StateSnapshot> snapshot, long firedMillis, Consumer<Boolean> callback) {
    if (!isRunning) {
      callback.accept(false);
      return;
    }
    WakeUpPlan wakeUp = planWakeUp(firedMillis);
    if (checkpointer.getBufferedBytes() == 0
        && snapshot.isEmpty()
        && !wakeUp.writesEntry()
        && wakeUp.indexedMillis() == getClaim().indexedWakeUpMillis()) {
      callback.accept(true);
      return;
    }
    checkpointer.writeCheckpoint(
        new Checkpointer.Request(
            host.backgroundStore(),
            snapshot.orElse(null),
            host.config().history().inlineBytes(),
            wakeUp,
            false),
        isWritten -> {
          if (isWritten) {
            host.recordEvent(snapshot.isPresent() ? "checkpoint_with_snapshot" : "checkpoint");
            callback.accept(true);
          } else {
            handleFenced();
          }
        });
  }

  /**
   * Another node has the head, so this incarnation's log is closed and the incarnation is about to
   * end. Until then the object stays, and its records hold the floor.
   */
  private void handleFenced() {
    LOGGER.warn("another node has claimed object {}: epoch={}", key, getEpoch());
    host.recordEvent("checkpoint_fenced");
    abortResident();
  }

  private WakeUpPlan planWakeUp(long firedMillis) {
    return WakeUpPlan.create(
        getClaim().indexedWakeUpMillis(), firedMillis, getResident().getNextWakeUpMillis());
  }

  private void stop(ResidentObject.StopReason reason, Runnable onStopped) {
    if (isRunning) {
      isRunning = false;
      getResident().stop(reason, onStopped);
    }
  }

  private void abortResident() {
    isRunning = false;
    if (!isAborted) {
      isAborted = true;
      getResident().abort();
    }
  }

  /** Writes the last head. Later head operations never start, since this one does not end. */
  private void releaseStopped(HistoryStore store) {
    headOperations.submit(
        _ -> {
          if (ownership.isEnded()) {
            return;
          }
          StateSnapshot last = state == null ? null : state.snapshot();
          HistoryConfig config = host.config().history();
          // Clients wait during a handover, so it leaves the uploads to the next owner.
          var request =
              new Checkpointer.Request(
                  store,
                  !isHandover && checkpointer.isSnapshotDue() ? last : null,
                  isHandover ? config.claimInlineBytes() : config.inlineBytes(),
                  planWakeUp(ResidentObject.NO_WAKE_UP),
                  true);
          checkpointer.writeCheckpoint(request, isWritten -> handleReleased(isWritten, last));
        });
  }

  /**
   * A replaced head ends the claim too: either the release was applied first, or the log is closed
   * and its floor can no longer rise.
   */
  private void handleReleased(boolean isWritten, @Nullable StateSnapshot last) {
    host.recordEvent(isWritten ? "object_released" : "release_replaced");
    if (last != null && !checkpointer.getStoredHead().head().manifest().index().isEmpty()) {
      host.images().writeImage(key, last);
    }
    end(isWritten);
  }

  private void handleDeleted(boolean isWritten) {
    host.recordEvent("object_deleted");
    ObjectEraser.eraseRemains(host, key, _ -> {});
    end(isWritten);
  }

  private void end(boolean isWritten) {
    ownership.removeObject(this);
    ending.complete(new Ending(Optional.of(checkpointer.getStoredHead()).filter(_ -> isWritten)));
  }
}
