package dev.tenure.core.object.turn;

import dev.tenure.api.Principal;
import dev.tenure.api.Salvage;
import dev.tenure.api.Write;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.object.salvage.NewerChanges;
import dev.tenure.core.object.salvage.SalvageReplay;
import dev.tenure.core.storage.history.ConnectionMarks;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.SalvageMarks;
import dev.tenure.core.storage.history.SalvageOrigin;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ErrorCode;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows one epoch's salvaged records to {@code onSalvage}, and applies them again if it asks.
 *
 * <p>Invariant: each record that this writes ends with the {@link SalvageMarks} of what has been
 * delivered, so a repeated delivery skips it.
 */
public record SalvageWork(Check check, NewerChanges changes) implements Work {

  private static final Logger LOGGER = LoggerFactory.getLogger(SalvageWork.class);

  /** The search for writes since the loss. Thread: the shard, but for {@link #onDone}. */
  public interface Check {
    Runnable onDone();

    /** Adds the later records of the history to {@code changes}, and queues the work again. */
    void scanHistory(NewerChanges changes);

    /** Starts again after a delay, unless the object stops first. */
    void retryLater();
  }

  @Override
  public void run(ObjectRuntime runtime) {
    ObjectState state = runtime.getState();
    List<WriteRecord> records = changes.getLostWrites().records();
    Runnable onDone = check.onDone();
    long epoch = records.getFirst().position().epoch();
    var marks = new SalvageMarks(state, epoch);
    List<WriteRecord> fresh =
        records.stream()
            .filter(record -> !marks.isDelivered(record.position().sequence()))
            .filter(record -> !PurgeMarks.isPurged(state, record))
            .toList();
    if (fresh.isEmpty()) {
      runtime.emit(_ -> onDone.run());
      return;
    }
    long lastSequence =
        changes.needsHistory() ? state.getPosition().sequence() : runtime.getLastKeyWriteSequence();
    // The writes since the check may all be salvage, such as that of another disk.
    if (!changes.isObjectChanged() && lastSequence > changes.getScannedSequence()) {
      runtime.emit(_ -> check.scanHistory(changes));
      return;
    }
    List<WriteRecord> run = takeRun(state, fresh);
    if (SalvageMarks.isRepeat(state, run.getFirst())) {
      new Reapply(changes, run, 0, actor -> actor.enqueue(this)).run(runtime);
      return;
    }
    // A part of a copy, and what follows it, is delivered separately and kept.
    int wholeCount = CopyMarks.countWholeRecords(run);
    List<WriteRecord> part = wholeCount == 0 ? run : run.subList(0, wholeCount);
    long survivingSequence = changes.getLostWrites().getSurvivingSequence(state, epoch);
    deliver(
        runtime,
        part,
        marks.isNextToApply(survivingSequence, part.getFirst().position().sequence()),
        wholeCount > 0,
        part.size() == fresh.size() ? _ -> onDone.run() : actor -> actor.enqueue(this));
  }

  /**
   * Returns the leading {@code records} that are consecutive, and of which all or none are repeats.
   */
  private static List<WriteRecord> takeRun(StateView state, List<WriteRecord> records) {
    WriteRecord first = records.getFirst();
    boolean isRepeat = SalvageMarks.isRepeat(state, first);
    int count = 1;
    while (count < records.size()
        && records.get(count).position().sequence() == first.position().sequence() + count
        && SalvageMarks.isRepeat(state, records.get(count)) == isRepeat) {
      count++;
    }
    return records.subList(0, count);
  }

  private void deliver(
      ObjectRuntime runtime,
      List<WriteRecord> fresh,
      boolean isNextToApply,
      boolean isWhole,
      Effect next) {
    int schemaVersion = runtime.getDefinition().schemaVersion();
    boolean hasPinConflict = fresh.stream().anyMatch(changes::hasPinConflict);
    var salvage =
        new Delivered(
            fresh,
            !changes.isObjectChanged()
                && !hasPinConflict
                && isNextToApply
                && fresh.stream().allMatch(record -> record.schemaVersion() == schemaVersion));
    HandlerTransaction transaction = runtime.begin(Principal.SYSTEM, false);
    Refusal refusal = runtime.invoke("onSalvage", object -> object.onSalvage(salvage));
    boolean reapplies =
        isWhole
            && !hasPinConflict
            && refusal == null
            && salvage.isReapplyRequested
            && !salvage.erasesNewerWrites();
    LOGGER.warn(
        "salvaged writes delivered: object={}, count={}, reapplied={}",
        runtime.getObjectId(),
        fresh.size(),
        reapplies);
    if (reapplies) {
      transaction.commit();
      new Reapply(changes, fresh, 0, next).run(runtime);
    } else {
      keepRecords(runtime.getState(), transaction, fresh, changes);
      runtime.emit(next);
    }
  }

