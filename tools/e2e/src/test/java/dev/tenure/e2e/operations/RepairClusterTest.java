package dev.tenure.e2e.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.node.s3.S3Config;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator repairs a board whose head was lost together with its owner. */
@Timeout(200)
class RepairClusterTest {
  private static final ObjectId BOARD = new ObjectId("board", "damaged");
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @Test
  void refusesABoardUntilItIsRepairedWithEveryWrite(@TempDir Path directory) throws IOException {
    var options = new ClusterOptions(directory).addNodeArguments("--lease-duration", "5s");
    try (var cluster = LocalCluster.start(options);
        var bucket =
            BucketSession.openPossiblyEmpty(
                S3Config.createWithKey(
                    LocalCluster.BUCKET_URL,
                    cluster.getEmulator().getEndpoint(),
                    "test",
                    "test"))) {
      HttpResponse<String> vote =
          LoopbackHttp.send("POST", getCounterUri(cluster.getNodes().getFirst()), "");
      String ownerName = vote.headers().firstValue("Tenure-Owner").orElseThrow();
      String position = vote.headers().firstValue("Tenure-Position").orElseThrow();
      Map<Boolean, List<LocalNode>> nodesByOwnership =
          cluster.getNodes().stream()
              .collect(Collectors.partitioningBy(node -> node.getName().equals(ownerName)));
      LocalNode survivor = nodesByOwnership.get(false).getFirst();
      URI counter = getCounterUri(survivor);

      bucket.deleteKey(HistoryKeys.getHeadKey(ObjectKey.of(BOARD)));
      nodesByOwnership.get(true).getFirst().kill();

      Polling.waitUntil(
          "the board is refused",
          TIMEOUT,
          () -> LoopbackHttp.send("GET", counter, "").body().contains("corrupt_data"));
      assertThat(
              cluster
                  .runCommand("status", "--admin-url", survivor.getAdminUrl().toString())
                  .output())
          .contains("tenure repair " + BOARD);

      Polling.waitUntil(
          "the repair follows the drain",
          TIMEOUT,
          () -> cluster.runBucketCommand("repair", "--all").exitCode() == 0);

      Polling.waitUntil(
          "the board answers",
          TIMEOUT,
          () -> LoopbackHttp.send("GET", counter, "").statusCode() == 200);
      assertThat(LoopbackHttp.send("POST", counter, "", "Tenure-Last-Position", position).body())
          .isEqualTo("2");
      cluster.runBucketCommand("verify").requireSuccess();
      assertThat(cluster.runBucketCommand("losses").output()).contains("no losses");
    }
  }

  private static URI getCounterUri(LocalNode node) {
    return node.getUrl().resolve("/objects/" + BOARD + "/counters/votes");
  }
}
