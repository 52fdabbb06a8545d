package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.membership.MemberKeys;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.workload.Ledger;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Bucket faults of a node between the creation of its lease and the start of its service. */
class JoinScenarioTest {
  private final SimulatedCluster cluster = SimulatedCluster.startNodes(3, 1);
  private final BucketStore bucket = cluster.getFleet().getBucket();
  private final SimulatedNode node = cluster.getFleet().addNode("zone-0");

  @Test
  void nodeStaysInItsOwnViewIfAnEndedIncarnationJoinsAfterItsSuccessor() {
    node.getBucketFaults().conflictingPrefix = MemberKeys.PREFIX;
    cluster.waitUntil("the lease is stored", () -> findLease().isPresent());
    String key = MemberKeys.getKey(findLease().orElseThrow().getMember());
    node.getBucketFaults().conflictingPrefix = null;
    node.getBucketFaults().unavailablePrefix = key;
    // The write is applied, and the node gets no response.
    bucket.put(key, null, bucket.getBody(bucket.listKeys(MemberKeys.PREFIX).getFirst()));
    Runnable resume = node.suspend(true);
    cluster.waitUntil("the lease is revoked", () -> cluster.getEventCount("lease_revoked") > 0);
    resume.run();
    cluster.waitUntil("the next incarnation serves", node::isReady);

    node.getBucketFaults().clear();
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(node.getCore().getClusterStatus().memberCount()).isEqualTo(4);
  }

  @Test
  void memberThatNeverStartsToServeBlocksNoActivation() {
    cluster.waitUntil("the lease is stored", () -> findLease().isPresent());
    node.getBucketFaults().unavailablePrefix = ClusterIdentity.KEY;
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(bucket.listKeys(MemberKeys.PREFIX)).hasSize(4);

    for (int index = 0; index < 20; index++) {
      ObjectId objectId = Ledger.getObjectId(index);
      assertThat(cluster.measureDuration(() -> cluster.read(objectId)))
          .isLessThan(Duration.ofSeconds(3));
    }
    assertThat(node.isReady()).isFalse();
  }

  private Optional<Lease> findLease() {
    return cluster.getChecker().getBudget().getLeases().stream()
        .filter(lease -> lease.owner().name().equals(node.toString()))
        .findFirst();
  }
}
