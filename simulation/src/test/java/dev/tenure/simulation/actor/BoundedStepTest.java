package dev.tenure.simulation.actor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No background job visits all objects or sockets of a shard in one step of its loop. */
class BoundedStepTest {
  /** On the owner, which has two shards. */
  private static final int OBJECT_COUNT = Integer.getInteger("tenure.simulation.objects", 2400);

  /** Less than one call for each object of a shard. */
  private static final int MAX_STEP_CALL_COUNT = 1000;

  private final ObjectFleet objects =
      new ObjectFleet(
          1,
          ActivationConfig.create(Duration.ofDays(1), null, 20_000L * OBJECT_COUNT, 1 << 30),
          ActorConfig.createDefault(),
          ObjectDefinition.of("test", ScriptedObject::new));
  private final SimulatedNode owner = objects.fleet.getNodes().getFirst();
  private final SimulatedNode gateway = objects.fleet.getNodes().getLast();
  private final List<TestSocket> sockets = new ArrayList<>();

  @Test
  void maintenanceAndEviction() {
    openObjects();

    writeToAll("put image " + "x".repeat(16_000));
    objects.runFor(Duration.ofSeconds(3));

    assertThat(objects.getEventCount("object_hibernated")).isGreaterThan(OBJECT_COUNT / 10);
    checkSteps();
  }

  @Test
  void drain() {
    openObjects();

    owner.shutDown(() -> {});
    objects.waitUntil(
        "the objects have left", () -> owner.getShardStatus().objects().residentCount() == 0);

    checkSteps();
  }

  @Test
  void crashAndRecovery() {
    openObjects();

    owner.kill();
    objects.runFor(Duration.ofSeconds(10));

    assertThat(objects.getEventCount("log_drained")).isPositive();
    writeToAll("put a 2");
    checkSteps();
  }

  @Test
  void endOfAnIncarnation() {
    openObjects();

    Runnable resume = owner.suspend(true);
    objects.runFor(Duration.ofSeconds(5));
    resume.run();
    objects.waitUntil("the owner is fenced", () -> objects.getEventCount("incarnation_fenced") > 0);
    objects.runFor(Duration.ofSeconds(20));

    writeToAll("put a 2");
    checkSteps();
  }

  /** Activates the objects at the owner's sockets, and then replaces those with the gateway's. */
  private void openObjects() {
    var firstSockets = new ArrayList<TestSocket>();
    runForEachObject(index -> firstSockets.add(connect(owner, index)));
    runForEachObject(index -> sockets.add(connect(gateway, index)));
    runForEachObject(index -> firstSockets.get(index).disconnect());
    writeToAll("put a 1");
    assertThat(owner.getShardStatus().objects().residentCount()).isEqualTo(OBJECT_COUNT);
  }

  private TestSocket connect(SimulatedNode node, int index) {
    var hello = new ClientFrame.Hello("on-" + node, "", Position.START, 0, 0, List.of());
    return new TestSocket(objects, node, new ObjectId("test", "board-" + index), hello);
  }

  private void writeToAll(String command) {
    var numbers = new ArrayList<Long>();
    runForEachObject(index -> numbers.add(sockets.get(index).startSend(command)));
    for (int index = 0; index < OBJECT_COUNT; index++) {
      assertThat(sockets.get(index).waitForAnswer(numbers.get(index)))
          .isInstanceOf(ServerFrame.Confirm.class);
    }
  }

  private void runForEachObject(IntConsumer action) {
    for (int index = 0; index < OBJECT_COUNT; index++) {
      action.accept(index);
      objects.runFor(Duration.ofSeconds(1).dividedBy(OBJECT_COUNT));
    }
  }

  private void checkSteps() {
    List<SimulatedProcess> loops =
        objects.fleet.getRunningNodes().stream()
            .map(SimulatedNode::getLoop)
            .flatMap(log -> Stream.concat(Stream.of(log), log.getShardLoops().stream()))
            .toList();
    for (SimulatedProcess loop : loops) {
      assertThat(loop.getMaxStepCallCount())
          .as("calls in one step of %s", loop)
          .isLessThan(MAX_STEP_CALL_COUNT);
    }
  }
}
