package dev.tenure.core.object.lifecycle;

import dev.tenure.api.Position;
import dev.tenure.core.object.model.NewerChanges;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.object.model.SalvageReplay;
import dev.tenure.core.object.ownership.OwnedObject;
import dev.tenure.core.object.ownership.StateEdit;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HostWrites;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.RestoreMarks;
import dev.tenure.core.storage.history.SalvageMarks;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.Transaction;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Limits;
import dev.tenure.wire.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the salvaged records that an object has kept, as the object itself would: all of them, or
 * none if one has a conflict and the edit is not forced.
 */
final class SalvageEdit implements StateEdit {
  private static final String PRINCIPAL = "tenure:salvage";

  private final List<WriteRecord> records;
  private final Map<Position, HostError> mergeErrorsByPosition;
  private final History history;
  private final AppliedWork beforeDeletion;
  private final boolean isForced;
  private final SalvageConflicts conflicts;

  /** The last write in the history before each lost epoch that is older than the epoch table. */
  private final Map<Long, Position> oldSurvivingByEpoch = new HashMap<>();

  private volatile Optional<HostError> refusal = Optional.empty();

  SalvageEdit(
      SalvagedCopies.Merged merged,
      History history,
      Optional<StateSnapshot> recentState,
      AppliedWork beforeDeletion,
      boolean isForced) {
    this.beforeDeletion = beforeDeletion;
    this.records = merged.records();
    this.mergeErrorsByPosition = merged.errorsByPosition();
    this.history = history;
    this.isForced = isForced;
    this.conflicts =
        new SalvageConflicts(
            records.stream()
                .filter(record -> isKept(recentState.orElse(StateSnapshot.EMPTY), record))
                .toList(),
            isForced);
  }

  /** Returns why {@link #createRecords} has applied nothing. */
  Optional<HostError> getRefusal() {
    return refusal;
  }

  @Override
  public boolean needsWakeUp() {
    return true;
  }

  @Override
  public void readHistory(OwnedObject object, Consumer<HistoryResult<Boolean>> callback) {
    Optional<Position> unresolved =
        records.stream()
            .map(WriteRecord::position)
            .filter(position -> findSurvivingPosition(position) == null)
            .findFirst();
    if (unresolved.isPresent()) {
      object.findSurvivingPosition(
          unresolved.get(),
          HistoryResult.chain(
              callback,
              surviving -> {
                oldSurvivingByEpoch.put(unresolved.get().epoch(), surviving);
                readHistory(object, callback);
              }));
      return;
    }
    conflicts.scanHistory(
        object,
        result ->
            callback.accept(
                result instanceof HistoryResult.Failure<Boolean> failure
                        && failure.cause() == HistoryResult.Cause.EXPIRED
                    ? new HistoryResult.Failure<>(
                        failure.cause(),
                        "cannot search for newer writes; --force accepts an expired history: "
                            + failure.message())
                    : result));
  }

  @Override
  public Iterator<WriteRecord> createRecords(StateSnapshot current, long epoch, long timeMillis) {
    var state = new ObjectState(current);
    List<WriteRecord> rollback =
        applyBatches(
            state,
            epoch,
            timeMillis,
            current.getSchemaVersion(),
            OperationBatch.split(PRINCIPAL, StateEdit.listRollback(current)));
    var written = new ArrayList<>(rollback);
    refusal = isForced ? Optional.empty() : findGap(current);
    if (refusal.isPresent()) {
      return rollback.iterator();
    }
    var lostAlarmNames = new HashSet<String>();
    for (WriteRecord record : records) {
      if (!isKept(state, record) || mayRepeatExpiredRun(state, record, lostAlarmNames)) {
        continue;
      }
      refusal =
          Optional.ofNullable(mergeErrorsByPosition.get(record.position()))
              .or(() -> findConflict(state, record).map(reason -> createRefusal(record, reason)));
      if (refusal.isPresent()) {
        return rollback.iterator();
      }
      // A merged copy may exceed one record, so the operations are collected and then split.
      var operations = new ArrayList<Operation>();
      Position first = getNextPosition(state, epoch);
      int schemaVersion = selectSchemaVersion(state, record);
      Transaction trial =
          state.beginTransaction(first, Math.max(0, timeMillis), record.principal(), schemaVersion);
      new SalvageReplay(
              state,
              beforeDeletion,
              conflicts.getChanges(),
              record,
              epoch,
              operation -> {
                trial.apply(operation);
                operations.add(operation);
              })
          .writeOperations(findSurvivingSequence(record.position()));
      List<OperationBatch> batches =
          splitIfOversized(new OperationBatch(record.principal(), operations), first, state);
      trial.rollBack();
      written.addAll(applyBatches(state, epoch, timeMillis, schemaVersion, batches));
      conflicts.getChanges().addReplay(record.position(), state.getPosition().sequence());
    }
    return written.iterator();
  }

