package dev.tenure.simulation.actor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One disk returns to objects that were only read, and one more fault meets its salvage. */
class SingleLateDiskTest {
  private static final List<ObjectId> OBJECT_IDS =
      IntStream.range(0, 6).mapToObj(index -> new ObjectId("test", "o" + index)).toList();

  private enum Fault {
    NONE,
    KILL,
    POWER_LOSS,
    DRAIN,
    PAUSE,
    BLOCKED_LINK,
    BLOCKED_LINK_AND_KILL,
    BUCKET_ERRORS
  }

  private ObjectFleet objects;
  private RandomGenerator random;
  private int clientCount;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("tenure.simulation.seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void salvagesWithinThirtySeconds(long seed) {
    objects =
        new ObjectFleet(
            seed, ActorConfig.createDefault(), ObjectDefinition.of("test", ScriptedObject::new));
    random = objects.world.getRandom();
    int writeCount = random.nextBoolean() ? 3 : 100;
    String expected = "a=" + "x".repeat(writeCount);
    DataDirectory disk = loseWrites(writeCount);
    readObjects(expected);
    // Around the idle timeout, salvage meets the releases.
    objects.runFor(Duration.ofMillis(random.nextInt(3) * 29_500L + random.nextInt(2000)));

    SimulatedNode other = objects.world.drawElement(objects.fleet.getNodes());
    SimulatedNode late = objects.fleet.addNode("zone-0");
    late.kill();
    late.setDirectory(disk);
    late.start();
    Fault fault = Fault.values()[(int) (seed % Fault.values().length)];
    injectFault(fault, late, other);
    long deadlineNanos = objects.world.getNowNanos() + Duration.ofSeconds(30).toNanos();
    while (objects.world.getNowNanos() < deadlineNanos) {
      if (seed / Fault.values().length % 2 == 0) {
        OBJECT_IDS.forEach(id -> objects.submit(id, "GET", "get", null, null));
      }
      objects.runFor(Duration.ofMillis(250));
    }

    assertThat(OBJECT_IDS)
        .as("seed %d with %s", seed, fault)
        .allSatisfy(id -> assertThat(objects.get(id, "get").body()).isEqualTo(expected));
  }

  /** Salvage is such a command, and is repeated only when it has ended. */
  @Test
  void commandEndsWithTheLeaseOfAnOwnerThatFailsSilently() {
    objects = ObjectFleet.start(ScriptedObject::new);
    SimulatedNode sender = objects.fleet.getNodes().getFirst();
    ObjectId id =
        OBJECT_IDS.stream()
            .filter(each -> !objects.findOwner(each).equals(sender))
            .findFirst()
            .orElseThrow();
    SimulatedNode owner = objects.findOwner(id);
    owner.getBucketFaults().unavailablePrefix = HistoryKeys.HEAD_PREFIX;
    objects.world.schedule(Duration.ofSeconds(1).toNanos(), owner::losePower);
    long startNanos = objects.world.getNowNanos();

    ObjectCommand.Result result = objects.executeCommand(id, new ObjectCommand.Delete());

    assertThat(result)
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed -> assertThat(failed.error().hasCode(ErrorCode.OUTCOME_UNKNOWN)).isTrue());
    assertThat(Duration.ofNanos(objects.world.getNowNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
  }

  /** Returns one of the three disks that hold the lost writes, once the losses are declared. */
  private DataDirectory loseWrites(int writeCount) {
    OBJECT_IDS.forEach(
        id -> objects.request(id, "POST", random.nextBoolean() ? "put a " : "get", null, null));
    objects.runFor(Duration.ofSeconds(3));
    objects.setUnavailablePrefix("");
    objects.runFor(Duration.ofSeconds(1));
    for (int count = 0; count < writeCount; count++) {
      OBJECT_IDS.forEach(id -> objects.post(id, "append a x"));
    }
    objects.runFor(Duration.ofMillis(500));
    List<SimulatedNode> nodes = objects.fleet.getNodes();
    DataDirectory disk = objects.world.drawElement(nodes).getDirectory();
    for (SimulatedNode node : nodes) {
      node.kill();
      node.setDirectory(objects.fleet.createDataDirectory());
      node.getBucketFaults().hasS3Latency = true;
    }
    objects.setUnavailablePrefix(null);
    nodes.forEach(SimulatedNode::start);
    objects.waitUntil("the losses are declared", () -> objects.getEventCount("log_closed") >= 3);
    return disk;
  }

  /** Reads each object over HTTP, through a socket that stays or leaves, or not at all. */
  private void readObjects(String expected) {
    for (ObjectId id : OBJECT_IDS) {
      int kind = random.nextInt(4);
      if (kind > 0) {
        assertThat(objects.get(id, "get").body()).isNotEqualTo(expected);
      }
      if (kind > 1) {
        TestSocket socket = objects.connect(id, "reader" + clientCount++);
        socket.send("subscribe a");
        if (kind > 2) {
          socket.disconnect();
        }
      }
    }
  }

  private void injectFault(Fault fault, SimulatedNode late, SimulatedNode other) {
    if (fault == Fault.BLOCKED_LINK || fault == Fault.BLOCKED_LINK_AND_KILL) {
      List<Integer> machines = List.of(late.getIndex(), other.getIndex());
      objects.fleet.getNetwork().blockLinks(machines, machines);
    }
    objects.waitUntil("the salvage has begun", () -> objects.getEventCount("salvage_uploaded") > 0);
    objects.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 100 : 800)));
    switch (fault) {
      case NONE, BLOCKED_LINK -> {}
      case KILL, BLOCKED_LINK_AND_KILL -> other.kill();
      case POWER_LOSS -> other.losePower();
      case DRAIN -> other.shutDown(() -> {});
      case PAUSE -> {
        Runnable resume = other.suspend(true);
        objects.runFor(Duration.ofMillis(random.nextInt(3000)));
        resume.run();
      }
      case BUCKET_ERRORS ->
          objects
              .fleet
              .getNodes()
              .forEach(node -> node.getBucketFaults().appliedThenFailedRate = 0.2);
    }
  }
}
