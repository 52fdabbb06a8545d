package dev.tenure.core.object.ownership;

import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.state.StateSnapshot;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The image from which one claimed object loads its state without the bucket.
 *
 * <p>Invariant: a load follows the write of the image, which stays pinned until the state is back
 * or the claim has ended. Thread: the event loop.
 */
final class HibernationImage {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final HostContext<?> host;
  private final ObjectKey key;
  private long retryNanos;
  private @Nullable Pending<Boolean> write;
  private boolean wasOutdated;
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
    MemoryBudget budget = host.node().memory().getBudget();
    long heapBytes = state.getHeapBytes();
    budget.addEvictingBytes(heapBytes);
    writeImage(history, state, isClaimed, tryDropState);
    runAfterWrite(() -> budget.addEvictingBytes(-heapBytes));
  }

  private void writeImage(
      History history,
      StateSnapshot state,
      BooleanSupplier isClaimed,
      BooleanSupplier tryDropState) {
    Position position = state.getPosition();
    long heapBytes = state.getHeapBytes();
    var started = new Pending<Boolean>();
    write = started;
    host.images()
        .prepareImage(
            history,
            state,
            () -> {
              write = null;
              if (isClaimed.getAsBoolean()) {
                pinImage(position, heapBytes, tryDropState);
              }
              started.complete(true);
            });
  }

  private void pinImage(Position position, long heapBytes, BooleanSupplier tryDropState) {
    isPinned = host.images().tryPinImage(key, position, heapBytes);
    if (!isPinned) {
      retryNanos = host.scheduler().getMonotonicNanos() + RETRY_DELAY_NANOS;
    } else if (!tryDropState.getAsBoolean()) {
      wasOutdated = true;
      unpin();
    }
  }

  /** Stores the state of an object that hibernates already, and counts its memory until then. */
  void storeDroppedState(History history, StateSnapshot state, BooleanSupplier isClaimed) {
    var memory = new Reservation(host.node().memory().getBudget(), MemoryPurpose.IMAGE);
    memory.resizeTo(state.getHeapBytes());
    writeImage(history, state, isClaimed, () -> true);
    runAfterWrite(memory::release);
  }

  /** Whether the object has ever been used while its image was written. */
  boolean wasOutdated() {
    return wasOutdated;
  }

  void runAfterWrite(Runnable task) {
    if (write == null) {
      task.run();
    } else {
      write.await(_ -> task.run());
    }
  }

  boolean isWriting() {
    return write != null;
  }

  boolean canStore(long stateBytes) {
    return isWriting()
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
