package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.fault.CpuThrottle;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.BucketUsage;
import dev.tenure.simulation.workload.Ledger;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A bucket that is slow for all nodes, or a fault of one node, must not make others fail. */
class OverloadScenarioTest {
  /** 10 by default, and 100 in CI. */
  private static final int SEED_COUNT = Math.clamp(RandomSeedsTest.SEED_COUNT / 20, 10, 100);

  @Test
  void activatesObjectsWhileEachBucketRequestTakesOverASecond() {
    runWithEachSeed(
        seed -> {
          var cluster = SimulatedCluster.startNodes(3, seed);
          cluster
              .getNodes()
              .forEach(
                  node ->
                      node.getBucketFaults().addedOneWayNanos = Duration.ofMillis(600).toNanos());

          assertThatNoActivationIsRefused(cluster);
        });
  }

  @Test
  void activatesObjectsWhileAllNodesLackTheCpu() {
    runWithEachSeed(
        seed -> {
          var cluster = SimulatedCluster.startNodes(3, seed);
          for (SimulatedNode node : cluster.getNodes()) {
            node.getBucketFaults().hasS3Latency = true;
            new CpuThrottle(cluster.getFleet().getWorld(), node, 100, false).start();
          }

          assertThatNoActivationIsRefused(cluster);
        });
  }

  @Test
  void probesAtMostOnceASecondForANodeWhoseRequestsTimeOut() {
    runWithEachSeed(
        seed -> {
          var cluster = SimulatedCluster.startNodes(5, seed);
          var writers = new Writers(cluster);
          SimulatedNode slowNode = cluster.getNodes().getFirst();
          cluster.getNodes().forEach(node -> node.getTraffic().resetCounts());

          slowNode.getBucketFaults().outage = BucketFaults.Outage.HANG;
          writers.writeFor(Duration.ofSeconds(5));

          assertThat(countRequests(cluster.getNodesExcept(slowNode), "PUT probe"))
              .as("the uploads of probes by 4 healthy nodes in 5 s")
              .isLessThanOrEqualTo(4 * 5);
        });
  }

  @Test
  void uploadsNoCheckpointsWhileTheLeaseCannotBeRenewed() {
    runWithEachSeed(
        seed -> {
          var cluster = SimulatedCluster.startNodes(3, seed);
          var objectId = Ledger.getObjectId(0);
          var socket = cluster.connectSocket(objectId);
          cluster.writeAndWaitForAck(socket);
          cluster.startBucketOutage();
          cluster.runFor(Duration.ofSeconds(5));
          cluster.getNodes().forEach(node -> node.getTraffic().resetCounts());

          for (int count = 0; count < 20; count++) {
            cluster.waitForAnswer(
                onAnswer -> socket.write(Command.Kind.WRITE, 0, 500_000, onAnswer));
          }
          cluster.runFor(Duration.ofSeconds(10));

          assertThat(countRequests(cluster.getNodes(), "PUT history"))
              .as("the uploads of checkpoints in a known outage")
              .isZero();
        });
  }

  @Test
  void eachPeerProbesWithOneLargeBodyForANodeWhoseLargeUploadsFail() {
    var cluster = SimulatedCluster.startNodes(5, 1);
    SimulatedNode node = cluster.getNodes().getFirst();
    BucketUsage usage = cluster.getFleet().getBucket().getUsage();
    var objectId = Ledger.getObjectId(0);
    var writer =
        new ConditionalWriter(node.getCore().getShard(objectId).getContext().objectBucket());
    var body = new byte[1 << 20];
    node.getBucketFaults().maxBodyBytes = body.length / 2;

    node.getLoop(objectId).runTask(() -> writer.write("large", null, body, _ -> {}));
    Duration duration =
        cluster.measureDuration(
            () -> cluster.waitUntil("the node withdraws", () -> !node.isReady()));

    assertThat(duration).isLessThan(Duration.ofSeconds(5));
    assertThat(usage.takeCounts().get("PUT probe").byteCount()).isLessThan(6L * body.length);
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(node.isReady()).isFalse();
    node.getBucketFaults().clear();
    cluster.getFleet().runUntilSettled(Duration.ofSeconds(10));
  }

