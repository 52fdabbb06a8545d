package dev.tenure.simulation.overload;

import dev.tenure.simulation.port.BucketUsage.Count;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The measurements of one phase. A latency counts from the later of the send and the phase's start,
 * and to the earlier of the confirmation and the phase's end.
 *
 * @param affectedWrites the writes of the boards that lost their owner, or that are new
 * @param firstWrites the first of these for each board
 * @param usage the bucket requests by method and prefix
 * @param eventCounts the events of the nodes, and their frames by service
 * @param exits the time to the exit of each node that was stopped cleanly
 * @param requestsPerMove the bucket requests beyond the steady state's, for each moved board
 */
public record PhaseResult(
    String name,
    Latencies affectedWrites,
    Latencies firstWrites,
    Latencies otherWrites,
    long unconfirmedCount,
    List<Interval> intervals,
    Map<String, Count> usage,
    Map<String, Long> eventCounts,
    Sockets sockets,
    Latencies exits,
    double requestsPerMove) {

  /**
   * The sockets of the client library.
   *
   * @param forwardedCount those that are not at their board's owner at the end
   * @param attemptCount the connection attempts, with hedges and moves
   * @param indirectReturnCount the reconnects that ended at another node than the owner
   * @param returns the time from the phase's start to each reconnect's Welcome
   */
  public record Sockets(
      int count,
      int forwardedCount,
      int attemptCount,
      int indirectReturnCount,
      int wholeStateCount,
      Latencies returns) {}

  /** A sample of latencies in seconds. */
  public static final class Latencies {
    private final double[] sortedSeconds;

    Latencies(double[] seconds) {
      sortedSeconds = Arrays.stream(seconds).sorted().toArray();
    }

    public int getCount() {
      return sortedSeconds.length;
    }

    private String formatQuantiles() {
      return String.format(
          Locale.ROOT,
          "%d, p50 %.3f p90 %.3f p99 %.3f max %.3f s",
          getCount(),
          getSeconds(0.5),
          getSeconds(0.9),
          getSeconds(0.99),
          getSeconds(1));
    }

    /** Returns 0 for an empty sample. {@code quantile} is from 0 to 1. */
    public double getSeconds(double quantile) {
      int length = sortedSeconds.length;
      return length == 0 ? 0 : sortedSeconds[(int) (quantile * (length - 1))];
    }
  }

  /**
   * A part of the phase.
   *
   * @param writes those that were sent in it
   * @param backlogBytes the log that is not in the bucket at its end, on all nodes
   */
  public record Interval(long endSeconds, Latencies writes, Count usage, long backlogBytes) {}

  public double getSlowestSeconds() {
    return Math.max(affectedWrites.getSeconds(1), otherWrites.getSeconds(1));
  }

  public long getEventCount(String eventName) {
    return eventCounts.getOrDefault(eventName, 0L);
  }

  /** Returns the sum over the kinds of request that contain {@code text}. */
  public Count sumUsage(String text) {
    return usage.entrySet().stream()
        .filter(entry -> entry.getKey().contains(text))
        .map(Map.Entry::getValue)
        .reduce(Count.ZERO, Count::add);
  }

  public String formatReport() {
    var report = new StringBuilder();
    appendLine(
        report,
        "== %s: slowest %.1f s; first writes p50 %.1f p90 %.1f s; others p99 %.3f s;"
            + " unconfirmed %d; withdrawals %d; revocations %d; requests %d; MB %.0f",
        name,
        getSlowestSeconds(),
        firstWrites.getSeconds(0.5),
        firstWrites.getSeconds(0.9),
        otherWrites.getSeconds(0.99),
        unconfirmedCount,
        getEventCount("node_withdrawn"),
        getEventCount("lease_revoked"),
        sumUsage("").requestCount(),
        sumUsage("").byteCount() / 1e6);
    appendLine(report, "  affected boards' writes %s", affectedWrites.formatQuantiles());
    appendLine(report, "  other boards' writes %s", otherWrites.formatQuantiles());
    appendLine(
        report,
        "  moves %d; requests a move %.1f; exits %s",
        getEventCount("object_handed_over"),
        requestsPerMove,
        exits.formatQuantiles());
    if (sockets.attemptCount() > 0) {
      appendLine(
          report,
          "  sockets %d; forwarded %d; attempts %d; whole states %d; indirect returns %d of %s",
          sockets.count(),
          sockets.forwardedCount(),
          sockets.attemptCount(),
          sockets.wholeStateCount(),
          sockets.indirectReturnCount(),
          sockets.returns().formatQuantiles());
    }
    appendLine(report, "  until s    p99 s  requests        MB  backlog MB");
    for (Interval interval : intervals) {
      appendLine(
          report,
          "  %7d %8.3f %9d %9.1f %11.1f",
          interval.endSeconds(),
          interval.writes().getSeconds(0.99),
          interval.usage().requestCount(),
          interval.usage().byteCount() / 1e6,
          interval.backlogBytes() / 1e6);
    }
    usage.forEach(
        (kind, count) ->
            appendLine(
                report, "  %-16s %9d %9.1f", kind, count.requestCount(), count.byteCount() / 1e6));
    appendLine(report, "  %s", eventCounts);
    return report.toString();
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static void appendLine(StringBuilder report, String format, Object... arguments) {
    report.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
