package dev.tenure.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.replication.LogStatus;
import dev.tenure.core.log.journal.DiskForecast;
import dev.tenure.core.model.IncarnationId;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class OutageSummaryTest {
  @Test
  void sumsTheWritesAndNamesTheEarliestLimits() {
    List<JsonNode> statuses =
        List.of(
            createStatus(true, 90_000, new DiskForecast.Status(900L << 20, null)),
            createStatus(true, 200_000, new DiskForecast.Status(2000L << 20, 1800L)),
            createStatus(false, 1000, new DiskForecast.Status(0, 1L)));

    assertThat(OutageSummary.describeOutage(statuses))
        .contains(
            "2 of 3 nodes cannot write to the bucket: 14 writes (6 MiB) are only on disks, so discard no disk."
                + " The first lease expires in 90 s. The fullest disk has room for 900 MiB more, and the first is full in about 30 min");
    assertThat(OutageSummary.describeOutage(statuses.subList(2, 3))).isEmpty();
  }

  private static JsonNode createStatus(
      boolean isFailing, long leaseMillis, DiskForecast.Status disk) {
    var incarnation = new IncarnationId(new UUID(0, 0));
    var log =
        new LogStatus(
            incarnation, false, leaseMillis, List.of(), 0, 0, 0, 0, 0, 3 << 20, 7, isFailing, disk);
    return Json.MAPPER.valueToTree(Map.of("core", Map.of("cluster", Map.of("log", log))));
  }
}
