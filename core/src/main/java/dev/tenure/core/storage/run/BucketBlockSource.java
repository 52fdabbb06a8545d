package dev.tenure.core.storage.run;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.port.Scheduler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The source without a local copy: each miss is a ranged read with the priority of {@code client}.
 *
 * <p>Thread: any. Callbacks run on {@code loop}, which is that of the client.
 */
public record BucketBlockSource(BucketClient client, Scheduler loop) implements BlockSource {
  @Override
  public byte @Nullable [] readLocal(Range range) {
    return null;
  }

  @Override
  public void discardLocal(Range range) {}

  @Override
  public void fetch(Range range, Consumer<FetchResult> callback) {
    loop.execute(
        () ->
            client.tryGetRange(
                range.key(),
                range.offset(),
                range.length(),
                found ->
                    callback.accept(
                        found.isPresent()
                            ? new Fetched(found.get().body())
                            : new RunFailure.MissingBlob(range.key())),
                failure ->
                    callback.accept(new RunFailure.Unavailable(range.key(), failure.reason()))));
  }
}
