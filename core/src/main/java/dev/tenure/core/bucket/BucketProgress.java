package dev.tenure.core.bucket;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides from all of a node's requests of one direction, reads or writes, whether the bucket is in
 * an outage. That is so once requests have failed for a second and none has succeeded, and until
 * the next success. A bucket that is slow, or that throttles only some requests, has no outage.
 *
 * <p>Thread: any loop.
 */
public final class BucketProgress {
  private static final long OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** One operation does not fail this often between a node's periodic requests. */
  private static final int MAX_KEY_FAILURE_COUNT = 64;

  private volatile boolean isOutage;
  private volatile long lastSuccessNanos;

  /** The key of the first failure since the last success. */
  private @Nullable String failedKey;

  private long failingSinceNanos;
  private int failureCount;
  private boolean isFailureGeneral;

  BucketProgress(long nowNanos) {
    lastSuccessNanos = nowNanos;
  }

  public boolean isOutage() {
    return isOutage;
  }

  /** Returns the monotonic time of the last success, or that of this instance's creation. */
  public long getLastSuccessNanos() {
    return lastSuccessNanos;
  }

  /**
   * Records that a probe's request has succeeded. That ends the silence but no outage, because the
   * keys of real requests may still fail.
   */
  public synchronized void recordProbeSuccess(long nowNanos) {
    lastSuccessNanos = nowNanos;
  }

  synchronized void recordSuccess(long nowNanos) {
    lastSuccessNanos = nowNanos;
    failedKey = null;
    failureCount = 0;
    isFailureGeneral = false;
    isOutage = false;
  }

  /** One key that fails is no outage, unless {@code isConclusive}, as the own lease is. */
  synchronized void recordFailure(
      String key, boolean isConclusive, long startNanos, long nowNanos) {
    if (failedKey == null) {
      failedKey = key;
      failingSinceNanos = startNanos - lastSuccessNanos > 0 ? startNanos : lastSuccessNanos;
    }
    isFailureGeneral |=
        isConclusive || ++failureCount > MAX_KEY_FAILURE_COUNT || !failedKey.equals(key);
    isOutage = isFailureGeneral && nowNanos - failingSinceNanos >= OUTAGE_NANOS;
  }
}