  /** Returns the sequence of the last write before {@code lost} in the history, or 0 if unknown. */
  private long findSurvivingSequence(Position lost) {
    Position surviving =
        conflicts.findExportedPosition(lost.epoch()).orElse(findSurvivingPosition(lost));
    return surviving == null || surviving.sequence() >= lost.sequence() ? 0 : surviving.sequence();
  }

  private @Nullable Position findSurvivingPosition(Position lost) {
    Position surviving = history.findSurvivingPosition(lost);
    return surviving != null ? surviving : oldSurvivingByEpoch.get(lost.epoch());
  }

  /**
   * Splits a {@code write} that exceeds a transaction: first its key operations under {@link
   * RestoreMarks}, which need appends as puts of their values in {@code result}, and then the rest.
   */
  private static List<OperationBatch> splitIfOversized(
      OperationBatch write, Position first, StateView result) {
    if (write.estimateBytes() <= Limits.MAX_TRANSACTION_BYTES
        && write.encode().size() <= Limits.MAX_TRANSACTION_BYTES) {
      return List.of(write);
    }
    var keyOperations = new ArrayList<Operation>();
    var appendedKeys = new LinkedHashSet<String>();
    var otherOperations = new ArrayList<Operation>();
    for (Operation operation : write.operations()) {
      switch (operation) {
        case Operation.Append append -> appendedKeys.add(append.key());
        case Operation.KeyOperation _ -> keyOperations.add(operation);
        default -> otherOperations.add(operation);
      }
    }
    for (String key : appendedKeys) {
      byte[] value = result.getValue(key);
      if (value != null) {
        keyOperations.add(new Operation.Put(key, value));
      }
    }
    var batches = new ArrayList<OperationBatch>();
    RestoreMarks.markBatches(OperationBatch.split(write.principal(), keyOperations), first)
        .forEachRemaining(batches::add);
    batches.addAll(OperationBatch.split(write.principal(), otherOperations));
    return batches;
  }

  /**
   * Reports the first writes between two kept epochs that neither the salvage nor the history has.
   * The records of a restore are in no log, so they leave such a gap after the writes that it
   * undid.
   */
  private Optional<HostError> findGap(StateView state) {
    for (int index = 1; index < records.size(); index++) {
      WriteRecord before = records.get(index - 1);
      Position previous = before.position();
      Position next = records.get(index).position();
      if (next.epoch() != previous.epoch()
          && next.sequence() > Math.max(previous.sequence(), findSurvivingSequence(next)) + 1
          && isKept(state, before)
          && isKept(state, records.get(index))) {
        return Optional.of(
            createRefusal(
                before,
                "is followed by missing writes, which may have undone or purged it; --force applies it anyway"));
      }
    }
    return Optional.empty();
  }

