package dev.tenure.core.session.admission;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.session.output.OutputStage;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Decides how much of its clients' work one shard accepts. It times a sample of all requests. When
 * many objects are slow, it first makes requests cheaper, by an interval between each socket's
 * packets, and then shrinks every source's {@link AdmissionWindow}. The {@link InputBudget} holds
 * during a stall, which finishes no sample. See journal/decisions/admission-controller.md.
 *
 * <p>Invariant: an object contributes at most one sample to a period, so a few slow or busy objects
 * pace nobody. Neither does a pause, whose samples all finish in one period.
 *
 * <p>Thread: the shard.
 */
public final class AdmissionController {
  public static final Duration DEFAULT_TARGET = Duration.ofMillis(100);

  /** Without a follower the bucket commits, which takes about a target even without a queue. */
  private static final int SINGLE_MEMBER_TARGET_FACTOR = 10;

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

  private final Scheduler scheduler;
  private final EventRecorder events;
  private final OutputStage stage;
  private final InputBudget inputBudget;
  private final Duration target;
  private final Duration requestTimeout;
  private final Cluster cluster;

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

  /** {@code target} is the delay that requests should have under overload. */
  public AdmissionController(
      NodeContext node, OutputStage stage, Duration target, Duration requestTimeout) {
    this.requestTimeout = requestTimeout;
    scheduler = node.scheduler();
    events = node.events();
    cluster = node.cluster();
    inputBudget = new InputBudget(node.memory());
    this.stage = stage;
    this.target = target;
    nextSampleNanos = scheduler.getMonotonicNanos();
  }

  /** Returns the window of one source, which is not limited at {@code increment} requests. */
  public AdmissionWindow createWindow(ObjectId objectId, int increment) {
    return new AdmissionWindow(this, objectId, increment);
  }

  /**
   * Returns the wall time by which a request that joins a long queue has to start. A later one
   * would probably be answered after its timeout, and so would all that follow it.
   */
  public long computeStartDeadlineMillis() {
    return scheduler.getWallMillis() + requestTimeout.toMillis() / 2;
  }

  public InputBudget getInputBudget() {
    return inputBudget;
  }

  /** {@code isHeavySource} tells whether the source is stalled or has much unanswered input. */
  public boolean tryAdmitInput(byte[] payload, BooleanSupplier isHeavySource) {
    boolean isAdmitted =
        inputBudget.hasRoomFor(payload)
            && !(inputBudget.isUnderPressure(payload) && isHeavySource.getAsBoolean());
    if (!isAdmitted) {
      events.recordEvent("gateway_overloaded");
    }
    return isAdmitted;
  }

  /** Returns the time that clients leave between two messages, or 0 if there is no overload. */
  public int getIntervalMillis() {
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
  public long getEphemeralPeriod() {
    return intervalMillis == MAX_INTERVAL_MILLIS ? periodNumber : 0;
  }

  long getNowNanos() {
    return scheduler.getMonotonicNanos();
  }

  long getBaseTargetNanos() {
    return target.toNanos();
  }

  long getTargetNanos() {
    return target.toNanos() * (cluster.getMembers().size() > 1 ? 1 : SINGLE_MEMBER_TARGET_FACTOR);
  }

  /** Returns whether the caller has to time a request to the object with {@code objectHash}. */
  boolean tryStartSample(int objectHash) {
    long hashBit = 1L << objectHash;
    if ((sampledHashes & hashBit) != 0 || getNowNanos() - nextSampleNanos < 0) {
      return false;
    }
    nextSampleNanos = getNowNanos() + SAMPLE_SPACING_NANOS;
    sampledHashes |= hashBit;
    openPeriod();
    return true;
  }

  void finishSample(long delayNanos) {
    long targetNanos = getTargetNanos();
    sampleCount++;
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
