package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.CoreConfig;
import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.workload.Ledger;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The lease duration bounds an outage (R3) and delays a loss (R10), but no revocation (R5). */
class LeaseDurationScenarioTest {
  private static final ObjectId OBJECT_ID = Ledger.getObjectId(0);
  private static final Duration DEFAULT_LEASE =
      Duration.ofSeconds(ClusterConfig.NODE_LEASE_SECONDS);

  @ParameterizedTest
  @CsvSource({"ERROR, 5", "HANG, 5", "WRITES, 5", "HANG, 75"})
  void leaseOutlastsAnOutageThatStartsJustBeforeARenewal(BucketFaults.Outage outage, int minutes) {
    Duration lease = DEFAULT_LEASE.plusMinutes(minutes - 5);
    SimulatedCluster cluster = startNodes(1, lease);
    SimulatedNode node = cluster.getNodes().getFirst();
    assertThat(Duration.ofNanos(node.getCore().getContext().config().getRenewalIntervalNanos()))
        .hasSeconds(3);
    while (node.getLogStatus().leaseRemainingMillis() > lease.toMillis() - 2950) {
      cluster.runFor(Duration.ofMillis(10));
    }

    node.getBucketFaults().outage = outage;
    cluster.runFor(Duration.ofMinutes(minutes));
    cluster.endBucketOutage();

    for (int step = 0; step < 400; step++) {
      assertThat(node.getLogStatus().paused()).isFalse();
      cluster.runFor(Duration.ofMillis(50));
    }
  }

  @Test
  void objectServesThroughEveryNodeUntilTheLeaseExpires() {
    SimulatedCluster cluster = startNodes(4, DEFAULT_LEASE);
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    long epoch = cluster.readEpoch(OBJECT_ID);
    cluster.getNodes().forEach(node -> cluster.read(OBJECT_ID, node));

    cluster.startBucketOutage();
    Duration duration =
        cluster.measureDuration(
            () -> {
              for (int step = 0; step < 10; step++) {
                cluster.runFor(Duration.ofSeconds(30));
                cluster.getNodes().forEach(node -> cluster.writeAndWaitForAck(OBJECT_ID, node));
              }
            });
    assertThat(duration).isLessThan(Duration.ofSeconds(303));
    cluster.runFor(DEFAULT_LEASE.minus(duration));
    assertThat(owner.getLogStatus().paused()).isTrue();

    cluster.endBucketOutage();
    cluster.writeAndWaitForAck(OBJECT_ID);
    assertThat(cluster.readEpoch(OBJECT_ID)).isEqualTo(epoch);
    assertThat(cluster.getEventCount("lease_revoked")).isZero();
    cluster.checkFinalState();
  }

  @Test
  void longLeaseThatIsNotRenewedIsRevokedBeforeItExpires() {
    SimulatedCluster cluster = startNodes(4, Duration.ofMinutes(76));
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    cluster.writeAndWaitForAck(OBJECT_ID);

    cluster.getFleet().failBucketProbes();
    owner.getBucketFaults().outage = BucketFaults.Outage.ERROR;
    Duration duration =
        cluster.measureDuration(
            () -> cluster.waitUntil("a revocation", () -> cluster.getEventCount("log_closed") > 0));

    assertThat(duration).isCloseTo(ClusterConfig.MAX_REVOCATION_TIMEOUT, Duration.ofSeconds(5));
    cluster.endBucketOutage();
    cluster.writeAndWaitForAck(OBJECT_ID);
    cluster.checkFinalState();
  }

  @Test
  void lossWaitsForTheExpiryAndNotOnlyForTheRevocation() {
    SimulatedCluster cluster = startNodes(4, DEFAULT_LEASE, Duration.ofSeconds(1));
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    cluster.writeAndWaitForAck(OBJECT_ID);

    List.of(cluster.getFollowers(owner).getFirst(), owner).forEach(cluster::crashNodeAndWipeDisk);
    Duration duration =
        cluster.measureDuration(
            () -> cluster.waitUntil("a loss", () -> cluster.getEventCount("loss_declared") > 0));

    assertThat(duration).isBetween(Duration.ofSeconds(384), Duration.ofSeconds(400));
  }

  private static SimulatedCluster startNodes(int nodeCount, Duration lease) {
    return startNodes(nodeCount, lease, Duration.ofMinutes(10));
  }

  private static SimulatedCluster startNodes(int nodeCount, Duration lease, Duration grace) {
    CoreConfig defaults = SimulationConfigs.createDefaultConfig();
    return SimulatedCluster.startNodes(
        nodeCount,
        1,
        new CoreConfig(
            ClusterConfig.create("", lease, grace, 1L << 30),
            defaults.activation(),
            defaults.actor(),
            defaults.routing()));
  }
}
