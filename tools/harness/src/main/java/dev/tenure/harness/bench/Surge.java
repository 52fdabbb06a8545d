package dev.tenure.harness.bench;

import java.time.Duration;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/**
 * A period of an open loop with a multiple of its rate, on the same boards. The seconds of the
 * measurement before it define the normal latency, and those after it show the recovery.
 */
public final class Surge {
  static final int START_SECOND = 5;

  /** A normal second's p99 is at most this multiple of the p99 before the surge. */
  private static final int NORMAL_LATENCY_FACTOR = 2;

  /** A normal second admits at least this share of the writes of a mean second before the surge. */
  private static final double NORMAL_WRITE_RATIO = 0.99;

  @Option(
      names = "--surge-factor",
      paramLabel = "N",
      description = "Multiply --rate by this from 5 s into the measurement, for --surge-duration.")
  int factor = 1;

  @Option(names = "--surge-duration", description = "In whole seconds. Default: 60s.")
  Duration duration = Duration.ofSeconds(60);

  /** Throws {@link IllegalArgumentException} unless the surge fits the load. */
  void validate(boolean isClosedLoop, Duration measurementDuration) {
    if (factor < 1 || duration.toSeconds() < 1 || duration.toNanosPart() != 0) {
      throw new IllegalArgumentException(
          "--surge-factor must be at least 1 and --surge-duration whole seconds, got %d and %d ms"
              .formatted(factor, duration.toMillis()));
    }
    if (factor > 1 && (isClosedLoop || measurementDuration.toSeconds() <= getEndSecond())) {
      throw new IllegalArgumentException(
          "--surge-factor needs a numeric --rate, and a --duration above %ds"
              .formatted(getEndSecond()));
    }
  }

  /** Returns the multiple of the rate at {@code offsetNanos} from the start of the measurement. */
  int getFactorAt(long offsetNanos) {
    long second = Math.floorDiv(offsetNanos, 1_000_000_000);
    return second >= START_SECOND && second < getEndSecond() ? factor : 1;
  }

  /**
   * Adds the field {@code surge} to {@code json}, if there is one. Its {@code recoverySeconds} is
   * the time from its end until all remaining seconds are normal.
   */
  public void addResults(LoadReport report, ObjectNode json) {
    if (factor == 1) {
      return;
    }
    LoadStatistics statistics = report.statistics();
    int secondCount = (int) report.duration().toSeconds();
    Histogram before = sumSeconds(statistics, 0, START_SECOND);
    Histogram during = sumSeconds(statistics, START_SECOND, getEndSecond());
    int normalSecond = secondCount;
    while (normalSecond > getEndSecond()
        && isNormal(statistics.getLatenciesOfSecond(normalSecond - 1), before)) {
      normalSecond--;
    }
    ObjectNode fields = json.putObject("surge");
    fields.put("admittedWritesPerSecond", during.getTotalCount() / duration.toSeconds());
    LoadReport.addPercentiles(fields.putObject("confirmMillisBefore"), before);
    LoadReport.addPercentiles(fields.putObject("confirmMillis"), during);
    fields.put("recoverySeconds", normalSecond - getEndSecond());
    fields.put("hasRecovered", normalSecond < secondCount);
  }

  private static boolean isNormal(Histogram second, Histogram before) {
    return second.getValueAtPercentile(99)
            <= NORMAL_LATENCY_FACTOR * before.getValueAtPercentile(99)
        && second.getTotalCount() >= NORMAL_WRITE_RATIO * before.getTotalCount() / START_SECOND;
  }

  private static Histogram sumSeconds(LoadStatistics statistics, int fromSecond, int toSecond) {
    var sum = new Histogram(2);
    for (int second = fromSecond; second < toSecond; second++) {
      sum.add(statistics.getLatenciesOfSecond(second));
    }
    return sum;
  }

  private int getEndSecond() {
    return START_SECOND + (int) duration.toSeconds();
  }
}
