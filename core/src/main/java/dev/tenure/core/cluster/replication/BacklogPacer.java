package dev.tenure.core.cluster.replication;

import java.util.concurrent.TimeUnit;

/**
 * Sizes the segments of an outage's backlog. All nodes ship theirs at once, and one full segment of
 * each would delay every other request by seconds. A size that takes little longer than a small
 * write keeps the store busy and its queue short.
 *
 * <p>Thread: the log's loop.
 */
final class BacklogPacer {
  /** Between the limiter's targets, so a backlog yields to clients and precedes checkpoints. */
  private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long INTERRUPTION_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MIN_SIZE_DIVISOR = 32;

  private final int minBytes;
  private final int maxBytes;
  private int limitBytes;
  private boolean hasBacklog;

  BacklogPacer(int configuredMaxBytes, int maxBytes) {
    this.minBytes = Math.clamp(configuredMaxBytes / MIN_SIZE_DIVISOR, 1, maxBytes);
    this.maxBytes = maxBytes;
  }

  boolean hasBacklog() {
    return hasBacklog;
  }

  int getSegmentLimitBytes() {
    return hasBacklog ? limitBytes : maxBytes;
  }

  /**
   * The outcome of one segment's upload.
   *
   * @param appendedBytes what the log has gained during it
   */
  record Upload(long durationNanos, boolean wasRepeated, long appendedBytes) {}

  void recordUpload(Upload upload, long baseLatencyNanos, long unuploadedBytes) {
    if (hasBacklog) {
      double targetNanos = 2 * baseLatencyNanos + TARGET_DELAY_NANOS;
      double factor = Math.clamp(targetNanos / Math.max(1, upload.durationNanos()), 0.5, 2);
      // However slow the store is, the backlog must shrink.
      long pacedBytes = Math.max((long) (limitBytes * factor), 2 * upload.appendedBytes());
      limitBytes = Math.clamp(pacedBytes, minBytes, maxBytes);
    } else if (upload.wasRepeated() && upload.durationNanos() > INTERRUPTION_NANOS) {
      limitBytes = minBytes;
    } else {
      return;
    }
    hasBacklog = unuploadedBytes > limitBytes;
  }
}
