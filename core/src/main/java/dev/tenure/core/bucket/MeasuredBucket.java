package dev.tenure.core.bucket;

import dev.tenure.core.port.Bucket;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports the outcome and the latency of one client's requests to the limiter. A deletion shows
 * nothing: a full bucket accepts it, and a policy may deny it alone.
 *
 * <p>Thread: the queue's loop.
 */
record MeasuredBucket(Bucket target, RequestLimiter limiter, RequestQueue queue) implements Bucket {
  @Override
  public void get(String key, Consumer<GetResult> callback) {
    target.get(key, measureRequest(key, false, 0, callback));
  }

  @Override
  public void getBounded(String key, long maxBytes, Consumer<BoundedResult> callback) {
    target.getBounded(key, maxBytes, measureRequest(key, false, 0, callback));
  }

  @Override
  public void putConditionally(
      String key, @Nullable String expectedEtag, byte[] body, Consumer<PutResult> callback) {
    target.putConditionally(
        key, expectedEtag, body, measureRequest(key, true, body.length, callback));
  }

  @Override
  public void list(String prefix, String startAfter, Consumer<ListResult> callback) {
    target.list(prefix, startAfter, measureRequest(prefix, false, 0, callback));
  }

  @Override
  public void delete(String key, Consumer<DeleteResult> callback) {
    target.delete(key, callback);
  }

  @Override
  public void deleteEarlierVersions(String key, Consumer<DeleteResult> callback) {
    target.deleteEarlierVersions(key, callback);
  }

  /** Records a write that a read has shown to be applied, although its response was lost. */
  void recordAppliedWrite() {
    limiter.recordSuccess(queue, true);
  }

  boolean hasReadOutage() {
    return limiter.getProgress(false).isOutage();
  }

  private <T> Consumer<T> measureRequest(
      String key, boolean isWrite, int uploadBytes, Consumer<T> callback) {
    long startNanos = queue.loop.getMonotonicNanos();
    return result -> {
      if (result instanceof Failure failure) {
        limiter
            .getProgress(isWrite)
            .recordFailure(
                key, failure, queue.ignoresOutage, startNanos, queue.loop.getMonotonicNanos());
      } else {
        limiter.recordSuccess(queue, isWrite);
        // A listing's latency depends on its keys, and a store may reject a write before its body.
        if (!(result instanceof Page || result instanceof Rejected)) {
          long byteCount = result instanceof Found found ? found.body().length : uploadBytes;
          limiter.recordLatency(queue, isWrite, byteCount, startNanos);
        }
      }
      callback.accept(result);
    };
  }
}
