package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.simulation.workload.SocketClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The work that a restart of all nodes causes for each object and each member. */
class MassRestartScenarioTest {
  private static final int OBJECT_COUNT = 1500;

  @Test
  void asksNoPeerForAnObjectThatOnlyWaitsInTheActivationQueue() {
    var cluster = SimulatedCluster.startNodes(3, 1);
    List<SocketClient> sockets =
        IntStream.range(0, OBJECT_COUNT)
            .mapToObj(Ledger::getObjectId)
            .map(cluster::connectSocket)
            .toList();
    waitUntilAttached(cluster, sockets);

    cluster.getNodes().forEach(SimulatedNode::kill);
    for (SimulatedNode node : cluster.getNodes()) {
      node.getBucketFaults().hasS3Latency = true;
      node.getTraffic().resetCounts();
      node.start();
    }
    cluster.waitUntilSettled();
    waitUntilAttached(cluster, sockets);

    assertThat(cluster.getEventCount("owner_hint_requested")).isLessThan(OBJECT_COUNT / 40);
  }

  @Test
  void readsNoKeyForEachMemberAtTheStart() {
    var cluster = SimulatedCluster.startNodes(12, 1);
    SimulatedNode added = cluster.getFleet().addNode("zone-0");

    cluster.waitUntil("the node is ready", added::isReady);

    assertThat(added.getTraffic().getBucketRequestCounts().get("GET members")).isLessThan(4);
  }

  @Test
  void startsFewRecoveriesOfALogThatWaitsForItsDisks() {
    ObjectId objectId = Ledger.getObjectId(0);
    SimulatedCluster cluster = startFleetWithIndependentFollowers(objectId);
    List<SimulatedNode> stopped = listEnsemble(cluster, cluster.activateObject(objectId));
    for (SimulatedNode node : cluster.getNodes()) {
      cluster.connectSocket(objectId).getClient().setNodeFilter(node::equals);
    }
    cluster.runFor(Duration.ofSeconds(1));

    stopped.forEach(SimulatedNode::kill);
    cluster.waitUntil("the leases are revoked", () -> cluster.getEventCount("lease_revoked") == 3);
    cluster.runFor(Duration.ofSeconds(8));

    assertThat(cluster.getEventCount("log_closed")).isEqualTo(2);
    assertThat(cluster.getEventCount("recovery_started")).isBetween(3L, 16L);
  }

  /** Returns a fleet in which only one log loses its quorum with the owner's whole ensemble. */
  private static SimulatedCluster startFleetWithIndependentFollowers(ObjectId objectId) {
    for (int seed = 1; seed <= 100; seed++) {
      var cluster = SimulatedCluster.startNodes(24, seed);
      SimulatedNode owner = cluster.activateObject(objectId);
      List<SimulatedNode> ensemble = listEnsemble(cluster, owner);
      if (cluster.getFollowers(owner).stream()
          .allMatch(follower -> Collections.disjoint(cluster.getFollowers(follower), ensemble))) {
        return cluster;
      }
    }
    throw new AssertionError("in 100 seeds, the owner's followers always share their disks");
  }

  private static List<SimulatedNode> listEnsemble(SimulatedCluster cluster, SimulatedNode owner) {
    var ensemble = new ArrayList<>(cluster.getFollowers(owner));
    ensemble.add(owner);
    return ensemble;
  }

  private static void waitUntilAttached(SimulatedCluster cluster, List<SocketClient> sockets) {
    for (SocketClient socket : sockets) {
      cluster.waitUntil("the socket is attached", socket.getClient().getSession()::isAttached);
    }
  }
}
