package dev.tenure.node.s3;

import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Bucket.DeleteResult;
import dev.tenure.core.port.Bucket.GetResult;
import dev.tenure.core.port.Bucket.ListResult;
import dev.tenure.core.port.Bucket.PutResult;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One loop's use of a pool that several share, and that runs its callbacks on any thread. */
public record LoopBucket(Bucket pool, Executor loop) implements Bucket {
  @Override
  public void get(String key, Consumer<GetResult> callback) {
    pool.get(key, bindToLoop(callback));
  }

  @Override
  public void getBounded(String key, long maxBytes, Consumer<BoundedResult> callback) {
    pool.getBounded(key, maxBytes, bindToLoop(callback));
  }

  @Override
  public void getRange(String key, long offset, int length, Consumer<GetResult> callback) {
    pool.getRange(key, offset, length, bindToLoop(callback));
  }

  @Override
  public void putConditionally(
      String key, @Nullable String expectedEtag, byte[] body, Consumer<PutResult> callback) {
    pool.putConditionally(key, expectedEtag, body, bindToLoop(callback));
  }

  @Override
  public void list(String prefix, String startAfter, Consumer<ListResult> callback) {
    pool.list(prefix, startAfter, bindToLoop(callback));
  }

  @Override
  public void delete(String key, Consumer<DeleteResult> callback) {
    pool.delete(key, bindToLoop(callback));
  }

  @Override
  public void deleteEarlierVersions(String key, Consumer<DeleteResult> callback) {
    pool.deleteEarlierVersions(key, bindToLoop(callback));
  }

  private <R> Consumer<R> bindToLoop(Consumer<R> callback) {
    return result -> loop.execute(() -> callback.accept(result));
  }
}
