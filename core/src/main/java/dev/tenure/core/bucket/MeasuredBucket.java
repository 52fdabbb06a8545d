package dev.tenure.core.bucket;

import dev.tenure.core.bucket.BucketAvailability.Kind;
import dev.tenure.core.bucket.BucketAvailability.Source;
import dev.tenure.core.port.Bucket;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports the outcome and the latency of one client's requests to the limiter and its {@link
 * BucketAvailability}.
 *
 * <p>Thread: the queue's loop.
 */
record MeasuredBucket(Bucket target, RequestLimiter limiter, RequestQueue queue) implements Bucket {
  @Override
  public void get(String key, Consumer<GetResult> callback) {
    target.get(key, measureRequest(Kind.GET, key, 0, callback));
  }

  @Override
  public void getBounded(String key, long maxBytes, Consumer<BoundedResult> callback) {
    target.getBounded(key, maxBytes, measureRequest(Kind.GET, key, 0, callback));
  }

  @Override
  public void getRange(String key, long offset, int length, Consumer<GetResult> callback) {
    target.getRange(key, offset, length, measureRequest(Kind.GET, key, 0, callback));
  }

  @Override
  public void putConditionally(
      String key, @Nullable String expectedEtag, byte[] body, Consumer<PutResult> callback) {
    target.putConditionally(
        key, expectedEtag, body, measureRequest(Kind.PUT, key, body.length, callback));
  }

  @Override
  public void list(String prefix, String startAfter, Consumer<ListResult> callback) {
    target.list(prefix, startAfter, measureRequest(Kind.LIST, prefix, 0, callback));
  }

  @Override
  public void delete(String key, Consumer<DeleteResult> callback) {
    target.delete(key, measureRequest(Kind.DELETE, key, 0, callback));
  }

  @Override
  public void deleteEarlierVersions(String key, Consumer<DeleteResult> callback) {
    target.deleteEarlierVersions(key, measureRequest(Kind.DELETE, key, 0, callback));
  }

  /** Records a write that a read has shown to be applied, although its response was lost. */
  void recordAppliedWrite() {
    limiter.availability.writes.recordSuccess(queue.loop);
  }

  boolean hasReadOutage() {
    return limiter.availability.reads.hasOutage();
  }

  private <T> Consumer<T> measureRequest(
      Kind kind, String key, int uploadBytes, Consumer<T> callback) {
    long startNanos = queue.loop.getMonotonicNanos();
    Consumer<T> measure =
        result -> {
          // A listing's latency depends on its keys, and a store may reject a write before its
          // body.
          if (!(result instanceof Failure || result instanceof Rejected)
              && (kind == Kind.GET || kind == Kind.PUT)) {
            long byteCount = result instanceof Found found ? found.body().length : uploadBytes;
            limiter.recordLatency(queue, kind == Kind.PUT, byteCount, startNanos);
          }
          callback.accept(result);
        };
    Source source = queue.ignoresOutage ? Source.OWN_LEASE : Source.CLIENT;
    return limiter.availability.observeRequest(queue.loop, source, kind, key, uploadBytes, measure);
  }
}
