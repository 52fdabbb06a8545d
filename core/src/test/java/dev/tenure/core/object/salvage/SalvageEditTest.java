package dev.tenure.core.object.salvage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.LostWrites;
import dev.tenure.core.storage.history.RestoreMarks;
import dev.tenure.core.storage.history.SalvageMarks;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SalvageEditTest {
  /** A recovery from a backup leaves no salvage marks, so only the history shows a gap. */
  @ParameterizedTest
  @CsvSource({"1, 2, true", "2, 2, true", "1, 3, false", "2, 3, false"})
  void appliesATaskResultUnlessItFollowsAGap(long epoch, long sequence, boolean isApplied) {
    WriteRecord surviving =
        createRecord(new Position(1, 1), new Operation.AddOutboxEntry(1, new byte[1]));
    WriteRecord lost =
        createRecord(
            new Position(epoch, sequence),
            new Operation.Put("result", new byte[1]),
            new Operation.RemoveOutboxEntry(1));
    var state = new ObjectState();
    state.apply(surviving);
    var lostWrites =
        new LostWrites(
            List.of(lost), Map.of(epoch, new LostWrites.Fork(surviving.position(), sequence, 0)));

    createEdit(lostWrites, state, false)
        .createRecords(state.snapshot(), 3, 0)
        .forEachRemaining(state::apply);

    assertThat(state.getValue("result") != null).isEqualTo(isApplied);
  }

  @Test
  void refusesIfAPurgeHasErasedTheWritesSinceTheyWereRead() {
    var state = new ObjectState();
    WriteRecord lost = createRecord(new Position(1, 1), new Operation.Put("key", new byte[1]));
    var lostWrites =
        new LostWrites(List.of(lost), Map.of(1L, new LostWrites.Fork(Position.START, 1, 0)));
    var edit = createEdit(lostWrites, state, true);
    var purge = new Position(2, 1);
    state.apply(createRecord(purge, PurgeMarks.createLimit(state, purge).orElseThrow()));

    edit.createRecords(state.snapshot(), 3, 0).forEachRemaining(state::apply);

    assertThat(state.getValue("key")).isNull();
    assertThat(edit.getRefusal().orElseThrow().message()).contains("a purge has erased");
  }

  /** An import or a recovery may have installed a state in which the same alarm has run. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void appliesTheRunOfAnAlarmOnlyIfTheObjectHasTheAlarm(boolean hasAlarm) {
    var state = new ObjectState();
    String name = hasAlarm ? "charge" : "other";
    state.apply(createRecord(new Position(1, 1), new Operation.SetAlarm(name, 1, new byte[0])));
    var run =
        new WriteRecord(
            new Position(2, 2),
            0,
            Principal.SYSTEM.name(),
            1,
            List.of(new Operation.DeleteAlarm("charge"), new Operation.Put("run", new byte[1])));
    var lostWrites =
        new LostWrites(List.of(run), Map.of(2L, new LostWrites.Fork(state.getPosition(), 2, 0)));

    createEdit(lostWrites, state, true)
        .createRecords(state.snapshot(), 3, 0)
        .forEachRemaining(state::apply);

    assertThat(state.getValue("run") != null).isEqualTo(hasAlarm);
  }

  @Test
  void appliesNoDatabasePageAfterAGapEvenIfForced() {
    String key = Operation.DATABASE_PREFIX + "1";
    WriteRecord surviving = createRecord(new Position(1, 1), new Operation.Put(key, new byte[1]));
    WriteRecord lost =
        createRecord(new Position(1, 3), new Operation.Overwrite(key, 0, new byte[] {7}));
    var state = new ObjectState();
    state.apply(surviving);
    var lostWrites =
        new LostWrites(List.of(lost), Map.of(1L, new LostWrites.Fork(surviving.position(), 3, 0)));
    var edit = createEdit(lostWrites, state, true);

    edit.createRecords(state.snapshot(), 2, 0).forEachRemaining(state::apply);

    assertThat(state.getValue(key)).containsExactly(0);
    assertThat(edit.getRefusal().orElseThrow().message()).contains("SQL database");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void takesNoRestoreForAMigration(boolean isLostRestore, boolean isNewerRestore) {
    WriteRecord lost = createMigrationEnd(1, isLostRestore);
    var lostWrites =
        new LostWrites(List.of(lost), Map.of(1L, new LostWrites.Fork(Position.START, 1, 0)));
    var changes = new NewerChanges(lostWrites, List.of(lost));

    changes.addRecord(createMigrationEnd(2, isNewerRestore));

    assertThat(changes.isHookRepeated(lost)).isEqualTo(!isLostRestore && !isNewerRestore);
  }

  @Test
  void takesTheMigrationAfterALostRestoreForNoRepeat() {
    List<WriteRecord> lost =
        List.of(
            createMigrationEnd(1, false),
            createMigrationEnd(2, true),
            createMigrationEnd(3, false));
    var fork = new LostWrites.Fork(Position.START, 1, 0);
    var changes =
        new NewerChanges(new LostWrites(lost, Map.of(1L, fork, 2L, fork, 3L, fork)), lost);

    changes.addRecord(createMigrationEnd(4, false));

    assertThat(lost).map(changes::isHookRepeated).containsExactly(true, false, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void refusesARestoreThatLacksAPiece(int missingIndex) {
    var pieces = new ArrayList<WriteRecord>();
    var batch =
        new OperationBatch(RestoreMarks.PRINCIPAL, List.of(new Operation.Put("key", new byte[1])));
    RestoreMarks.markBatches(Collections.nCopies(3, batch).iterator(), 1)
        .forEachRemaining(
            piece ->
                pieces.add(
                    new WriteRecord(
                        new Position(1, pieces.size() + 1),
                        0,
                        piece.principal(),
                        1,
                        piece.operations())));
    pieces.remove(missingIndex);
    var state = new ObjectState();
    var lostWrites = new LostWrites(pieces, Map.of(1L, new LostWrites.Fork(Position.START, 1, 0)));
    var edit = createEdit(lostWrites, state, false);

    edit.createRecords(state.snapshot(), 2, 0).forEachRemaining(state::apply);

    assertThat(state.getValue("key")).isNull();
    assertThat(edit.getRefusal().orElseThrow().message()).contains("part of a restore");
  }

  @Test
  void skipsARepeatOfAWriteThatTheHistoryHas() {
    var state = new ObjectState();
    WriteRecord lost = createRecord(new Position(2, 1), new Operation.Put("key", new byte[1]));
    var lostWrites =
        new LostWrites(
            List.of(lost),
            Map.of(2L, new LostWrites.Fork(Position.START, 1, 0)),
            Set.of(lost.position()));

    createEdit(lostWrites, state, false)
        .createRecords(state.snapshot(), 3, 0)
        .forEachRemaining(state::apply);

    assertThat(state.getValue("key")).isNull();
    assertThat(SalvageMarks.isApplied(state, lost)).isTrue();
  }

  private static SalvageEdit createEdit(LostWrites lost, ObjectState state, boolean isForced) {
    return new SalvageEdit(
        new SalvagedCopies.Merged(lost, Map.of()), state, AppliedWork.NONE, isForced, List.of());
  }

  private static WriteRecord createMigrationEnd(long epoch, boolean isRestore) {
    return new WriteRecord(
        new Position(epoch, 1),
        0,
        isRestore ? "tenure:restore" : Principal.SYSTEM.name(),
        1,
        List.of(new Operation.SystemDelete(LifecycleMarks.MIGRATION)));
  }

  private static WriteRecord createRecord(Position position, Operation... operations) {
    return new WriteRecord(position, 0, "user", 1, List.of(operations));
  }
}
