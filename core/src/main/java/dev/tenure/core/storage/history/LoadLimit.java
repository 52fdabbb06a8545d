package dev.tenure.core.storage.history;

import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of a state that is being built.
 *
 * @param windowBytes the input that may be fetched ahead
 * @param admitsHeapBytes is asked after each batch of input whether the state may have that size
 * @param bucketProbe runs its argument once the bucket has answered a read of another key. With
 *     null, a failing read of a blob is retried without end.
 * @param failsInOutage whether a blob also counts as unreadable while an outage delays its reads
 * @param onUnreadableKey gets the key of a blob whose reads still fail after that probe
 */
public record LoadLimit(
    long windowBytes,
    LongPredicate admitsHeapBytes,
    @Nullable Consumer<Runnable> bucketProbe,
    boolean failsInOutage,
    Consumer<String> onUnreadableKey) {
  public static final LoadLimit DEFAULT = new LoadLimit(64 << 20, _ -> true);

  public LoadLimit(long windowBytes, LongPredicate admitsHeapBytes) {
    this(windowBytes, admitsHeapBytes, null, false, _ -> {});
  }
}
