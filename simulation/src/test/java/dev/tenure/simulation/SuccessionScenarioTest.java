package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Succession;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketCapacity;
import dev.tenure.simulation.port.FrameFaults;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.simulation.workload.SocketClient;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The choice of heirs in a slow or starting fleet, and the cost of their finishes (R22). */
class SuccessionScenarioTest {
  private SimulatedCluster cluster;
  private SimulatedNode owner;
  private IncarnationId log;

  @Test
  void nodeThatStartsLastInheritsItsOwnLog() {
    restartAllButOwner();

    cluster.runFor(Duration.ofSeconds(4));
    owner.start();
    cluster.waitUntil("the log is closed", () -> readLease().isClosed());

    assertThat(readLease().getSuccession().heirs())
        .extracting(Succession.Heir::diskId)
        .containsExactly(readLease().owner().diskId());
  }

  @Test
  void restartedNodeInheritsForClientsThatReturnLate() {
    restartAllButOwner();
    owner.start();

    cluster.runFor(Duration.ofSeconds(5));
    cluster.writeAndWaitForAck(Ledger.getObjectId(0));

    assertThat(cluster.getEventCount("object_inherited")).isOne();
  }

  @Test
  void bystandersOfARestartRarelyReadItsLeases() {
    startNodes(18);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNodes().forEach(node -> node.getTraffic().resetCounts());

    cluster.runFor(Duration.ofSeconds(7));

    assertThat(cluster.getEventCount("log_closed")).isEqualTo(18);
    assertThat(owner.getTraffic().getBucketRequestCounts().get("GET leases")).isLessThan(10);
  }

  @Test
  void inheritanceLastsWhileLookupsWaitForABusyBucket() {
    startNodes(3);
    List<SocketClient> sockets =
        IntStream.range(0, 900).mapToObj(Ledger::getObjectId).map(cluster::connectSocket).toList();
    sockets.forEach(this::waitUntilAttached);
    cluster.runFor(Duration.ofSeconds(10));
    Fleet fleet = cluster.getFleet();
    cluster.getNodes().forEach(SimulatedNode::kill);
    fleet.getBucket().setCapacity(new BucketCapacity(fleet.getWorld(), 100, 100, 1e9));
    cluster.runFor(Duration.ofSeconds(1));

    cluster.getNodes().forEach(SimulatedNode::start);
    Duration duration = cluster.measureDuration(() -> sockets.forEach(this::waitUntilAttached));

    assertThat(duration).isGreaterThan(Duration.ofSeconds(25));
    assertThat(cluster.getEventCount("object_inherited")).isGreaterThan(sockets.size() * 2L / 3);
  }

  @Test
  void othersInheritFromANodeThatDoesNotRestartWithThem() {
    restartAllButOwner();

    cluster.runFor(Duration.ofSeconds(7));

    assertThat(readLease().getSuccession().heirs())
        .extracting(Succession.Heir::diskId)
        .containsExactlyInAnyOrderElementsOf(listDisksOfOtherZones());
  }

  @Test
  void failoverAfterARestartDoesNotWaitForTheOwner() {
    restartAllButOwner();
    owner.start();
    cluster.waitUntilSettled();
    log = owner.getLogStatus().incarnation();

    owner.kill();
    cluster.runFor(Duration.ofMillis(500));

    assertThat(readLease().isClosed()).isTrue();
  }

  @Test
  void membersThatAnswerSlowlyBecomeHeirs() {
    startNodes(6);
    var faults = new FrameFaults();
    faults.delayNanos = Duration.ofMillis(40).toNanos();
    List<SimulatedNode> followers = cluster.getFollowers(owner);
    var slowFaults = new FrameFaults();
    slowFaults.delayNanos = Duration.ofMillis(100).toNanos();
    for (SimulatedNode node : cluster.getNodesExcept(owner)) {
      cluster
          .getFleet()
          .getNetwork()
          .setFrameFaults(node.getIndex(), followers.contains(node) ? faults : slowFaults);
    }

    owner.kill();
    cluster.waitUntil("the log is closed", () -> readLease().isClosed());

    assertThat(readLease().getSuccession().heirs()).hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void finishesOfManyHeirsShareAFewWrites() {
    startNodes(30);
    cluster.getNodes().forEach(node -> node.getBucketFaults().hasS3Latency = true);
    owner.kill();
    cluster.waitUntil("the log is closed", () -> readLease().isClosed());
    Lease closed = readLease();

    cluster.waitUntil("the log is drained", () -> readLease().state() == Lease.State.DRAINED);

    assertThat(closed.getSuccession().listUnfinishedHeirs()).hasSize(20);
    assertThat(readLease().counter() - closed.counter()).isLessThanOrEqualTo(4);
  }

  @Test
  void heirsFinishWithoutAnAnswerOfTheCloser() {
    startNodes(6);
    owner.kill();
    cluster.waitUntil("the log is closed", () -> readLease().isClosed());
    cluster.runFor(Duration.ofSeconds(1));

    cluster.getNodesExcept(owner).stream()
        .filter(
            node ->
                node.getCore().getContext().localPeer().processId().equals(readLease().writerId()))
        .forEach(node -> node.getBucketFaults().conflictingPrefix = Lease.getKey(log));
    cluster.runFor(Duration.ofSeconds(8));

    assertThat(readLease().getSuccession().listUnfinishedHeirs()).hasSize(1);
  }

  private List<UUID> listDisksOfOtherZones() {
    return cluster.getNodes().stream()
        .filter(node -> !node.getZone().equals(owner.getZone()))
        .map(node -> node.getCore().getContext().localPeer().diskId())
        .toList();
  }

  private void startNodes(int nodeCount) {
    cluster = SimulatedCluster.startNodes(nodeCount, 1);
    cluster.runFor(Duration.ofSeconds(10));
    owner = cluster.activateObject(Ledger.getObjectId(0));
    log = owner.getLogStatus().incarnation();
  }

  private void restartAllButOwner() {
    startNodes(6);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodesExcept(owner).forEach(SimulatedNode::start);
  }

  private void waitUntilAttached(SocketClient socket) {
    cluster.waitUntil("the socket is attached", socket.getClient().getSession()::isAttached);
  }

  private Lease readLease() {
    String key = Lease.getKey(log);
    return Lease.decode(key, cluster.getFleet().getBucket().getBody(key));
  }
}
