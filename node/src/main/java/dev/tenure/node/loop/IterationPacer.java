package dev.tenure.node.loop;

/**
 * Makes a loop with frequent input sleep between iterations, instead of being woken for each event.
 * Input that arrives meanwhile shares its wake-up, packets and syncs; see
 * journal/batching-delay.md.
 *
 * <p>Invariant: a loop whose input is rarer than the interval is not delayed. Its sleep would be
 * followed by a wait, which doubles the wake-ups.
 *
 * <p>Thread: the one that polls.
 */
final class IterationPacer {

  private static final int DIV = Integer.getInteger("x.div", 2);
  private static final int SMOOTHING_FACTOR = 32;

  private final long intervalNanos;
  private long lastStartNanos;
  private long meanWaitNanos;

  IterationPacer(long intervalNanos) {
    this.intervalNanos = intervalNanos;
    meanWaitNanos = intervalNanos;
  }

  long getIntervalNanos() {
    return intervalNanos;
  }

  /** Records an iteration that started at {@code startNanos}, after a wait for input. */
  void recordStart(long waitStartNanos, long startNanos) {
    long waitNanos = Math.min(startNanos - waitStartNanos, 8 * intervalNanos);
    meanWaitNanos += (waitNanos - meanWaitNanos) / SMOOTHING_FACTOR;
    lastStartNanos = startNanos;
  }

  /** Returns how long a loop without work of its own sleeps before it polls. */
  long getSleepNanos(long nowNanos) {
    return meanWaitNanos < intervalNanos / DIV
        ? Math.max(0, lastStartNanos + intervalNanos - nowNanos)
        : 0;
  }
}
