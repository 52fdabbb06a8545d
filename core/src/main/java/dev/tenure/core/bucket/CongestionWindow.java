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

  /** Without congestion for this long, the store counts as idle. */
  private static final long BURST_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * The part of the minimal window that the store may throttle. A share that does not fall with the
   * load, as with another tenant, thus leaves a window in inverse proportion to it.
   */
  private static final double TOLERATED_THROTTLED_FRACTION = 0.6;

  private static final int ROUND_INCREMENT = 2;
  private static final int MAX_GROWTH_COST = 16;
  private static final int MAX_SIZE = 1 << 16;

  /**
   * @param slowStartGain the growth for each unit of cost that is answered without a delay
   * @param burstCount how many requests of any cost may run while the store is idle, such as the
   *     parts of one large state
   * @param minRate the cost a second that a delay alone cannot take away. It carries the work of a
   *     store that has just become slower, until the base latency has adapted.
   */
  record Settings(
      long targetDelayNanos,
      int minSize,
      int initialSize,
      int slowStartGain,
      int minRate,
      int burstCount) {}

  private Settings settings;
  private double size;
  private int requestCount;
  private int usedSize;
  private int smallUsedSize;
  private int peakUsedSize;
  private long lastFullNanos;
  private long lastChangeNanos;
  private long lastCongestionNanos;

  CongestionWindow(Settings settings, long nowNanos) {
    this.settings = settings;
    this.size = settings.initialSize();
    this.lastFullNanos = nowNanos - IDLE_NANOS;
    this.lastChangeNanos = nowNanos;
    this.lastCongestionNanos = nowNanos - BURST_DELAY_NANOS;
  }

  /** The last request may exceed the window, so that one of any size can start. */
  boolean hasRoom(long nowNanos) {
    if (usedSize < size && nowNanos - lastFullNanos >= IDLE_NANOS && isInSlowStart(nowNanos)) {
      size = settings.initialSize();
    }
    return usedSize < size
        || (requestCount < settings.burstCount()
            && nowNanos - lastCongestionNanos >= BURST_DELAY_NANOS);
  }

  void setSettings(Settings newSettings) {
    settings = newSettings;
  }

  boolean isEmpty() {
    return requestCount == 0;
  }

  /** Small requests keep the minimal window, since one large body may fill the rest for seconds. */
  boolean hasRoomForSmall() {
    return smallUsedSize < settings.minSize();
  }

  void addCost(int cost, boolean isSmall, long nowNanos) {
    smallUsedSize += isSmall ? cost : 0;
    requestCount++;
    usedSize += cost;
    peakUsedSize = Math.max(peakUsedSize, usedSize);
    if (usedSize >= size) {
      lastFullNanos = nowNanos;
    }
  }

  void removeCost(int cost, boolean isSmall) {
    smallUsedSize -= isSmall ? cost : 0;
    requestCount--;
    usedSize -= cost;
  }

  /** Grows only by the requests that have met no queue, which bounds the overshoot. */
  void recordAnswer(int cost, long startNanos, long delayNanos, long nowNanos) {
    boolean wasFull = usedSize >= size || lastFullNanos - startNanos >= 0;
    if (wasFull && isInSlowStart(nowNanos) && delayNanos < settings.targetDelayNanos() / 2) {
      size = Math.min(MAX_SIZE, size + settings.slowStartGain() * Math.min(cost, MAX_GROWTH_COST));
    }
  }

  void endRound(DelayEstimator.Round round, long nowNanos) {
    boolean isCongested =
        round.delayNanos() > settings.targetDelayNanos() || round.throttledShare() > 0;
    if (isCongested) {
      lastCongestionNanos = nowNanos;
    }
    // Requests that started before the previous change do not show its effect.
    if (round.lastStartNanos() - lastChangeNanos >= 0) {
      size =
          Math.clamp(
              isCongested ? getDecreasedSize(round) : getIncreasedSize(round),
              settings.minSize(),
              MAX_SIZE);
      lastChangeNanos = nowNanos;
      peakUsedSize = usedSize;
    }
  }

  private double getDecreasedSize(DelayEstimator.Round round) {
    double latencyNanos = round.baseNanos() + round.delayNanos();
    double factor =
        Math.clamp((round.baseNanos() + settings.targetDelayNanos()) / latencyNanos, 0.5, 1);
    double effectiveSize = Math.min(size, Math.max(peakUsedSize, getRestartSize()));
    if (round.throttledShare() > 0) {
      double toleratedSize =
          TOLERATED_THROTTLED_FRACTION * settings.minSize() / round.throttledShare();
      double shareSize = Math.max(effectiveSize * (1 - round.throttledShare() / 2), toleratedSize);
      return factor < 1 ? Math.min(shareSize, effectiveSize * factor) : shareSize;
    }
    return Math.max(
        effectiveSize * factor + (peakUsedSize >= size ? ROUND_INCREMENT : 0),
        getGuaranteedSize(round));
  }

  private double getIncreasedSize(DelayEstimator.Round round) {
    if (peakUsedSize < size) {
      return size;
    }
    return size
        + Math.max(
            ROUND_INCREMENT, round.delayNanos() < settings.targetDelayNanos() / 2 ? size / 4 : 0);
  }

  /** Whether a delay like that of {@code round} can take little more from the window. */
  boolean isMinimal(DelayEstimator.Round round) {
    return size <= 1.5 * Math.max(settings.minSize(), getGuaranteedSize(round));
  }

  /** Starts over, because the delay that has shrunk the window was no queue. */
  void reset(long nowNanos) {
    size = Math.max(size, settings.initialSize());
    lastCongestionNanos = nowNanos - SLOW_START_DELAY_NANOS;
  }

  private double getGuaranteedSize(DelayEstimator.Round round) {
    return settings.minRate() * (round.baseNanos() + round.delayNanos()) / 1e9;
  }

  private int getRestartSize() {
    return settings.initialSize() / 4;
  }

  /** All nodes resume together after an outage, so the window starts small and grows slowly. */
  void restart(long nowNanos) {
    size = getRestartSize();
    lastChangeNanos = nowNanos;
    lastCongestionNanos = nowNanos;
  }

  private boolean isInSlowStart(long nowNanos) {
    return nowNanos - lastCongestionNanos >= SLOW_START_DELAY_NANOS;
  }
}
