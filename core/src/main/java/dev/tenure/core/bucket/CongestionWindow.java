package dev.tenure.core.bucket;

import java.util.concurrent.TimeUnit;

/**
 * Bounds the cost of the requests in flight, so that the store's queueing delay stays near a
 * target. Nodes that share a store converge to equal windows, as FAST TCP's connections do, and a
 * window with a lower target yields to one with a higher.
 *
 * <p>Thread: any, under the limiter's lock.
 */
final class CongestionWindow {
  /** Without congestion for this long, the window grows exponentially again. */
  private static final long SLOW_START_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A window that has delayed no request for this long says nothing about the store. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int ROUND_INCREMENT = 2;
  private static final int MAX_SIZE = 1 << 16;

  /**
   * @param slowStartGain the growth for each unit of cost that is answered without a delay
   */
  record Settings(long targetDelayNanos, int minSize, int initialSize, int slowStartGain) {}

  private final Settings settings;
  private double size;
  private int usedSize;
  private boolean wasFullInRound;
  private long lastFullNanos;
  private long lastDecreaseNanos;
  private long lastCongestionNanos;

  CongestionWindow(Settings settings, long nowNanos) {
    this.settings = settings;
    this.size = settings.initialSize();
    this.lastFullNanos = nowNanos - IDLE_NANOS;
    this.lastDecreaseNanos = nowNanos;
    this.lastCongestionNanos = nowNanos - SLOW_START_DELAY_NANOS;
  }

  /** The last request may exceed the window, so that one of any size can start. */
  boolean hasRoom(long nowNanos) {
    if (usedSize < size && nowNanos - lastFullNanos >= IDLE_NANOS && isInSlowStart(nowNanos)) {
      size = settings.initialSize();
    }
    return usedSize < size;
  }

  boolean isEmpty() {
    return usedSize == 0;
  }

  boolean isMinimal() {
    return size < settings.minSize() + 2 * ROUND_INCREMENT;
  }

  void addCost(int cost, long nowNanos) {
    usedSize += cost;
    if (usedSize >= size) {
      wasFullInRound = true;
      lastFullNanos = nowNanos;
    }
  }

  void removeCost(int cost) {
    usedSize -= cost;
  }

  /** Grows only by the requests that have met no queue, which bounds the overshoot. */
  void recordAnswer(int cost, long startNanos, long delayNanos, long nowNanos) {
    boolean wasFull = usedSize >= size || lastFullNanos - startNanos >= 0;
    if (wasFull && isInSlowStart(nowNanos) && delayNanos < settings.targetDelayNanos() / 2) {
      size = Math.min(MAX_SIZE, size + settings.slowStartGain() * cost);
    }
  }

  void endRound(DelayEstimator.Round round, long nowNanos) {
    long targetNanos = settings.targetDelayNanos();
    double delayFactor =
        (double) (round.baseNanos() + targetNanos) / (round.baseNanos() + round.delayNanos());
    double factor = Math.clamp(Math.min(delayFactor, 1 - round.throttledShare() / 2), 0.5, 1);
    if (factor < 1) {
      lastCongestionNanos = nowNanos;
      // Requests that started before the previous decrease do not show its effect.
      if (round.lastStartNanos() - lastDecreaseNanos >= 0) {
        lastDecreaseNanos = nowNanos;
        size = Math.max(settings.minSize(), size * factor + (wasFullInRound ? ROUND_INCREMENT : 0));
      }
    } else if (wasFullInRound) {
      double increment = round.delayNanos() < targetNanos / 2 ? size / 4 : 0;
      size = Math.min(MAX_SIZE, size + Math.max(ROUND_INCREMENT, increment));
    }
    wasFullInRound = usedSize >= size;
  }

  /** All nodes resume together after an outage, so the window starts small and grows slowly. */
  void restart(long nowNanos) {
    size = Math.max(settings.minSize(), settings.initialSize() / 4);
    lastDecreaseNanos = nowNanos;
    lastCongestionNanos = nowNanos;
  }

  private boolean isInSlowStart(long nowNanos) {
    return nowNanos - lastCongestionNanos >= SLOW_START_DELAY_NANOS;
  }
}
