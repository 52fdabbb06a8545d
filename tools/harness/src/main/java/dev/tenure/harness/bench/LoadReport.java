package dev.tenure.harness.bench;

import java.time.Duration;
import java.util.Locale;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The result of a run, or of several merged ones. The hot board's figures are kept apart from those
 * of the profile's boards, but its violations and failures count for the whole run.
 */
public record LoadReport(
    String profile,
    long seed,
    String boardPrefix,
    Duration duration,
    LoadStatistics statistics,
    LoadStatistics hotBoardStatistics) {
  /** Returns whether every scheduled write was confirmed and every check passed. */
  public boolean isClean() {
    return getTotal(Counter.VIOLATIONS) == 0
        && getTotal(Counter.FAILED_WRITES) == 0
        && getTotal(Counter.SKIPPED_WRITES) == 0;
  }

  public ObjectNode toJson() {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("profile", profile).put("seed", seed).put("boardPrefix", boardPrefix);
    json.put("durationSeconds", getDurationSeconds());
    addStatistics(json, statistics);
    if (hasHotBoard()) {
      addStatistics(json.putObject("hotBoard"), hotBoardStatistics);
      json.put(Counter.VIOLATIONS.getReportName(), getTotal(Counter.VIOLATIONS));
    }
    return json;
  }

  public String toText() {
    var text = new StringBuilder("profile %s, seed %d%n".formatted(profile, seed));
    appendStatistics(text, statistics);
    if (hasHotBoard()) {
      appendStatistics(text.append("hot board\n"), hotBoardStatistics);
    }
    return text.toString();
  }

  private void addStatistics(ObjectNode json, LoadStatistics source) {
    json.put("writesPerSecond", getWritesPerSecond(source));
    for (Counter counter : Counter.values()) {
      json.put(counter.getReportName(), source.getCount(counter));
    }
    json.put(
        "socketsAtOwnerPercent",
        100
            * source.getCount(Counter.SOCKETS_AT_OWNER)
            / Math.max(1, source.getCount(Counter.ATTACHED_SOCKETS)));
    ObjectNode byOwner = JsonNodeFactory.instance.objectNode();
    source.histograms.forEach(
        (name, histogram) ->
            addPercentiles(
                name.startsWith(LoadStatistics.OWNER_PREFIX)
                    ? byOwner.putObject(name.substring(LoadStatistics.OWNER_PREFIX.length()))
                    : json.putObject(name + "Millis"),
                histogram));
    json.set("confirmMillisByOwner", byOwner);
    json.putObject("slowestWrite")
        .put("millis", toMillis(source.slowestWrite.latencyMicros()))
        .put("scheduledAtMillis", source.slowestWrite.scheduledMillis())
        .put("board", source.slowestWrite.board());
    source.violationDescriptions.forEach(json.putArray("violationDescriptions")::add);
    ArrayNode seconds = json.putArray("confirmMillisBySecond");
    for (int second = 0; second < source.latenciesBySecond.size(); second++) {
      ObjectNode entry = seconds.addObject();
      addPercentiles(entry, source.latenciesBySecond.get(second));
      entry.put("maxSendLag", toMillis(source.maxSendLagMicrosBySecond.getOrDefault(second, 0L)));
      entry.put("maxReadLag", toMillis(source.maxReadLagMicrosBySecond.getOrDefault(second, 0L)));
    }
  }

  public static void addPercentiles(ObjectNode json, Histogram histogram) {
    json.put("count", histogram.getTotalCount())
        .put("p50", toMillis(histogram.getValueAtPercentile(50)))
        .put("p99", toMillis(histogram.getValueAtPercentile(99)))
        .put("p999", toMillis(histogram.getValueAtPercentile(99.9)))
        .put("max", toMillis(histogram.getMaxValue()));
  }

  private void appendStatistics(StringBuilder text, LoadStatistics source) {
    text.append(
        String.format(Locale.ROOT, "  %-20s%.1f%n", "writesPerSecond", getWritesPerSecond(source)));
    for (Counter counter : Counter.values()) {
      if (source.getCount(counter) > 0 || counter == Counter.VIOLATIONS) {
        text.append("  %-20s%d%n".formatted(counter.getReportName(), source.getCount(counter)));
      }
    }
    source.histograms.forEach(
        (name, histogram) -> {
          if (histogram.getTotalCount() > 0) {
            text.append(
                String.format(
                    Locale.ROOT,
                    "  %-19s p50 %.3f  p99 %.3f  p99.9 %.3f  max %.3f ms%n",
                    name,
                    toMillis(histogram.getValueAtPercentile(50)),
                    toMillis(histogram.getValueAtPercentile(99)),
                    toMillis(histogram.getValueAtPercentile(99.9)),
                    toMillis(histogram.getMaxValue())));
          }
        });
    source.violationDescriptions.forEach(
        description -> text.append("  violation: ").append(description).append('\n'));
  }

  private boolean hasHotBoard() {
    return !hotBoardStatistics.histograms.isEmpty();
  }

  private long getTotal(Counter counter) {
    return statistics.getCount(counter) + hotBoardStatistics.getCount(counter);
  }

  private double getWritesPerSecond(LoadStatistics source) {
    return Math.rint(10 * (double) source.getCount(Counter.MEASURED_WRITES) / getDurationSeconds())
        / 10;
  }

  private double getDurationSeconds() {
    return (double) duration.toMillis() / 1000;
  }

  private static double toMillis(long micros) {
    return (double) micros / 1000;
  }
}