  @Test
  void firstNodeOfARestartDoesNotWithdrawOnASlowBucket() {
    var cluster = SimulatedCluster.startNodes(3, 1);
    SimulatedNode first = cluster.getNodes().getFirst();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    first.getBucketFaults().addedOneWayNanos = Duration.ofMillis(250).toNanos();

    first.start();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getEventCount("node_withdrawn")).isZero();
  }

  @Test
  void nodeWithoutTheBucketWithdrawsWhileAnotherWaitsToReturn() {
    runWithEachSeed(
        seed -> {
          var cluster = SimulatedCluster.startNodes(3, seed);
          var writers = new Writers(cluster);
          SimulatedNode returning = cluster.getNodes().getFirst();
          SimulatedNode failing = cluster.getNodes().getLast();
          for (int count = 0; count < 4; count++) {
            cluster.waitUntilSettled();
            cluster.runFor(Duration.ofSeconds(2));
            cluster.isolateNodes(returning);
            cluster.waitUntil("the node withdraws", () -> !returning.isReady());
            cluster.runFor(Duration.ofSeconds(3));
            cluster.healNetwork();
          }
          writers.writeFor(Duration.ofSeconds(6));

          failing.getBucketFaults().outage = BucketFaults.Outage.HANG;
          writers.writeFor(Duration.ofSeconds(15));

          assertThat(failing.isReady())
              .as("the readiness of the node without the bucket")
              .isFalse();
        });
  }

  @Test
  void onlyAnIsolatedNodeWithdrawsAfterAPartitionOfTheOthers() {
    runWithEachSeed(
        seed -> {
          assertThat(countHealthyWithdrawals(seed)).as("the withdrawals of healthy nodes").isZero();
        });
  }

  /** It ends at the first seed that fails. */
  private void runWithEachSeed(LongConsumer scenario) {
    LongStream.rangeClosed(1, SEED_COUNT).forEach(scenario);
  }

  private static long countHealthyWithdrawals(long seed) {
    var cluster = SimulatedCluster.startNodes(5, seed);
    var writers = new Writers(cluster);
    // With two thirds of this slowdown, no healthy node withdraws.
    for (SimulatedNode node : cluster.getNodes()) {
      new CpuThrottle(cluster.getFleet().getWorld(), node, 45, false).start();
    }
    cluster.getFleet().getNetwork().blockLinks(List.of(0, 1), List.of(2, 3));
    cluster.getFleet().getNetwork().blockLinks(List.of(2, 3), List.of(0, 1));
    writers.writeFor(Duration.ofSeconds(20));
    cluster.healNetwork();
    writers.writeFor(Duration.ofSeconds(1 + seed % 4));

    SimulatedNode isolated = cluster.getNodes().getLast();
    long[] withdrawalCount = {0};
    for (SimulatedNode node : cluster.getNodesExcept(isolated)) {
      node.setEventListener(event -> withdrawalCount[0] += event.equals("node_withdrawn") ? 1 : 0);
    }
    cluster.isolateNodes(isolated);
    writers.writeFor(Duration.ofSeconds(15));
    return withdrawalCount[0];
  }

  private static void assertThatNoActivationIsRefused(SimulatedCluster cluster) {
    for (int index = 0; index < 200; index++) {
      cluster
          .createHttpClient(Ledger.getObjectId(index))
          .writeIdempotently(Command.Kind.WRITE, 0, 0, _ -> {});
      cluster.runFor(Duration.ofMillis(500));
    }

    assertThat(cluster.getEventCount("activation_refused_in_outage"))
        .as("the activations that are refused as in an outage")
        .isZero();
  }

  private static long countRequests(List<SimulatedNode> nodes, String kind) {
    return nodes.stream()
        .mapToLong(node -> node.getTraffic().getBucketRequestCounts().getOrDefault(kind, 0L))
        .sum();
  }
}
