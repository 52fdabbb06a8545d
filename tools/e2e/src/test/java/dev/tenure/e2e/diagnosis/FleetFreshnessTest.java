package dev.tenure.e2e.diagnosis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

final class FleetFreshnessTest {
  @Test
  void reportsANodeThatEndsWhileTheStatusWaitsForTheBucket(@TempDir Path directory)
      throws InterruptedException {
    try (LocalCluster cluster = LocalCluster.start(new ClusterOptions(directory).setNodeCount(2))) {
      LocalNode victim = cluster.getNodes().getLast();
      cluster.getEmulator().setFaults("{\"outage\": \"hang\"}");
      CompletableFuture<JsonNode> fleet =
          CompletableFuture.supplyAsync(
              () -> cluster.getNodes().getFirst().fetchAdminJson("/api/fleet"));

      // The status waits 4 s for the bucket.
      Thread.sleep(Duration.ofSeconds(1));
      victim.kill();

      assertThat(fleet.join().at("/health/nodes"))
          .filteredOn(node -> node.path("name").asString().equals(victim.getName()))
          .extracting(node -> node.path("state").asString())
          .containsExactly("no answer");
    }
  }
}
