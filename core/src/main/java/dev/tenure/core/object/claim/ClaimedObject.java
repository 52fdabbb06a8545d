package dev.tenure.core.object.claim;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.cluster.placement.ObjectLoad;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.claim.HeadUpdates.ReleaseKind;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.object.residency.ObjectMemory;
import dev.tenure.core.object.residency.RecordSpill;
import dev.tenure.core.object.residency.StateResidency;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.storage.head.LossReporter;
import dev.tenure.core.storage.head.TrailingClaim;
import dev.tenure.core.storage.history.Claim;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.Lineage;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.state.Deduplication;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.HostError;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One epoch of an object on its owner. It connects the actor, the state and the head writes, and
 * ends them in order.
 *
 * <p>Invariant (R14): the epoch is never resumed once it stops.
 *
 * <p>Thread: the event loop.
 */
public final class ClaimedObject<R extends ResidentObject>
    implements OwnedObject, StateResidency.Owner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClaimedObject.class);

  private static final long SNAPSHOT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RELOAD_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** How a claim ended. The last head is empty if the outcome of its CAS is unknown. */
  public record Ending(Optional<StoredHead> lastHead) {}

  private enum Phase {
    RUNNING,
    /** The actor starts no turn, and may still append the records of its last one. */
    STOPPING,
    /** No record follows. The last head is being prepared or written. */
    STOPPED,
    /** The actor has failed its pending work: after a fence or a failed reload, or with its log. */
    ABORTED,
    /** The last CAS is resolved, and the object may be claimed again. */
    ENDED;

    boolean canPrecede(Phase next) {
      return switch (next) {
        case RUNNING -> false;
        case STOPPING -> this == RUNNING;
        case STOPPED -> this == STOPPING;
        case ABORTED -> this != ABORTED && this != ENDED;
        case ENDED -> this == STOPPED || this == ABORTED;
      };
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
  private final StateResidency residency;
  private final ObjectEdits edits;
  private final List<Long> commandDeadlines = new ArrayList<>();
  private @Nullable R resident;
  private @Nullable LossReporter lossReporter;
  private Phase phase = Phase.RUNNING;
  private long lastRecordMillis;
  private boolean isCheckpointPaced;

  /** Completes when the last task of {@link #submitBackgroundTask} has ended. */
  private @Nullable Pending<Boolean> backgroundTask;

  /** {@code claim} is null unless the bucket has yet to get {@code stored} (R22). */
  public ClaimedObject(
      Ownership<R> ownership,
      ObjectId id,
      ObjectKey key,
      StoredHead stored,
      ObjectState state,
      Reservation stateMemory,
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
    this.edits = new ObjectEdits(this, reader);
    this.residency = ownership.createResidency(this);
    residency.adoptState(state, stateMemory);
    this.lastRecordMillis = state.getTimeMillis();
  }

  public void start() {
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
    return residency.getState();
  }

  @Override
  public void loadState(Runnable onLoaded) {
    residency.runAfterImageWrite(
        () -> {
          if (isRunning()) {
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
  public Lineage getLineage() {
    return getHistory().getLineage(getClaim());
  }

  @Override
  public void reportLoss(Position position, Position survivingPosition, Runnable onDone) {
    if (lossReporter == null) {
      lossReporter = new LossReporter(host.heads(), key);
    }
    lossReporter.reportLoss(position, survivingPosition, onDone);
  }

  @Override
  public boolean isMemoryExhausted() {
    return ownership.isMemoryExhausted();
  }

  @Override
  public int getRecentTakeoverCount() {
    return getClaim().takeovers().getRecentCount(host.scheduler().getWallMillis());
  }

  @Override
  public long append(WriteRecord record) {
    edits.markErasureRequest(record);
    long bufferedBytes = checkpointer.getBufferedBytes();
    lastRecordMillis = record.timeMillis();
    long offset = checkpointer.append(record, getState().getByteSize());
    residency.handleWrite(
        record.operations().size(), checkpointer.getBufferedBytes() - bufferedBytes);
    return offset;
  }

  @Override
  public OwnedHistory getHistoryReader() {
    return reader;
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

  @Override
  public void purgeHistory(PurgeRequest request, Consumer<Optional<HostError>> callback) {
    edits.purgeHistory(request, callback);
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
            updates.writeTransfer(target, residency.findSnapshot());
          }
        });
  }

  @Override
  public void delete() {
    stop(ResidentObject.StopReason.DELETED, () -> updates.writeTombstone(residency.findSnapshot()));
  }

  public ObjectEdits getEdits() {
    return edits;
  }

  @Override
  public StateResidency getResidency() {
    return residency;
  }

  /** Returns the time of a record that a command adds. */
  long selectRecordMillis() {
    return Deduplication.selectRecordMillis(lastRecordMillis, host.scheduler().getWallMillis());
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

  @Override
  public long getStateIdleNanos() {
    return checkpointer.getOwnedHead().isCommitted() ? getResident().getStateIdleNanos() : 0;
  }

  @Override
  public boolean tryHibernate(ObjectState state) {
    if (!checkpointer.getOwnedHead().isCommitted() || !getResident().tryHibernate()) {
      return false;
    }
    edits.retainMarks(state);
    return true;
  }

  @Override
  public void captureSnapshot(Consumer<Optional<StateSnapshot>> callback) {
    if (residency.isHibernating() || !isRunning()) {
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

  @Override
  public void waitForCommit(Runnable onCommitted) {
    checkpointer.getOwnedHead().waitForCommit(onCommitted);
  }

  /** Whether no write of this epoch can follow {@code snapshot}. */
  boolean isLastState(StateSnapshot snapshot) {
    return phase == Phase.STOPPED && snapshot.getPosition().equals(getLastPosition());
  }

  /** Ends the claim with the incarnation. */
  void abort() {
    residency.release();
    abortResident();
    ending.complete(new Ending(Optional.empty()));
  }

  public void awaitEnding(Consumer<Ending> callback) {
    ending.await(callback);
  }

  @Override
  public boolean isRunning() {
    return phase == Phase.RUNNING;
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
    return isHibernatingWithoutConnections() && isIdle();
  }

  public boolean isHibernatingWithoutConnections() {
    return residency.isHibernating() && isRunning() && getResident().getConnectionCount() == 0;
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
    return phase == Phase.ENDED;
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
    return checkpointer.getHead();
  }

  /** Whether a checkpoint has started since {@code head} was confirmed. */
  public boolean hasCheckpointedSince(Head head) {
    return getHead().revision() != head.revision() || checkpointer.getOwnedHead().isUploading();
  }

  @Override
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
    return checkpointer.getOwnedHead().getFirstRequiredOffset();
  }

  @Override
  public ObjectMemory getMemory() {
    return residency.getMemory();
  }

  public long getMemoryBytes() {
    return getMemory().getByteCount();
  }

  void spillRecords(RecordSpill spill, long maxHeapBytes) {
    checkpointer.spillRecords(spill, maxHeapBytes);
  }

  void measureMemory() {
    long headBytes =
        getHead().manifest().inline().length() + getClaim().appliedWork().getHeapBytes();
    getMemory().setOtherBytes(headBytes + getResident().getRetainedBytes());
    getMemory().setRecordBytes(checkpointer.getUncheckpointedBytes());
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
        residency.getStateBytes(),
        loadMeter.getMeasuredNanos());
  }

  /** After a failure, which goes to {@code onFailure} first, the object is aborted and released. */
  void reloadState(Runnable onLoaded, Consumer<Failure<?>> onFailure) {
    residency.reloadState(
        host.createLoadMemory(id, MemoryPurpose.LOAD),
        reader::readLatestState,
        result -> {
          switch (result) {
            case Success<ObjectState> _ -> onLoaded.run();
            // A release could not end, and no other node could claim the object.
            case Failure<ObjectState> failure
                when edits.canRetryWithoutState(failure) && getLog().isBucketFailing() ->
                host.scheduler()
                    .schedule(
                        RELOAD_RETRY_NANOS,
                        () -> {
                          if (isRunning()) {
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

  /** {@code task} runs its first argument if it only waits from then on, and its second last. */
  private void submitBackgroundTask(BiConsumer<Runnable, Runnable> task) {
    if ((backgroundTask != null && !backgroundTask.isComplete()) || !isRunning()) {
      return;
    }
    var isFinished = new Pending<Boolean>();
    backgroundTask = isFinished;
    ownership
        .getCheckpointLimiter()
        .submit(
            onEnded -> {
              var isSlotFree = new Pending<Boolean>();
              isSlotFree.await(_ -> onEnded.run());
              isFinished.await(isSlotFree::complete);
              if (isRunning()) {
                task.accept(() -> isSlotFree.complete(true), () -> isFinished.complete(true));
              } else {
                isFinished.complete(true);
              }
            });
  }

  /** Runs {@code onStopped} after the last record, unless the object has stopped already. */
  void stop(ResidentObject.StopReason reason, Runnable onStopped) {
    if (isRunning()) {
      transitionTo(Phase.STOPPING);
      ownership.getImageRefresher().cancelRefresh(residency);
      // Beside the commits of the last writes, for which the stop waits anyway.
      checkpointer.getOwnedHead().commitStopRecord(() -> {});
      getResident()
          .stop(
              reason,
              () -> {
                if (phase == Phase.STOPPING) {
                  transitionTo(Phase.STOPPED);
                }
                onStopped.run();
              });
    }
  }

  void abortResident() {
    if (phase.canPrecede(Phase.ABORTED)) {
      transitionTo(Phase.ABORTED);
      getResident().abort();
    }
  }

  void writeRelease(ReleaseKind kind) {
    if (!ownership.isEnded()) {
      updates.writeRelease(kind, residency.findSnapshot(), null);
    }
  }

  /** Ends the claim once its last CAS is resolved. */
  void end(boolean isWritten) {
    if (hasEnded()) {
      return;
    }
    transitionTo(Phase.ENDED);
    residency.release();
    ownership.removeObject(this);
    ending.complete(
        new Ending(Optional.of(checkpointer.getOwnedHead().getStored()).filter(_ -> isWritten)));
  }

  private void transitionTo(Phase next) {
    if (!phase.canPrecede(next)) {
      throw new InvariantViolationException(
          "illegal transition of a claim: id=%s, from=%s, to=%s".formatted(id, phase, next));
    }
    phase = next;
  }
}
