package dev.tenure.e2e.objectapi;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.e2e.gateway.RawConnection;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Handlers that leave their object's state in the middle of a transaction. */
class RunawayHandlerTest {
  @Test
  void rebuildsTheStateAfterAHandlerOverflowsItsStackOrNeverReturns(@TempDir Path directory)
      throws IOException {
    var options =
        new ClusterOptions(directory).setNodeCount(1).addNodeArguments("--handler-timeout", "2s");
    try (var cluster = new BulkCluster(options)) {
      cluster.runCommand("runaway", "/put/100");

      for (int count = 0; count < 5; count++) {
        assertThat(cluster.postCommand("runaway", "/overflow/0").body())
            .contains("handler_failed", "bulk/runaway");
        assertThat(cluster.runCommand("runaway", "/put/0")).isEqualTo(100);
      }

      assertThat(cluster.postCommand("runaway", "/spin/600").body())
          .contains("handler_timeout", "bulk/runaway");
      assertThat(cluster.runCommand("runaway", "/put/1")).isEqualTo(101);

      assertThat(cluster.postCommand("runaway", "/spin/600").body()).contains("quarantined");
      assertThat(cluster.postCommand("runaway", "/put/1").body())
          .contains("quarantined", "bulk/runaway");
      assertThat(cluster.runCommand("neighbor", "/put/1")).isEqualTo(1);

      cluster.nodes.killAllNodes();
      cluster.nodes.startStoppedNodes();
      assertThat(cluster.runCommand("runaway", "/list/0")).isEqualTo(101);
    }
  }

  @Test
  @ExpectedFailure(message = "the node has exhausted its heap")
  void failsOnlyTheHandlerThatAllocatesInsideTheJdk(@TempDir Path directory) throws IOException {
    try (var cluster = new BulkCluster(new ClusterOptions(directory).setNodeCount(1))) {
      checkNodeSurvives(cluster, "allocate-in-jdk/2000000000");
    }
  }

  @Test
  @ExpectedFailure(message = "the node has exhausted its heap")
  void failsOnlyTheObjectWhoseFieldKeepsGrowing(@TempDir Path directory) throws IOException {
    var options =
        new ClusterOptions(directory).setNodeCount(1).addNodeArguments("--handler-timeout", "10m");
    try (var cluster = new BulkCluster(options)) {
      for (int count = 0; count < 1000; count++) {
        checkNodeSurvives(cluster, "cache/50");
      }
    }
  }

  @Test
  void failsOnlyTheHandlerThatWouldExhaustTheHeap(@TempDir Path directory) throws IOException {
    var options =
        new ClusterOptions(directory).setNodeCount(1).addNodeArguments("--handler-timeout", "10m");
    try (var cluster = new BulkCluster(options)) {
      cluster.runCommand("leaking", "/put/100");

      for (String path :
          List.of("/allocate/2000000000", "/allocate-matrix/100000000", "/retain/300000")) {
        assertThat(cluster.postCommand("leaking", path).body())
            .contains("handler_failed", "OutOfMemoryError");
      }

      for (String kind : List.of("buffer", "copy", "list", "text")) {
        assertThat(cluster.postCommand("leaking", "/allocate-" + kind + "/2000000000").body())
            .contains("handler_failed", "OutOfMemoryError");
        assertThat(cluster.runCommand("leaking", "/allocate-" + kind + "/1000000")).isEqualTo(100);
      }
      assertThat(cluster.runCommand("leaking", "/allocate-matrix/2000")).isEqualTo(100);
      assertThat(cluster.runCommand("leaking", "/discard/1000")).isEqualTo(100);
    }
  }

  /** Any other failure of the request than the node's exit for its heap is thrown as it is. */
  private static void checkNodeSurvives(BulkCluster cluster, String path) throws IOException {
    LocalNode node = cluster.nodes.getNodes().getFirst();
    try (var connection = RawConnection.connect(node)) {
      connection.writeRequest("POST /objects/bulk/leaking/" + path, "");
      connection.readReplyHead();
    } catch (IOException e) {
      node.waitForExit();
      if (node.readLog().contains("java.lang.OutOfMemoryError")) {
        throw new AssertionError("the node has exhausted its heap", e);
      }
      throw e;
    }
  }
}
