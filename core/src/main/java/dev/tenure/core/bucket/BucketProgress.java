package dev.tenure.core.bucket;

import dev.tenure.core.port.Bucket.Failure;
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

  /** Below a store's timeout, so an attempt that fails sooner has not waited in a queue. */
  private static final long PROMPT_FAILURE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Well above the interval between the probes of a node whose requests keep failing. */
  private static final long PROBE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(4);

  private volatile boolean isOutage;

  /** Whether a failure since the last success was one that a busy store causes too. */
  private volatile boolean mayBeOverloaded;

  private volatile long lastSuccessNanos;
  private volatile long lastProbeSuccessNanos;

  /** The key of the first failure since the last success. */
  private @Nullable String failedKey;

  private long failingSinceNanos;
  private int failureCount;
  private boolean isFailureGeneral;

  BucketProgress(long nowNanos) {
    lastSuccessNanos = nowNanos;
    lastProbeSuccessNanos = nowNanos - PROBE_LIFETIME_NANOS;
  }

  public boolean isOutage() {
    return isOutage;
  }

  /** Whether the current outage has lasted at least {@code minNanos}. */
  synchronized boolean hasOutageLasted(long minNanos, long nowNanos) {
    return isOutage && nowNanos - failingSinceNanos >= minNanos;
  }

  /** Whether requests have failed since the last success, which may become an outage. */
  public synchronized boolean isFailing() {
    return isFailureGeneral;
  }

  /**
   * Whether the outage consists only of errors and failed connections, and so is no overload, and
   * no recent probe shows that it concerns only some keys.
   */
  public boolean isErrorOutage(long nowNanos) {
    return isOutage && !mayBeOverloaded && nowNanos - lastProbeSuccessNanos >= PROBE_LIFETIME_NANOS;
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
    lastProbeSuccessNanos = nowNanos;
    lastSuccessNanos = nowNanos;
  }

  synchronized void recordSuccess(long nowNanos) {
    lastSuccessNanos = nowNanos;
    failedKey = null;
    failureCount = 0;
    isFailureGeneral = false;
    isOutage = false;
    mayBeOverloaded = false;
  }

  /** One key that fails is no outage, unless {@code isConclusive}, as the own lease is. */
  synchronized void recordFailure(
      String key, Failure failure, boolean isConclusive, long startNanos, long nowNanos) {
    if (failure.isSlowDown() || nowNanos - startNanos >= PROMPT_FAILURE_NANOS) {
      mayBeOverloaded = true;
    }
    if (failedKey == null) {
      failedKey = key;
      failingSinceNanos = startNanos - lastSuccessNanos > 0 ? startNanos : lastSuccessNanos;
    }
    isFailureGeneral |=
        isConclusive || ++failureCount > MAX_KEY_FAILURE_COUNT || !failedKey.equals(key);
    isOutage = isFailureGeneral && nowNanos - failingSinceNanos >= OUTAGE_NANOS;
  }
}
