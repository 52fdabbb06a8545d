package dev.tenure.cli.common;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.port.Bucket.Failure;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.storage.history.HoldKeys;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports a top-level prefix whose reads or writes keep failing. Requests under other prefixes,
 * such as the renewals of a hold, may succeed meanwhile.
 *
 * <p>Thread: the loop.
 */
final class PrefixFailureDetector implements BucketClient.AttemptObserver {
  /** On a slow link, a few timeouts can be far apart. */
  private static final int MIN_RETRY_COUNT = 5;

  private record Scope(String prefix, boolean isWrite) {
    static Scope of(String key, boolean isWrite) {
      // The renewals of a hold must not hide a failure of its held heads.
      int slashIndex =
          key.indexOf('/', key.startsWith(HoldKeys.PREFIX) ? HoldKeys.PREFIX.length() : 0);
      return new Scope(slashIndex < 0 ? key : key.substring(0, slashIndex + 1), isWrite);
    }
  }

  /** The retries of a scope since its last success. */
  private record Retries(long startNanos, int count) {}

  private final long timeoutNanos;
  private final Scheduler loop;
  private final BiConsumer<String, @Nullable Failure> onTimeout;
  private final Map<Scope, Retries> retriesByScope = new HashMap<>();

  PrefixFailureDetector(
      long timeoutNanos, Scheduler loop, BiConsumer<String, @Nullable Failure> onTimeout) {
    this.timeoutNanos = timeoutNanos;
    this.loop = loop;
    this.onTimeout = onTimeout;
  }

  @Override
  public void recordSuccess(String key, boolean isWrite) {
    retriesByScope.remove(Scope.of(key, isWrite));
  }

  @Override
  public void recordRetry(
      String key, boolean isWrite, @Nullable Failure failure, long retryingNanos) {
    long nowNanos = loop.getMonotonicNanos();
    Scope scope = Scope.of(key, isWrite);
    Retries previous = retriesByScope.getOrDefault(scope, new Retries(nowNanos, 0));
    var retries = new Retries(previous.startNanos(), previous.count() + 1);
    retriesByScope.put(scope, retries);

    // The scope's earlier retries may be those of an operation that was cancelled long ago.
    if (retries.count() >= MIN_RETRY_COUNT
        && Math.min(retryingNanos, nowNanos - retries.startNanos()) >= timeoutNanos) {
      onTimeout.accept(scope.prefix(), failure);
    }
  }
}
