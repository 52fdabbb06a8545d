package dev.tenure.node.s3;

import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Bucket.DeleteResult;
import dev.tenure.core.port.Bucket.GetResult;
import dev.tenure.core.port.Bucket.ListResult;
import dev.tenure.core.port.Bucket.PutResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Single attempts on a bucket for threads that may block, never for the core's loop. Each wait is
 * bounded by the bucket's progress timeout.
 */
public final class BlockingBucket {
  private final Bucket bucket;

  /** Opens a pool of its own in {@code store}. */
  public BlockingBucket(S3Store store, String poolName, int maxConnections) {
    bucket = store.openBucket(poolName, maxConnections, Runnable::run);
  }

  public GetResult get(String key) {
    return BlockingBucket.<GetResult>start(callback -> bucket.get(key, callback)).join();
  }

  public GetResult getRange(String key, long offset, int length) {
    return BlockingBucket.<GetResult>start(
            callback -> bucket.getRange(key, offset, length, callback))
        .join();
  }

  public PutResult put(String key, @Nullable String expectedEtag, byte[] body) {
    return putConcurrently(key, expectedEtag, List.of(body)).getFirst();
  }

  /** Sends all {@code bodies} at once under one precondition, and returns results in order. */
  public List<PutResult> putConcurrently(
      String key, @Nullable String expectedEtag, List<byte[]> bodies) {
    List<CompletableFuture<PutResult>> results =
        bodies.stream()
            .map(
                body ->
                    BlockingBucket.<PutResult>start(
                        callback -> bucket.putConditionally(key, expectedEtag, body, callback)))
            .toList();
    return results.stream().map(CompletableFuture::join).toList();
  }

  public ListResult list(String prefix, String startAfter) {
    return BlockingBucket.<ListResult>start(callback -> bucket.list(prefix, startAfter, callback))
        .join();
  }

  public DeleteResult delete(String key) {
    return BlockingBucket.<DeleteResult>start(callback -> bucket.delete(key, callback)).join();
  }

  private static <T> CompletableFuture<T> start(Consumer<Consumer<T>> call) {
    var result = new CompletableFuture<T>();
    call.accept(result::complete);
    return result;
  }
}
