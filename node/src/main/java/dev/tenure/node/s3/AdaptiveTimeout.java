package dev.tenure.node.s3;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The progress timeout of one kind of request. A fixed one would turn a store that answers slowly
 * into one that never answers, and one that grows with every timeout would delay the first request
 * after an outage. So it grows only on evidence: one request that timed out stays open as a probe,
 * and its late answer shows the store's latency.
 *
 * <p>Thread: any. Concurrent updates may overwrite each other; the next answer corrects that.
 */
final class AdaptiveTimeout {
  /** The highest multiple of the configured timeout, and so the lifetime of a probe. */
  private static final int MAX_FACTOR = 20;

  private final long minNanos;
  private final AtomicBoolean hasProbe = new AtomicBoolean();
  private volatile long timeoutNanos;

  AdaptiveTimeout(long minNanos) {
    this.minNanos = minNanos;
    this.timeoutNanos = minNanos;
  }

  long getNanos() {
    return timeoutNanos;
  }

  long getMaxNanos() {
    return MAX_FACTOR * minNanos;
  }

  /** Takes the longest time without progress of a request that the store answered. */
  void recordAnswer(long silenceNanos) {
    timeoutNanos =
        Math.clamp(Math.max(2 * silenceNanos, timeoutNanos / 2), minNanos, getMaxNanos());
  }

  boolean tryStartProbe() {
    return hasProbe.compareAndSet(false, true);
  }

  void endProbe() {
    hasProbe.set(false);
  }
}
