package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.workload.HttpClient;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.simulation.workload.SocketClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Claims, releases and deduplication: R12, R14 and R16. */
class ObjectScenarioTest {
  private static final long SEED = 1;
  private static final ObjectId OBJECT_ID = Ledger.getObjectId(0);

  private final SimulatedCluster cluster = SimulatedCluster.startNodes(3, SEED);

  @Test
  void idleObjectIsReleasedAndContinuesInANewEpoch() {
    Position first = cluster.writeAndWaitForAck(OBJECT_ID).position();

    cluster.waitUntil("the object is released", () -> cluster.getEventCount("object_released") > 0);

    Position second = cluster.writeAndWaitForAck(OBJECT_ID).position();
    assertThat(second.epoch()).isGreaterThan(first.epoch());
    assertThat(second.sequence()).isEqualTo(2);
  }

  @Test
  void resendAfterFailoverIsAppliedOnce() {
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    SocketClient socket = cluster.connectSocket(OBJECT_ID);
    long epoch = cluster.writeAndWaitForAck(socket).position().epoch();
    var writes = new ArrayList<Observation>();
    long appendedEnd = owner.getLogStatus().appendedEnd();
    socket.write(Command.Kind.WRITE, 0, 0, writes::add);
    cluster.waitUntil("it is committed", () -> owner.getLogStatus().committedEnd() > appendedEnd);
    owner.suspend(true);
    cluster.runFor(Duration.ofMillis(50));
    assertThat(writes).as("confirmations before the resend").isEmpty();
    socket.getClient().setNodeFilter(node -> !node.equals(owner));
    socket.getClient().breakSocket(0);
    cluster.waitUntil("the resend is confirmed", () -> !writes.isEmpty());

    assertThat(writes.getFirst().position()).isEqualTo(new Position(epoch, 2));
  }

  @Test
  void repeatedIdempotentRequestGetsTheFirstAnswer() {
    HttpClient client = cluster.createHttpClient(OBJECT_ID);

    Observation third =
        cluster.waitForAnswer(
            onAnswer -> client.writeIdempotently(Command.Kind.WRITE, 0, 2, onAnswer));

    assertThat(third.position()).isEqualTo(new Position(cluster.readEpoch(OBJECT_ID), 1));
  }

  @Test
  void repeatedDeletionIsAppliedOnce() {
    HttpClient client = cluster.createHttpClient(OBJECT_ID);
    client.writeIdempotently(Command.Kind.DELETE, 0, 5, _ -> {});
    cluster.waitUntil("the repeats are answered", () -> !client.isBusy());

    assertThat(cluster.waitForAnswer(client::read).execution().getGeneration()).isEqualTo(1);
  }

  @Test
  void anotherRequestUnderAUsedKeyIsRefused() {
    HttpClient client = cluster.createHttpClient(OBJECT_ID);
    client.writeTwiceUnderOneKey();
    cluster.waitUntil("both writes are answered", () -> !client.isBusy());

    assertThat(cluster.waitForAnswer(client::read).position())
        .isEqualTo(new Position(cluster.readEpoch(OBJECT_ID), 1));
  }

  @Test
  void socketLeavesADroppedObjectWhoseOutputNeverPassesTheGate() {
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    SocketClient socket = cluster.connectSocket(OBJECT_ID);
    socket.getClient().setNodeFilter(owner::equals);
    cluster.writeAndWaitForAck(socket);
    cluster.isolateNodes(owner);
    owner.getBucketFaults().unavailablePrefix = Lease.getKey(owner.getLogStatus().incarnation());
    socket.query();
    cluster.waitUntil(
        "the isolated owner drops the object",
        () -> owner.getShardStatus().objects().residentCount() == 0);

    cluster.healNetwork();
    cluster.endBucketOutage();

    cluster.waitUntil("the query is answered", () -> socket.getPendingCallCount() == 0);
    assertThat(cluster.getEventCount("incarnation_resigned")).isEqualTo(1);
  }

  @Test
  void fullLogIsTrimmedAlthoughAnIdleObjectWroteJustBelowTheCheckpointTarget() {
    var small =
        SimulatedCluster.startNodes(
            2,
            SEED,
            SimulationConfigs.createDefaultConfig(Duration.ofMinutes(10), 16 << 10, 64 << 10));
    SimulatedNode owner = small.activateObject(OBJECT_ID);
    ObjectId idleId =
        IntStream.iterate(1, index -> index + 1)
            .mapToObj(Ledger::getObjectId)
            .filter(id -> small.activateObject(id).equals(owner))
            .findFirst()
            .orElseThrow();
    SocketClient socket = small.connectSocket(OBJECT_ID);
    small.writeAndWaitForAck(socket);
    small.runFor(Duration.ofMillis(100));
    owner.getBucketFaults().unavailablePrefix = "logs/";
    // One segment holds most of the log, and ends with the idle object's write.
    small.waitForAnswer(onAnswer -> socket.write(Command.Kind.WRITE, 0, 58 << 10, onAnswer));
    small.writeAndWaitForAck(idleId);
    small.runFor(Duration.ofSeconds(2));
    for (int count = 0; count < 100; count++) {
      socket.write(Command.Kind.WRITE, 0, 0, _ -> {});
      small.runFor(Duration.ofMillis(10));
    }
    assertThat(socket.getPendingCallCount()).as("writes that wait for the log").isPositive();

    small.endBucketOutage();
    small.runFor(Duration.ofSeconds(15));

    assertThat(socket.getPendingCallCount()).isZero();
  }

  @Test
  void rollingRestartThatDiscardsEveryDiskLosesNothing() {
    SocketClient socket = cluster.connectSocket(OBJECT_ID);
    for (SimulatedNode node : cluster.getNodes()) {
      cluster.writeAndWaitForAck(socket);
      node.shutDown(() -> node.setDirectory(cluster.getFleet().createDataDirectory()));
      cluster.waitUntil(node + " has left", () -> !node.isRunning());
      node.start();
      cluster.waitUntil(node + " is ready", node::isReady);
    }

    assertThat(cluster.writeAndWaitForAck(socket).position().sequence()).isEqualTo(4);
    socket.close();
    cluster.checkFinalState();
  }
}
