package dev.tenure.core.object.claim;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.cluster.placement.ObjectLoad;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.claim.HeadUpdates.ReleaseKind;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.object.residency.HibernationImage;
import dev.tenure.core.object.residency.LoadMemory;
import dev.tenure.core.object.residency.ObjectMemory;
import dev.tenure.core.object.residency.RecordSpill;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.storage.history.Claim;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryReader;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.LateRequests;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.LostWrites;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.RestoredState;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.state.Deduplication;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.HostError;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life of one claim: running, then stopping, then gone.
 *
 * <p>Invariant (R14): the epoch is never resumed once it stops.
 *
 * <p>Thread: the event loop.
 */
public final class ClaimedObject<R extends ResidentObject> implements OwnedObject {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClaimedObject.class);

  private static final long SNAPSHOT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RELOAD_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** How a claim ended. The last head is empty if the outcome of its CAS is unknown. */
  public record Ending(Optional<StoredHead> lastHead) {}

  /** What is kept of a dropped state. */
  private record LastMarks(
      boolean isDeleted, PurgeRequest purge, RestoreEdit.DroppedState dropped) {
    LastMarks(ObjectState state) {
      this(
          state.getSystemValue(LifecycleMarks.DELETED) != null,
          PurgeMarks.getRequest(state),
          new RestoreEdit.DroppedState(state));
    }
  }

  private final Ownership<R> ownership;
  private final HostContext<R> host;
  private final ObjectId id;
  private final ObjectKey key;
  private final boolean isFirstClaim;
  private final Checkpointer checkpointer;
  private final HeadUpdates updates;
  private final OwnerHistoryReader reader;
  private final Pending<Ending> ending = new Pending<>();
  private final LoadMeter loadMeter;
  private final ObjectMemory memory;
  private final HibernationImage image;
  private final List<Long> commandDeadlines = new ArrayList<>();
  private @Nullable R resident;
  private @Nullable LossReporter lossReporter;
  private @Nullable ObjectState state;
  private @Nullable LastMarks lastMarks;
  private @Nullable LoadMemory reloadMemory;
  private long stateBytes;
  private long lastRecordMillis;

  private boolean isRunning = true;
  private boolean hasStopped;
  private boolean isCheckpointPaced;
  private boolean isAborted;
  private boolean hasEnded;
  private boolean hasBackgroundTask;
  private boolean isMarkingRequest;
  private Set<UUID> markedHoldIds = Set.of();

  /** {@code claim} is null unless the bucket has yet to get {@code stored} (R22). */
  public ClaimedObject(
      Ownership<R> ownership,
      ObjectId id,
      ObjectKey key,
      StoredHead stored,
      ObjectState state,
      @Nullable TrailingClaim claim) {
    this.ownership = ownership;
    this.host = ownership.getHost();
    this.id = id;
    this.key = key;
    this.isFirstClaim = stored.head().revision() == Head.ABSENT.revision() + 1;
    var retention = new Retention(host, this);
    this.checkpointer =
        new Checkpointer(ownership, id, key, stored, state.getByteSize(), retention);
    if (PurgeMarks.getRequestedSequence(state) == 0) {
      // The head of an earlier format lacks the limit of its finished purges.
      checkpointer.raisePurgeLimit(PurgeMarks.getLimit(state));
    }
    this.updates = new HeadUpdates(this, checkpointer, ownership, claim);
    this.reader = new OwnerHistoryReader(ownership, checkpointer, updates, retention);
    this.loadMeter = new LoadMeter(host.scheduler().getMonotonicNanos());
    this.memory = new ObjectMemory(host.node().memory(), ownership.getMemoryTotals());
    this.image = new HibernationImage(host.node(), host.images(), key);
    this.state = state;
    this.stateBytes = state.getByteSize();
    this.lastRecordMillis = state.getTimeMillis();
  }

  public void start(Reservation loaded) {
    memory.adoptState(loaded);
    ownership.addObject(this);
    resident = host.factory().createResident(this);
    measureMemory();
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
  public boolean isFirstClaim() {
    return isFirstClaim;
  }

  @Override
  public ReplicatedLog getLog() {
    return ownership.getLog();
  }

  @Override
  public ObjectState getState() {
    return requireNonNull(state, "the object hibernates or has ended");
  }

  @Override
  public void replaceState(ObjectState newState) {
    state = newState;
    stateBytes = newState.getByteSize();
  }

  @Override
  public void loadState(Runnable onLoaded) {
    image.runAfterWrite(
        () -> {
          if (isRunning) {
            reloadState(onLoaded, _ -> {});
          }
        });
  }

  @Override
  public Position getLastPosition() {
    return checkpointer.getLastPosition();
  }

  @Override
  public long getImportedSequence() {
    Manifest manifest = getHead().manifest();
    return manifest.startsAtImport() ? manifest.getStart().sequence() : 0;
  }

  @Override
  public long getStartSequence() {
    return getHistory().manifest().getStart().sequence();
  }

  @Override
  public int getSchemaVersion() {
    return checkpointer.getSchemaVersion();
  }

  @Override
  public boolean isUndeclaredLoss(Position position, Position survivingPosition) {
    return getClaim().isUndeclaredLoss(position, survivingPosition);
  }

  @Override
  public void reportLoss(Position position, Position survivingPosition, Runnable onDone) {
    if (lossReporter == null) {
      lossReporter = new LossReporter(host, key);
    }
    lossReporter.reportLoss(position, survivingPosition, onDone);
  }

  @Override
  public boolean isMemoryExhausted() {
    return ownership.isMemoryExhausted();
  }

  @Override
  public long getSupersededBytes() {
    return memory.getSupersededBytes();
  }

  @Override
  public void addWriteOverdraft(long byteCount) {
    memory.addWriteOverdraft(byteCount);
  }

  @Override
  public int getRecentTakeoverCount() {
    return getClaim().takeovers().getRecentCount(host.scheduler().getWallMillis());
  }

  @Override
  public long append(WriteRecord record) {
    // A handler may purge in each write, also in a bucket outage.
    if (!isMarkingRequest && LifecycleMarks.requestsErasure(record)) {
      isMarkingRequest = true;
      new LateRequests(host.backgroundStore())
          .markRequest(
              key,
              record.position(),
              markedHoldIds,
              holdIds -> {
                markedHoldIds = holdIds;
                isMarkingRequest = false;
              });
    }

    long bufferedBytes = checkpointer.getBufferedBytes();
    lastRecordMillis = record.timeMillis();
    long offset = checkpointer.append(record, getState().getByteSize());

    memory.handleWrite(
        getState().getHeapBytes(),
        record.operations().size(),
        checkpointer.getBufferedBytes() - bufferedBytes);
    stateBytes = getState().getByteSize();
    return offset;
  }

  @Override
  public void findSurvivingPosition(Position position, Consumer<HistoryResult<Position>> callback) {
    reader.findSurvivingPosition(position, callback);
  }

  @Override
  public boolean needsBucketToCheck(Position position) {
    return HistoryReader.needsBucketToCheck(getHistory(), position);
  }

  @Override
  public boolean isRecentPosition(Position position) {
    return position.sequence() == 0 || getHistory().isKnownToContain(position);
  }

  @Override
  public void selectLostWrites(
      List<WriteRecord> salvaged, Consumer<HistoryResult<LostWrites>> callback) {
    reader.selectLostWrites(salvaged, callback);
  }

  @Override
  public long estimateBytesAfter(long sequence) {
    return getHistory().interpolateBytesAfter(sequence);
  }

  @Override
  public boolean isLocalAfter(long sequence) {
    return getHistory().isLocalAfter(sequence);
  }

  @Override
  public void readRecords(
      long afterSequence, long maxBytes, Consumer<HistoryResult<List<WriteRecord>>> callback) {
    reader.readRecords(afterSequence, maxBytes, callback);
  }

  @Override
  public void readState(HistoryPoint point, Consumer<HistoryResult<RestoredState>> callback) {
    readState(point, () -> false, callback);
  }

  /** Once {@code isExpired} is true, a read that has met an unreadable blob is not repeated. */
  public void readState(
      HistoryPoint point,
      BooleanSupplier isExpired,
      Consumer<HistoryResult<RestoredState>> callback) {
    reader.readState(point, isExpired, callback);
  }

  @Override
  public void checkpoint(long firedMillis, Runnable onDone) {
    updates.runCheckpoint(
        firedMillis,
        isWritten -> {
          if (isWritten) {
            onDone.run();
          }
        });
  }

  public void findPurgeSequence(HistoryPoint point, Consumer<HistoryResult<Long>> callback) {
    reader.findPurgeSequence(point, callback);
  }

  @Override
  public void purgeHistory(PurgeRequest request, Consumer<Optional<HostError>> callback) {
    Consumer<HistoryResult<Head>> report =
        purged ->
            reader.checkDamage(
                purged,
                result ->
                    callback.accept(
                        result instanceof Failure<?> failure
                            ? Optional.of(failure.toError())
                            : Optional.empty()));
    updates.runPurge(
        request,
        result -> {
          if (result instanceof Failure<Head> failure
              && canRetryWithoutState(failure)
              && ownership.getFailedPurges().get(id) == null) {
            stopAndDropState(
                marks ->
                    updates.purgeAndRelease(
                        request,
                        request.includes(marks.purge()),
                        marks.dropped().schemaVersion(),
                        purged -> {
                          if (purged instanceof Failure<Head>) {
                            ownership.getFailedPurges().put(id, true);
                          }
                          report.accept(purged);
                        }));
          } else {
            report.accept(result);
          }
        });
  }

  @Override
  public void release() {
    release(ReleaseKind.URGENT);
  }

  private void release(ReleaseKind kind) {
    stop(ResidentObject.StopReason.RELEASED, () -> writeRelease(kind));
  }

  /**
   * Stops the object and gives the next epoch to {@code target} (R19). If a write has meanwhile
   * exceeded {@code acceptedSchemaVersion}, the target's code may be too old, and it only releases.
   */
  public void transferTo(IncarnationId target, int acceptedSchemaVersion) {
    stop(
        ResidentObject.StopReason.RELEASED,
        () -> {
          if (getSchemaVersion() > acceptedSchemaVersion) {
            writeRelease(ReleaseKind.URGENT);
          } else if (!ownership.isEnded()) {
            updates.writeTransfer(target, state == null ? null : state.snapshot());
          }
        });
  }

  @Override
  public void delete() {
    stop(
        ResidentObject.StopReason.DELETED,
        () -> updates.writeTombstone(state == null ? null : state.snapshot()));
  }

  /**
   * Keeps the history so far for each running backup or export (R20). {@code onDone} also runs if
   * the claim ends first.
   */
  public void preserveForHolds(Runnable onDone) {
    var isDone = new Pending<Boolean>();
    isDone.await(_ -> onDone.run());
    awaitEnding(_ -> isDone.complete(false));
    updates.preserveBeforeRequest(() -> isDone.complete(true));
  }

  /** Returns the limit of the head, with the finished purges that it does not have yet. */
  public ErasureLimit getErasureLimit() {
    return checkpointer.getErasureLimit();
  }

  /**
   * Raises the erasure limit to {@code purged}, and reports the head that stores it. It reports
   * nothing if the object stops first.
   */
  public void storeErasureLimit(ErasureLimit purged, Consumer<Head> callback) {
    if (isRunning()) {
      checkpointer.raisePurgeLimit(purged);
      checkpoint(ResidentObject.NO_WAKE_UP, () -> callback.accept(getHead()));
    }
  }

  /** Releases the object, and adds the records of {@code edit} in the same CAS. */
  public void releaseWithEdit(StateEdit edit, Consumer<Failure<?>> onFailure) {
    Consumer<StateSnapshot> applyEdit =
        last -> {
          if (last.getSystemValue(LifecycleMarks.DELETED) != null) {
            onFailure.accept(createDeletedFailure());
            writeRelease(ReleaseKind.URGENT);
            return;
          }
          edit.readHistory(
              this,
              result -> {
                if (result instanceof Failure<Boolean> failure) {
                  onFailure.accept(failure);
                  writeRelease(ReleaseKind.URGENT);
                } else {
                  writeEdit(edit, last);
                }
              });
        };
    stop(
        ResidentObject.StopReason.RELEASED,
        () -> {
          if (state == null) {
            reloadState(() -> applyEdit.accept(getState().snapshot()), onFailure);
          } else {
            applyEdit.accept(state.snapshot());
          }
        });
  }

  /** See {@link RestoreEdit#findSchemaRefusal}. */
  public @Nullable Failure<?> findSchemaRefusal(RestoredState old) {
    return new RestoreEdit(old.state().snapshot(), getResident().getTypeOptions(), null)
        .findSchemaRefusal(host, id, getSchemaVersion());
  }

  public boolean canRetryWithoutState(Failure<?> failure) {
    return failure.cause() == HistoryResult.Cause.NO_MEMORY && isRunning;
  }

  /** Replaces all keys with those at {@code point}, with only that state in memory. */
  public void restoreWithoutState(HistoryPoint point, Consumer<Failure<?>> onFailure) {
    replaceAllKeys(callback -> readState(point, callback), onFailure);
  }

  /** Replaces all keys with those of {@code old}, whose memory it releases with the claim. */
  public void restoreWithoutState(RestoredState old, Consumer<Failure<?>> onFailure) {
    awaitEnding(_ -> old.reservation().release());
    replaceAllKeys(callback -> callback.accept(new Success<>(old)), onFailure);
  }

  private void replaceAllKeys(
      Consumer<Consumer<HistoryResult<RestoredState>>> stateReader,
      Consumer<Failure<?>> onFailure) {
    Consumer<Failure<?>> fail = onFailure.andThen(_ -> writeRelease(ReleaseKind.URGENT));
    stopAndDropState(
        marks -> {
          if (marks.isDeleted()) {
            fail.accept(createDeletedFailure());
            return;
          }
          stateReader.accept(
              result -> {
                switch (result) {
                  case Failure<RestoredState> failure -> fail.accept(failure);
                  case Success<RestoredState>(RestoredState old) -> {
                    awaitEnding(_ -> old.reservation().release());
                    Failure<?> refusal = findSchemaRefusal(old);
                    if (refusal != null) {
                      fail.accept(refusal);
                    } else {
                      writeEdit(
                          new RestoreEdit(
                              old.state().snapshot(),
                              getResident().getTypeOptions(),
                              marks.dropped()),
                          null);
                    }
                  }
                }
              });
        });
  }

  /** Makes room for an earlier state of an object that does not fit in memory twice. */
  private void stopAndDropState(Consumer<LastMarks> onStopped) {
    stop(
        ResidentObject.StopReason.RELEASED,
        () -> {
          LastMarks marks = state == null ? requireNonNull(lastMarks) : new LastMarks(state);
          cancelReload();
          state = null;
          memory.dropState();
          checkpointer.setHistoryPurpose(MemoryPurpose.LOAD);
          host.recordEvent("state_dropped_for_history");
          onStopped.accept(marks);
        });
  }

  private Failure<?> createDeletedFailure() {
    return new Failure<>(
        HistoryResult.Cause.NOT_IN_HISTORY, "object " + id + " has deleted itself");
  }

  /** Returns the time of a record that a command adds. */
  long selectRecordMillis() {
    return Deduplication.selectRecordMillis(lastRecordMillis, host.scheduler().getWallMillis());
  }

  /** {@code last} becomes the node's image. It is null if the state was dropped. */
  private void writeEdit(StateEdit edit, @Nullable StateSnapshot last) {
    long epoch = getEpoch();
    long timeMillis = selectRecordMillis();
    StateSnapshot base = last == null ? StateSnapshot.createEmpty(getLastPosition()) : last;
    if (edit.needsWakeUp()) {
      updates.requestWakeUp(host.scheduler().getWallMillis());
    }
    host.scheduler()
        .runInBackground(
            () -> edit.createRecords(base, epoch, timeMillis),
            records -> updates.writeRelease(ReleaseKind.URGENT, last, records));
  }

  /**
   * A release cannot be undone (R14), so it follows only a write of the head that has just
   * succeeded, and is then one small CAS.
   */
  public void prepareRelease(Runnable onPrepared) {
    updates.forceCheckpoint(onPrepared);
  }

  /** See {@link HeadUpdates#completeClaim}. */
  public void completeClaim(Runnable onResolved) {
    updates.completeClaim(onResolved);
  }

  /** Writes the head even if nothing is new, because a peer has found none (R18). */
  public void rewriteHead() {
    updates.forceCheckpoint(() -> {});
  }

  /** Queues a background checkpoint, unless one is queued or running. */
  public void requestCheckpoint() {
    submitBackgroundTask(updates::runBackgroundCheckpoint);
  }

  /**
   * Queues a background release. The object keeps running until its turn and until the bucket has
   * accepted a write, and must then still be idle.
   */
  public void requestRelease(Predicate<R> isStillIdle) {
    submitBackgroundTask(
        (_, onEnded) -> {
          Runnable releaseIfIdle =
              () -> {
                if (isStillIdle.test(getResident())) {
                  ending.await(_ -> onEnded.run());
                  release(ReleaseKind.BACKGROUND);
                } else {
                  onEnded.run();
                }
              };
          if (!isStillIdle.test(getResident())) {
            onEnded.run();
          } else {
            prepareRelease(releaseIfIdle);
          }
        });
  }

  /**
   * Starts to replace the state with an image, and keeps the claim and the connections. The state
   * stays if the object is used before the image is stored. That may happen each time, so in later
   * attempts such work waits for the image.
   *
   * @return false if the object is busy, or if no image can be stored
   */
  public boolean tryStartHibernation(Runnable onHibernated) {
    long idleNanos = getResident().getStateIdleNanos();
    if (state == null || idleNanos == 0 || !checkpointer.isCommitted() || !canKeepImage()) {
      return false;
    }
    if (!image.isWriting() && image.wasOutdated()) {
      StateSnapshot last = state.snapshot();
      return tryDropState(
          () -> {
            image.storeDroppedState(getHistory(), last, this::isRunning);
            onHibernated.run();
          });
    }
    if (!image.isWriting()) {
      long startNanos = host.scheduler().getMonotonicNanos();
      Position position = getLastPosition();
      image.storeState(
          getHistory(),
          state.snapshot(),
          () -> isRunning && state != null,
          () ->
              position.equals(getLastPosition())
                  && getResident().getStateIdleNanos()
                      > host.scheduler().getMonotonicNanos() - startNanos
                  && tryDropState(onHibernated));
    }
    return true;
  }

  /** Whether the object has an image for its hibernation, or can expect one. */
  public boolean canKeepImage() {
    return state == null ? hasImage() : image.canStore(stateBytes);
  }

  public boolean isWritingImage() {
    return image.isWriting();
  }

  @Override
  public boolean hasImage() {
    return image.isStored() || image.isWriting();
  }

  /** Hibernates at once if the object is idle. Without an image, the reload needs the bucket. */
  public boolean tryDropState(Runnable onHibernated) {
    ObjectState dropped = state;
    if (dropped == null || !checkpointer.isCommitted() || !getResident().tryHibernate()) {
      return false;
    }
    state = null;
    lastMarks = new LastMarks(dropped);
    stateBytes = 0;
    ownership.getImageRefresher().cancelRefresh(this);
    memory.dropState();
    host.recordEvent("object_hibernated");
    onHibernated.run();
    return true;
  }

  /** Returns what a hibernation frees while no checkpoint can end. */
  public long getUnsharedStateBytes() {
    return memory.getUnsharedStateBytes();
  }

  /** Captures the state between turns; empty if the object hibernates, stops or is blocked. */
  public void captureSnapshot(Consumer<Optional<StateSnapshot>> callback) {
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

  void waitForCommit(Runnable onCommitted) {
    checkpointer.waitForCommit(onCommitted);
  }

  long getStateBytes() {
    return stateBytes;
  }

  /** Whether no write of this epoch can follow {@code snapshot}. */
  boolean isLastState(StateSnapshot snapshot) {
    return hasStopped && snapshot.getPosition().equals(getLastPosition());
  }

  /** Ends the claim with the incarnation. */
  void abort() {
    releaseState();
    abortResident();
    ending.complete(new Ending(Optional.empty()));
  }

  public void awaitEnding(Consumer<Ending> callback) {
    ending.await(callback);
  }

  public boolean isRunning() {
    return isRunning;
  }

  /** Counts a command as running until the result is run, or until {@code deadlineNanos}. */
  public Runnable registerCommand(long deadlineNanos) {
    Long deadline = deadlineNanos;
    commandDeadlines.add(deadline);
    return () -> commandDeadlines.remove(deadline);
  }

  /** Whether the object has had no connection and no work for the idle timeout. */
  public boolean isIdle() {
    return getResident().getConnectionCount() == 0
        && !hasRunningCommand()
        && getResident().getIdleNanos() >= host.config().idleTimeout().toNanos();
  }

  /** Whether only the claim of an idle object is left. */
  public boolean isKeptClaim() {
    return isHibernating() && isRunning && isIdle();
  }

  public boolean isHibernatingWithoutConnections() {
    return isHibernating() && isRunning && getResident().getConnectionCount() == 0;
  }

  /** Whether the next checkpoint needs the state. */
  public boolean isSnapshotDue() {
    return checkpointer.isSnapshotDue();
  }

  public boolean hasRunningCommand() {
    for (long deadlineNanos : commandDeadlines) {
      if (deadlineNanos - host.scheduler().getMonotonicNanos() > 0) {
        return true;
      }
    }
    return false;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  public boolean isHibernating() {
    return state == null;
  }

  public R getResident() {
    return requireNonNull(resident);
  }

  @Override
  public Claim getClaim() {
    return getHead().claim();
  }

  @Override
  public Head getHead() {
    return checkpointer.getStoredHead().head();
  }

  /** Whether a checkpoint has started since {@code head} was confirmed. */
  public boolean hasCheckpointedSince(Head head) {
    return getHead().revision() != head.revision() || checkpointer.isUploading();
  }

  public History getHistory() {
    return checkpointer.getHistory();
  }

  public long getBufferedBytes() {
    return checkpointer.getBufferedBytes();
  }

  /** Whether an earlier checkpoint has given the object its own phase among the others. */
  public boolean isCheckpointPaced() {
    return isCheckpointPaced;
  }

  public void setCheckpointPaced(boolean isPaced) {
    isCheckpointPaced = isPaced;
  }

  public long getFirstRequiredOffset() {
    return checkpointer.getFirstRequiredOffset();
  }

  ObjectMemory getMemory() {
    return memory;
  }

  public long getMemoryBytes() {
    return memory.getByteCount();
  }

  void spillRecords(RecordSpill spill, long maxHeapBytes) {
    checkpointer.spillRecords(spill, maxHeapBytes);
  }

  void measureMemory() {
    long headBytes =
        getHead().manifest().inline().length() + getClaim().appliedWork().getHeapBytes();
    memory.setOtherBytes(headBytes + getResident().getRetainedBytes());
    memory.setRecordBytes(checkpointer.getUncheckpointedBytes());
  }

  /** Takes a load sample. */
  public void measureLoad(long nowNanos) {
    loadMeter.addSample(getResident().getRequestCount(), nowNanos);
  }

  public ObjectLoad getLoad() {
    return new ObjectLoad(
        id,
        key,
        getSchemaVersion(),
        loadMeter.getRequestsPerSecond(),
        stateBytes,
        loadMeter.getMeasuredNanos());
  }

  private void reloadState(Runnable onLoaded, Consumer<Failure<?>> onFailure) {
    var loadMemory = host.createLoadMemory(id, MemoryPurpose.LOAD);
    cancelReload();
    reloadMemory = loadMemory;
    reader.readLatestState(
        loadMemory,
        result -> {
          if (!loadMemory.equals(reloadMemory)) {
            loadMemory.close();
            return;
          }
          reloadMemory = null;
          switch (result) {
            case Success<ObjectState>(ObjectState loaded) -> {
              memory.adoptState(loadMemory.getReservation());
              replaceState(loaded);
              image.unpin();
              onLoaded.run();
            }
            // A release could not end, and no other node could claim the object.
            case Failure<ObjectState> failure
                when canRetryWithoutState(failure) && getLog().isBucketFailing() ->
                host.scheduler()
                    .schedule(
                        RELOAD_RETRY_NANOS,
                        () -> {
                          if (isRunning) {
                            reloadState(onLoaded, onFailure);
                          }
                        });
            case Failure<ObjectState> failure -> {
              LOGGER.error("cannot reload object {}: {}", key, failure.message());
              onFailure.accept(failure);
              abortResident();
              writeRelease(ReleaseKind.URGENT);
            }
          }
        });
  }

  /** A stop does not wait for a reload, whose failure would release the object before its edit. */
  private void cancelReload() {
    if (reloadMemory != null) {
      reloadMemory.close();
      reloadMemory = null;
    }
  }

  /** {@code task} runs its first argument if it only waits from then on, and its second last. */
  private void submitBackgroundTask(BiConsumer<Runnable, Runnable> task) {
    if (hasBackgroundTask || !isRunning) {
      return;
    }
    hasBackgroundTask = true;
    ownership
        .getCheckpointLimiter()
        .submit(
            onEnded -> {
              var isSlotFree = new Pending<Boolean>();
              isSlotFree.await(_ -> onEnded.run());
              Runnable finish =
                  () -> {
                    hasBackgroundTask = false;
                    isSlotFree.complete(true);
                  };
              if (isRunning) {
                task.accept(() -> isSlotFree.complete(true), finish);
              } else {
                finish.run();
              }
            });
  }

  private void stop(ResidentObject.StopReason reason, Runnable onStopped) {
    if (isRunning) {
      isRunning = false;
      ownership.getImageRefresher().cancelRefresh(this);
      // Beside the commits of the last writes, for which the stop waits anyway.
      updates.commitStopRecord();
      getResident()
          .stop(
              reason,
              () -> {
                hasStopped = true;
                onStopped.run();
              });
    }
  }

  void abortResident() {
    isRunning = false;
    if (!isAborted) {
      isAborted = true;
      getResident().abort();
    }
  }

  private void writeRelease(ReleaseKind kind) {
    if (!ownership.isEnded()) {
      updates.writeRelease(kind, state == null ? null : state.snapshot(), null);
    }
  }

  /** Ends the claim once its last CAS is resolved. */
  void end(boolean isWritten) {
    hasEnded = true;
    releaseState();
    ownership.removeObject(this);
    ending.complete(new Ending(Optional.of(checkpointer.getStoredHead()).filter(_ -> isWritten)));
  }

  /** Pending operations may refer to an ended claim, so the state goes with its reservation. */
  private void releaseState() {
    state = null;
    ownership.getImageRefresher().cancelRefresh(this);
    memory.release();
    image.unpin();
  }
}
