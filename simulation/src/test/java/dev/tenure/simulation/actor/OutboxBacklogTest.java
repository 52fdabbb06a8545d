package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.testing.ExpectedFailure.KNOWN_BOUND;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Task;
import dev.tenure.api.TaskResult;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.actor.Actor;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults.Outage;
import dev.tenure.testing.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The memory of an outbox, and its progress while some of its messages are not decoded. */
class OutboxBacklogTest {
  private static final int MESSAGE_COUNT = 6000;

  private final List<Integer> receivedBySecond = new ArrayList<>();
  private final List<Integer> receivedByThird = new ArrayList<>();
  private final List<Integer> failingAttempts = new ArrayList<>();
  private boolean isTaskFailing;
  private boolean isSecondFailing;
  private boolean isThirdFailing;
  private int taskResultCount;
  private final ObjectFleet fleet =
      new ObjectFleet(
          1,
          ActorConfig.createDefault(),
          new ObjectDefinition("test", 1, Receiver::new, null, this::runTask));

  private final class Receiver extends ScriptedObject {
    Receiver(ObjectContext context) {
      super(context);
    }

    @Override
    public void onDelivery(ObjectId sender, byte[] payload) {
      if (context.getId().name().startsWith("waiting")) {
        context.broadcastToTag("nobody", new byte[1_000_000]);
        return;
      }
      boolean isSecond = context.getId().equals(SECOND);
      if (isSecond ? isSecondFailing : isThirdFailing) {
        throw new IllegalStateException();
      }
      (isSecond ? receivedBySecond : receivedByThird)
          .add(Integer.parseInt(ObjectFleet.toText(payload)));
    }

    @Override
    public void onTaskResult(TaskResult result) {
      taskResultCount++;
    }
  }

  @Test
  void releasesAllMemoryOfADeliveredLargeMessage() {
    fleet.post(FIRST, "send second " + "0".repeat(2_200_000));
    fleet.runFor(Duration.ofSeconds(5));

    assertThat(receivedBySecond).containsExactly(0);
    assertThat(findSender().getRetainedBytes()).isZero();
  }

  @Test
  void runsTasksAndDeliversToOtherTargetsWhileOneTargetFails() {
    isSecondFailing = true;
    isThirdFailing = true;
    fleet.post(
        FIRST,
        IntStream.range(0, MESSAGE_COUNT)
            .mapToObj(number -> "send second " + number + ";send third " + number)
            .collect(joining(";")));
    restartWithHalfFullStatePool();
    fleet.post(FIRST, "send second " + MESSAGE_COUNT + ";send third " + MESSAGE_COUNT + ";task a");
    isThirdFailing = false;
    fleet.runFor(Duration.ofSeconds(20));

    List<Integer> expected = IntStream.rangeClosed(0, MESSAGE_COUNT).boxed().toList();
    assertThat(taskResultCount).isEqualTo(1);
    assertThat(receivedByThird).isEqualTo(expected);
    assertThat(findSender().getRetainedBytes()).isLessThan(600_000);
    assertThat(findSender().getStatus().pendingMessageCount()).isEqualTo(expected.size());

    isSecondFailing = false;
    fleet.waitUntil("all messages have arrived", () -> receivedBySecond.size() >= expected.size());
    assertThat(receivedBySecond).isEqualTo(expected);
    fleet.runFor(Duration.ofSeconds(1));
    assertThat(findSender().hasUndeliveredMessages()).isFalse();
  }

  @Test
  @ExpectedFailure(message = "the messages of the healthy target")
  void deliversToAHealthyTargetWhileOthersDoNotAnswer() {
    for (SimulatedNode node : fleet.fleet.getNodes()) {
      MemoryBudget budget = node.getCore().getContext().memory().getBudget();
      budget.addBytes(MemoryPurpose.HANDLER, budget.getCapacityBytes(MemoryPurpose.HANDLER));
    }
    fleet.post(
        FIRST,
        IntStream.range(0, 64)
            .mapToObj(index -> "send waiting" + index + " 0")
            .collect(joining(";")));

    fleet.post(FIRST, "send second 0");
    fleet.runFor(Duration.ofSeconds(2));

    List<Integer> earlyMessages = List.copyOf(receivedBySecond);
    long pendingCount = findSender().getStatus().pendingMessageCount();
    fleet.runFor(Duration.ofSeconds(90));
    assertThat(receivedBySecond).as(KNOWN_BOUND).containsExactly(0);
    assertThat(earlyMessages).as("the messages of the healthy target").containsExactly(0);
    assertThat(pendingCount).isEqualTo(64);
  }

