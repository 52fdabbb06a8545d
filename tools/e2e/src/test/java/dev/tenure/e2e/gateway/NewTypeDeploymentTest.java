package dev.tenure.e2e.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One node has the type {@code echo}, and the other does not. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NewTypeDeploymentTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void refusesATypeAsRetryableWhileAnotherNodeHasIt(@TempDir Path directory) throws IOException {
    try (var cluster = LocalCluster.start(new ClusterOptions(directory).setNodeCount(1))) {
      LocalNode oldNode = cluster.getNodes().getFirst();
      assertThat(requestType(oldNode, "echo").statusCode()).isEqualTo(404);

      LocalNode newNode = cluster.createNode();
      newNode.setExtraArguments("--app", EchoApplication.writeJar(directory).toString());
      cluster.startStoppedNodes();
      assertThat(requestType(oldNode, "echo").statusCode()).isEqualTo(503);
      Polling.waitUntil(
          "a type that no node has is unknown",
          TIMEOUT,
          () -> requestType(oldNode, "absent").statusCode() == 404);

      HttpResponse<String> refusal = requestType(oldNode, "echo");
      assertThat(refusal.statusCode()).isEqualTo(503);
      assertThat(refusal.headers().firstValue("Retry-After")).isPresent();
      assertThat(refusal.body()).contains("\"unavailable\"", "\"refused\"");

      assertThat(newNode.terminate()).isZero();
      Polling.waitUntil(
          "the type is unknown again",
          TIMEOUT,
          () -> requestType(oldNode, "echo").statusCode() == 404);
    }
  }

  private static HttpResponse<String> requestType(LocalNode node, String type) {
    return LoopbackHttp.send("GET", node.getUrl().resolve("/objects/" + type + "/a"), "");
  }
}
