package dev.tenure.emulator.fault;

/** A FIFO server with a fixed rate. Safe for any thread. */
final class ServiceQueue {
  private final double nanosPerUnit;
  private long idleNanos = System.nanoTime();

  /** {@code unitsPerSecond} is 0 for no limit. */
  ServiceQueue(int unitsPerSecond) {
    nanosPerUnit = unitsPerSecond == 0 ? 0 : 1e9 / unitsPerSecond;
  }

  boolean isLimited() {
    return nanosPerUnit > 0;
  }

  /** Queues {@code unitCount} units, and returns the nanoseconds until they have been served. */
  long enqueue(int unitCount, long nowNanos) {
    if (!isLimited()) {
      return 0;
    }
    synchronized (this) {
      long delayNanos = Math.max(0, idleNanos - nowNanos) + (long) (unitCount * nanosPerUnit);
      idleNanos = nowNanos + delayNanos;
      return delayNanos;
    }
  }
}
