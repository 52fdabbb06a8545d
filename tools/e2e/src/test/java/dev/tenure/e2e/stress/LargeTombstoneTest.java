package dev.tenure.e2e.stress;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.harness.cluster.ApplicationJars;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.wire.ByteWriter;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test stores the tombstones itself, because their senders would take hours to create. */
@Tag("long")
class LargeTombstoneTest {
  private static final int NAME_COUNT = 8;
  private static final int SENDER_COUNT = 1_300_000;

  @Test
  void survivesTheReuseOfSeveralNamesWithVeryManySenders(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path jar = directory.resolve("cache.jar");
    ApplicationJars.writeJar(jar, List.of(ApplicationMemoryTest.Cache.class));
    var options =
        new ClusterOptions(directory)
            .setNodeCount(1)
            .setApplicationJar(jar)
            .setNodeJavaOptions("-Xmx256m -XX:ActiveProcessorCount=2");
    Head tombstone = createTombstone();
    try (LocalCluster cluster = LocalCluster.start(options);
        var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      for (int index = 0; index < NAME_COUNT; index++) {
        ObjectKey key = ObjectKey.of(new ObjectId("cache", "" + index));
        URI uri =
            cluster
                .getEmulator()
                .getEndpoint()
                .resolve("/tenure/" + LocalCluster.KEY_PREFIX + HistoryKeys.getHeadKey(key));
        var body = HttpRequest.BodyPublishers.ofByteArray(tombstone.encode(key, UUID.randomUUID()));
        HttpRequest request = HttpRequest.newBuilder(uri).PUT(body).build();
        assertThat(client.send(request, BodyHandlers.discarding()).statusCode()).isEqualTo(200);
      }

      LocalNode node = cluster.getNodes().getFirst();
      IntStream.range(0, NAME_COUNT)
          .mapToObj(
              index -> HttpRequest.newBuilder(node.getUrl().resolve("/objects/cache/" + index)))
          .map(request -> client.sendAsync(request.build(), BodyHandlers.discarding()))
          .map(answer -> answer.handle((_, error) -> error == null))
          .toList()
          .forEach(CompletableFuture::join);

      assertThat(node.readLog().contains("OutOfMemoryError"))
          .as("the node has exhausted its heap")
          .isFalse();
      for (int index = 0; index < NAME_COUNT; index++) {
        var request = HttpRequest.newBuilder(node.getUrl().resolve("/objects/cache/" + index));
        HttpResponse<String> answer = client.send(request.build(), BodyHandlers.ofString());
        assertThat(answer.headers().firstValue("Tenure-Position")).as(answer.body()).isPresent();
        assertThat(answer.statusCode()).as(answer.body()).isLessThan(500);
      }
    }
  }

  private static Head createTombstone() {
    long nowMillis = System.currentTimeMillis();
    var builder = SystemKeys.createAppliedWorkBuilder(AppliedWork.NONE, nowMillis);
    for (int index = 0; index < SENDER_COUNT; index++) {
      // An inbox entry with one range of one message.
      var order = new Position(nowMillis - index, 1);
      var inbox = new ByteWriter().writePosition(order).writeVarint(nowMillis);
      inbox.writePosition(Position.START).writeVarint(1).writePosition(order).writeVarint(1);
      var put = new Operation.SystemPut(SystemKeys.INBOX_PREFIX + index, inbox.toByteArray());
      builder.addRecord(new WriteRecord(order, nowMillis, "sender", 1, List.of(put)));
    }
    return Head.ABSENT
        .withNewEpoch(new ObjectId("cache", "deleted"), null, nowMillis)
        .createTombstone()
        .withAppliedWork(builder.build());
  }
}
