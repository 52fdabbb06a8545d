package dev.tenure.e2e.stress;

import static dev.tenure.testing.ExpectedFailure.KNOWN_BOUND;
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
import dev.tenure.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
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

  /** Adds 20,000 tiny arrays to a field in each request, between as many that are garbage. */
  @ObjectType(value = "chain", access = AccessRule.Public.class)
  public static final class Chain implements DurableObject {
    private final Object[] lastArrays = new Object[2];

    @Override
    public Response onRequest(Request request) {
      for (int count = 0; count < 40_000; count++) {
        lastArrays[count % 2] = new Object[] {count % 2 == 0 ? lastArrays[0] : null};
      }
      return Response.noContent();
    }
  }

  /** No cgroup enforces the limit. A node may exhaust its heap below it, which is another issue. */
  @Test
  @Tag("long")
  @ExpectedFailure(message = "the peak in MiB")
  void staysWithinASmallContainerWhileTinyObjectsFillTheHeap(@TempDir Path directory)
      throws IOException {
    String javaOptions = "-Xmx307m -Dtenure.processMemoryBytes=" + (512 << 20);
    try (LocalCluster cluster = startNode(directory, Chain.class, javaOptions)) {
      LocalNode node = cluster.getNodes().getFirst();
      long peakMebibytes = 0;
      try {
        for (int index = 0; index < 1500; index++) {
          requestObject(node, "chain/" + index % 8);
          peakMebibytes = NodeMemory.readPeakResident(node);
        }
      } catch (IOException e) {
        node.waitForExit();
        assertThat(node.readLog()).as(e.toString()).contains("java.lang.OutOfMemoryError");
      }

      assertThat(peakMebibytes)
          .as(KNOWN_BOUND)
          .isLessThan(640)
          .as("the peak in MiB")
          .isLessThan(512);
    }
  }

  @Test
  void evictsIdleObjectsWhoseFieldsFillTheHeap(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster = startNode(directory, Cache.class, "-Xmx512m")) {
      LocalNode node = cluster.getNodes().getFirst();
      for (int index = 0; index < OBJECT_COUNT; index++) {
        assertThat(requestObject(node, "cache/" + index)).isIn(200, 503);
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

  private static LocalCluster startNode(Path directory, Class<?> type, String javaOptions)
      throws IOException {
    Path jar = directory.resolve("application.jar");
    ApplicationJars.writeJar(jar, List.of(type));
    return LocalCluster.start(
        new ClusterOptions(directory)
            .setNodeCount(1)
            .setApplicationJar(jar)
            .setNodeJavaOptions(javaOptions + " -XX:ActiveProcessorCount=2")
            .addNodeArguments("--idle-timeout", "1h"));
  }

  /** Returns the status of a GET. */
  private static int requestObject(LocalNode node, String objectId) throws IOException {
    try (RawConnection connection = RawConnection.connect(node)) {
      connection.writeRequest("GET /objects/" + objectId, "");
      return connection.readReplyHead().status();
    }
  }
}
