package dev.tenure.e2e.objectapi;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.e2e.objectapi.application.Probe;
import dev.tenure.e2e.objectapi.application.ProbeVersion1;
import dev.tenure.e2e.objectapi.application.ProbeVersion2;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A canary with a new schema version beside old code, its rollback, and a second attempt. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SchemaDeploymentTest {
  private static final List<String> NAMES = IntStream.range(0, 60).mapToObj(n -> "o" + n).toList();

  @Test
  void neverRunsAMigratedObjectOnOldCode(@TempDir Path directory) throws IOException {
    try (var cluster = new ProbeCluster(directory, ProbeVersion1.class)) {
      NAMES.forEach(name -> cluster.runCommand(name, "put color red"));
      LocalNode canary = cluster.nodes.getNodes().getLast();

      restartNode(cluster, canary, ProbeVersion2.class);
      List<String> migrated =
          NAMES.stream().filter(name -> !cluster.readKey(name, "migrations").isEmpty()).toList();
      assertThat(migrated).isNotEmpty().hasSizeLessThan(NAMES.size());

      restartNode(cluster, canary, ProbeVersion1.class);
      HttpResponse<String> refusal = cluster.postCommand(migrated.getFirst(), "put color blue");
      assertThat(refusal.statusCode()).as(refusal.body()).isEqualTo(503);
      assertThat(refusal.body()).contains("schema version");
      assertThat(canary.fetchAdminJson("/api/fleet").at("/health/problems").toString())
          .contains("schema version 2; deploy that code again: probe/" + migrated.getFirst());
      assertThat(cluster.nodes.getNodes())
          .anySatisfy(
              node -> {
                assertThat(node.sumMetric("tenure_events_total{event=\"schema_refused\""))
                    .isPositive();
                assertThat(node.readLog())
                    .contains("its schema version: object=probe/" + migrated.getFirst());
              });

      restartNode(cluster, canary, ProbeVersion2.class);
      assertThat(NAMES)
          .allSatisfy(name -> assertThat(cluster.readKey(name, "color")).isEqualTo("red"));
      assertThat(cluster.readKey(migrated.getFirst(), "migrations")).isEqualTo("from 1;");
    }
  }

  private static void restartNode(
      ProbeCluster cluster, LocalNode node, Class<? extends Probe> version) throws IOException {
    assertThat(node.terminate()).isZero();
    cluster.writeApplicationJar(version);
    cluster.nodes.startStoppedNodes();
    cluster.nodes.waitUntilHealthy();
    Polling.waitUntil(
        "idle objects are released, so that they are placed anew",
        ProbeCluster.TIMEOUT,
        () ->
            cluster.nodes.getNodes().stream()
                .allMatch(other -> other.sumMetric("tenure_objects_resident") == 0));
  }
}
