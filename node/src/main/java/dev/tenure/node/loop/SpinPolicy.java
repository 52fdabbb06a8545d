package dev.tenure.node.loop;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether the loop polls instead of sleeping. It polls through short gaps while input is
 * frequent, which saves a wake-up at each step of a write; see journal/batching-delay.md.
 *
 * <p>Invariant: below {@link #MIN_INPUTS_PER_PERIOD} the loop never polls, so idle CPU stays low.
 *
 * <p>Thread: the loop.
 */
final class SpinPolicy {
  static final long SPIN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  static final int MIN_INPUTS_PER_PERIOD = 100;

  /** A smaller machine has no core to spare. */
  private static final int MIN_PROCESSOR_COUNT = 8;

  private final boolean isEnabled;
  private long periodStartNanos;
  private long spinEndNanos;
  private int inputCount;
  private boolean isBusy;

  SpinPolicy(int processorCount, long nowNanos) {
    isEnabled = processorCount >= MIN_PROCESSOR_COUNT;
    periodStartNanos = nowNanos;
    spinEndNanos = nowNanos;
  }

  /** Reports an iteration that had a socket event or a task from another thread. */
  void recordInput(long nowNanos) {
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= PERIOD_NANOS) {
      isBusy = inputCount * PERIOD_NANOS >= MIN_INPUTS_PER_PERIOD * elapsedNanos;
      periodStartNanos = nowNanos;
      inputCount = 0;
    }
    inputCount++;
    if (isEnabled && isBusy) {
      spinEndNanos = nowNanos + SPIN_NANOS;
    }
  }

  boolean shouldSpin(long nowNanos) {
    return nowNanos - spinEndNanos < 0;
  }
}
