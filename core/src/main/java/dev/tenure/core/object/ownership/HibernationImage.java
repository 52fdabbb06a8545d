package dev.tenure.core.object.ownership;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.state.StateSnapshot;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The image from which one claimed object loads its state without the bucket.
 *
 * <p>Invariant: the image is stored and pinned before the state is dropped, and stays pinned until
 * the state is back or the claim has ended. Thread: the event loop.
 */
final class HibernationImage {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final HostContext<?> host;
  private final ObjectKey key;
  private long retryNanos;
  private boolean isWriting;
  private boolean isPinned;

  HibernationImage(HostContext<?> host, ObjectKey key) {
    this.host = host;
    this.key = key;
    this.retryNanos = host.scheduler().getMonotonicNanos();
  }

  /**
   * Stores {@code state}, and keeps the image if {@code tryDropState} then succeeds, which may be
   * inside the call. It is not called once {@code isClaimed} is false.
   */
  void storeState(
      History history,
      StateSnapshot state,
      BooleanSupplier isClaimed,
      BooleanSupplier tryDropState) {
    Position position = state.getPosition();
    long heapBytes = state.getHeapBytes();
    isWriting = true;
    host.images()
        .prepareImage(
            history,
            state,
            () -> {
              isWriting = false;
              if (!isClaimed.getAsBoolean()) {
                return;
              }
              isPinned = host.images().tryPinImage(key, position, heapBytes);
              if (!isPinned) {
                retryNanos = host.scheduler().getMonotonicNanos() + RETRY_DELAY_NANOS;
              } else if (!tryDropState.getAsBoolean()) {
                unpin();
              }
            });
  }

  boolean isWriting() {
    return isWriting;
  }

  boolean canStore(long stateBytes) {
    return isWriting
        || (host.scheduler().getMonotonicNanos() - retryNanos >= 0
            && host.images().canStore(stateBytes));
  }

  /** It is false too if a full disk has deleted the image, or if it was unreadable. */
  boolean isStored() {
    return isPinned && host.images().getPinnedHeapBytes(key) > 0;
  }

  void unpin() {
    if (isPinned) {
      isPinned = false;
      host.images().unpinImage(key);
    }
  }
}
