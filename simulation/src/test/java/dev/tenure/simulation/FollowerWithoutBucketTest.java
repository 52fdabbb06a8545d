package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fault.LastingFault;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node without the bucket cannot admit a process that has started since (R6, R10). */
class FollowerWithoutBucketTest {
  private static final ObjectId OBJECT_ID = Ledger.getObjectId(0);
  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(10);

  @ParameterizedTest
  @CsvSource({
    "BUCKET_HANGS,3",
    "BUCKET_PUTS_FAIL,3",
    "BUCKET_LISTS_FAIL,3",
    "ZONE_LOSES_BUCKET,6",
    "ZONE_LOSES_BUCKET,9"
  })
  void failsOverAfterTheOtherNodesHaveRestarted(LastingFault fault, int nodeCount) {
    var cluster = SimulatedCluster.startNodes(nodeCount, 1);
    SimulatedNode follower = cluster.getNodes().getFirst();
    List<SimulatedNode> affectedNodes = fault.listAffectedNodes(cluster.getFleet(), follower);
    fault.start(cluster.getFleet(), follower);
    cluster.runFor(Duration.ofSeconds(15));
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    for (SimulatedNode node : cluster.getNodesExcept(owner)) {
      if (!affectedNodes.contains(node)) {
        node.kill();
        node.start();
        cluster.runFor(Duration.ofSeconds(5));
      }
    }
    Observation write = cluster.writeAndWaitForAck(OBJECT_ID, owner);

    cluster.crashNodeAndWipeDisk(owner);

    assertThat(readWithinTimeout(cluster).execution()).isEqualTo(write.execution());
  }

  /** Its disk stays in the ensemble, because no other can confirm a write beside the owner's. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsWritesInAnOutageThatHasReachedItFirst(boolean hasTwoZones) {
    var cluster = SimulatedCluster.startNodes(1, 1);
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    SimulatedNode follower = cluster.getFleet().addNode(hasTwoZones ? "zone-1" : "zone-0");
    if (hasTwoZones) {
      cluster.getFleet().addNode("zone-0");
    }
    cluster.waitUntilSettled();
    LastingFault.BUCKET_HANGS.start(cluster.getFleet(), follower);
    cluster.runFor(Duration.ofSeconds(20));
    cluster.writeAndWaitForAck(OBJECT_ID, owner);

    cluster.getNodes().forEach(node -> node.getBucketFaults().outage = BucketFaults.Outage.HANG);

    assertThat(cluster.measureDuration(() -> cluster.writeAndWaitForAck(OBJECT_ID, owner)))
        .isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void votesAsTheOnlyNodeOfASecondZoneForAFollowerThatHasRestarted() {
    var cluster = SimulatedCluster.startNodes(2, 1);
    SimulatedNode follower = cluster.getNodes().getLast();
    cluster.getFleet().addNode("zone-0");
    cluster.waitUntilSettled();
    LastingFault.BUCKET_HANGS.start(cluster.getFleet(), follower);
    cluster.runFor(Duration.ofSeconds(15));
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    SimulatedNode restarted = cluster.getNodesExcept(owner, follower).getFirst();
    restarted.kill();
    restarted.start();
    cluster.runFor(Duration.ofSeconds(5));
    Observation write = cluster.writeAndWaitForAck(OBJECT_ID, owner);
    assertThat(cluster.getFollowers(owner)).contains(follower);

    cluster.crashNodeAndWipeDisk(owner);

    assertThat(readWithinTimeout(cluster).execution()).isEqualTo(write.execution());
  }

  @Test
  void followsAgainWhenItHasTheBucket() {
    var cluster = SimulatedCluster.startNodes(3, 1);
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    SimulatedNode follower = cluster.getFollowers(owner).getFirst();
    Runnable endFault = LastingFault.BUCKET_HANGS.start(cluster.getFleet(), follower);
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getFollowers(owner)).isEqualTo(cluster.getNodesExcept(owner, follower));

    endFault.run();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getFollowers(owner)).contains(follower);
  }

  @Test
  void leavesTheEnsembleAfterItsRevocationIfItDoesNotWithdraw() {
    var cluster = SimulatedCluster.startNodes(3, 1);
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    SimulatedNode follower = cluster.getFollowers(owner).getFirst();
    cluster.getFleet().failBucketProbes();

    LastingFault.BUCKET_HANGS.start(cluster.getFleet(), follower);
    cluster.runFor(Duration.ofSeconds(60));

    assertThat(cluster.getFollowers(owner)).isEqualTo(cluster.getNodesExcept(owner, follower));
  }

  @Test
  void votesAfterItsMemberKeyIsDeleted() {
    var cluster = SimulatedCluster.startNodes(1, 1);
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    for (int index = 1; index < 5; index++) {
      cluster.getFleet().addNode(owner.getZone());
    }
    cluster.runFor(Duration.ofMinutes(1));
    // Its own log can be drained without the owner's disk.
    SimulatedNode follower =
        cluster.getFollowers(owner).stream()
            .filter(node -> !cluster.getFollowers(node).contains(owner))
            .findFirst()
            .orElseThrow();
    Observation write = cluster.writeAndWaitForAck(OBJECT_ID, owner);
    cluster.crashNodeAndWipeDisk(owner);
    cluster.isolateNodes(follower);
    LastingFault.BUCKET_HANGS.start(cluster.getFleet(), follower);
    cluster.runFor(Duration.ofMinutes(2));

    cluster.healNetwork();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(readWithinTimeout(cluster).execution()).isEqualTo(write.execution());
  }

  @Test
  void declaresNoLossWhileItCanAdmitNoRecoverer() {
    var cluster = SimulatedCluster.startNodes(3, 1);
    Observation write = endAllProcessesThatItKnows(cluster);

    cluster.runFor(cluster.getFleet().getConfig().cluster().recoveryGrace().multipliedBy(2));
    cluster.getNodes().forEach(node -> node.getBucketFaults().clear());

    assertThat(cluster.read(OBJECT_ID).execution()).isEqualTo(write.execution());
    assertThat(cluster.getEventCount("loss_declared")).isZero();
  }

  @Test
  @ExpectedFailure(message = "the read is answered")
  void votesAfterAllProcessesThatItKnowsHaveEnded() {
    var cluster = SimulatedCluster.startNodes(3, 1);
    Observation write = endAllProcessesThatItKnows(cluster);

    cluster.runFor(Duration.ofMinutes(1));

    assertThat(readWithinTimeout(cluster).execution()).isEqualTo(write.execution());
  }

  /** Returns a write that only the disk of the follower without the bucket holds. */
  private static Observation endAllProcessesThatItKnows(SimulatedCluster cluster) {
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    List<SimulatedNode> followers = cluster.getFollowers(owner);
    followers.getLast().kill();
    LastingFault.BUCKET_HANGS.start(cluster.getFleet(), followers.getFirst());
    Observation write = cluster.writeAndWaitForAck(OBJECT_ID, owner);
    cluster.crashNodeAndWipeDisk(owner);
    followers.getLast().start();
    return write;
  }

  private static Observation readWithinTimeout(SimulatedCluster cluster) {
    var answers = new ArrayList<Observation>();
    cluster.createHttpClient(OBJECT_ID).read(answers::add);
    cluster.getFleet().runUntil("the read is answered", () -> !answers.isEmpty(), FAILOVER_TIMEOUT);
    return answers.getFirst();
  }
}
