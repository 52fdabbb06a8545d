package dev.tenure.core.cluster.membership;

import java.util.concurrent.TimeUnit;

/**
 * The silence after which one peer counts as lost. It rises with the longest recent gap between the
 * peer's heartbeat replies, and with the mean time that heartbeats wait beyond the shortest round
 * trip. The latter shows a starved machine, where a long stall comes without a shorter one before
 * it.
 *
 * <p>Thread: the log's loop.
 */
final class SilenceTimeout {
  private static final double GAP_FACTOR = 3;
  private static final double GAP_HALF_LIFE_NANOS = 30e9;

  /**
   * A starved machine has mean delays of 4 to 11 ms; see journal/decisions/failure-detection.md.
   */
  private static final double DELAY_FACTOR = 500;

  private static final double DELAY_HALF_LIFE_NANOS = 5e9;

  /** Keeps one retransmission from passing for starvation. */
  private static final long MAX_DELAY_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** With the default of 1 s, this outlasts two retransmissions by TCP, at 200 and 600 ms. */
  private static final double MIN_SHARE = 0.75;

  private static final double MAX_GAP_SHARE = 2;
  private static final double MAX_SHARE = 3;

  private final long initialNanos;
  private double peakGapNanos;
  private double meanDelayNanos;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private long lastSilenceNanos;
  private long lastSampleNanos;

  /** {@code initialNanos} is the timeout before anything is measured. */
  SilenceTimeout(long initialNanos, long nowNanos) {
    this.initialNanos = initialNanos;
    this.peakGapNanos = initialNanos / GAP_FACTOR;
    this.lastSampleNanos = nowNanos;
  }

  /** {@code roundTripNanos} is 0 if none is known. */
  void addSample(long silenceNanos, long roundTripNanos, long nowNanos) {
    long elapsedNanos = nowNanos - lastSampleNanos;
    lastSampleNanos = nowNanos;
    peakGapNanos *= StrictMath.pow(0.5, elapsedNanos / GAP_HALF_LIFE_NANOS);
    // Only a gap that has ended counts, or a dead peer would postpone its own timeout.
    if (silenceNanos < lastSilenceNanos) {
      peakGapNanos =
          Math.max(
              peakGapNanos,
              Math.min((double) lastSilenceNanos, initialNanos * MAX_GAP_SHARE / GAP_FACTOR));
    }
    lastSilenceNanos = silenceNanos;
    if (roundTripNanos > 0) {
      minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
      long delayNanos = Math.min(roundTripNanos - minRoundTripNanos, MAX_DELAY_SAMPLE_NANOS);
      meanDelayNanos =
          delayNanos
              + (meanDelayNanos - delayNanos)
                  * StrictMath.pow(0.5, elapsedNanos / DELAY_HALF_LIFE_NANOS);
    }
  }

  double getNanos() {
    return Math.clamp(
        Math.max(peakGapNanos * GAP_FACTOR, meanDelayNanos * DELAY_FACTOR),
        initialNanos * MIN_SHARE,
        initialNanos * MAX_SHARE);
  }
}
