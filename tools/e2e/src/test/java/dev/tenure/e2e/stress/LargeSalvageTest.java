package dev.tenure.e2e.stress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.harness.cluster.ApplicationJars;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.wire.ByteWriter;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An object has more salvaged writes than its node has heap. The test stores them itself. */
@Tag("long")
class LargeSalvageTest {
  private static final ObjectId OBJECT_ID = new ObjectId("blob", "first");
  private static final IncarnationId LOG = new IncarnationId(new UUID(1, 1));
  private static final int WRITE_COUNT = 300;

  @Test
  void survivesAPurgeBeforeATime(@TempDir Path directory) throws IOException, InterruptedException {
    CommandResult result =
        runCommand(
            directory, _ -> List.of("purge", "blob/first", "--before", Instant.now().toString()));

    assertThat(result.exitCode()).as("%s", result).isZero();
  }

  @Test
  void survivesApplyingTheSalvage(@TempDir Path directory)
      throws IOException, InterruptedException {
    CommandResult result =
        runCommand(
            directory,
            cluster ->
                Stream.concat(
                        Stream.of("salvage", "blob/first", "--apply", "--force"),
                        cluster.getBucketArguments().stream())
                    .toList());

    assertThat(result.exitCode()).as("%s", result).isEqualTo(1);
    assertThat(result.toString())
        .contains("nothing was applied, because the salvage of blob/first needs");
  }

  private static CommandResult runCommand(
      Path directory, Function<LocalCluster, List<String>> command)
      throws IOException, InterruptedException {
    Path jar = directory.resolve("blob.jar");
    ApplicationJars.writeJar(jar, List.of(SmallerHeapRecoveryTest.Blob.class));
    var options =
        new ClusterOptions(directory)
            .setNodeCount(1)
            .setApplicationJar(jar)
            .setNodeJavaOptions("-Xmx256m -XX:ActiveProcessorCount=2");
    try (LocalCluster cluster = LocalCluster.start(options);
        var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      // An epoch from before the cluster's start counts as deleted, and its writes are ignored.
      long epoch = System.currentTimeMillis();
      for (int offset = 0; offset < WRITE_COUNT; offset++) {
        String key = "losses/%s/salvage-%d-%d".formatted(LOG, offset, offset + 1);
        URI uri =
            cluster.getEmulator().getEndpoint().resolve("/tenure/" + LocalCluster.KEY_PREFIX + key);
        var body = HttpRequest.BodyPublishers.ofByteArray(encodeSegment(epoch, offset));
        HttpRequest request = HttpRequest.newBuilder(uri).PUT(body).build();
        assertThat(client.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(200);
      }
      assertThat(cluster.sendRequest("POST", OBJECT_ID, "/", "").statusCode()).isEqualTo(200);
      LocalNode node = cluster.getNodes().getFirst();

      var arguments = new ArrayList<>(command.apply(cluster));
      arguments.addAll(List.of("--admin-url", node.getAdminUrl().toString()));
      CommandResult result = cluster.runCommand(arguments.toArray(String[]::new));

      assertThat(node.readLog().contains("OutOfMemoryError"))
          .as("the node has exhausted its heap")
          .isFalse();
      assertThat(cluster.sendRequest("POST", OBJECT_ID, "/", "").statusCode()).isEqualTo(200);
      return result;
    }
  }

  private static byte[] encodeSegment(long epoch, int offset) {
    var put = new Operation.Put("value", new byte[1_000_000]);
    var record = new WriteRecord(new Position(epoch, offset + 1), 1, "user", 1, List.of(put));
    var batch = new ByteWriter();
    LogEntry.writeRecord(batch, ObjectKey.of(OBJECT_ID), record.encode());
    var run = new EntryRun(offset, List.of(new LogEntry(batch.getBuffer(), 0, batch.size())));
    return new Segment(LOG, 0, Segment.Kind.DATA, run).encode();
  }
}
