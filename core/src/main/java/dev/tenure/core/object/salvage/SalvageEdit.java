package dev.tenure.core.object.salvage;

import dev.tenure.api.Position;
import dev.tenure.core.object.claim.OwnedObject;
import dev.tenure.core.object.claim.StateEdit;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HostWrites;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.LostWrites;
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
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Limits;
import dev.tenure.wire.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Applies the salvaged records that an object has kept, as the object itself would: all that are
 * selected, or none if one has a conflict and the edit is not forced.
 */
public final class SalvageEdit implements StateEdit {
  private static final String PRINCIPAL = "tenure:salvage";
  private static final String FORCE_ADVICE = "; --force applies it anyway";

  /** The work of such a record has probably run again, so only its position forces it. */
  private static final Set<SalvageReplay.Obstacle> PROBABLE_REPEATS =
      Set.of(
          SalvageReplay.Obstacle.EXPIRED_ALARM_RUN,
          SalvageReplay.Obstacle.UNKNOWN_ALARM_RUN,
          SalvageReplay.Obstacle.UNIDENTIFIED_TASK,
          SalvageReplay.Obstacle.RESENT_CONTINUATION,
          SalvageReplay.Obstacle.ALARM_CONTINUATION);

  private final List<WriteRecord> selectedRecords;
  private final List<WriteRecord> records;
  private final Map<Position, HostError> mergeErrorsByPosition;
  private final AppliedWork beforeDeletion;
  private final boolean isForced;
  private final List<PositionRange> selection;
  private final NewerChanges changes;
  private volatile Optional<HostError> refusal = Optional.empty();

  /** {@code recentState} may be stale or empty; it only spares the search for applied records. */
  public SalvageEdit(
      SalvagedCopies.Merged merged,
      StateView recentState,
      AppliedWork beforeDeletion,
      boolean isForced,
      List<PositionRange> selection) {
    this.selectedRecords =
        merged.lost().records().stream()
            .filter(record -> PositionRange.isSelected(selection, record.position()))
            .toList();
    this.records = selectedRecords.stream().filter(record -> isKept(recentState, record)).toList();
    this.mergeErrorsByPosition = merged.errorsByPosition();
    this.beforeDeletion = beforeDeletion;
    this.isForced = isForced;
    this.selection = selection;
    this.changes = new NewerChanges(merged.lost(), records);
    records.forEach(changes.getKeyConflicts()::trackOverwrites);
  }

  /** Returns why {@link #createRecords} has applied nothing. */
  public Optional<HostError> getRefusal() {
    return refusal;
  }

  @Override
  public boolean needsWakeUp() {
    return true;
  }