  @Test
  void deliversSoonAfterALongBucketOutage() {
    fleet.post(FIRST, "put a 1");
    setOutage(Outage.ERROR);
    assertThat(fleet.post(FIRST, "send second 0").status()).isEqualTo(200);
    fleet.runFor(Duration.ofSeconds(220));
    assertThat(receivedBySecond).isEmpty();

    setOutage(Outage.NONE);
    fleet.runFor(Duration.ofSeconds(30));
    List<Integer> receivedEarly = List.copyOf(receivedBySecond);
    fleet.runFor(Duration.ofSeconds(256));

    assertThat(receivedBySecond).containsExactly(0);
    assertThat(receivedEarly).as("the messages after the outage").containsExactly(0);
  }

  private void setOutage(Outage outage) {
    fleet.fleet.getNodes().forEach(node -> node.getBucketFaults().outage = outage);
  }

  @Test
  void boundsTheMemoryOfPendingTasksAfterALoad() {
    fleet.post(FIRST, "task failing;".repeat(MESSAGE_COUNT) + "get");
    restartWithHalfFullStatePool();
    fleet.get(FIRST, "get");

    assertThat(findSender().getRetainedBytes())
        .as("the memory of decoded tasks")
        .isLessThan(600_000);
  }

  @Test
  void givesEachDeferredTaskItsAttemptsAndOneResult() {
    isTaskFailing = true;
    fleet.post(
        FIRST, ("task " + "x".repeat(1000) + ";send third 0;").repeat(600) + "task failing;task b");
    restartWithHalfFullStatePool();
    fleet.get(FIRST, "get");
    fleet.runFor(Duration.ofSeconds(20));
    assertThat(findSender().getRetainedBytes()).isLessThan(600_000);
    assertThat(findSender().getStatus().pendingTaskCount()).isEqualTo(602);
    isTaskFailing = false;

    fleet.waitUntil("only the failing task is left", () -> taskResultCount >= 601);
    fleet.waitUntil("its attempts are used up", () -> taskResultCount >= 602);
    fleet.runFor(Duration.ofSeconds(1));

    assertThat(taskResultCount).isEqualTo(602);
    assertThat(failingAttempts).endsWith(1, 2, 3, 4, 5, 6, 7, 8, 9, 10);
    assertThat(findSender().getStatus().pendingTaskCount()).isZero();
    assertThat(findSender().getRetainedBytes()).isZero();
  }

  private void restartWithHalfFullStatePool() {
    fleet.fleet.getNodes().forEach(SimulatedNode::kill);
    fleet.fleet.setMemoryBudgetBytes(256 << 20);
    fleet.fleet.getNodes().forEach(SimulatedNode::start);
    fleet.waitUntil("a node has started", () -> !fleet.fleet.getReadyNodes().isEmpty());
    for (SimulatedNode node : fleet.fleet.getNodes()) {
      node.getCore().getContext().memory().getBudget().addBytes(MemoryPurpose.STATE, 90 << 20);
    }
  }

  private Actor findSender() {
    fleet.waitUntil("the owner is ready", () -> fleet.findResidentOwner(FIRST).isPresent());
    return fleet.findOwner(FIRST).getCore().getShard(FIRST).getObjectHost().findResident(FIRST);
  }

  private byte[] runTask(Task task) throws IOException {
    if (task.name().equals("failing")) {
      failingAttempts.add(task.attempt());
    }
    if (isTaskFailing || task.name().equals("failing")) {
      throw new IOException("the connection was reset");
    }
    return new byte[0];
  }
}
