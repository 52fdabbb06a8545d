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
import dev.tenure.harness.cluster.Directories;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.testing.ExpectedFailure;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Large replies and large writes of many objects meet on nodes with a small heap. */
@Tag("long")
class WritingContinuationsTest {
  private static final int OBJECT_COUNT = 90;

  /** The failure ends a node in about one round of 50, and the test stops at the first. */
  private static final int ROUND_COUNT = 400;

  private static final Duration ROUND_DURATION = Duration.ofSeconds(12);

  /** Stores 6 MB for each of four replies of 1 MB. */
  @ObjectType(value = "writer", access = AccessRule.Public.class)
  public static final class Writer implements DurableObject {
    static final byte[] STATIC_ARRAY = new byte[Integer.getInteger("writer.staticBytes", 0)];

    private final ObjectContext context;
    private int replyCount;

    public Writer(ObjectContext context) {
      this.context = context;
    }

    @Override
    public Response onRequest(Request request) {
      for (int index = 0; index < 4; index++) {
        context
            .call(new ObjectId("writer", "target" + index), new byte[0])
            .whenDone(_ -> storeSummary(), _ -> {});
      }
      return Response.noContent();
    }

    @Override
    public byte[] onCall(ObjectId caller, byte[] payload) {
      return new byte[1_000_000];
    }

    private void storeSummary() {
      try {
        Thread.sleep(replyCount++ == 0 ? 300 : 0);
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
      context.getStorage().put("summary", new byte[6_000_000]);
    }
  }

  @Test
  @ExpectedFailure(message = "a node has exhausted its heap")
  void keepsEveryNodeRunning(@TempDir Path directory) throws IOException, InterruptedException {
    runRounds(directory, 0);
  }

  /** About every fourth round fails. */
  @Test
  @ExpectedFailure(message = "a node has exhausted its heap")
  void keepsEveryNodeRunningBesideAStaticArray(@TempDir Path directory)
      throws IOException, InterruptedException {
    runRounds(directory, 48_000_000);
  }

  private static void runRounds(Path directory, int staticBytes)
      throws IOException, InterruptedException {
    Path jar = directory.resolve("writer.jar");
    ApplicationJars.writeJar(jar, List.of(Writer.class));
    for (int round = 0; round < ROUND_COUNT; round++) {
      Path roundDirectory = Files.createDirectory(directory.resolve("round" + round));
      runRound(roundDirectory, jar, staticBytes);
      // It has about 400 MB.
      Directories.deleteRecursively(roundDirectory);
    }
  }

  private static void runRound(Path directory, Path jar, int staticBytes)
      throws IOException, InterruptedException {
    var options =
        new ClusterOptions(directory)
            .setNodeCount(3)
            .setApplicationJar(jar)
            .setNodeJavaOptions(
                "-Xmx256m -XX:ActiveProcessorCount=4 -Dwriter.staticBytes=" + staticBytes);
    try (LocalCluster cluster = LocalCluster.start(options);
        var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (int index = 0; index < OBJECT_COUNT; index++) {
        URI uri = cluster.getNodes().getFirst().getUrl().resolve("/objects/writer/" + index);
        var request = HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.noBody());
        var _ =
            client.sendAsync(request.timeout(ROUND_DURATION).build(), BodyHandlers.discarding());
      }
      Thread.sleep(ROUND_DURATION);

      for (LocalNode node : cluster.getNodes()) {
        assertThat(node.readLog().contains("java.lang.OutOfMemoryError: Java heap space"))
            .as("a node has exhausted its heap")
            .isFalse();
      }
    }
  }
}
