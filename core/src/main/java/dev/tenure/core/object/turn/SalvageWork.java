package dev.tenure.core.object.turn;

import dev.tenure.api.Principal;
import dev.tenure.api.Salvage;
import dev.tenure.api.Write;
import dev.tenure.core.object.model.NewerChanges;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.object.model.SalvageReplay;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.SalvageMarks;
import dev.tenure.core.storage.history.SalvageOrigin;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ErrorCode;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows one epoch's salvaged records to {@code onSalvage}, and applies them again if it asks.
 *
 * <p>Invariant: each record that this writes ends with the {@link SalvageMarks} of what has been
 * delivered, so a repeated delivery skips it.
 *
 * @param checkedSequence the history since the loss has been searched through it
 * @param isChanged whether that search has found a write of a key, or has failed for good
 */
public record SalvageWork(
    Check check, long survivingSequence, long checkedSequence, boolean isChanged) implements Work {

  private static final Logger LOGGER = LoggerFactory.getLogger(SalvageWork.class);

  /**
   * The search for writes since the loss of {@code records}. Thread: the shard, but for its
   * accessors.
   */
  public interface Check {
    List<WriteRecord> records();

    NewerChanges changes();

    Runnable onDone();

    /** Continues the check with the records after {@code checkedSequence}. */
    void scanHistory(long survivingSequence, long checkedSequence, boolean isChanged);

    /** Starts again after a delay, unless the object stops first. */
    void retryLater();
  }

  @Override
  public void run(ObjectRuntime runtime) {
    ObjectState state = runtime.getState();
    List<WriteRecord> records = check.records();
    Runnable onDone = check.onDone();
    var marks = new SalvageMarks(state, records.getFirst().position().epoch());
    List<WriteRecord> fresh =
        records.stream()
            .filter(record -> record.position().sequence() > survivingSequence)
            .filter(record -> !marks.isDelivered(record.position().sequence()))
            .filter(record -> !PurgeMarks.isPurged(state, record))
            .toList();
    if (fresh.isEmpty()) {
      runtime.emit(_ -> onDone.run());
      return;
    }
    long lastSequence =
        check.changes().needsHistory()
            ? state.getPosition().sequence()
            : runtime.getLastKeyWriteSequence();
    // The writes since the check may all be salvage, such as that of another disk.
    if (!isChanged && lastSequence > checkedSequence) {
      runtime.emit(_ -> check.scanHistory(survivingSequence, checkedSequence, isChanged));
      return;
    }
    List<WriteRecord> run = takeRun(state, fresh);
    if (SalvageMarks.isRepeat(state, run.getFirst())) {
      new Reapply(
              check.changes(), isChanged, run, 0, survivingSequence, actor -> actor.enqueue(this))
          .run(runtime);
      return;
    }
    // A part of a copy, and what follows it, is delivered separately and kept.
    int wholeCount = CopyMarks.countWholeRecords(run);
    List<WriteRecord> part = wholeCount == 0 ? run : run.subList(0, wholeCount);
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
    boolean hasPinConflict = fresh.stream().anyMatch(check.changes()::hasPinConflict);
    var salvage =
        new Delivered(
            fresh,
            !isChanged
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
      new Reapply(check.changes(), isChanged, fresh, 0, survivingSequence, next).run(runtime);
    } else {
      keepRecords(runtime.getState(), transaction, fresh, survivingSequence);
      runtime.emit(next);
    }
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
      long survivingSequence) {
    SalvageMarks.writeMarks(
        state,
        List.of(SalvageOrigin.create(records, false)),
        survivingSequence,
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
   * Writes one record again. If the object cannot tell whether it is a repeat, has no room for it,
   * or has repeated it with another result, that record and the rest are kept for the operator.
   */
  private record Reapply(
      NewerChanges changes,
      boolean isChanged,
      List<WriteRecord> records,
      int index,
      long survivingSequence,
      Effect next)
      implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      WriteRecord record = records.get(index);
      ObjectState state = runtime.getState();
      HandlerTransaction transaction = runtime.begin(Principal.named(record.principal()), false);
      AppliedWork beforeDeletion = runtime.getAppliedBeforeDeletion();
      if (SalvageReplay.hasForgottenMessage(state, beforeDeletion, record)
          || isRepeatedWithoutChange(state, beforeDeletion, record)
          || (SalvageReplay.exceedsValueLimit(state, record)
              && !SalvageReplay.isRepeated(state, beforeDeletion, changes, record))) {
        LOGGER.warn(
            "salvaged writes are kept for the operator, because a message is too old to be told from a repeat, a repeat had another effect, or a value would be too large: object={}, position={}",
            runtime.getObjectId(),
            record.position());
        if (CopyMarks.hasPartialCopy(state)) {
          CopyMarks.ROLLBACK.forEach(transaction::applyUnchecked);
        }
        keepRecords(state, transaction, records.subList(index, records.size()), survivingSequence);
        runtime.emit(next);
        return;
      }
      new SalvageReplay(
              state,
              beforeDeletion,
              changes,
              record,
              runtime.getEpoch(),
              operation -> applyOperation(transaction, operation))
          .writeOperations(survivingSequence);
      transaction.commit();
      changes.addReplay(record.position(), state.getPosition().sequence());
      runtime.getOutput().addBytes(record.encode().length);
      // The instance may cache keys that have just changed under it.
      runtime.getInstanceHolder().discard();
      if (index + 1 < records.size()) {
        runtime
            .getOutput()
            .setFollowUp(
                new Reapply(changes, isChanged, records, index + 1, survivingSequence, next));
      } else {
        runtime.emit(next);
      }
    }

    /** The later records may then depend on values or alarms that the object has never had. */
    private boolean isRepeatedWithoutChange(
        StateView state, AppliedWork beforeDeletion, WriteRecord record) {
      return !isChanged
          && record.operations().stream()
              .anyMatch(
                  operation ->
                      operation instanceof Operation.KeyOperation
                          || (operation instanceof Operation.SetAlarm
                              && !changes.isSuperseded(record, operation)))
          && !SalvageMarks.isApplied(state, record)
          && SalvageReplay.isRepeated(state, beforeDeletion, changes, record);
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
