package dev.tenure.core.object.residency;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.NodeContext;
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
public final class HibernationImage {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeContext node;
  private final ImageCache images;
  private final ObjectKey key;
  private long retryNanos;
  private @Nullable Pending<Boolean> write;
  private boolean wasOutdated;
  private boolean isPinned;

  public HibernationImage(NodeContext node, ImageCache images, ObjectKey key) {
    this.node = node;
    this.images = images;
    this.key = key;
    this.retryNanos = node.scheduler().getMonotonicNanos();
  }

  /**
   * Stores {@code state}, and keeps the image if {@code tryDropState} then succeeds, which may be
   * inside the call. It is not called once {@code isClaimed} is false.
   */
  public void storeState(
      History history,
      StateSnapshot state,
      BooleanSupplier isClaimed,
      BooleanSupplier tryDropState) {
    MemoryBudget budget = node.memory().getBudget();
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
    images.prepareImage(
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
    isPinned = images.tryPinImage(key, position, heapBytes);
    if (!isPinned) {
      retryNanos = node.scheduler().getMonotonicNanos() + RETRY_DELAY_NANOS;
    } else if (!tryDropState.getAsBoolean()) {
      wasOutdated = true;
      unpin();
    }
  }

  /** Stores the state of an object that hibernates already, and counts its memory until then. */
  public void storeDroppedState(History history, StateSnapshot state, BooleanSupplier isClaimed) {
    var memory = new Reservation(node.memory().getBudget(), MemoryPurpose.IMAGE);
    memory.resizeTo(state.getHeapBytes());
    writeImage(history, state, isClaimed, () -> true);
    runAfterWrite(memory::release);
  }

  /** Whether the object has ever been used while its image was written. */
  public boolean wasOutdated() {
    return wasOutdated;
  }

  public void runAfterWrite(Runnable task) {
    if (write == null) {
      task.run();
    } else {
      write.await(_ -> task.run());
    }
  }

  public boolean isWriting() {
    return write != null;
  }

  public boolean canStore(long stateBytes) {
    return isWriting()
        || (node.scheduler().getMonotonicNanos() - retryNanos >= 0 && images.canStore(stateBytes));
  }

  /** It is false too if a full disk has deleted the image, or if it was unreadable. */
  public boolean isStored() {
    return isPinned && images.getPinnedHeapBytes(key) > 0;
  }

  public void unpin() {
    if (isPinned) {
      isPinned = false;
      images.unpinImage(key);
    }
  }
}
