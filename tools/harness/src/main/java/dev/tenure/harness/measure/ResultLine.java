package dev.tenure.harness.measure;

import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Formats the main figures of a load's JSON report as one line. */
final class ResultLine {
  private static final int SLOW_SECOND_MILLIS = 10;
  private static final double MIN_LISTED_CORES = 0.25;
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([\\w/]+):(\\d)}");

  /**
   * A placeholder has a path and a number of decimals. A part whose first value is 0 is omitted.
   */
  private static final List<String> PARTS =
      List.of(
          "{writesPerSecond:0} writes/s",
          "confirm p50/p99/p99.9/max " + createLatencyTemplate("confirmMillis"),
          "seen " + createLatencyTemplate("seenMillis"),
          "hot board: {hotBoard/writesPerSecond:0} writes/s, confirm "
              + createLatencyTemplate("hotBoard/confirmMillis")
              + ", seen "
              + createLatencyTemplate("hotBoard/seenMillis")
              + ", lag p99 "
              + createLagTemplate("hotBoard/"),
          "surge: {surge/admittedWritesPerSecond:0} writes/s admitted, confirm "
              + createLatencyTemplate("surge/confirmMillis")
              + ", then {surge/recoverySeconds:0} s not normal",
          "nodes {nodeCores:2} cores, {cpuMicrosPerWrite:1} us/write",
          "generator {generatorCores:1} cores, lag p99 " + createLagTemplate(""),
          "{putsAndListsPer1000Writes:2} PUT+LIST/1000 writes, {uploadedBytesPerPayloadByte:2} uploaded bytes/byte",
          "{peerBytesPerWrite:0} peer bytes/write",
          "{clientPacketsPerWrite:2} packets to clients/write",
          "{socketsAtOwnerPercent:0}% of sockets at their owner",
          "{heapBytesPerBoard:0} heap bytes/board",
          "{disconnects:0} disconnects",
          "{epochChanges:0} epoch changes",
          "{revokedNodes:0} revoked nodes",
          "{refusedWrites:0} refused",
          "{skippedWrites:0} skipped",
          "{failedWrites:0} failed",
          "{violations:0} VIOLATIONS");

  private ResultLine() {}

  static String format(JsonNode report) {
    var line = new StringJoiner("; ");
    for (String part : PARTS) {
      Matcher matcher = PLACEHOLDER.matcher(part);
      if (matcher.find() && readValue(report, matcher.group(1)) > 0) {
        line.add(
            matcher.replaceAll(
                match ->
                    String.format(
                        Locale.ROOT,
                        "%." + match.group(2) + "f",
                        readValue(report, match.group(1)))));
      }
    }
    List<JsonNode> seconds = report.path("confirmMillisBySecond").valueStream().toList();
    line.add(
        "%d of %d seconds with p99 over %d ms"
            .formatted(
                seconds.stream()
                    .filter(second -> readValue(second, "p99") > SLOW_SECOND_MILLIS)
                    .count(),
                seconds.size(),
                SLOW_SECOND_MILLIS));
    report
        .path("nodeThreads")
        .propertyStream()
        .filter(thread -> readValue(thread.getValue(), "cores") >= MIN_LISTED_CORES)
        .forEach(thread -> line.add(describeThreads(thread.getKey(), thread.getValue())));
    return report.required("rate").asString() + ": " + line;
  }

  private static String describeThreads(String name, JsonNode usage) {
    return String.format(
        Locale.ROOT,
        "%s run/wait %.2f/%.2f cores, %.0fk wake-ups/s",
        name,
        readValue(usage, "cores"),
        readValue(usage, "waitingCores"),
        readValue(usage, "wakeUpsPerSecond") / 1000);
  }

  private static double readValue(JsonNode report, String path) {
    return report.at("/" + path).asDouble(0);
  }

  private static String createLagTemplate(String prefix) {
    return "send/read/seen {%1$ssendLagMillis/p99:2}/{%1$sreadLagMillis/p99:2}/{%1$sseenReadLagMillis/p99:2} ms"
        .formatted(prefix);
  }

  private static String createLatencyTemplate(String path) {
    return "{%1$s/p50:2}/{%1$s/p99:2}/{%1$s/p999:1}/{%1$s/max:0} ms".formatted(path);
  }
}
