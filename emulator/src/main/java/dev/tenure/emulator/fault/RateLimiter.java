package dev.tenure.emulator.fault;

/** Admits requests at a steady rate, with bursts of a tenth of a second. Safe for any thread. */
final class RateLimiter {
  private static final long BURST_NANOS = 100_000_000;

  private final long intervalNanos;
  private long nextNanos = System.nanoTime();

  /** {@code requestsPerSecond} is 0 for no limit. */
  RateLimiter(int requestsPerSecond) {
    intervalNanos = requestsPerSecond == 0 ? 0 : 1_000_000_000L / requestsPerSecond;
  }

  synchronized boolean tryAcquire(long nowNanos) {
    if (intervalNanos > 0 && nextNanos - nowNanos > BURST_NANOS) {
      return false;
    }
    nextNanos = nowNanos + Math.max(0, nextNanos - nowNanos) + intervalNanos;
    return true;
  }
}
