package dev.tenure.core.object.activation;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.BucketProgress;
import dev.tenure.core.port.Scheduler;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Decides when lookups stop relying on the bucket. A refusal makes clients reconnect, and a search
 * calls every peer, so neither may follow from a bucket that is only busy.
 *
 * <p>Thread: the event loop.
 */
record LookupProgress(Scheduler scheduler, BucketClient bucket, ActivationQueue queue) {
  /** Far above the 99th percentile of a GET, so that peers are asked only if the bucket fails. */
  static final long SEARCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** The same while the bucket is congested, or while reads of other keys succeed. */
  private static final long BUSY_SEARCH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * Longer than the interval between two renewals of a lease. A throttled lease write or two
   * failing keys can be all that an idle node has sent in a shorter time.
   */
  private static final long OUTAGE_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** The same for an outage that cannot be an overload. */
  private static final long ERROR_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Whether a lookup that waits for the bucket is refused. */
  boolean isInOutage() {
    return Stream.of(bucket.getReadProgress(), bucket.getWriteProgress())
        .anyMatch(
            progress ->
                isInLongOutage(progress)
                    || (progress.isErrorOutage(scheduler.getMonotonicNanos())
                        && getSilenceNanos(progress) >= ERROR_SILENCE_NANOS));
  }

  /**
   * Whether new lookups leave the bucket alone, since they would pile up until they exclude those
   * of running objects. No regular read ends an outage of reads, so a few lookups still try.
   */
  boolean isBucketUnusable() {
    return isInLongOutage(bucket.getWriteProgress())
        || (isInLongOutage(bucket.getReadProgress()) && queue.hasWaitingHeadReads());
  }

  /** Whether the lookup of {@code ticket} asks the peers for its object's owner. */
  boolean needsSearch(ActivationQueue.Ticket ticket) {
    if (bucket.getReadProgress().isOutage() || isInOutage()) {
      return true;
    }
    long delayNanos = ticket.getReadDelayNanos();
    long stalledNanos = Math.min(delayNanos, getSilenceNanos(bucket.getReadProgress()));
    return bucket.isCongested()
        ? stalledNanos >= BUSY_SEARCH_DELAY_NANOS
        : stalledNanos >= SEARCH_DELAY_NANOS || delayNanos >= BUSY_SEARCH_DELAY_NANOS;
  }

  private boolean isInLongOutage(BucketProgress progress) {
    return progress.isOutage() && getSilenceNanos(progress) >= OUTAGE_SILENCE_NANOS;
  }

  private long getSilenceNanos(BucketProgress progress) {
    return scheduler.getMonotonicNanos() - progress.getLastSuccessNanos();
  }
}
