package dev.tenure.core.bucket;

import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Notes whether any of a node's bucket requests has failed or is overdue.
 *
 * <p>Thread: any loop.
 */
public final class FailedRequests {
  private static final long OVERDUE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int NONE = -1;

  private final AtomicInteger maxBodyBytes = new AtomicInteger(NONE);
  private final AtomicLong failureCount = new AtomicLong();
  private final AtomicLong overdueCount = new AtomicLong();

  /** Wraps the callback of a request that {@code loop} starts now. */
  public <T> Consumer<T> observeRequest(Scheduler loop, int bodyBytes, Consumer<T> callback) {
    // A large body may be overdue because of its size, so only a failure records that size.
    Cancellable timer = loop.schedule(OVERDUE_NANOS, () -> recordRequest(overdueCount, 0));
    return result -> {
      timer.cancel();
      if (result instanceof Bucket.Failure) {
        recordRequest(failureCount, bodyBytes);
      }
      callback.accept(result);
    };
  }

  /** Returns the largest body among such requests since the previous call, if there were any. */
  public OptionalInt takeMaxBodyBytes() {
    int byteCount = maxBodyBytes.getAndSet(NONE);
    return byteCount == NONE ? OptionalInt.empty() : OptionalInt.of(byteCount);
  }

  public long getFailureCount() {
    return failureCount.get();
  }

  public long getOverdueCount() {
    return overdueCount.get();
  }

  private void recordRequest(AtomicLong count, int bodyBytes) {
    count.incrementAndGet();
    maxBodyBytes.accumulateAndGet(bodyBytes, Math::max);
  }
}
