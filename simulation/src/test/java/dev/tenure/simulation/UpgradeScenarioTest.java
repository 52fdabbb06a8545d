package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.wire.PeerProtocol;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The running nodes stand for a release that cannot run beside this one. */
class UpgradeScenarioTest {
  private static final ObjectId OBJECT_ID = Ledger.getObjectId(0);

  private final SimulatedCluster cluster = SimulatedCluster.startNodes(3, 1);
  private final BucketStore bucket = cluster.getFleet().getBucket();
  private final List<SimulatedNode> oldNodes = List.copyOf(cluster.getNodes());

  enum OldRelease {
    WITHOUT_MEMBER_VERSIONS,
    WITHOUT_PERMITS
  }

  private void restartWithProtocol4() {
    oldNodes.forEach(node -> node.setPeerProtocol(PeerProtocol.V4));
    oldNodes.forEach(SimulatedNode::kill);
    oldNodes.forEach(SimulatedNode::start);
    cluster.waitUntilSettled();
    cluster.waitUntil(
        "the first logs are drained", () -> bucket.listKeys("members/").size() == oldNodes.size());
    oldNodes.forEach(node -> node.setPeerProtocol(PeerProtocol.V5));
  }

  private void imitate(OldRelease release) {
    switch (release) {
      case WITHOUT_MEMBER_VERSIONS ->
          bucket
              .listKeys("members/")
              .forEach(key -> bucket.put(key, bucket.getEtag(key), new byte[] {'\n'}));
      case WITHOUT_PERMITS -> {
        restartWithProtocol4();
        bucket.replaceKeys("permits/", Map.of());
      }
    }
  }

  @Test
  void newNodeJoinsNodesOfThePreviousRelease() {
    restartWithProtocol4();

    SimulatedNode newNode = cluster.getFleet().addNode("zone-0");
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(newNode.isReady()).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void newNodeWritesNothingWhileOldNodesRunEvenAfterABucketOutage(OldRelease release) {
    imitate(release);
    List<String> leaseKeys = bucket.listKeys("leases/");
    SimulatedNode newNode = cluster.getFleet().addNode("zone-0");
    cluster.runFor(Duration.ofMinutes(1));
    cluster.startBucketOutage();
    cluster.runFor(Duration.ofMinutes(1));
    newNode.getBucketFaults().clear();
    cluster.runFor(Duration.ofSeconds(10));
    cluster.endBucketOutage();
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(newNode.isReady()).isFalse();
    assertThat(newNode.getDirectory().getJournal().copyFiles()).isEmpty();
    assertThat(bucket.listKeys("leases/")).isSubsetOf(leaseKeys);
  }

  @ParameterizedTest
  @EnumSource
  void killedClusterUpgradesWithTheWritesInItsJournals(OldRelease release) {
    imitate(release);
    cluster.activateObject(OBJECT_ID);
    oldNodes.forEach(node -> cluster.read(OBJECT_ID, node));
    cluster.startBucketOutage();
    Observation write = cluster.writeAndWaitForAck(OBJECT_ID);
    oldNodes.forEach(SimulatedNode::kill);
    cluster.endBucketOutage();
    assertThat(cluster.isInBucket(write)).isFalse();

    oldNodes.forEach(SimulatedNode::start);
    cluster.waitUntilSettled();

    assertThat(cluster.read(OBJECT_ID).position()).isEqualTo(write.position());
  }

  @Test
  void newNodeWaitsOnlyOnceForTheLeasesOfKilledNodes() {
    imitate(OldRelease.WITHOUT_MEMBER_VERSIONS);
    oldNodes.forEach(SimulatedNode::kill);
    SimulatedNode newNode = cluster.getFleet().addNode("zone-0");

    cluster.waitUntil(
        "the gate is passed", () -> !newNode.getDirectory().getJournal().copyFiles().isEmpty());
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(bucket.listKeys("leases/")).hasSize(oldNodes.size() + 1);
  }

  @Test
  void newNodeKeepsWaitingWhileTheBucketRefusesRenewals() {
    imitate(OldRelease.WITHOUT_MEMBER_VERSIONS);
    SimulatedNode newNode = cluster.getFleet().addNode("zone-0");
    cluster.runFor(Duration.ofSeconds(10));

    cluster.getNodes().forEach(node -> node.getBucketFaults().outage = BucketFaults.Outage.WRITES);
    cluster.runFor(Duration.ofMinutes(1));
    cluster.endBucketOutage();
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(newNode.isReady()).isFalse();
    assertThat(newNode.getDirectory().getJournal().copyFiles()).isEmpty();
  }
}
