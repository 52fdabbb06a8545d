package dev.tenure.core.bucket;

import dev.tenure.core.bucket.BucketClient.AttemptListener;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Bucket.Failure;
import dev.tenure.core.port.Bucket.Found;
import dev.tenure.core.port.Cancellable;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes every key in the bucket (R4). No error proves anything: the same bytes are sent again
 * until a response or a read of the key shows them stored, or shows another writer's bytes.
 *
 * <p>The caller keeps one unresolved write per key, and makes each body of a key that is rewritten
 * unique, because equal bodies have equal ETags.
 */
public final class ConditionalWriter {
  /** About the 90th percentile of a small PUT to S3. */
  private static final long HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

  private static final int MAX_HEDGED_BYTES = 2 << 20;

  public sealed interface Outcome {}

  public record Applied(String etag) implements Outcome {}

  /** Another writer holds the key now. Our write may still have been applied before that. */
  public record Superseded(Found current) implements Outcome {}

  private final BucketClient client;

  public ConditionalWriter(BucketClient client) {
    this.client = client;
  }

  /**
   * Replaces the version with {@code expectedEtag}, or creates the key if that is null. A write
   * that is cancelled may still be applied at any later time.
   */
  public Cancellable write(
      String key, @Nullable String expectedEtag, byte[] body, Consumer<Outcome> callback) {
    return start(new Write(key, expectedEtag, body, null), callback);
  }

  /**
   * Like {@link #write}, but if the key has been deleted, it runs {@code onMissing} and creates the
   * key. {@code body} must not depend on the deleted version.
   */
  public void writeOrRecreate(
      String key,
      @Nullable String expectedEtag,
      byte[] body,
      Runnable onMissing,
      Consumer<Outcome> callback) {
    start(new Write(key, expectedEtag, body, onMissing), callback);
  }

  private Cancellable start(Write write, Consumer<Outcome> callback) {
    long hedgeNanos = write.body.length <= MAX_HEDGED_BYTES ? HEDGE_NANOS : BucketClient.NO_HEDGE;
    return client.run(write.key, hedgeNanos, write, callback);
  }

  private record Write(
      String key, @Nullable String expectedEtag, byte[] body, @Nullable Runnable onMissing)
      implements BucketClient.Attempt<Outcome> {

    @Override
    public void start(Bucket bucket, AttemptListener<Outcome> listener) {
      bucket.putConditionally(
          key,
          expectedEtag,
          body,
          result -> {
            switch (result) {
              case Bucket.Stored(String etag) -> listener.succeed(new Applied(etag));
              case Bucket.Rejected _ -> readBack(bucket, listener, listener::retry);
              case Failure failure -> readBack(bucket, listener, () -> listener.fail(failure));
            }
          });
    }

    private void readBack(Bucket bucket, AttemptListener<Outcome> listener, Runnable onUnchanged) {
      bucket.get(
          key,
          result -> {
            switch (result) {
              case Found found when Arrays.equals(found.body(), body) ->
                  listener.succeed(new Applied(found.etag()));
              case Found found when found.etag().equals(expectedEtag) -> onUnchanged.run();
              case Found found -> listener.succeed(new Superseded(found));
              case Bucket.Absent _ when expectedEtag == null -> onUnchanged.run();
              case Bucket.Absent _ when onMissing != null -> {
                onMissing.run();
                new Write(key, null, body, null).start(bucket, listener);
              }
              case Bucket.Absent _ ->
                  listener.fail(new Failure(404, "a key that Tenure never deletes is missing"));
              case Failure failure -> listener.fail(failure);
            }
          });
    }
  }
}
