package dev.tenure.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.node.admin.BucketStatus;
import dev.tenure.node.admin.FleetStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class StatusReportTest {
  @Test
  void releasesNoDiskIfANodeHasLostItsBucket() {
    assertThat(formatReport("{'core': {'cluster': {'bucketLost': true}}}"))
        .contains("discard no disk")
        .doesNotContain("safe to discard");
  }

  @Test
  void countsWritesInsteadOfOffsets() {
    String status =
        "{'core': {'cluster': {'log': {'appendedEnd': 38, 'uploadedEnd': 0, 'unuploadedCount': 2000}}}}";

    assertThat(formatReport(status)).contains("2000").doesNotContain("38");
  }

  private static String formatReport(String nodeStatus) {
    JsonNode node = JsonMapper.shared().readTree(nodeStatus.replace('\'', '"'));
    var bucket = new BucketStatus(List.of(), List.of(), List.of(), List.of());
    return String.join(
        "\n", StatusReport.format(FleetStatus.create(bucket, List.of(node), List.of(), List.of())));
  }
}
