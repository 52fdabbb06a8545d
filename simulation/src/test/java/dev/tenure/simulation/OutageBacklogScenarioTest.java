package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.workload.Ledger;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** The requests that wait for the bucket in a long outage do not flood it. */
class OutageBacklogScenarioTest {
  private static final int OBJECT_COUNT = 3000;

  private final SimulatedCluster cluster = SimulatedCluster.startNodes(3, 1);

  @Test
  void retriesAndResumesAtARateFarBelowTheBacklog() {
    var answers = new ArrayList<Observation>();
    cluster.startBucketOutage();
    for (int index = 0; index < OBJECT_COUNT; index++) {
      cluster
          .createHttpClient(Ledger.getObjectId(index))
          .writeIdempotently(Command.Kind.WRITE, 0, 0, answers::add);
    }
    cluster.runFor(Duration.ofSeconds(3));

    long outageCount = countRequests(Duration.ofSeconds(1));
    cluster.endBucketOutage();
    cluster.getNodes().forEach(node -> node.getBucketFaults().hasS3Latency = true);
    long firstCount = countRequests(Duration.ofMillis(200));
    cluster.waitUntil("every write is confirmed", () -> answers.size() == OBJECT_COUNT);

    assertThat(outageCount).as("requests in a second of the outage").isLessThan(OBJECT_COUNT / 3);
    assertThat(firstCount).as("requests in the first 200 ms after it").isLessThan(OBJECT_COUNT / 3);
    assertThat(cluster.getEventCount("lease_revoked")).isZero();
  }

  private long countRequests(Duration duration) {
    cluster.getNodes().forEach(node -> node.getTraffic().resetCounts());
    cluster.runFor(duration);
    return cluster.getNodes().stream()
        .map(SimulatedNode::getTraffic)
        .flatMap(traffic -> traffic.getBucketRequestCounts().values().stream())
        .mapToLong(Long::longValue)
        .sum();
  }
}
