package dev.tenure.core.bucket;

import java.util.concurrent.TimeUnit;

/**
 * Detects that the bucket answers none of a node's requests promptly. A busy bucket still answers
 * some, because the limiter bounds its queue.
 *
 * <p>Thread: any, under the limiter's lock.
 */
final class SlowRouteDetector {
  /** Over three times the limiter's highest target delay. */
  private static final long SLOW_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Whether a small request has started since the last prompt answer. */
  private boolean isAwaitingAnswer;

  private long firstStartNanos;

  void recordSmallRequest(long nowNanos) {
    if (!isAwaitingAnswer) {
      isAwaitingAnswer = true;
      firstStartNanos = nowNanos;
    }
  }

  void recordAnswer(long latencyNanos) {
    isAwaitingAnswer &= latencyNanos >= SLOW_LATENCY_NANOS;
  }

  boolean isSlow(long nowNanos) {
    return isAwaitingAnswer && nowNanos - firstStartNanos >= SLOW_LATENCY_NANOS;
  }
}
