package dev.tenure.core.session.admission;

import dev.tenure.api.ObjectId;
import dev.tenure.wire.Limits;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Limits the outstanding requests of one source so that their delay stays near a target. It times a
 * few requests in each target interval; see journal/decisions/overload.md.
 *
 * <p>There is no limit until a queue stands: every sample exceeds the target, and the delay does
 * not fall over two periods in a row. After a pause it jumps once and then falls. From then on each
 * round trip sets {@code size = size * target / delay + increment}. Sources that share a queue
 * thereby converge to equal sizes, and one with at most {@code increment} requests is never
 * limited, unless the {@link AdmissionController} has found a queue that all sources share.
 *
 * <p>Thread: the shard.
 */
public final class AdmissionWindow {
  /** A window that reaches this size no longer limits. */
  public static final int MAX_SIZE = Limits.MAX_UNCONFIRMED_SENDS;

  private static final int SAMPLES_PER_TARGET = 4;
  private static final int TARGETS_PER_PERIOD = 2;
  private static final int STANDING_PERIOD_COUNT = 2;
  private static final int EXPIRY_TARGET_COUNT = 20;

  /** Slack in the first size, and in one that is not filled, for a quiet source during a spike. */
  private static final int SPARE_INCREMENT_COUNT = 3;

  private static final double FULL_RATIO = 0.75;
  private static final double MIN_STEP_RATIO = 0.5;
  private static final double MAX_STEP_RATIO = 1.25;

  /** A timed request, which was admitted as one of {@code outstandingCount}. */
  private record Sample(long number, long startNanos, long outstandingCount) {}

  /** Slow samples since {@code startNanos}, after {@code risingCount} periods without a fall. */
  private record Period(long startNanos, long firstDelayNanos, int risingCount) {}

  private final AdmissionController controller;
  private final int objectHash;
  private final int baseIncrement;
  private boolean isQueueShared;
  private int size = MAX_SIZE;
  private long peakOutstandingCount;
  private long lastStartNanos;
  private long lastActivityNanos;
  private long lastResizeNanos;
  private @Nullable Period period;

  /** In the order of their numbers. Null until the source has many requests. */
  private @Nullable ArrayDeque<Sample> samples;

  /** The request that is timed for the controller. */
  private @Nullable Sample shardSample;

  AdmissionWindow(AdmissionController controller, ObjectId objectId, int increment) {
    this.controller = controller;
    objectHash = objectId.hashCode();
    baseIncrement = increment;
    lastActivityNanos = controller.getNowNanos();
    lastResizeNanos = lastActivityNanos;
    lastStartNanos = lastActivityNanos - controller.getBaseTargetNanos();
  }

  public int getSize() {
    return size;
  }

  /**
   * Counts a request as one of {@code outstandingCount}. Numbers rise, and are answered in order.
   *
   * @return whether the request is timed, so that {@link #handleAnswered} is needed
   */
  public boolean addRequest(long number, long outstandingCount, boolean followsUnanswered) {
    boolean isQueueStanding = controller.isQueueStanding();
    if (followsUnanswered && isQueueStanding && !isQueueShared) {
      // Its own sample would take as long as the queue, which grows meanwhile.
      limitSize((int) (outstandingCount * controller.getDelayRatio()) + 1);
    }
    isQueueShared = isQueueStanding && (followsUnanswered || isQueueShared);
    peakOutstandingCount = Math.max(peakOutstandingCount, outstandingCount);
    boolean isTimedForShard = shardSample == null && controller.tryStartSample(objectHash);
    if (isTimedForShard) {
      shardSample = new Sample(number, controller.getNowNanos(), outstandingCount);
    }
    boolean needsSamples = outstandingCount > getIncrement() || isLimiting() || period != null;
    return (needsSamples && tryStartSample(number, outstandingCount)) || isTimedForShard;
  }

  /** Reports the answers through {@code number}. */
  public void handleAnswered(long number) {
    if (shardSample != null && shardSample.number() <= number) {
      controller.finishSample(controller.getNowNanos() - shardSample.startNanos());
      shardSample = null;
    }
    while (samples != null && !samples.isEmpty() && samples.getFirst().number() <= number) {
      finishSample(samples.removeFirst(), controller.getNowNanos());
    }
  }

  /** The outstanding requests will not be answered by the queue that they entered. */
  public void discardSamples() {
    samples = null;
    shardSample = null;
  }

  private boolean isLimiting() {
    return size < MAX_SIZE;
  }

  /** A source that was idle starts anew. */
  private boolean tryStartSample(long number, long outstandingCount) {
    long nowNanos = controller.getNowNanos();
    if (nowNanos - lastStartNanos < controller.getBaseTargetNanos() / SAMPLES_PER_TARGET) {
      return false;
    }
    if (nowNanos - lastActivityNanos > EXPIRY_TARGET_COUNT * controller.getBaseTargetNanos()
        && (samples == null || samples.isEmpty())) {
      size = MAX_SIZE;
      period = null;
    }
    lastStartNanos = nowNanos;
    lastActivityNanos = nowNanos;
    if (samples == null) {
      samples = new ArrayDeque<>(2);
    }
    return samples.add(new Sample(number, nowNanos, outstandingCount));
  }

  private void finishSample(Sample sample, long nowNanos) {
    long targetNanos = controller.getTargetNanos();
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
  public void limitSize(int maxSize) {
    size = Math.clamp(maxSize, 1, size);
    period = null;
    lastActivityNanos = controller.getNowNanos();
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
