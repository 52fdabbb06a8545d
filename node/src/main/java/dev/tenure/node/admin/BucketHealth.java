package dev.tenure.node.admin;

import dev.tenure.node.s3.S3Bucket;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether this node's requests to the bucket succeed. Reads, writes and deletions are judged apart,
 * because a store that refuses writes may still answer reads.
 *
 * <p>Thread: any.
 */
public final class BucketHealth {

  private static final int MIN_CONSECUTIVE_FAILURE_COUNT = 3;

  /**
   * A deletion that matters is repeated far more often. A probe's is not, and an idle node may send
   * no other for long.
   */
  private static final long DELETION_REPORT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Each failure is a description of the latest one, or null while such requests succeed. */
  public record Status(
      String url,
      @Nullable String readFailure,
      @Nullable String writeFailure,
      @Nullable String deleteFailure) {}

  private static final class FailureRun {
    private long failureCount;
    private int lastStatus;

    synchronized void recordSample(S3Bucket.Sample sample) {
      failureCount = sample.isFailure() ? failureCount + 1 : 0;
      lastStatus = sample.status();
    }

    synchronized @Nullable String describeFailure() {
      if (failureCount < MIN_CONSECUTIVE_FAILURE_COUNT) {
        return null;
      }
      return lastStatus == 0 ? "no response" : "HTTP status " + lastStatus;
    }
  }

  private final FailureRun reads = new FailureRun();
  private final FailureRun writes = new FailureRun();
  private final FailureRun deletions = new FailureRun();
  private final LongSupplier clock;
  private volatile long lastDeletionNanos;

  /** {@code clock} returns the monotonic time in nanoseconds. */
  BucketHealth(LongSupplier clock) {
    this.clock = clock;
  }

  void recordSample(S3Bucket.Sample sample) {
    switch (sample.operation()) {
      case "get", "list" -> reads.recordSample(sample);
      case "put" -> {
        // A node may not delete again for long, and an outage of writes explains those failures.
        if (!sample.isFailure() && writes.describeFailure() != null) {
          deletions.recordSample(sample);
        }
        writes.recordSample(sample);
      }
      case "delete" -> {
        lastDeletionNanos = clock.getAsLong();
        deletions.recordSample(sample);
      }
      default -> {}
    }
  }

  public Status getStatus(String url) {
    boolean isDeleting = clock.getAsLong() - lastDeletionNanos < DELETION_REPORT_NANOS;
    return new Status(
        url,
        reads.describeFailure(),
        writes.describeFailure(),
        isDeleting ? deletions.describeFailure() : null);
  }
}
