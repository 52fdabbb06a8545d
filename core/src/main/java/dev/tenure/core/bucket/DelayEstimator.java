package dev.tenure.core.bucket;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures the store's queueing delay in rounds. A request's delay is its latency above what the
 * lowest recent latency predicts for its size, so a distant store has none. A round's delay is the
 * lowest of its requests', as in CoDel, so single slow requests do not count.
 *
 * <p>Thread: any, under the limiter's lock.
 */
final class DelayEstimator {
  private static final long MIN_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MIN_ROUND_ANSWER_COUNT = 4;

  /** Fewer throttled requests are background noise, or concern single keys. */
  private static final double MIN_THROTTLED_SHARE = 0.1;

  /** A base latency is the minimum of the current period and the previous one. */
  private static final long BASE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** One connection carries at least 20 MB/s, and 1 MiB in each round trip. */
  private static final long NANOS_PER_BODY_COST = 1_600_000;

  private static final long BODY_COST_PER_ROUND_TRIP = 32;

  /** The allowance for a larger body is so uncertain that it may hide a queue. */
  private static final int MAX_SMALL_BODY_COST = 4;

  /** The highest target of a window. */
  private static final long MIN_SLOW_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final long MIN_SLOW_DURATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The same below twice the target, where a full store's queue can stay for some seconds. */
  private static final long MIN_SLIGHTLY_SLOW_DURATION_NANOS = TimeUnit.SECONDS.toNanos(6);

  private static final int MIN_SLOW_ROUND_COUNT = 8;

  private static final long MAX_JITTER_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final long UNKNOWN = Long.MAX_VALUE;

  /**
   * @param lastStartNanos the latest start among its requests
   */
  record Round(long delayNanos, long baseNanos, double throttledShare, long lastStartNanos) {}

  private static final class BaseLatency {
    private long currentNanos = UNKNOWN;
    private long previousNanos = UNKNOWN;
    private long periodStartNanos;

    void addSample(long latencyNanos, long nowNanos) {
      if (currentNanos == UNKNOWN || nowNanos - periodStartNanos >= BASE_PERIOD_NANOS) {
        previousNanos = currentNanos;
        currentNanos = UNKNOWN;
        periodStartNanos = nowNanos;
      }
      currentNanos = Math.min(currentNanos, latencyNanos);
    }

    void raise(long addedNanos) {
      if (currentNanos != UNKNOWN) {
        currentNanos = getNanos() + addedNanos;
        previousNanos = UNKNOWN;
      }
    }

    long getNanos() {
      return currentNanos == UNKNOWN ? 0 : Math.min(currentNanos, previousNanos);
    }
  }

  private final BaseLatency readLatency = new BaseLatency();
  private final BaseLatency writeLatency = new BaseLatency();
  private final boolean followsDelay;
  private long roundStartNanos;
  private long lastStartNanos;
  private long minDelayNanos = UNKNOWN;
  private long minSmallDelayNanos = UNKNOWN;
  private int answerCount;
  private int smallAnswerCount;
  private int throttledCount;
  private int slowRoundCount;
  private long slowSinceNanos;
  private long minSlowDelayNanos;

  /**
   * Without {@code followsDelay}, it measures the base latencies, but its rounds show no latency.
   */
  DelayEstimator(long nowNanos, boolean followsDelay) {
    this.followsDelay = followsDelay;
    roundStartNanos = nowNanos;
  }

  /** Returns the lowest recent latency, or 0 before the first answer. */
  long getBaseNanos(boolean isWrite) {
    return (isWrite ? writeLatency : readLatency).getNanos();
  }

  /**
   * Takes a high delay for the store's own latency once it has lasted for seconds, although the
   * windows are minimal: a queue would have drained by then. Returns whether it has done so.
   */
  boolean tryAdoptLatency(Round round, boolean isWindowMinimal, long nowNanos) {
    if (!isWindowMinimal || round.delayNanos() < MIN_SLOW_DELAY_NANOS) {
      slowRoundCount = 0;
      return false;
    }
    if (slowRoundCount++ == 0) {
      slowSinceNanos = nowNanos;
      minSlowDelayNanos = UNKNOWN;
    }
    minSlowDelayNanos = Math.min(minSlowDelayNanos, round.delayNanos());
    long requiredNanos =
        minSlowDelayNanos < 2 * MIN_SLOW_DELAY_NANOS
            ? MIN_SLIGHTLY_SLOW_DURATION_NANOS
            : MIN_SLOW_DURATION_NANOS;
    if (slowRoundCount < MIN_SLOW_ROUND_COUNT || nowNanos - slowSinceNanos < requiredNanos) {
      return false;
    }
    slowRoundCount = 0;
    readLatency.raise(minSlowDelayNanos);
    writeLatency.raise(minSlowDelayNanos);
    return true;
  }

  /** Returns the request's queueing delay. */
  long recordAnswer(boolean isWrite, int bodyCost, long sentNanos, long nowNanos) {
    (isWrite ? writeLatency : readLatency).addSample(nowNanos - sentNanos, nowNanos);
    long startNanos = followsDelay ? sentNanos : nowNanos;
    long latencyNanos = nowNanos - startNanos;
    long baseNanos = getBaseNanos(isWrite);
    long transferNanos = bodyCost * (NANOS_PER_BODY_COST + baseNanos / BODY_COST_PER_ROUND_TRIP);
    long delayNanos =
        Math.max(
            0,
            latencyNanos - baseNanos - Math.min(baseNanos / 2, MAX_JITTER_NANOS) - transferNanos);
    minDelayNanos = Math.min(minDelayNanos, delayNanos);
    if (bodyCost <= MAX_SMALL_BODY_COST) {
      minSmallDelayNanos = Math.min(minSmallDelayNanos, delayNanos);
      smallAnswerCount++;
    }
    if (answerCount++ == 0 || startNanos - lastStartNanos > 0) {
      lastStartNanos = startNanos;
    }
    return delayNanos;
  }

  void recordThrottled() {
    throttledCount++;
  }

  /** Returns the round and starts the next, or returns null if it is too short yet. */
  @Nullable Round tryEndRound(long nowNanos) {
    if (answerCount < MIN_ROUND_ANSWER_COUNT || nowNanos - roundStartNanos < MIN_ROUND_NANOS) {
      return null;
    }
    double share = (double) throttledCount / (throttledCount + answerCount);
    var round =
        new Round(
            smallAnswerCount >= MIN_ROUND_ANSWER_COUNT - 1 ? minSmallDelayNanos : minDelayNanos,
            Math.max(
                1, followsDelay ? Math.max(readLatency.getNanos(), writeLatency.getNanos()) : 0),
            throttledCount > 1 && share >= MIN_THROTTLED_SHARE ? share : 0,
            lastStartNanos);
    startRound(nowNanos);
    return round;
  }

  void startRound(long nowNanos) {
    roundStartNanos = nowNanos;
    minDelayNanos = UNKNOWN;
    minSmallDelayNanos = UNKNOWN;
    answerCount = 0;
    smallAnswerCount = 0;
    throttledCount = 0;
  }
}
