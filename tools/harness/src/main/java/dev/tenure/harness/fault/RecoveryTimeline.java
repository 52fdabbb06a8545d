package dev.tenure.harness.fault;

import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** Samples a trial's bucket traffic and upload backlog, and prints them beside its latencies. */
final class RecoveryTimeline {
  private static final int INTERVAL_SECONDS = 2;

  private record Sample(long requestCount, long byteCount, long probeBytes, double backlogBytes) {}

  private final LocalCluster cluster;
  private final List<Sample> samples = new ArrayList<>();

  RecoveryTimeline(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Blocks for {@code duration} from {@code startNanos}. */
  void takeSamples(long startNanos, Duration duration) {
    for (int second = 0; second <= duration.toSeconds(); second += INTERVAL_SECONDS) {
      TrialFault.sleepUntil(startNanos + Duration.ofSeconds(second).toNanos());
      JsonNode stats = cluster.getEmulator().fetchStats();
      samples.add(
          new Sample(
              stats.at("/total/requests").asLong(),
              sumBytes(stats.required("total")),
              stats
                  .required("byPrefix")
                  .propertyStream()
                  .filter(entry -> entry.getKey().startsWith(LocalCluster.KEY_PREFIX + "probe"))
                  .flatMap(entry -> entry.getValue().valueStream())
                  .mapToLong(RecoveryTimeline::sumBytes)
                  .sum(),
              cluster.getNodes().parallelStream()
                  .mapToDouble(RecoveryTimeline::fetchBacklogBytes)
                  .sum()));
    }
  }

  /** Returns a table, with the latencies of the writes that each interval scheduled. */
  String formatTable(JsonNode report) {
    var table = new StringBuilder("second  p99 ms  requests/s  MB/s  probe MB/s  backlog MB\n");
    for (int index = 1; index < samples.size(); index++) {
      Sample start = samples.get(index - 1);
      Sample end = samples.get(index);
      int second = (index - 1) * INTERVAL_SECONDS;
      table.append(
          String.format(
              Locale.ROOT,
              "%6d %7.0f %11d %5.1f %11.1f %11.0f%n",
              second,
              report
                  .required("confirmMillisBySecond")
                  .valueStream()
                  .skip(second)
                  .limit(INTERVAL_SECONDS)
                  .mapToDouble(entry -> entry.path("p99").asDouble())
                  .max()
                  .orElse(0),
              (end.requestCount() - start.requestCount()) / INTERVAL_SECONDS,
              (double) (end.byteCount() - start.byteCount()) / 1e6 / INTERVAL_SECONDS,
              (double) (end.probeBytes() - start.probeBytes()) / 1e6 / INTERVAL_SECONDS,
              end.backlogBytes() / 1e6));
    }
    return table.toString();
  }

  private static long sumBytes(JsonNode counts) {
    return counts.path("bytesIn").asLong() + counts.path("bytesOut").asLong();
  }

  /** A node that is stopped or starting counts as 0. */
  private static double fetchBacklogBytes(LocalNode node) {
    if (!node.isRunning() || node.isPaused()) {
      return 0;
    }
    try {
      return node.sumMetric("tenure_log_unuploaded_bytes");
    } catch (UncheckedIOException | IllegalStateException _) {
      return 0;
    }
  }
}
