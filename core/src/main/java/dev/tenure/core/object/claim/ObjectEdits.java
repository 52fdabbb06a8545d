package dev.tenure.core.object.claim;

import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.claim.HeadUpdates.ReleaseKind;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.LateRequests;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.RestoredState;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.HostError;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one claimed object that are no ordinary writes: purges, restores and salvages.
 * Those that need two states in memory can stop the object and drop its own instead.
 *
 * <p>Thread: the event loop.
 */
public final class ObjectEdits {
  /** What is kept of a dropped state. */
  private record LastMarks(
      boolean isDeleted, PurgeRequest purge, RestoreEdit.DroppedState dropped) {}

  private final ClaimedObject<?> object;
  private final Ownership<?> ownership;
  private final HostContext<?> host;
  private final Checkpointer checkpointer;
  private final HeadUpdates updates;
  private final OwnerHistoryReader reader;
  private @Nullable LastMarks lastMarks;
  private boolean isMarkingRequest;
  private Set<UUID> markedHoldIds = Set.of();

  ObjectEdits(ClaimedObject<?> object, OwnerHistoryReader reader) {
    this.object = object;
    this.ownership = reader.ownership();
    this.host = ownership.getHost();
    this.checkpointer = reader.checkpointer();
    this.updates = reader.updates();
    this.reader = reader;
  }

  /** Keeps what an edit needs of a state that leaves memory. */
  void retainMarks(ObjectState state) {
    lastMarks =
        new LastMarks(
            state.getSystemValue(LifecycleMarks.DELETED) != null,
            PurgeMarks.getRequest(state),
            new RestoreEdit.DroppedState(state));
  }

  /** One request runs at a time, because a handler may purge in each write, also in an outage. */
  void markErasureRequest(WriteRecord record) {
    if (!isMarkingRequest && LifecycleMarks.requestsErasure(record)) {
      isMarkingRequest = true;
      new LateRequests(host.backgroundStore())
          .markRequest(
              object.getKey(),
              record.position(),
              markedHoldIds,
              holdIds -> {
                markedHoldIds = holdIds;
                isMarkingRequest = false;
              });
    }
  }

  /**
   * Keeps the history so far for each running backup or export (R20). {@code onDone} also runs if
   * the claim ends first.
   */
  public void preserveForHolds(Runnable onDone) {
    var isDone = new Pending<Boolean>();
    isDone.await(_ -> onDone.run());
    object.awaitEnding(_ -> isDone.complete(false));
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
    if (object.isRunning()) {
      checkpointer.raisePurgeLimit(purged);
      object.checkpoint(ResidentObject.NO_WAKE_UP, () -> callback.accept(object.getHead()));
    }
  }

