package dev.tenure.e2e.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  @Test
  void rehearsedFailoverAppearsInNeitherTheLogNorTheMetrics(@TempDir Path directory) {
    var options =
        new ClusterOptions(directory)
            .setNodeCount(1)
            .addNodeJavaOptions("-Xmx2g -XX:ActiveProcessorCount=4");
    try (LocalCluster cluster = LocalCluster.start(options)) {
      LocalNode node = cluster.getNodes().getFirst();

      Polling.waitUntil(
          "the warm-up has ended",
          Duration.ofMinutes(5),
          () -> node.readLog().contains("warm-up "));

      assertThat(node.readLog()).contains("warm-up finished").doesNotContain("lease revoked");
      assertThat(node.fetchMetrics()).doesNotContain("rehearsal", "log_closed");
    }
  }
}
