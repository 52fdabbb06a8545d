package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.salvage.PositionRange;
import dev.tenure.core.storage.history.SalvageBlob;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.simulation.fleet.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator applies salvaged writes on a node that lacks the memory for them. */
class SalvageMemoryTest {
  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);

  @BeforeEach
  void storeSalvage() {
    Position last = objects.post(FIRST, "put a 1").position();
    SalvageSegments.storeRecords(
        objects,
        SalvageSegments.createRecord(
            new Position(last.epoch(), last.sequence() + 1),
            new Operation.Put("large", new byte[3 << 20])));
  }

  @Test
  void refusesAndKeepsTheWritesUntilANodeHasTheMemory() {
    restartNodes(4 << 20);

    assertThat(applySalvage())
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed ->
                assertThat(failed.error().message())
                    .contains("the salvage of " + FIRST + " needs"));

    assertThat(getOwnerBudget().getUsedBytes(MemoryPurpose.HISTORY)).isZero();
    assertThat(SalvageSegments.listKeptRecords(objects)).hasSize(1);
    restartNodes(64 << 20);
    checkApplication();
  }

  @Test
  void waitsForMemoryThatOtherWorkHolds() {
    restartNodes(64 << 20);
    MemoryBudget budget = getOwnerBudget();
    long heldBytes = budget.getAvailableBytes(MemoryPurpose.TASK) - (1 << 20);
    budget.addBytes(MemoryPurpose.TASK, heldBytes);
    objects
        .findOwner(FIRST)
        .getCore()
        .getContext()
        .scheduler()
        .schedule(
            Duration.ofSeconds(3).toNanos(), () -> budget.addBytes(MemoryPurpose.TASK, -heldBytes));

    checkApplication();

    assertThat(budget.getUsedBytes(MemoryPurpose.TASK)).as("the memory of the other work").isZero();
  }

  @Test
  void appliesManySmallOperations() {
    objects.fleet.getBucket().replaceKeys(SalvageBlob.PREFIX, Map.of());
    Position last = objects.post(FIRST, "put a 1").position();
    Operation[] operations =
        IntStream.range(0, 200)
            .mapToObj(index -> new Operation.Put("k" + index, new byte[1]))
            .toArray(Operation[]::new);
    SalvageSegments.storeRecords(
        objects,
        IntStream.rangeClosed(1, 1000)
            .mapToObj(index -> new Position(last.epoch(), last.sequence() + index))
            .map(position -> SalvageSegments.createRecord(position, operations))
            .toArray(WriteRecord[]::new));
    restartNodes(64 << 20);

    assertThat(applySalvage())
        .as("the result for small operations")
        .isInstanceOf(ObjectCommand.Done.class);
  }

  @Test
  void appliesWritesThatExceedTheMemoryInParts() {
    Position first = SalvageSegments.listKeptRecords(objects).getFirst().position();
    List<Position> positions =
        IntStream.range(0, 8)
            .mapToObj(index -> new Position(first.epoch(), first.sequence() + index))
            .toList();
    var put = new Operation.Put("large", new byte[3 << 20]);
    positions.forEach(
        position ->
            SalvageSegments.storeRecords(objects, SalvageSegments.createRecord(position, put)));
    restartNodes(64 << 20);
    assertThat(applySalvage()).isInstanceOf(ObjectCommand.Failed.class);

    for (Position position : positions) {
      var part = new PositionRange(position, position);
      assertThat(
              objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(false, List.of(part))))
          .isInstanceOf(ObjectCommand.Done.class);
    }

    assertThat(SalvageSegments.listKeptRecords(objects)).isEmpty();
  }

  private void checkApplication() {
    MemoryBudget budget = getOwnerBudget();

    assertThat(applySalvage()).isInstanceOf(ObjectCommand.Done.class);

    objects.runFor(Duration.ofSeconds(1));
    assertThat(SalvageSegments.listKeptRecords(objects)).isEmpty();
    assertThat(budget.getUsedBytes(MemoryPurpose.HISTORY)).isZero();
  }

  private ObjectCommand.Result applySalvage() {
    return objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(true));
  }

  private MemoryBudget getOwnerBudget() {
    return objects.findOwner(FIRST).getCore().getContext().memory().getBudget();
  }

  private void restartNodes(long budgetBytes) {
    objects.fleet.getNodes().forEach(SimulatedNode::kill);
    objects.fleet.setMemoryBudgetBytes(budgetBytes);
    objects.fleet.getNodes().forEach(SimulatedNode::start);
    objects.waitUntilSettled();
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
  }
}
