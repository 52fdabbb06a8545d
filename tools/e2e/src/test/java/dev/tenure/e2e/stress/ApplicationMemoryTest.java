package dev.tenure.e2e.stress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.AccessRule;
import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectType;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.e2e.gateway.RawConnection;
import dev.tenure.harness.cluster.ApplicationJars;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Memory that only the measured heap shows. */
class ApplicationMemoryTest {
  private static final int OBJECT_COUNT = 80;

  /** Keeps a cache in a field, which the budget does not know of. */
  @ObjectType(value = "cache", access = AccessRule.Public.class)
  public static final class Cache implements DurableObject {
    private byte[] content = new byte[0];

    @Override
    public Response onRequest(Request request) {
      content = new byte[4_000_000];
      return Response.text(200, "" + content.length);
    }
  }

  @Test
  void evictsIdleObjectsWhoseFieldsFillTheHeap(@TempDir Path directory) throws IOException {
    Path jar = directory.resolve("cache.jar");
    ApplicationJars.writeJar(jar, List.of(Cache.class));
    var options =
        new ClusterOptions(directory)
            .setNodeCount(1)
            .setApplicationJar(jar)
            .setNodeJavaOptions("-Xmx512m -XX:ActiveProcessorCount=2")
            .addNodeArguments("--idle-timeout", "1h");
    try (LocalCluster cluster = LocalCluster.start(options)) {
      LocalNode node = cluster.getNodes().getFirst();
      for (int index = 0; index < OBJECT_COUNT; index++) {
        try (RawConnection connection = RawConnection.connect(node)) {
          connection.writeRequest("GET /objects/cache/" + index, "");
          assertThat(connection.readReplyHead().status()).isIn(200, 503);
        }
      }

      Polling.waitUntil(
          "the node has shed the objects, and has its budget back",
          StoreClient.TIMEOUT,
          () -> {
            NodeMemory.runDiagnosticCommand(node, "GC.run");
            return node.sumMetric("tenure_objects_resident") < OBJECT_COUNT / 2.0
                && !NodeMemory.fetchReserved(node).containsKey("untracked");
          });

      assertThat(node.readLog()).contains("uses memory that it has not reserved");
    }
  }
}
