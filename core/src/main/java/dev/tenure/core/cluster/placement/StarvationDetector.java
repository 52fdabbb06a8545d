package dev.tenure.core.cluster.placement;

import java.util.concurrent.TimeUnit;

/**
 * Detects a process that runs only in short slices between long pauses. Each bucket request then
 * costs it a whole pause, so it should forward requests and not activate their objects.
 *
 * <p>Thread: the log's loop.
 */
final class StarvationDetector {
  /** Three times the interval of the ticks. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** In a series, so that neither a single stall nor a busy loop counts. */
  private static final int MIN_PAUSE_COUNT = 3;

  private long lastTickNanos;
  private long lastPauseEndNanos;
  private int pauseCount;

  StarvationDetector(long nowNanos) {
    lastTickNanos = nowNanos;
    lastPauseEndNanos = nowNanos;
  }

  void recordTick(long nowNanos) {
    if (nowNanos - lastTickNanos >= MIN_PAUSE_NANOS) {
      pauseCount++;
      lastPauseEndNanos = nowNanos;
    } else if (nowNanos - lastPauseEndNanos >= MIN_PAUSE_NANOS) {
      // One slice can have several ticks, so only a run as long as a pause ends the series.
      pauseCount = 0;
    }
    lastTickNanos = nowNanos;
  }

  boolean isStarved() {
    return pauseCount >= MIN_PAUSE_COUNT;
  }
}