  /** A script has no handler for salvage, which must not meet the instance of its onRestore. */
  @Override
  public boolean waitsForRestoreReport() {
    return false;
  }

  /** The records stay in the bucket, so an object that cannot run does not hold up the node. */
  @Override
  public void refuse(ObjectRuntime runtime, Refusal refusal) {
    if (refusal.error().hasCode(ErrorCode.OVERLOADED)) {
      runtime.emit(_ -> check.retryLater());
    } else {
      LOGGER.warn("salvaged writes are kept for the operator: {}", refusal.error().message());
      runtime.emit(_ -> check.onDone().run());
    }
  }

  private static void keepRecords(
      StateView state,
      HandlerTransaction transaction,
      List<WriteRecord> records,
      NewerChanges changes) {
    SalvageOrigin origin = SalvageOrigin.create(records, false);
    SalvageMarks.writeMarks(
        state,
        List.of(origin),
        changes.getLostWrites().getSurvivingSequence(state, origin.epoch()),
        transaction::applyUnchecked);
    transaction.commit();
  }

  private static final class Delivered implements Salvage {
    private final List<WriteRecord> records;
    private final boolean isObjectUnchanged;
    private boolean isReapplyRequested;

    Delivered(List<WriteRecord> records, boolean isObjectUnchanged) {
      this.records = records;
      this.isObjectUnchanged = isObjectUnchanged;
    }

    @Override
    public List<Write> getWrites() {
      return VisibleRecords.hideUncommittedCopies(records, false).stream()
          .map(OwnHistory::toWrite)
          .toList();
    }

    @Override
    public boolean isObjectUnchanged() {
      return isObjectUnchanged;
    }

    @Override
    public void reapply() {
      isReapplyRequested = true;
    }

    /**
     * A deletion erases every key, and so does the rollback of a copy that a crash interrupts.
     * {@link #getWrites} shows neither to the handler.
     */
    boolean erasesNewerWrites() {
      return !isObjectUnchanged
          && records.stream()
              .flatMap(record -> record.operations().stream())
              .anyMatch(each -> LifecycleMarks.isDeletion(each) || CopyMarks.changesMarker(each));
    }
  }

  /**
   * Writes one record again. If it has an obstacle, or was repeated with another result, that
   * record and the rest are kept for the operator.
   */
  private record Reapply(NewerChanges changes, List<WriteRecord> records, int index, Effect next)
      implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      WriteRecord record = records.get(index);
      ObjectState state = runtime.getState();
      HandlerTransaction transaction = runtime.begin(Principal.named(record.principal()), false);
      var replay =
          new SalvageReplay(
              state, runtime.getAppliedBeforeDeletion(), changes, record, runtime.getEpoch());
      Set<SalvageReplay.Obstacle> obstacles = replay.findObstacles();
      if (!obstacles.isEmpty() || (needsChange(state, record) && replay.isRepeated())) {
        LOGGER.warn(
            "salvaged writes are kept for the operator: object={}, position={}, reason={}",
            runtime.getObjectId(),
            record.position(),
            obstacles.isEmpty() ? "a repeat had another effect" : obstacles);
        if (CopyMarks.hasPartialCopy(state)) {
          CopyMarks.ROLLBACK.forEach(transaction::applyUnchecked);
        }
        keepRecords(state, transaction, records.subList(index, records.size()), changes);
        runtime.emit(next);
        return;
      }
      replay.writeOperations(operation -> applyOperation(transaction, operation));
      transaction.commit();
      changes.addReplay(record.position(), state.getPosition());
      runtime.getOutput().addBytes(record.encode().length);
      // The instance may cache keys that have just changed under it.
      runtime.discardInstance("a salvaged write was applied");
      if (record.operations().stream().anyMatch(ConnectionMarks::isAddition)) {
        runtime.emit(ActorHandle::scheduleConnectionScan);
      }
      if (index + 1 < records.size()) {
        runtime.getOutput().setFollowUp(new Reapply(changes, records, index + 1, next));
      } else {
        runtime.emit(next);
      }
    }

    /**
     * Whether a repeat of {@code record} with the same result would have changed the object. The
     * later records may then depend on values or alarms that the object has never had.
     */
    private boolean needsChange(StateView state, WriteRecord record) {
      return !changes.isObjectChanged()
          && record.operations().stream()
              .anyMatch(
                  operation ->
                      operation.changesValue()
                          || (operation instanceof Operation.SetAlarm
                              && !changes.isSuperseded(record, operation)))
          && !SalvageMarks.isApplied(state, record);
    }

    private static void applyOperation(HandlerTransaction transaction, Operation operation) {
      if (LifecycleMarks.isDeletion(operation)) {
        transaction.deleteObject();
      } else {
        transaction.applyUnchecked(operation);
      }
    }
  }
}
