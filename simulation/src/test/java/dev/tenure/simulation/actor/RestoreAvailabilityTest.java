package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.claim.OwnedObject;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The effect of an operator's restore on the clients of a resident object. */
class RestoreAvailabilityTest {
  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
  private final ObjectCommand restore =
      new ObjectCommand.Restore(
          new HistoryPoint.AtPosition(objects.post(FIRST, "put a 1").position()));

  @ParameterizedTest
  @CsvSource({"0, Done, a=1", "50, Failed, a=2 b=1"})
  void keepsTheObjectRunningWhileTheBucketRefusesWrites(
      int furtherOutageSeconds, String expectedResult, String expectedState) {
    objects.post(FIRST, "put a 2");
    SimulatedNode owner = objects.findOwner(FIRST);
    setOutage(BucketFaults.Outage.WRITES);
    var results = new ArrayList<ObjectCommand.Result>();
    owner
        .getLoop(FIRST)
        .runTask(
            () ->
                owner
                    .getCore()
                    .getShard(FIRST)
                    .getObjectHost()
                    .execute(FIRST, restore, results::add));
    objects.runFor(Duration.ofSeconds(1));

    List<ObjectFleet.Answer> answers = objects.submit(FIRST, "POST", "put b 1", null, null);
    objects.runFor(Duration.ofSeconds(15));

    assertThat(answers.stream().map(ObjectFleet.Answer::status))
        .as("a write during the outage is confirmed")
        .containsExactly(200);

    // The longer outage outlasts the command's deadline.
    objects.runFor(Duration.ofSeconds(furtherOutageSeconds));
    setOutage(BucketFaults.Outage.NONE);
    objects.runFor(Duration.ofSeconds(30));

    assertThat(results)
        .extracting(result -> result.getClass().getSimpleName())
        .containsExactly(expectedResult);
    assertThat(objects.post(FIRST, "get").body()).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @CsvSource({"10, 2", "0, 62"})
  void holdsNoEarlierStateThroughAnOutageOfWrites(int earlierOutageSeconds, int waitSeconds) {
    objects.post(FIRST, "put a 2");
    SimulatedNode owner = objects.findOwner(FIRST);
    setOutage(BucketFaults.Outage.WRITES);
    objects.runFor(Duration.ofSeconds(earlierOutageSeconds));

    owner.submitCommand(FIRST, restore, _ -> {});
    objects.runFor(Duration.ofSeconds(waitSeconds));

    MemoryBudget budget = owner.getCore().getContext().memory().getBudget();
    assertThat(budget.getUsedBytes(MemoryPurpose.HISTORY)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"ERROR, 40, a=1", "ERROR, 120, a=2", "HANG, 300, a=2"})
  void holdsNoMemoryForAReadThatAnOutageInterrupts(
      BucketFaults.Outage outage, int outageSeconds, String expectedState) {
    MemoryBudget budget = startRestoreFromBucket();

    setOutage(outage);
    objects.runFor(Duration.ofSeconds(outageSeconds));

    assertThat(budget.getUsedBytes(MemoryPurpose.HISTORY)).isZero();
    setOutage(BucketFaults.Outage.NONE);
    objects.runFor(Duration.ofSeconds(30));
    assertThat(objects.post(FIRST, "remove b;get").body()).isEqualTo(expectedState);
    assertThat(budget.getUsedBytes(MemoryPurpose.HISTORY)).isZero();
  }

  @Test
  void doesNotRepeatTheReadOfARestoreThatHasTimedOut() {
    MemoryBudget budget = startRestoreFromBucket();
    setOutage(BucketFaults.Outage.ERROR);
    objects.runFor(Duration.ofMinutes(2));

    setOutage(BucketFaults.Outage.NONE);

    for (int millis = 0; millis < 10_000; millis++) {
      objects.runFor(Duration.ofMillis(1));
      assertThat(budget.getUsedBytes(MemoryPurpose.HISTORY)).isZero();
    }
  }

  @ParameterizedTest
  @CsvSource({"ERROR, 0, 20", "ERROR, 20, 10", "HANG, 0, 300"})
  void holdsNoMemoryForAReadOfRecordsInAnOutage(
      BucketFaults.Outage outage, int earlierOutageSeconds, int outageSeconds) {
    OwnedObject object = activateWithHistoryInBucket();
    SimulatedNode owner = objects.findOwner(FIRST);
    MemoryBudget budget = owner.getCore().getContext().memory().getBudget();
    var results = new ArrayList<HistoryResult<List<WriteRecord>>>();
    setOutage(outage);
    if (earlierOutageSeconds > 0) {
      // After its failures, the limiter sends only about one read a second.
      owner.getLoop(FIRST).runTask(() -> object.getHistoryReader().readRecords(0, 1, _ -> {}));
      objects.runFor(Duration.ofSeconds(earlierOutageSeconds));
    }

    owner
        .getLoop(FIRST)
        .runTask(() -> object.getHistoryReader().readRecords(0, 8 << 20, results::add));
    assertThat(budget.getUsedBytes(MemoryPurpose.HISTORY)).isPositive();
    objects.runFor(Duration.ofSeconds(outageSeconds));

    assertThat(budget.getUsedBytes(MemoryPurpose.HISTORY)).isZero();
    assertThat(results).isEmpty();
    setOutage(BucketFaults.Outage.NONE);
    objects.runFor(Duration.ofSeconds(30));
    assertThat(results).hasSize(1);
    assertThat(((HistoryResult.Success<List<WriteRecord>>) results.getFirst()).value())
        .extracting(record -> record.position().sequence())
        .startsWith(1L, 2L, 3L);
    assertThat(budget.getUsedBytes(MemoryPurpose.HISTORY)).isZero();
  }

  /** A read that started again after each short outage might never finish. */
  @Test
  void keepsTheProgressOfAReadThroughAShortOutage() {
    OwnedObject object = activateWithHistoryInBucket();
    SimulatedNode owner = objects.findOwner(FIRST);
    ClusterContext context = owner.getCore().getContext();
    setOutage(BucketFaults.Outage.ERROR);
    // The failures of a single key are no outage.
    owner.getLoop().runTask(() -> context.leaseBucket().get("first", _ -> {}));
    owner.getLoop().runTask(() -> context.leaseBucket().get("second", _ -> {}));
    objects.waitUntil(
        "reads have an outage", context.leaseBucket().getAvailability().reads::hasOutage);

    owner.getLoop(FIRST).runTask(() -> object.getHistoryReader().readRecords(0, 8 << 20, _ -> {}));
    objects.runFor(Duration.ofSeconds(4));

    assertThat(context.memory().getBudget().getUsedBytes(MemoryPurpose.HISTORY)).isPositive();
  }

  private OwnedObject activateWithHistoryInBucket() {
    moveHistoryToBucket();
    // The socket keeps the object on its owner.
    objects.connect(FIRST, "client");
    SimulatedNode owner = objects.findOwner(FIRST);
    return owner.getCore().getShard(FIRST).getObjectHost().findResident(FIRST).getOwned();
  }

  /** Returns the position of a large state. The object leaves memory after a later write. */
  private Position moveHistoryToBucket() {
    Position position = objects.post(FIRST, "fill b 2000000").position();
    objects.post(FIRST, "remove b;put a 2");
    objects.runFor(Duration.ofMinutes(2));
    return position;
  }

  /** Returns the owner's budget once the restore has reserved memory from it. */
  private MemoryBudget startRestoreFromBucket() {
    var point = new HistoryPoint.AtPosition(moveHistoryToBucket());
    SimulatedNode owner = objects.findOwner(FIRST);
    MemoryBudget budget = owner.getCore().getContext().memory().getBudget();
    owner.submitCommand(FIRST, new ObjectCommand.Restore(point), _ -> {});
    objects.waitUntil(
        "the restore has reserved memory", () -> budget.getUsedBytes(MemoryPurpose.HISTORY) > 0);
    return budget;
  }

  private void setOutage(BucketFaults.Outage outage) {
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().outage = outage);
  }

  @Test
  @ExpectedFailure(message = "after the restore] expected: 0 but was: 1012")
  void keepsAPlainSocketOpen() {
    objects.post(FIRST, "put a 2");
    var socket = new TestSocket(objects, objects.findOwner(FIRST), FIRST, null);
    objects.runFor(Duration.ofSeconds(1));
    assertThat(socket.closeCode).isZero();

    assertThat(objects.executeCommand(FIRST, restore)).isInstanceOf(ObjectCommand.Done.class);
    objects.runFor(Duration.ofSeconds(5));

    assertThat(socket.closeCode).as("the close code after the restore").isZero();
  }
}
