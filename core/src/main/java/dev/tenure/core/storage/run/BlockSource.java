package dev.tenure.core.storage.run;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The stored bytes of sorted runs. A source need not verify them, since its readers do.
 *
 * <p>Thread: any that runs a {@link RunSession}.
 */
public interface BlockSource {
  record Range(String key, int offset, int length) {}

  sealed interface FetchResult permits Fetched, RunFailure.MissingBlob, RunFailure.Unavailable {}

  /** {@code bytes} is shorter than the range if the blob is. */
  record Fetched(byte[] bytes) implements FetchResult {}

  /** Returns the bytes of a local copy, or null for a miss. The caller has reserved them. */
  byte @Nullable [] readLocal(Range range);

  /** Drops a local copy of {@code range}, whose bytes have proved invalid. */
  void discardLocal(Range range);

  /** Reads the bucket, and calls {@code callback} once, on any thread. */
  void fetch(Range range, Consumer<FetchResult> callback);
}
