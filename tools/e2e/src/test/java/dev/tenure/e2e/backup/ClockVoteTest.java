package dev.tenure.e2e.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes whose clocks agree outvote the store's, and that of a third node. */
@Tag("long")
@Timeout(200)
class ClockVoteTest {
  private static final ObjectId BOARD = new ObjectId("board", "clocks");
  private static final int OFFSET_SECONDS = 600;
  private static final Pattern TIME = Pattern.compile("[0-9-]{10}T[0-9:.]+Z");

  @Test
  void stampsAWriteWithTheTimeOfMostNodes(@TempDir Path directory) throws IOException {
    var clocks = new SkewedClocks(directory.resolve("clocks"));
    for (String name : new String[] {"node-1", "node-2", "node-3"}) {
      clocks.setOffset(name, OFFSET_SECONDS);
    }
    try (var cluster = LocalCluster.start(clocks.applyToNodes(new ClusterOptions(directory)))) {
      LocalNode owner =
          cluster.getNode(vote(cluster).headers().firstValue("Tenure-Owner").orElseThrow());
      clocks.setOffset(owner.getName(), OFFSET_SECONDS + 50);
      Polling.waitUntil(
          "the peers have outvoted the owner",
          Duration.ofSeconds(90),
          () -> Pattern.compile("aheadMillis=(49|50)[0-9]{3}\\b").matcher(owner.readLog()).find());

      Instant start = Instant.now();
      vote(cluster);
      Instant end = Instant.now();

      cluster.waitUntilUploaded();
      String history = cluster.runBucketCommand("history", BOARD.toString(), "--json").output();
      String stamp = TIME.matcher(history).results().map(MatchResult::group).toList().getLast();
      assertThat(Instant.parse(stamp).minusSeconds(OFFSET_SECONDS))
          .isBetween(start.minusSeconds(2), end.plusSeconds(2));
    }
  }

  private static HttpResponse<String> vote(LocalCluster cluster) {
    String path = "/objects/" + BOARD + "/counters/votes";
    return LoopbackHttp.send("POST", cluster.getNodes().getFirst().getUrl().resolve(path), "");
  }
}