  /**
   * Whether {@code record} is the run or the retry of an alarm that may have fired again in the
   * expired history. It then stays kept.
   *
   * @param lostAlarmNames the alarms that only earlier records of this edit have set; this adds
   *     those of {@code record}
   */
  private boolean mayRepeatExpiredRun(
      StateView state, WriteRecord record, Set<String> lostAlarmNames) {
    if (!conflicts.hasSkippedHistory()
        || SalvageReplay.isRepeated(state, beforeDeletion, conflicts.getChanges(), record)) {
      return false;
    }
    String firedName = NewerChanges.findFiredAlarm(record);
    if (firedName != null && !lostAlarmNames.remove(firedName)) {
      return true;
    }
    for (Operation operation : record.operations()) {
      if (operation instanceof Operation.SetAlarm alarm) {
        if (!NewerChanges.isRetry(alarm)) {
          lostAlarmNames.add(alarm.name());
        } else if (!lostAlarmNames.contains(alarm.name())) {
          return true;
        }
      }
    }
    return false;
  }

  private Optional<String> findConflict(StateView state, WriteRecord record) {
    if (SalvageReplay.isUnmatchedResult(state, record, findSurvivingSequence(record.position()))) {
      return isForced
          ? Optional.empty()
          : Optional.of(
              "is the result of a task that cannot be identified; --force keeps it and applies the others");
    }
    if (SalvageReplay.isRepeated(state, beforeDeletion, conflicts.getChanges(), record)) {
      return Optional.empty();
    }
    if (SalvageReplay.exceedsValueLimit(state, record)) {
      return Optional.of("would make a value larger than " + Limits.MAX_VALUE_BYTES + " bytes");
    }
    return isForced
        ? Optional.empty()
        : findForcibleConflict(state, record).map(reason -> reason + "; --force applies it anyway");
  }

  private Optional<String> findForcibleConflict(StateView state, WriteRecord record) {
    if (SalvageMarks.isPossiblyImported(state, record)) {
      return Optional.of("may be in the imported state, whose export does not list its epoch");
    }
    if (record.schemaVersion() != selectSchemaVersion(state, record)
        && record.operations().stream().anyMatch(Operation.KeyOperation.class::isInstance)) {
      return Optional.of(
          "has schema version %d, and would not be migrated to the object's version %d"
              .formatted(record.schemaVersion(), state.getSchemaVersion()));
    }
    if (record.operations().stream().anyMatch(LifecycleMarks::isDeletion)
        && records.stream()
            .anyMatch(
                later ->
                    later.position().epoch() > record.position().epoch() && isKept(state, later))) {
      return Optional.of("would delete the object, and erase the kept writes of a later epoch");
    }
    if (conflicts.getChanges().purgesNewerWrite(record)) {
      return Optional.of("would purge the history of the writes since the loss");
    }
    return SalvageReplay.hasForgottenMessage(state, beforeDeletion, record)
        ? Optional.of("applies a message that is too old to be told from a repeat")
        : conflicts.findConflict(record).map(label -> "would overwrite a newer change of " + label);
  }

  /** An empty object that has no version yet takes that of {@code record}. */
  private static int selectSchemaVersion(StateView state, WriteRecord record) {
    return state.getSchemaVersion() == 0 && state.getEntryCount() == 0
        ? record.schemaVersion()
        : state.getSchemaVersion();
  }

  private static HostError createRefusal(WriteRecord record, String reason) {
    return new HostError(
        "salvage_conflict",
        Outcome.REFUSED,
        "nothing was applied, because the salvaged write %s %s"
            .formatted(record.position(), reason),
        0);
  }

  private static boolean isKept(StateView state, WriteRecord record) {
    return !SalvageMarks.isApplied(state, record) && !PurgeMarks.isPurged(state, record);
  }

  private static List<WriteRecord> applyBatches(
      ObjectState state,
      long epoch,
      long timeMillis,
      int schemaVersion,
      List<OperationBatch> batches) {
    List<WriteRecord> written =
        HostWrites.createRecords(getNextPosition(state, epoch), timeMillis, schemaVersion, batches);
    written.forEach(state::apply);
    return written;
  }

  private static Position getNextPosition(StateView state, long epoch) {
    return new Position(epoch, state.getPosition().sequence() + 1);
  }
}
