package dev.tenure.core.model;

import dev.tenure.wire.Limits;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Limits the outstanding requests of one source so that their delay stays near a target. The caller
 * times a few requests in each target interval; see journal/overload.md.
 *
 * <p>There is no limit until a queue stands: every sample exceeds the target, and the delay does
 * not fall over two periods in a row. After a pause it jumps once and then falls. From then on each
 * round trip sets {@code size = size * target / delay + increment}. Sources that share a queue
 * thereby converge to equal sizes, and one with at most {@code increment} requests is never
 * limited, unless the caller has other evidence of the queue.
 *
 * <p>Thread: the shard.
 */
public final class AdmissionWindow {
  /** A window that reaches this size no longer limits. */
  public static final int MAX_SIZE = Limits.MAX_UNCONFIRMED_SENDS;

  public static final Duration DEFAULT_TARGET = Duration.ofMillis(100);

  private static final int SAMPLES_PER_TARGET = 4;
  private static final int TARGETS_PER_PERIOD = 2;
  private static final int STANDING_PERIOD_COUNT = 2;
  private static final int EXPIRY_TARGET_COUNT = 20;

  /** Slack in the first size, and in one that is not filled, for a quiet source during a spike. */
  private static final int SPARE_INCREMENT_COUNT = 3;

  /** Without a follower the bucket commits, which takes about a target even without a queue. */
  private static final int SINGLE_MEMBER_TARGET_FACTOR = 10;

  private static final double FULL_RATIO = 0.75;
  private static final double MIN_STEP_RATIO = 0.5;
  private static final double MAX_STEP_RATIO = 1.25;

  /** A timed request, which was admitted as one of {@code outstandingCount}. */
  public record Sample(long startNanos, long outstandingCount) {}

  /** Slow samples since {@code startNanos}, after {@code risingCount} periods without a fall. */
  private record Period(long startNanos, long firstDelayNanos, int risingCount) {}

  private final long baseTargetNanos;
  private final int baseIncrement;
  private boolean isQueueShared;
  private int size = MAX_SIZE;
  private long peakOutstandingCount;
  private long lastStartNanos;
  private long lastActivityNanos;
  private long lastResizeNanos;
  private @Nullable Period period;

  public AdmissionWindow(Duration target, int increment, long nowNanos) {
    this.baseTargetNanos = target.toNanos();
    this.baseIncrement = increment;
    lastStartNanos = nowNanos - baseTargetNanos;
    lastActivityNanos = nowNanos;
    lastResizeNanos = nowNanos;
  }

  /** Returns the delay that a cluster of {@code memberCount} nodes aims for. */
  public static long scaleTargetNanos(long baseTargetNanos, int memberCount) {
    return baseTargetNanos * (memberCount > 1 ? 1 : SINGLE_MEMBER_TARGET_FACTOR);
  }

  /**
   * States whether other sources have shown that a queue stands. The increment is then 1, and the
   * first slow sample limits.
   */
  public void setQueueShared(boolean isShared) {
    isQueueShared = isShared;
  }

  public boolean isQueueShared() {
    return isQueueShared;
  }

  public int getSize() {
    return size;
  }

  public boolean isLimiting() {
    return size < MAX_SIZE;
  }

  /**
   * Counts a request as one of {@code outstandingCount}, and returns whether samples are needed.
   */
  public boolean observeRequest(long outstandingCount) {
    peakOutstandingCount = Math.max(peakOutstandingCount, outstandingCount);
    return outstandingCount > getIncrement() || isLimiting() || period != null;
  }

  /**
   * Returns a sample if the caller should time this request. A source that was idle starts anew.
   */
  public @Nullable Sample startSampleIfDue(long nowNanos, long outstandingCount) {
    if (nowNanos - lastStartNanos < baseTargetNanos / SAMPLES_PER_TARGET) {
      return null;
    }
    if (nowNanos - lastActivityNanos > EXPIRY_TARGET_COUNT * baseTargetNanos) {
      size = MAX_SIZE;
      period = null;
    }
    lastStartNanos = nowNanos;
    lastActivityNanos = nowNanos;
    return new Sample(nowNanos, outstandingCount);
  }

  /** {@code memberCount} is the number of nodes in the cluster. */
  public void finishSample(Sample sample, long nowNanos, int memberCount) {
    long targetNanos = scaleTargetNanos(baseTargetNanos, memberCount);
    long delayNanos = Math.max(1, nowNanos - sample.startNanos());
    double ratio = (double) targetNanos / delayNanos;
    lastActivityNanos = nowNanos;
    if (isLimiting()) {
      // An earlier sample shows the queue of an earlier size.
      if (sample.startNanos() - lastResizeNanos >= 0) {
        double scaledSize = size * Math.clamp(ratio, MIN_STEP_RATIO, MAX_STEP_RATIO);
        boolean isFull = peakOutstandingCount >= size * FULL_RATIO;
        resize(Math.max(scaledSize, isFull ? 0 : SPARE_INCREMENT_COUNT * getIncrement()), nowNanos);
      }
    } else if (ratio >= 1) {
      period = null;
    } else if (isQueueShared) {
      resize(sample.outstandingCount() * ratio + 1, nowNanos);
    } else if (period == null) {
      period = new Period(nowNanos, delayNanos, 0);
    } else if (nowNanos - period.startNanos() >= TARGETS_PER_PERIOD * targetNanos) {
      int risingCount = delayNanos < period.firstDelayNanos() ? 0 : period.risingCount() + 1;
      period = new Period(nowNanos, delayNanos, risingCount);
      if (risingCount == STANDING_PERIOD_COUNT) {
        resize(
            sample.outstandingCount() * ratio + SPARE_INCREMENT_COUNT * getIncrement(), nowNanos);
      }
    }
  }

  /** Lowers the size to at most {@code maxSize}, and at least 1. Later samples raise it again. */
  public void limitSize(int maxSize, long nowNanos) {
    size = Math.clamp(maxSize, 1, size);
    period = null;
    lastActivityNanos = nowNanos;
  }

  private int getIncrement() {
    return isQueueShared ? 1 : baseIncrement;
  }

  private void resize(double scaledSize, long nowNanos) {
    size = (int) Math.min(scaledSize + getIncrement(), MAX_SIZE);
    period = null;
    peakOutstandingCount = 0;
    lastResizeNanos = nowNanos;
  }
}
