package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.workload.Ledger;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The running nodes stand for an older release, because their member keys state no versions. */
class UpgradeScenarioTest {
  private static final ObjectId OBJECT_ID = Ledger.getObjectId(0);
  private static final String CLUSTER_KEY = "cluster.json";

  private final SimulatedCluster cluster = SimulatedCluster.startNodes(3, 1);
  private final BucketStore bucket = cluster.getFleet().getBucket();
  private final List<SimulatedNode> oldNodes = List.copyOf(cluster.getNodes());

  @BeforeEach
  void removeMemberVersions() {
    bucket
        .listKeys("members/")
        .forEach(key -> bucket.put(key, bucket.getEtag(key), new byte[] {'\n'}));
  }

  private void setFormatVersion(int version) {
    byte[] body = Json.encode(ClusterIdentity.decode(bucket.getBody(CLUSTER_KEY)), version);
    bucket.put(CLUSTER_KEY, bucket.getEtag(CLUSTER_KEY), body);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void newNodeWritesNothingWhileOldNodesRunEvenAfterABucketOutage(int formatVersion) {
    setFormatVersion(formatVersion);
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
    assertThat(bucket.listKeys("leases/")).isEqualTo(leaseKeys);
    assertThat(Json.findFormatVersion(bucket.getBody(CLUSTER_KEY))).hasValue(formatVersion);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void killedClusterUpgradesWithTheWritesInItsJournals(int formatVersion) {
    setFormatVersion(formatVersion);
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
    assertThat(Json.hasOlderVersion(bucket.getBody(CLUSTER_KEY))).isFalse();
  }

  @Test
  void newNodeWaitsOnlyOnceForTheLeasesOfKilledNodes() {
    setFormatVersion(1);
    oldNodes.forEach(SimulatedNode::kill);
    cluster.getFleet().addNode("zone-0");
    cluster.waitUntil(
        "the format is raised", () -> !Json.hasOlderVersion(bucket.getBody(CLUSTER_KEY)));

    cluster.runFor(Duration.ofSeconds(3));

    assertThat(bucket.listKeys("leases/")).hasSize(oldNodes.size() + 1);
  }

  @Test
  void newNodeKeepsWaitingWhileTheBucketRefusesRenewals() {
    setFormatVersion(1);
    SimulatedNode newNode = cluster.getFleet().addNode("zone-0");
    cluster.runFor(Duration.ofSeconds(10));

    cluster.getNodes().forEach(node -> node.getBucketFaults().outage = BucketFaults.Outage.WRITES);
    cluster.runFor(Duration.ofMinutes(1));
    cluster.endBucketOutage();
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(newNode.isReady()).isFalse();
    assertThat(Json.findFormatVersion(bucket.getBody(CLUSTER_KEY))).hasValue(1);
  }
}
