package dev.tenure.harness.measure;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.node.ObjectNode;

/**
 * All histograms of durations in a node's metrics, except those of bucket requests and of Changes,
 * for which no confirmation waits.
 *
 * @param countsByStage cumulative counts by their upper bound in seconds
 */
record StageHistograms(Map<String, NavigableMap<Double, Double>> countsByStage) {
  private static final Pattern BUCKET_LINE =
      Pattern.compile(
          "^tenure_(?!bucket_|output_change_)(\\w+)_seconds_bucket\\{(.*?),?le=\"([^\"]+)\"(.*)} (\\S+)",
          Pattern.MULTILINE);
  private static final Pattern LABEL = Pattern.compile(",?\\w+=\"([^\"]*)\"");

  static StageHistograms parse(String metrics) {
    var countsByStage = new TreeMap<String, NavigableMap<Double, Double>>();
    Matcher line = BUCKET_LINE.matcher(metrics);
    while (line.find()) {
      String stage = line.group(1) + formatLabels(line.group(2) + line.group(4));
      double bound = Double.parseDouble(line.group(3).replace("+Inf", "Infinity"));
      countsByStage
          .computeIfAbsent(stage, _ -> new TreeMap<>())
          .put(bound, Double.parseDouble(line.group(5)));
    }
    return new StageHistograms(countsByStage);
  }

  /** Turns {@code a="x",b="y"} into {@code /x/y}. */
  static String formatLabels(String labels) {
    return LABEL.matcher(labels).replaceAll("/$1");
  }

  /**
   * Adds, for each stage, the highest bound in milliseconds that a duration since {@code before}
   * exceeded.
   */
  void addExceededBounds(StageHistograms before, ObjectNode json) {
    countsByStage.forEach(
        (stage, counts) -> {
          var differences = new TreeMap<>(counts);
          before
              .countsByStage
              .getOrDefault(stage, new TreeMap<>())
              .forEach((bound, count) -> differences.merge(bound, -count, Double::sum));
          double totalCount = differences.lastEntry().getValue();
          differences.forEach(
              (bound, count) -> {
                if (count < totalCount) {
                  json.put(stage, Math.rint(bound * 1e6) / 1000);
                }
              });
        });
  }
}
