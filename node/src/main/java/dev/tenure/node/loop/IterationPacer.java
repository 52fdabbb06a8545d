package dev.tenure.node.loop;

import java.util.concurrent.TimeUnit;

/**
 * Makes a thread with frequent input sleep between iterations, instead of being woken for each
 * event. Input that arrives meanwhile shares its wake-up, packets and syncs; see
 * journal/decisions/batching-delay.md.
 *
 * <p>Invariant: a thread whose input is rarer than the interval is not delayed. Its sleep would be
 * followed by a wait, which doubles the wake-ups.
 *
 * <p>Thread: the one that polls.
 */
final class IterationPacer {

  static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  /** The threads of one pool together wake once in this time, up to the longest interval. */
  private static final long POOL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  private static final long MAX_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(600);

  private static final long LOG_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(300);

  /** With this many shard threads, a node is busy itself, whatever else runs on its CPUs. */
  private static final int BUSY_SHARD_THREAD_COUNT = 4;

  /** Between these CPU utilizations, a busy node's intervals grow to this multiple. */
  private static final double MAX_INTERVAL_FACTOR = 3.3;

  private static final double GROWTH_START_UTILIZATION = 0.75;
  private static final double GROWTH_END_UTILIZATION = 0.85;

  private static final int SMOOTHING_FACTOR = 32;

  private long lastStartNanos;
  private long meanWaitNanos = INTERVAL_NANOS;

  /** Records an iteration that started at {@code startNanos}, after a wait for input. */
  void recordStart(long waitStartNanos, long startNanos) {
    long waitNanos = Math.min(startNanos - waitStartNanos, 8 * INTERVAL_NANOS);
    meanWaitNanos += (waitNanos - meanWaitNanos) / SMOOTHING_FACTOR;
    lastStartNanos = startNanos;
  }

  /** Returns how long a thread without work of its own sleeps before it polls. */
  long getSleepNanos(long nowNanos, long intervalNanos) {
    return meanWaitNanos < intervalNanos / 2
        ? Math.max(0, lastStartNanos + intervalNanos - nowNanos)
        : 0;
  }

  static long computePoolIntervalNanos(int poolThreadCount, double cpuUtilization) {
    long nanos =
        Math.clamp(poolThreadCount * POOL_INTERVAL_NANOS, INTERVAL_NANOS, MAX_INTERVAL_NANOS);
    return poolThreadCount >= BUSY_SHARD_THREAD_COUNT
        ? scaleInterval(nanos, cpuUtilization)
        : nanos;
  }

  /**
   * A commit is four events of the log's loop, and each could wait for a sleep. That costs less
   * than the wake-ups only on a busy node; see journal/decisions/cpu-placement.md.
   */
  static long computeLogIntervalNanos(int shardThreadCount, double cpuUtilization) {
    return shardThreadCount >= BUSY_SHARD_THREAD_COUNT
        ? scaleInterval(LOG_INTERVAL_NANOS, cpuUtilization)
        : 0;
  }

  /**
   * Near saturation a thread waits for a CPU after each wake-up, so fewer and longer iterations
   * lower the delay. See journal/decisions/pacing-at-saturation.md.
   */
  private static long scaleInterval(long nanos, double cpuUtilization) {
    double share =
        (cpuUtilization - GROWTH_START_UTILIZATION)
            / (GROWTH_END_UTILIZATION - GROWTH_START_UTILIZATION);
    return Math.round((double) nanos * (1 + (MAX_INTERVAL_FACTOR - 1) * Math.clamp(share, 0, 1)));
  }
}
