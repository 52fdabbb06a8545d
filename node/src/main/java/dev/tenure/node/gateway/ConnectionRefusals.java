package dev.tenure.node.gateway;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts and logs the connections that the client port does not admit.
 *
 * <p>Thread: any.
 */
final class ConnectionRefusals {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionRefusals.class);

  private static final long WARNING_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  /** Longer than the longest pause between a client library's attempts. */
  private static final long RECENT_NANOS = Duration.ofSeconds(30).toNanos();

  private final LongSupplier nanoClock;
  private long refusalTotal;
  private long lastRefusalNanos;
  private long lastWarningNanos;
  private @Nullable String lastReason;

  ConnectionRefusals(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  synchronized void recordRefusal(String reason) {
    refusalTotal++;
    lastRefusalNanos = nanoClock.getAsLong();
    lastReason = reason;
    if (refusalTotal == 1 || lastRefusalNanos - lastWarningNanos >= WARNING_INTERVAL_NANOS) {
      lastWarningNanos = lastRefusalNanos;
      LOG.warn("Refusing client connections, {} since the start: {}", refusalTotal, reason);
    }
  }

  synchronized long getRefusalTotal() {
    return refusalTotal;
  }

  /** Returns the reason for the last refusal, or null if there was none in the last 30 s. */
  synchronized @Nullable String findRecentReason() {
    return nanoClock.getAsLong() - lastRefusalNanos < RECENT_NANOS ? lastReason : null;
  }
}
