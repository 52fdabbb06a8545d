package dev.tenure.core.session.routing;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.AdmissionWindow;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.session.output.OutputStage;
import java.time.Duration;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Detects an overload that no single socket shows, because each has only a few Sends in flight, and
 * sets the interval at which the shard's sockets then exchange packets. See journal/overload.md.
 *
 * <p>Invariant: an object contributes at most one sample to a period, so a few slow or busy objects
 * pace nobody. Neither does a pause, whose samples all finish in one period.
 *
 * <p>Thread: the shard.
 */
final class OverloadDetector {
  private static final int MAX_INTERVAL_MILLIS = 100;

  /**
   * A slow period at least restores this interval. Shorter ones mainly keep clients from hedging.
   */
  private static final int RELAPSE_INTERVAL_MILLIS = 50;

  private static final long PERIOD_NANOS = Duration.ofMillis(200).toNanos();

  /** Samples that start together would finish together, and leave periods without any. */
  private static final long SAMPLE_SPACING_NANOS = PERIOD_NANOS / Long.SIZE;

  /** A period is slow if this many samples, and one in {@link #SLOW_DIVISOR}, exceed the target. */
  private static final int MIN_SLOW_COUNT = 4;

  private static final int SLOW_DIVISOR = 8;
  private static final int SLOW_PERIODS_TO_START = 3;
  private static final int PERIODS_PER_HALVING = 5;

  /** About 256 small writes. A delay with less input than this is not a queue of writes. */
  private static final long MIN_QUEUE_BYTES = 128 << 10;

  /** The Send with this {@code number} is being timed. */
  record Sample(long number, long startNanos) {}

  private final Scheduler scheduler;
  private final EventRecorder events;
  private final OutputStage stage;
  private final InputBudget inputBudget;
  private final Duration target;
  private final IntSupplier memberCount;

  /** A bit for each hash of an object that has started a sample in this period. */
  private long sampledHashes;

  private long nextSampleNanos;
  private double delayRatio = 1;
  private double slowRatioSum;
  private int sampleCount;
  private int slowCount;
  private int slowPeriodCount;
  private int fastPeriodCount;
  private long periodNumber;
  private boolean isPeriodOpen;
  private int intervalMillis;
  private boolean isQueueStanding;

  OverloadDetector(
      Scheduler scheduler,
      EventRecorder events,
      OutputStage stage,
      InputBudget inputBudget,
      Duration target,
      IntSupplier memberCount) {
    this.scheduler = scheduler;
    this.events = events;
    this.stage = stage;
    this.inputBudget = inputBudget;
    this.target = target;
    this.memberCount = memberCount;
    nextSampleNanos = scheduler.getMonotonicNanos();
  }

  /** Returns the time that clients leave between two messages, or 0 if there is no overload. */
  int getIntervalMillis() {
    return intervalMillis;
  }

  /** Whether writes queue although the interval is at its maximum, so windows have to shrink. */
  boolean isQueueStanding() {
    return isQueueStanding;
  }

  /** Returns the target divided by the delay of the last slow period's slow samples. */
  double getDelayRatio() {
    return delayRatio;
  }

  /** Returns the period in which a socket gets one Ephemeral through, or 0 if there is no limit. */
  long getEphemeralPeriod() {
    return intervalMillis == MAX_INTERVAL_MILLIS ? periodNumber : 0;
  }

  @Nullable Sample startSampleIfDue(ObjectId objectId, long number) {
    long hashBit = 1L << objectId.hashCode();
    if ((sampledHashes & hashBit) != 0) {
      return null;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    if (nowNanos - nextSampleNanos < 0) {
      return null;
    }
    nextSampleNanos = nowNanos + SAMPLE_SPACING_NANOS;
    sampledHashes |= hashBit;
    openPeriod();
    return new Sample(number, nowNanos);
  }

  void finishSample(Sample sample) {
    long targetNanos = AdmissionWindow.scaleTargetNanos(target.toNanos(), memberCount.getAsInt());
    sampleCount++;
    long delayNanos = scheduler.getMonotonicNanos() - sample.startNanos();
    if (delayNanos > targetNanos) {
      slowCount++;
      slowRatioSum += (double) targetNanos / delayNanos;
    }
    openPeriod();
  }

  private void openPeriod() {
    if (!isPeriodOpen) {
      isPeriodOpen = true;
      scheduler.schedule(PERIOD_NANOS, this::closePeriod);
    }
  }

  private void closePeriod() {
    boolean isSlow = slowCount >= MIN_SLOW_COUNT && slowCount * SLOW_DIVISOR >= sampleCount;
    boolean hasQueue = inputBudget.getUsedBytes() >= MIN_QUEUE_BYTES;
    if (isSlow) {
      fastPeriodCount = 0;
      delayRatio = slowRatioSum / slowCount;
      if (intervalMillis > 0) {
        isQueueStanding |= hasQueue && intervalMillis == MAX_INTERVAL_MILLIS;
        setInterval(Math.clamp(2L * intervalMillis, RELAPSE_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS));
      } else if (++slowPeriodCount == SLOW_PERIODS_TO_START) {
        events.recordEvent("shard_overloaded");
        setInterval(MAX_INTERVAL_MILLIS);
      }
    } else if (slowCount < sampleCount || !hasQueue) {
      // Otherwise the period has too few answers to judge, as those of a long queue come in bursts.
      slowPeriodCount = 0;
      if (intervalMillis > 0 && ++fastPeriodCount == PERIODS_PER_HALVING) {
        fastPeriodCount = 0;
        isQueueStanding = false;
        setInterval(intervalMillis / 2);
      }
    }
    sampledHashes = 0;
    sampleCount = 0;
    slowCount = 0;
    slowRatioSum = 0;
    periodNumber++;
    isPeriodOpen = false;
    if (intervalMillis > 0 || slowPeriodCount > 0) {
      openPeriod();
    }
  }

  private void setInterval(int millis) {
    intervalMillis = millis;
    stage.getPacer().setMinFrame(Duration.ofMillis(2L * millis));
  }
}