  @Override
  public void readHistory(OwnedObject object, Consumer<HistoryResult<Boolean>> callback) {
    boolean needsHistory =
        !changes.getKeyConflicts().isEmpty()
            || changes.needsHistory()
            || records.stream().anyMatch(SalvageEdit::writesDatabasePage);
    new ChangeScan(object, changes, () -> !needsHistory)
        .scanHistory(
            result ->
                callback.accept(
                    changes.hasSkippedHistory() && !isForced
                        ? new HistoryResult.Failure<>(
                            HistoryResult.Cause.EXPIRED,
                            "cannot search for newer writes; --force accepts an expired history:"
                                + " startSequence="
                                + object.getStartSequence())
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
    refusal =
        findPurge(current)
            .or(
                () ->
                    isForced
                        ? Optional.empty()
                        : findGap(current).or(() -> findPartialRestore(current)));
    if (refusal.isPresent()) {
      return rollback.iterator();
    }
    for (WriteRecord record : records) {
      if (!isKept(state, record)) {
        continue;
      }
      var replay = new SalvageReplay(state, beforeDeletion, changes, record, epoch);
      Set<SalvageReplay.Obstacle> obstacles = replay.findObstacles();
      if (isForced && selection.isEmpty() && !Collections.disjoint(obstacles, PROBABLE_REPEATS)) {
        continue;
      }
      refusal =
          Optional.ofNullable(mergeErrorsByPosition.get(record.position()))
              .or(
                  () ->
                      findConflict(replay, obstacles).map(reason -> createRefusal(record, reason)));
      if (refusal.isPresent()) {
        return rollback.iterator();
      }
      // A merged copy may exceed one record, so the operations are collected and then split.
      var operations = new ArrayList<Operation>();
      Position first = getNextPosition(state, epoch);
      int schemaVersion = selectSchemaVersion(state, record);
      Transaction trial =
          state.beginTransaction(first, Math.max(0, timeMillis), record.principal(), schemaVersion);
      replay.writeOperations(
          operation -> {
            trial.apply(operation);
            operations.add(operation);
          });
      List<OperationBatch> batches =
          splitIfOversized(new OperationBatch(record.principal(), operations), first, state);
      trial.rollBack();
      List<WriteRecord> replayed = applyBatches(state, epoch, timeMillis, schemaVersion, batches);
      written.addAll(replayed);
      changes.addReplay(record.position(), state.getPosition());
      changes.getDatabaseChanges().addRecord(replayed.getLast().withOperations(operations));
    }
    return written.iterator();
  }

  /**
   * Splits a {@code write} that exceeds a transaction: first its key operations under {@link
   * RestoreMarks}, which need appends and overwrites as puts of their values in {@code result}, and
   * then the rest.
   */
  private static List<OperationBatch> splitIfOversized(
      OperationBatch write, Position first, StateView result) {
    if (write.estimateBytes() <= Limits.MAX_TRANSACTION_BYTES
        && write.encode().size() <= Limits.MAX_TRANSACTION_BYTES) {
      return List.of(write);
    }
    var keyOperations = new ArrayList<Operation>();
    var editedKeys = new LinkedHashSet<String>();
    var otherOperations = new ArrayList<Operation>();
    for (Operation operation : write.operations()) {
      switch (operation) {
        case Operation.Append append -> editedKeys.add(append.key());
        case Operation.Overwrite overwrite -> editedKeys.add(overwrite.key());
        case Operation.KeyOperation _ -> keyOperations.add(operation);
        default -> otherOperations.add(operation);
      }
    }
    for (String key : editedKeys) {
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

  /** A purge may have committed after the salvage was read. */
  private Optional<HostError> findPurge(StateView state) {
    return selectedRecords.stream().allMatch(record -> PurgeMarks.isPurged(state, record))
        ? Optional.of(
            HostError.of(
                ErrorCode.NOT_FOUND,
                "nothing was applied, because a purge has erased the salvaged writes"))
        : Optional.empty();
  }

  /**
   * Reports the first writes before a kept epoch that neither the salvage nor the history has. The
   * records of a restore are in no log, so they leave such a gap after the writes that it undid.
   */
  private Optional<HostError> findGap(StateView state) {
    List<WriteRecord> lost = changes.getLostWrites().records();
    if (!lost.isEmpty()) {
      WriteRecord record = lost.getFirst();
      Position first = record.position();
      Position surviving =
          Objects.requireNonNull(changes.getLostWrites().forksByEpoch().get(first.epoch()))
              .surviving();
      if (surviving.sequence() > 0
          && first.epoch() > surviving.epoch()
          && first.sequence() > surviving.sequence() + 1
          && PositionRange.isSelected(selection, first)
          && isKept(state, record)) {
        return Optional.of(
            createRefusal(
                record,
                "follows missing writes, which may have undone or purged the current state"
                    + FORCE_ADVICE));
      }
    }
    for (int index = 1; index < lost.size(); index++) {
      WriteRecord before = lost.get(index - 1);
      Position previous = before.position();
      Position next = lost.get(index).position();
      if (next.epoch() != previous.epoch()
          && next.sequence()
              > Math.max(
                      previous.sequence(),
                      changes.getLostWrites().getSurvivingSequence(state, next.epoch()))
                  + 1
          && PositionRange.isSelected(selection, previous)
          && isKept(state, before)
          && isKept(state, lost.get(index))) {
        return Optional.of(
            createRefusal(
                before,
                "is followed by missing writes, which may have undone or purged it"
                    + FORCE_ADVICE));
      }
    }
    return Optional.empty();
  }

  /** Reports a kept piece of a restore beside a missing record, which may be another piece. */
  private Optional<HostError> findPartialRestore(StateView state) {
    Set<Position> positions =
        changes.getLostWrites().records().stream()
            .map(WriteRecord::position)
            .collect(Collectors.toSet());
    for (WriteRecord record : records) {
      if (!RestoreMarks.isPart(record) || !isKept(state, record)) {
        continue;
      }
      Position position = record.position();
      if (RestoreMarks.leavesPartialRestore(record)
          && !positions.contains(new Position(position.epoch(), position.sequence() + 1))) {
        return Optional.of(
            createRefusal(
                record, "is a part of a restore whose next part is missing" + FORCE_ADVICE));
      }
      if (!hasPredecessor(state, positions, position)) {
        return Optional.of(
            createRefusal(
                record,
                "is a part of a restore whose previous part may be missing" + FORCE_ADVICE));
      }
    }
    return Optional.empty();
  }

  /** The record before the first of an epoch has an earlier epoch. */
  private boolean hasPredecessor(StateView state, Set<Position> lost, Position position) {
    long sequence = position.sequence() - 1;
    LostWrites writes = changes.getLostWrites();
    return writes.getSurvivingSequence(state, position.epoch()) >= sequence
        || writes.forksByEpoch().keySet().stream()
            .anyMatch(
                epoch -> epoch <= position.epoch() && lost.contains(new Position(epoch, sequence)));
  }

  private Optional<String> findConflict(
      SalvageReplay replay, Set<SalvageReplay.Obstacle> obstacles) {
    if (replay.isRepeated()) {
      return Optional.empty();
    }
    if (obstacles.contains(SalvageReplay.Obstacle.VALUE_LIMIT)) {
      return Optional.of(SalvageReplay.Obstacle.VALUE_LIMIT.getDescription());
    }
    if (writesDatabasePage(replay.record())
        && (changes.hasSkippedHistory()
            || !changes.getDatabaseChanges().isBaseOf(replay.record()))) {
      return Optional.of(
          "changes pages of a SQL database that may have diverged; apply it together with the earlier writes, or remove it with --position and --discard");
    }
    if (erasesKeptWrites(replay.state(), replay.record())) {
      return Optional.of(
          "would delete the object, and erase the kept writes of a later epoch; remove it or them with --position and --discard");
    }
    if (isForced) {
      return Optional.empty();
    }
    return obstacles.stream()
        .map(
            obstacle ->
                obstacle.getDescription()
                    + (PROBABLE_REPEATS.contains(obstacle)
                        ? "; --force applies the others, and with --position also this one"
                        : FORCE_ADVICE))
        .findFirst()
        .or(
            () ->
                findForcibleConflict(replay.state(), replay.record())
                    .map(reason -> reason + FORCE_ADVICE));
  }

  private static boolean writesDatabasePage(WriteRecord record) {
    return record.operations().stream().anyMatch(Operation::writesDatabasePage);
  }

  /** A later epoch may be that of another object of this name. */
  private boolean erasesKeptWrites(StateView state, WriteRecord record) {
    return record.operations().stream().anyMatch(LifecycleMarks::isDeletion)
        && changes.getLostWrites().records().stream()
            .anyMatch(
                later ->
                    later.position().epoch() > record.position().epoch() && isKept(state, later));
  }

  private Optional<String> findForcibleConflict(StateView state, WriteRecord record) {
    if (record.schemaVersion() != selectSchemaVersion(state, record)
        && record.operations().stream().anyMatch(Operation::changesValue)) {
      return Optional.of(
          "has schema version %d, and would not be migrated to the object's version %d"
              .formatted(record.schemaVersion(), state.getSchemaVersion()));
    }
    if (changes.purgesNewerWrite(record)) {
      return Optional.of("would purge the history of the writes since the loss");
    }
    return changes.hasPinConflict(record)
        ? Optional.of("would overwrite a newer change of the pins")
        : changes
            .getKeyConflicts()
            .findConflict(record)
            .map(key -> "would overwrite a newer change of key " + key);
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
