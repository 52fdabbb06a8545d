package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.SalvageSegments.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/**
 * An operator applies a task's result that was never delivered, as after a recovery of the head.
 */
class SalvagedTaskResultTest {
  private static final long TASK_ENTRY_ID = 1;
  private static final int MAX_EPOCH_COUNT = 2;

  private final ObjectFleet objects =
      new ObjectFleet(
          1,
          createConfig(),
          ActorConfig.createDefault(),
          new ObjectDefinition(
              "test",
              1,
              ScriptedObject::new,
              null,
              _ -> {
                throw new IllegalStateException("the task stays pending");
              }));

  @Test
  void appliesAResultThatIsOlderThanTheEpochTable() {
    Position surviving = objects.post(FIRST, "task job").position();
    for (int index = 0; index <= MAX_EPOCH_COUNT + 1; index++) {
      objects.restartOwner(FIRST);
      objects.post(FIRST, "put b 1");
    }
    assertThat(objects.readHead(FIRST).manifest().epochs().firstPositions())
        .allMatch(first -> first.epoch() > surviving.epoch());

    applySalvage(createResult(new Position(surviving.epoch(), surviving.sequence() + 1)));

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("b=1 result=1");
  }

  @Test
  void appliesTheResultOfATaskFromAnEarlierLostEpochOnlyByItsPosition() {
    Position surviving = objects.post(FIRST, "put b 0").position();
    objects.restartOwner(FIRST);
    objects.post(FIRST, "put b 1");

    var resultPosition = new Position(surviving.epoch() + 1, surviving.sequence() + 2);
    SalvageSegments.storeRecords(
        objects,
        createRecord(new Position(surviving.epoch(), surviving.sequence() + 1), createTaskEntry()),
        createResult(resultPosition));

    assertThat(objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(false)))
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed -> assertThat(failed.error().message()).contains("cannot be identified"));
    assertThat(SalvageSegments.listKeptRecords(objects)).hasSize(2);
    assertThat(objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(true)))
        .isInstanceOf(ObjectCommand.Done.class);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("b=1");
    assertThat(SalvageSegments.listKeptRecords(objects))
        .map(WriteRecord::position)
        .containsExactly(resultPosition);

    SalvageSegments.forceKeptRecord(objects);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("b=1 result=1");
  }

  @Test
  void appliesTheResultOfAnImportedTaskFromTheNextEpoch() {
    var exported = new Position(objects.world.getWallMillis() - 1000, 1);
    var lost = new Position(exported.epoch() + 1, 2);
    var batch = new OperationBatch(ObjectImporter.PRINCIPAL, List.of(createTaskEntry()));
    objects.importObject(
        new ObjectImporter.Source(FIRST, 1, exported, List.of(batch), AppliedWork.NONE));

    applySalvage(createResult(lost));

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("result=1");
  }

  private static Operation createTaskEntry() {
    var task = new OutboxEntry.OutsideTask(TASK_ENTRY_ID, new UUID(0, 1), "job", new byte[0]);
    return new Operation.AddOutboxEntry(TASK_ENTRY_ID, task.encode());
  }

  private void applySalvage(WriteRecord... records) {
    SalvageSegments.storeRecords(objects, records);

    assertThat(objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(false)))
        .isInstanceOf(ObjectCommand.Done.class);
  }

  private static WriteRecord createResult(Position position) {
    return createRecord(
        position,
        new Operation.Put("result", ObjectFleet.toBytes("1")),
        new Operation.RemoveOutboxEntry(TASK_ENTRY_ID));
  }

  private static ActivationConfig createConfig() {
    var defaults = ActivationConfig.createDefault();
    HistoryConfig history = defaults.history();
    return new ActivationConfig(
        defaults.idleTimeout(),
        defaults.claimTimeout(),
        defaults.locateTimeout(),
        defaults.maintenanceInterval(),
        defaults.drainDelay(),
        null,
        defaults.checkpointBytes(),
        defaults.memoryLimitBytes(),
        defaults.imageCapacityBytes(),
        new HistoryConfig(
            history.inlineBytes(),
            history.claimInlineBytes(),
            history.chunkBytes(),
            history.snapshotPartBytes(),
            history.minSnapshotIntervalBytes(),
            history.maxChunkCount(),
            history.pageEntryCount(),
            MAX_EPOCH_COUNT),
        defaults.placement());
  }
}
