package dev.tenure.node.gateway;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How long a stopping node serves on after it reports not ready. A load balancer sends requests
 * until its next check, and cannot repeat a write whose connection the node has closed meanwhile.
 *
 * <p>Thread: any.
 */
final class ShutdownDelay {
  /** Twice the check interval of deploy/haproxy/tenure.cfg. */
  private static final Duration DELAY = Duration.ofSeconds(1);

  private volatile @Nullable Long lastCheckNanos;

  void recordReadinessCheck(long nowNanos) {
    lastCheckNanos = nowNanos;
  }

  /** Returns zero unless checks are so frequent that one is expected within the delay. */
  Duration computeDelay(long nowNanos) {
    Long checkNanos = lastCheckNanos;
    return checkNanos != null && nowNanos - checkNanos <= DELAY.toNanos() ? DELAY : Duration.ZERO;
  }
}