  void purgeHistory(PurgeRequest request, Consumer<Optional<HostError>> callback) {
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
              && ownership.getFailedPurges().get(object.getId()) == null) {
            purgeWithoutState(request, report);
          } else {
            report.accept(result);
          }
        });
  }

  private void purgeWithoutState(PurgeRequest request, Consumer<HistoryResult<Head>> callback) {
    stopAndDropState(
        marks ->
            updates.purgeAndRelease(
                request,
                request.includes(marks.purge()),
                marks.dropped().schemaVersion(),
                purged -> {
                  if (purged instanceof Failure<Head>) {
                    ownership.getFailedPurges().put(object.getId(), true);
                  }
                  callback.accept(purged);
                }));
  }

  /** Releases the object, and adds the records of {@code edit} in the same CAS. */
  public void releaseWithEdit(StateEdit edit, Consumer<Failure<?>> onFailure) {
    Consumer<Failure<?>> fail = onFailure.andThen(_ -> object.writeRelease(ReleaseKind.URGENT));
    Runnable applyEdit =
        () -> {
          StateSnapshot last = object.getState().snapshot();
          if (last.getSystemValue(LifecycleMarks.DELETED) != null) {
            fail.accept(createDeletedFailure());
            return;
          }
          edit.readHistory(
              object,
              result -> {
                switch (result) {
                  case Failure<Boolean> failure -> fail.accept(failure);
                  case Success<Boolean> _ -> writeEdit(edit, last);
                }
              });
        };
    object.stop(
        ResidentObject.StopReason.RELEASED,
        () -> {
          if (object.getResidency().isHibernating()) {
            object.reloadState(applyEdit, onFailure);
          } else {
            applyEdit.run();
          }
        });
  }

  /** See {@link RestoreEdit#findSchemaRefusal}. */
  public @Nullable Failure<?> findSchemaRefusal(RestoredState old) {
    return createRestoreEdit(old, null)
        .findSchemaRefusal(host, object.getId(), object.getSchemaVersion());
  }

  public boolean canRetryWithoutState(Failure<?> failure) {
    return failure.cause() == HistoryResult.Cause.NO_MEMORY && object.isRunning();
  }

  /** Replaces all keys with those at {@code point}, with only that state in memory. */
  public void restoreWithoutState(HistoryPoint point, Consumer<Failure<?>> onFailure) {
    replaceAllKeys(callback -> reader.readState(point, callback), onFailure);
  }

  /** Replaces all keys with those of {@code old}, whose memory it releases with the claim. */
  public void restoreWithoutState(RestoredState old, Consumer<Failure<?>> onFailure) {
    object.awaitEnding(_ -> old.reservation().release());
    replaceAllKeys(callback -> callback.accept(new Success<>(old)), onFailure);
  }

  private void replaceAllKeys(
      Consumer<Consumer<HistoryResult<RestoredState>>> stateReader,
      Consumer<Failure<?>> onFailure) {
    Consumer<Failure<?>> fail = onFailure.andThen(_ -> object.writeRelease(ReleaseKind.URGENT));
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
                    object.awaitEnding(_ -> old.reservation().release());
                    Failure<?> refusal = findSchemaRefusal(old);
                    if (refusal != null) {
                      fail.accept(refusal);
                    } else {
                      writeEdit(createRestoreEdit(old, marks.dropped()), null);
                    }
                  }
                }
              });
        });
  }

  private RestoreEdit createRestoreEdit(
      RestoredState old, RestoreEdit.@Nullable DroppedState dropped) {
    return new RestoreEdit(old.state().snapshot(), object.getResident().getTypeOptions(), dropped);
  }

  /** It does not wait for a reload, whose failure would release the object before its edit. */
  private void stopAndDropState(Consumer<LastMarks> onStopped) {
    object.stop(
        ResidentObject.StopReason.RELEASED,
        () -> {
          if (!object.getResidency().isHibernating()) {
            retainMarks(object.getState());
          }
          object.getResidency().dropState();
          checkpointer.setHistoryPurpose(MemoryPurpose.LOAD);
          host.recordEvent("state_dropped_for_history");
          onStopped.accept(Objects.requireNonNull(lastMarks));
        });
  }

  private Failure<?> createDeletedFailure() {
    return new Failure<>(
        HistoryResult.Cause.NOT_IN_HISTORY, "object " + object.getId() + " has deleted itself");
  }

  /** {@code last} becomes the node's image. It is null if the state was dropped. */
  private void writeEdit(StateEdit edit, @Nullable StateSnapshot last) {
    long epoch = object.getEpoch();
    long timeMillis = object.selectRecordMillis();
    StateSnapshot base = last == null ? StateSnapshot.createEmpty(object.getLastPosition()) : last;
    if (edit.needsWakeUp()) {
      updates.requestWakeUp(host.scheduler().getWallMillis());
    }
    host.scheduler()
        .runInBackground(
            () -> edit.createRecords(base, epoch, timeMillis),
            records -> updates.writeRelease(ReleaseKind.URGENT, last, records));
  }
}
