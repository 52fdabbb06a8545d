package dev.tenure.e2e.stress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.client.ObjectListener;
import dev.tenure.client.TenureClient;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.Installation;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes share one CPU, and a generator offers them several times their capacity. */
@Tag("long")
class SaturatedNodesTest {
  private static final int VIEWER_COUNT = 100;

  @Test
  @ExpectedFailure(message = "the node sent nothing within the silence timeout")
  void keepsViewersConnected(@TempDir Path directory) throws IOException, InterruptedException {
    var reasons = new LinkedBlockingQueue<String>();
    var listener =
        new ObjectListener() {
          @Override
          public void onDisconnected(String reason) {
            reasons.add(reason);
          }
        };
    var options =
        new ClusterOptions(directory)
            .setNodeCount(3)
            .setNodeJavaOptions("-Xmx2g")
            .addNodeCommandPrefix("taskset", "-c", "0");
    try (LocalCluster cluster = LocalCluster.start(options);
        TenureClient client = TenureClient.builder(cluster.getNodeUrls()).build()) {
      for (int index = 0; index < VIEWER_COUNT; index++) {
        client
            .connect(new ObjectId("board", "viewed-" + index), listener)
            .readMirror("shape/")
            .join();
      }
      reasons.clear();
      Process generator = startGenerator(cluster, directory.resolve("generator.log"));
      try {
        assertThat(reasons.poll(3, TimeUnit.MINUTES))
            .as("the reason of a viewer's disconnect")
            .isNull();
        assertThat(generator.isAlive()).as("the generator runs").isTrue();
      } finally {
        generator.descendants().forEach(ProcessHandle::destroyForcibly);
        generator.destroyForcibly().waitFor();
      }
    }
  }

  private static Process startGenerator(LocalCluster cluster, Path log) throws IOException {
    var command = new ArrayList<>(List.of(Installation.locate().getLauncher().toString(), "bench"));
    command.addAll(
        List.of("--profile=whiteboard", "--rate=30000", "--duration=5m", "--direct-sockets"));
    cluster.getNodeUrls().forEach(url -> command.add("--url=" + url));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start();
  }
}
