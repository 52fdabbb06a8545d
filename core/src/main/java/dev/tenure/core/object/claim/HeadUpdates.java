package dev.tenure.core.object.claim;

import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.storage.head.HeadChange.InheritedClaim;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.head.HeadResult.Committed;
import dev.tenure.core.storage.head.TrailingClaim;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeldHeads;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HostWrites;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what each of an object's head writes holds, and runs them one at a time.
 *
 * <p>Invariant: no checkpoint starts once the object has stopped, and nothing follows the release
 * or the tombstone. The claim of an inherited object precedes all other writes (R22).
 *
 * <p>Thread: the event loop.
 */
final class HeadUpdates {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeadUpdates.class);

  /** Why an object is released, which decides who waits for the release. */
  enum ReleaseKind {
    /** Nobody: the object is idle. */
    BACKGROUND,
    URGENT
  }

  private final ClaimedObject<?> object;
  private final Checkpointer checkpointer;
  private final HostContext<?> host;
  private final TaskLimiter queue = new TaskLimiter(1);
  private long requestedWakeUpMillis = ResidentObject.NO_WAKE_UP;

  /** Whether the entry that the head names has fired without a checkpoint. */
  private boolean hasIndexedEntryFired;

  /** Null unless the object is inherited, and its claim has not started. */
  private @Nullable TrailingClaim claim;

  private final Pending<Boolean> isClaimed = new Pending<>();

  HeadUpdates(
      ClaimedObject<?> object,
      Checkpointer checkpointer,
      Ownership<?> ownership,
      @Nullable TrailingClaim claim) {
    this.claim = claim;
    if (claim == null) {
      isClaimed.complete(true);
    }
    this.object = object;
    this.checkpointer = checkpointer;
    this.host = ownership.getHost();
  }

  /**
   * Runs {@code onResolved} once the claim has a known outcome, and starts that of an inherited
   * object. It never runs if the incarnation ends first.
   */
  void completeClaim(Runnable onResolved) {
    TrailingClaim started = claim;
    claim = null;
    if (started != null) {
      queue.submit(onEnded -> writeClaim(started, onEnded));
    }
    isClaimed.await(_ -> onResolved.run());
  }

  private void writeClaim(TrailingClaim started, Runnable onEnded) {
    Consumer<Boolean> onResolved =
        isWritten -> {
          isClaimed.complete(isWritten);
          onEnded.run();
        };
    Consumer<Boolean> callback = handleOutcome("trailing_claim", onResolved);
    var change = new InheritedClaim(checkpointer.getOwnedHead(), started);
    var committer = new HeadCommitter(host.backgroundStore(), object.getKey());
    Runnable write =
        () -> committer.commit(change, result -> callback.accept(result instanceof Committed));
    if (started.needsWakeUp()) {
      host.factory().writeWakeUp(object.getId(), started.timeMillis(), write);
    } else {
      write.run();
    }
  }

  private void submitTask(Consumer<Runnable> task) {
    completeClaim(() -> {});
    queue.submit(task);
  }

  /**
   * Queues a checkpoint. The result is false if the object stops first.
   *
   * @param firedMillis the time of a wake-up entry that is about to be deleted, or {@link
   *     ResidentObject#NO_WAKE_UP}. No head is written for an entry that the log makes redundant.
   */
  void runCheckpoint(long firedMillis, Consumer<Boolean> callback) {
    queueCheckpoint(firedMillis, false, null, callback);
  }

  /**
   * Queues a checkpoint that nobody waits for, and that may therefore wait for a segment unless it
   * is large.
   *
   * @param onUploadWait see {@link Checkpointer.Request}
   */
  void runBackgroundCheckpoint(Runnable onUploadWait, Runnable onDone) {
    boolean isLarge = checkpointer.getBufferedBytes() >= host.config().checkpointBytes();
    queueCheckpoint(
        ResidentObject.NO_WAKE_UP, false, isLarge ? null : onUploadWait, _ -> onDone.run());
  }

  /** Writes the head while the object still runs, even if nothing is new. */
  void forceCheckpoint(Runnable onDone) {
    queueCheckpoint(ResidentObject.NO_WAKE_UP, true, null, _ -> onDone.run());
  }

  private void queueCheckpoint(
      long firedMillis,
      boolean isForced,
      @Nullable Runnable onUploadWait,
      Consumer<Boolean> callback) {
    if (!object.isRunning()) {
      callback.accept(false);
      return;
    }
    submitTask(
        onEnded -> {
          Consumer<Boolean> finish =
              isWritten -> {
                onEnded.run();
                callback.accept(isWritten);
              };
          Consumer<Optional<StateSnapshot>> write =
              snapshot -> {
                Runnable release = object.getMemory().retainSnapshot(snapshot);
                Consumer<Boolean> onDone = finish.andThen(_ -> release.run());
                writeCheckpoint(snapshot, firedMillis, isForced, onUploadWait, onDone);
              };
          if (firedMillis != ResidentObject.NO_WAKE_UP
              && object.isRunning()
              && checkpointer.isWakeUpInTail()) {
            hasIndexedEntryFired |= firedMillis == object.getClaim().indexedWakeUpMillis();
            host.recordEvent("wake_up_left_to_log");
            finish.accept(true);
          } else if (checkpointer.isSnapshotDue()) {
            object.captureSnapshot(write);
          } else {
            write.accept(Optional.empty());
          }
        });
  }

  /**
   * Writes the last head of a stopped object. A replaced head ends the claim too: either the
   * release was applied first, or the log is closed and its floor can no longer rise.
   *
   * @param last the state after the last logged record, or null if it is not in memory
   * @param edits further records, which only this CAS makes durable; null for none
   */
  void writeRelease(
      ReleaseKind kind, @Nullable StateSnapshot last, @Nullable Iterator<WriteRecord> edits) {
    submitRelease(
        last,
        () ->
            new Checkpointer.Request(
                kind == ReleaseKind.BACKGROUND ? host.backgroundStore() : host.urgentStore(),
                edits == null && checkpointer.isSnapshotDue() ? last : null,
                host.config().history().inlineBytes(),
                planWakeUp(ResidentObject.NO_WAKE_UP),
                head -> head.withoutOwner().resetTakeoversIfAhead(host.scheduler().getWallMillis()),
                edits,
                null,
                false));
  }

  /**
   * Like {@link #writeRelease}, but the head names {@code target} in a new epoch (R19). Clients
   * wait, so the uploads are left to the target.
   */
  void writeTransfer(IncarnationId target, @Nullable StateSnapshot last) {
    UnaryOperator<Head> transfer =
        head -> {
          long nowMillis = host.scheduler().getWallMillis();
          return head.withNewEpoch(object.getId(), target, nowMillis)
              .resetTakeoversIfAhead(nowMillis);
        };
    submitRelease(last, () -> createUrgentRequest(transfer));
  }

  private Checkpointer.Request createUrgentRequest(UnaryOperator<Head> changeOwner) {
    int inlineBytes = host.config().history().claimInlineBytes();
    WakeUpPlan wakeUp = planWakeUp(ResidentObject.NO_WAKE_UP);
    return new Checkpointer.Request(
        host.urgentStore(), null, inlineBytes, wakeUp, changeOwner, null, null, false);
  }

  private void submitRelease(
      @Nullable StateSnapshot last, Supplier<Checkpointer.Request> createRequest) {
    submitLastWrite(
        () -> {
          Checkpointer.Request request = createRequest.get();
          checkpointer.writeCheckpoint(request, isWritten -> handleReleased(isWritten, last));
        });
  }

  /**
   * Another node may finish the deletion from the head alone, so that gets the last records first.
   *
   * @param last the state after the last logged record, or null if it is not in memory
   */
  void writeTombstone(@Nullable StateSnapshot last) {
    submitLastWrite(() -> checkpointBufferedRecords(() -> replaceWithTombstone(last), () -> {}));
  }

  /** A wake-up entry precedes the tombstone, so that a crash cannot leave the history behind. */
  private void replaceWithTombstone(@Nullable StateSnapshot last) {
    Head head = object.getHead();
    Tombstones.buildTombstone(
        host,
        object.getKey(),
        head,
        last,
        tombstone ->
            ObjectEraser.scheduleDeletion(
                host,
                object.getKey(),
                head,
                () -> checkpointer.writeTombstone(tombstone, this::handleDeleted)));
  }

  /** Queues a checkpoint and a purge. It reports nothing if the object stops first. */
  void runPurge(PurgeRequest request, Consumer<HistoryResult<Head>> callback) {
    runCheckpoint(ResidentObject.NO_WAKE_UP, _ -> {});
    submitTask(
        onEnded -> {
          if (!object.isRunning()) {
            onEnded.run();
            return;
          }
          preserveForHolds(onEnded, () -> writePurge(request, onEnded, callback));
        });
  }

  /**
   * Purges the history of a stopped object, and releases it.
   *
   * @param isLastRequest whether the state requests no further purge, so that the release removes
   *     the request
   */
  void purgeAndRelease(
      PurgeRequest request,
      boolean isLastRequest,
      int schemaVersion,
      Consumer<HistoryResult<Head>> callback) {
    Consumer<HistoryResult<Head>> release =
        result -> {
          callback.accept(result);
          var batch = new OperationBatch(Principal.SYSTEM.name(), PurgeMarks.createCompletion());
          var position = new Position(object.getEpoch(), object.getLastPosition().sequence() + 1);
          writeRelease(
              ReleaseKind.URGENT,
              null,
              isLastRequest && result instanceof HistoryResult.Success<Head>
                  ? HostWrites.createRecords(
                      position,
                      object.selectRecordMillis(),
                      schemaVersion,
                      List.of(batch).iterator())
                  : null);
        };
    submitTask(
        onEnded -> {
          if (!object.hasEnded()) {
            preserveForHolds(onEnded, () -> writePurge(request, onEnded, release));
          }
        });
  }

  private void writePurge(
      PurgeRequest request, Runnable onEnded, Consumer<HistoryResult<Head>> callback) {
    checkpointer.writePurge(
        request,
        result -> {
          if (result.equals(new HistoryResult.Success<>(false))) {
            handleFenced();
            onEnded.run();
            return;
          }
          onEnded.run();
          HistoryResult.<Boolean, Head>chain(
                  callback,
                  _ -> ObjectEraser.eraseRemains(host, object.getKey(), object.getHead(), callback))
              .accept(result);
        });
  }

  /** Precedes the record that requests an erasure. It reports nothing if the object stops first. */
  void preserveBeforeRequest(Runnable onDone) {
    submitTask(
        onEnded ->
            preserveForHolds(
                onEnded,
                () -> {
                  onEnded.run();
                  onDone.run();
                }));
  }

  /** Stores a head with every record so far for each hold (R20). */
  private void preserveForHolds(Runnable onEnded, Runnable onPreserved) {
    var heldHeads = new HeldHeads(host.backgroundStore());
    heldHeads.listHolds(
        holdIds -> {
          if (object.hasEnded()) {
            onEnded.run();
          } else if (holdIds.isEmpty()) {
            onPreserved.run();
          } else {
            checkpointBufferedRecords(
                () ->
                    heldHeads.preserveHead(holdIds, object.getKey(), object.getHead(), onPreserved),
                onEnded);
          }
        });
  }

  private void checkpointBufferedRecords(Runnable onWritten, Runnable onFenced) {
    if (checkpointer.getBufferedBytes() == 0) {
      onWritten.run();
      return;
    }
    checkpointer.writeCheckpoint(
        createUrgentRequest(UnaryOperator.identity()),
        isWritten -> {
          if (isWritten) {
            onWritten.run();
          } else {
            handleFenced();
            onFenced.run();
          }
        });
  }

  /** The stop record precedes the wake-up entry, with which another node can end the epoch. */
  private void submitLastWrite(Runnable write) {
    submitTask(
        _ -> {
          if (!object.hasEnded()) {
            checkpointer.getOwnedHead().commitStopRecord(write);
          }
        });
  }

  private void handleDeleted(boolean isWritten) {
    host.recordEvent("object_deleted");
    // After a replaced head, the wake-up entry erases the remains.
    if (isWritten) {
      ObjectEraser.eraseRemains(host, object.getKey(), object.getHead(), _ -> {});
    }
    object.end(isWritten);
  }

  private void writeCheckpoint(
      Optional<StateSnapshot> snapshot,
      long firedMillis,
      boolean isForced,
      @Nullable Runnable onUploadWait,
      Consumer<Boolean> callback) {
    if (!object.isRunning()) {
      callback.accept(false);
      return;
    }
    WakeUpPlan wakeUp = planWakeUp(firedMillis);
    if (!isForced
        && !checkpointer.hasUnstoredChanges()
        && snapshot.isEmpty()
        && !wakeUp.writesEntry()
        && wakeUp.indexedMillis() == object.getClaim().indexedWakeUpMillis()) {
      checkpointer.getOwnedHead().storeDeferredWitness();
      callback.accept(true);
      return;
    }
    int inlineBytes = host.config().history().inlineBytes();
    checkpointer.writeCheckpoint(
        new Checkpointer.Request(
            host.backgroundStore(),
            snapshot.orElse(null),
            inlineBytes,
            wakeUp,
            UnaryOperator.identity(),
            null,
            onUploadWait,
            isForced),
        handleOutcome(snapshot.isPresent() ? "checkpoint_with_snapshot" : "checkpoint", callback));
  }

  private Consumer<Boolean> handleOutcome(String eventName, Consumer<Boolean> callback) {
    return isWritten -> {
      if (isWritten) {
        host.recordEvent(eventName);
      } else {
        handleFenced();
      }
      callback.accept(isWritten);
    };
  }

  /**
   * Another node has the head, which ends the claim. Either this incarnation's log is closed and
   * its floor can no longer rise, or the bucket lost the head and no head will hold these records
   * (R18).
   */
  private void handleFenced() {
    LOGGER.warn("another node has claimed object {}: epoch={}", object.getKey(), object.getEpoch());
    host.recordEvent("checkpoint_fenced");
    object.abortResident();
    object.end(false);
  }

  /** Makes the release index a wake-up for work that the stopped resident does not know. */
  void requestWakeUp(long timeMillis) {
    requestedWakeUpMillis = timeMillis;
  }

  /** Returns the plan of the head write that follows. */
  private WakeUpPlan planWakeUp(long firedMillis) {
    long indexedMillis =
        hasIndexedEntryFired ? ResidentObject.NO_WAKE_UP : object.getClaim().indexedWakeUpMillis();
    hasIndexedEntryFired = false;
    return WakeUpPlan.create(
        indexedMillis,
        firedMillis,
        Math.min(requestedWakeUpMillis, object.getResident().getNextWakeUpMillis()));
  }

  private void handleReleased(boolean isWritten, @Nullable StateSnapshot last) {
    host.recordEvent(isWritten ? "object_released" : "release_replaced");
    if (last != null && !checkpointer.getHead().manifest().index().isEmpty()) {
      host.images().writeImage(object.getHistory(), last);
    }
    object.end(isWritten);
  }
}
