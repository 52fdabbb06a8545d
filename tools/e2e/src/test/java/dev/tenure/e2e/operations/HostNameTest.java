package dev.tenure.e2e.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Docker Compose gives containers names with underscores, which {@code java.net.URI} refuses. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostNameTest {
  @Test
  void reachesAStoreAndAnAdminPortByNamesWithUnderscores(@TempDir Path directory)
      throws IOException {
    Path hosts =
        Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost app_store node_1\n");
    String option = " -Djdk.net.hosts.file=" + hosts;
    var options =
        new ClusterOptions(directory)
            .setNodeCount(0)
            .addNodeJavaOptions(option)
            .setToolJavaOptions(ClusterOptions.SMALL_JAVA_OPTIONS + option);
    try (var cluster = LocalCluster.start(options)) {
      LocalNode node = cluster.createNode();
      node.setExtraArguments(
          "--endpoint=http://app_store:" + cluster.getEmulator().getEndpoint().getPort());
      cluster.startStoppedNodes();

      String adminUrl = "--admin-url=http://node_1:" + node.getAdminUrl().getPort();

      assertThat(cluster.runCommand("status", adminUrl).output()).contains(node.getName());
    }
  }
}
