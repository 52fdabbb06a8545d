package dev.tenure.core.model;

import dev.tenure.wire.Limits;
import java.time.Duration;

/**
 * Limits the outstanding requests of one source so that their delay stays near a target. The caller
 * times one request at a time; see journal/overload.md.
 *
 * <p>There is no limit until a queue stands: several samples in a row exceed the target and do not
 * fall. A pause is one slow sample, and the backlog after it gives falling ones. From then on each
 * sample sets {@code size = size * target / delay + increment}. Sources that share a queue thereby
 * converge to equal sizes, and one with at most {@code increment} requests is never limited.
 *
 * <p>Thread: the loop.
 */
public final class AdmissionWindow {
  /** A window that reaches this size no longer limits. */
  public static final int MAX_SIZE = Limits.MAX_UNCONFIRMED_SENDS;

  public static final Duration DEFAULT_TARGET = Duration.ofMillis(100);

  private static final int SAMPLES_PER_TARGET = 4;
  private static final int STANDING_SAMPLE_COUNT = 3;
  private static final int STANDING_TARGET_COUNT = 5;
  private static final int EXPIRY_TARGET_COUNT = 20;

  /** The first size spares a quiet source while the queue that others have built drains. */
  private static final int ONSET_INCREMENT_COUNT = 4;

  /** Without a follower the bucket commits, which takes about a target even without a queue. */
  private static final int SINGLE_MEMBER_TARGET_FACTOR = 10;

  /** A delay below this fraction of the previous one shows a queue that drains. */
  private static final double DRAINING_RATIO = 0.75;

  private static final double MIN_STEP_RATIO = 0.5;
  private static final double MAX_STEP_RATIO = 1.25;

  private final long baseTargetNanos;
  private final int increment;
  private int size = MAX_SIZE;
  private boolean isSampling;
  private int sampledOutstandingCount;

  /** When the running sample started, or else when the last one ended. */
  private long sampleNanos;

  private int slowSampleCount;
  private long slowTotalNanos;
  private long previousDelayNanos;

  public AdmissionWindow(Duration target, int increment, long nowNanos) {
    this.baseTargetNanos = target.toNanos();
    this.increment = increment;
    sampleNanos = nowNanos - baseTargetNanos;
  }

  public int getSize() {
    return size;
  }

  public boolean isLimiting() {
    return size < MAX_SIZE;
  }

  /** Whether a request that is admitted as one of {@code outstandingCount} could be a sample. */
  public boolean needsSample(long outstandingCount) {
    return !isSampling && (outstandingCount > increment || isLimiting() || slowSampleCount > 0);
  }

  /** Returns whether the caller should time this request. A source that was idle starts anew. */
  public boolean tryStartSample(long nowNanos, long outstandingCount) {
    long idleNanos = nowNanos - sampleNanos;
    if (idleNanos < baseTargetNanos / SAMPLES_PER_TARGET) {
      return false;
    }
    if (idleNanos > EXPIRY_TARGET_COUNT * baseTargetNanos) {
      size = MAX_SIZE;
      clearSlowSamples();
    }
    isSampling = true;
    restartSample(nowNanos, outstandingCount);
    return true;
  }

  /** Times this request instead of the one that the running sample started with. */
  public void restartSample(long nowNanos, long outstandingCount) {
    sampleNanos = nowNanos;
    sampledOutstandingCount = (int) Math.min(outstandingCount, MAX_SIZE);
  }

  /** Ends the running sample. {@code memberCount} is the number of nodes in the cluster. */
  public void finishSample(long nowNanos, int memberCount) {
    long targetNanos = baseTargetNanos * (memberCount > 1 ? 1 : SINGLE_MEMBER_TARGET_FACTOR);
    long delayNanos = Math.max(1, nowNanos - sampleNanos);
    double ratio = (double) targetNanos / delayNanos;
    isSampling = false;
    sampleNanos = nowNanos;
    if (isLimiting()) {
      resize(size * Math.clamp(ratio, MIN_STEP_RATIO, MAX_STEP_RATIO));
      return;
    }
    if (ratio >= 1 || delayNanos < previousDelayNanos * DRAINING_RATIO) {
      clearSlowSamples();
    }
    previousDelayNanos = delayNanos;
    if (ratio < 1) {
      slowTotalNanos += delayNanos;
      if (++slowSampleCount >= STANDING_SAMPLE_COUNT
          && slowTotalNanos >= STANDING_TARGET_COUNT * targetNanos) {
        clearSlowSamples();
        resize(sampledOutstandingCount * ratio + ONSET_INCREMENT_COUNT * increment);
      }
    }
  }

  /** Discards the running sample, whose request will not be answered by the same queue. */
  public void cancelSample(long nowNanos) {
    isSampling = false;
    sampleNanos = nowNanos;
    clearSlowSamples();
  }

  /** Lowers the size to at most {@code maxSize}, and at least 1. Later samples raise it again. */
  public void limitSize(int maxSize) {
    size = Math.clamp(maxSize, 1, size);
  }

  private void resize(double scaledSize) {
    size = (int) Math.min(scaledSize + increment, MAX_SIZE);
  }

  private void clearSlowSamples() {
    slowSampleCount = 0;
    slowTotalNanos = 0;
  }
}
