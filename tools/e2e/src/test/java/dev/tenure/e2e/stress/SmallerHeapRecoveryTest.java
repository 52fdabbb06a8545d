package dev.tenure.e2e.stress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.AccessRule;
import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.ObjectType;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.harness.cluster.ApplicationJars;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes crash with writes that are only on their disks, and restart with heaps of 256 MiB. */
@Tag("long")
class SmallerHeapRecoveryTest {
  /** Stores a large value in a POST, and answers with whether it has one. */
  @ObjectType(value = "blob", access = AccessRule.Public.class)
  public static final class Blob implements DurableObject {
    private final ObjectContext context;

    public Blob(ObjectContext context) {
      this.context = context;
    }

    @Override
    public Response onRequest(Request request) {
      if (request.method().equals("POST")) {
        var value = new byte[1_060_000];
        new Random().nextBytes(value);
        context.getStorage().put("value", value);
      }
      return Response.text(200, "" + context.getStorage().get("value").isPresent());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {70, 260})
  void recoversLogsThatExceedTheNewHeap(int writeCount, @TempDir Path directory)
      throws IOException {
    Path jar = directory.resolve("blob.jar");
    ApplicationJars.writeJar(jar, List.of(Blob.class));
    var options =
        new ClusterOptions(directory)
            .setApplicationJar(jar)
            .setNodeJavaOptions("-Xmx4g -XX:ActiveProcessorCount=2")
            .addNodeArguments("--idle-timeout", "1h", "--lease-duration", "2m");
    List<ObjectId> ids =
        IntStream.range(0, writeCount).mapToObj(index -> new ObjectId("blob", "" + index)).toList();
    try (LocalCluster cluster = LocalCluster.start(options)) {
      cluster.waitUntilHealthy();
      ids.forEach(id -> sendUntilSuccess(cluster, "GET", id));
      URI members =
          cluster
              .getEmulator()
              .getEndpoint()
              .resolve("/tenure?list-type=2&prefix=" + LocalCluster.KEY_PREFIX + "members/");
      List<String> memberKeys = listKeys(members);
      assertThat(memberKeys).hasSize(3);
      cluster.getEmulator().setFaults("{\"outage\": \"writes\"}");
      ids.forEach(id -> sendUntilSuccess(cluster, "POST", id));
      cluster.killAllNodes();
      cluster.getEmulator().clearFaults();

      options.setNodeJavaOptions("-Xmx256m -XX:ActiveProcessorCount=2");
      cluster.getNodes().forEach(LocalNode::start);
      Polling.waitUntil(
          "the logs are drained",
          StoreClient.TIMEOUT,
          () -> {
            assertThat(cluster.getNodes())
                .as("a node has exhausted its heap")
                .noneMatch(node -> node.readLog().contains("OutOfMemoryError"));
            return Collections.disjoint(listKeys(members), memberKeys);
          });

      cluster.waitUntilHealthy();
      assertThat(ids).map(id -> sendUntilSuccess(cluster, "GET", id)).containsOnly("true");
    }
  }

  private static List<String> listKeys(URI listing) {
    return Pattern.compile("<Key>([^<]+)</Key>")
        .matcher(LoopbackHttp.sendExpectingSuccess("GET", listing, ""))
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  private static String sendUntilSuccess(LocalCluster cluster, String method, ObjectId id) {
    return StoreClient.repeatUntilSuccess(
            method + " " + id,
            () -> {
              var response = cluster.sendRequest(method, id, "/", "");
              String code = response.statusCode() == 200 ? "ok" : "failed";
              return new StoreClient.Answer(code, false, response.body(), 0, "");
            })
        .text();
  }
}
