package dev.tenure.harness.measure;

import dev.tenure.harness.cluster.LocalNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import tools.jackson.databind.node.ObjectNode;

/** What the surviving nodes do after a crash: their threads' time, stages and events. */
final class SurvivorActivity {
  private static final Duration INTERVAL = Duration.ofMillis(250);
  private static final Pattern COUNTER_LINE =
      Pattern.compile(
          "^tenure_(events_total|\\w+_seconds_sum|\\w+_seconds_count)\\{?([^}\\n]*)}? (\\S+)",
          Pattern.MULTILINE);

  private final List<LocalNode> nodes;
  private final List<ThreadUsage> samples = new ArrayList<>();

  /** By metric and labels, the growth since this object's creation. */
  private final Map<String, Double> counters = new TreeMap<>();

  SurvivorActivity(List<LocalNode> nodes) {
    this.nodes = nodes;
    addCounters(-1);
  }

  /** Blocks for {@code duration} from {@code startNanos}. */
  void takeSamples(long startNanos, Duration duration) throws InterruptedException {
    List<Long> pids = nodes.stream().map(LocalNode::getPid).toList();
    for (long index = 0; index <= Math.max(1, duration.dividedBy(INTERVAL)); index++) {
      TimeUnit.NANOSECONDS.sleep(startNanos + index * INTERVAL.toNanos() - System.nanoTime());
      samples.add(ThreadUsage.measure(pids));
    }
    addCounters(1);
  }

  /** Adds the threads' use in the first {@code period}, and the counters of the whole time. */
  void addResults(Duration period, ObjectNode json) {
    int index =
        Math.clamp(Math.ceilDiv(period.toMillis(), INTERVAL.toMillis()), 1, samples.size() - 1);
    double seconds = (double) (index * INTERVAL.toMillis()) / 1000;
    json.put("survivorThreadsSeconds", seconds);
    samples.get(index).addRates(samples.getFirst(), seconds, json.putObject("survivorThreads"));
    ObjectNode growth = json.putObject("survivorCounters");
    counters.forEach(
        (name, value) -> {
          if (value >= 0.05) {
            growth.put(name, Math.rint(value * 10) / 10);
          }
        });
  }

  private void addCounters(int sign) {
    for (LocalNode node : nodes) {
      COUNTER_LINE
          .matcher(node.fetchMetrics())
          .results()
          .forEach(
              line ->
                  counters.merge(
                      line.group(1) + StageHistograms.formatLabels(line.group(2)),
                      sign * Double.parseDouble(line.group(3)),
                      Double::sum));
    }
  }
}
