package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.LossReport;
import java.io.IOException;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportedLossStatusTest extends EmulatedBucketTest {
  @ParameterizedTest
  @CsvSource({"node, 0", "client, 7"})
  void showsAReportedLossUntilItIsCleared(String reporter, long sequence)
      throws IOException, InterruptedException {
    putObject(ClusterIdentity.KEY, Json.encode(new ClusterIdentity(UUID.randomUUID(), 1)));
    String objectKey = ObjectKey.of(new ObjectId("board", "a")).toString();
    var report = new LossReport(objectKey, new Position(1, sequence), Position.START, 1);
    putObject(
        LossReport.PREFIX + (report.isFoundByNode() ? objectKey + "-1.json" : "0000.json"),
        Json.encode(report));
    assertThat(run("losses").output()).contains("reported by a " + reporter);

    assertThat(run("status").output())
        .doesNotContain("No loss")
        .contains(
            sequence == 0 ? "Losses reported by nodes: 1" : "Unverified positions from clients: 1");
    assertThat(
            run("status", "--json")
                .parseJson()
                .get(sequence == 0 ? "reportedLossCount" : "unverifiedPositionCount")
                .asInt())
        .isOne();

    run("losses", "--clear-reported");
    assertThat(run("status").output()).contains("No loss is declared");
  }
}
