package dev.tenure.core.object.residency;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the loads in progress, and starts the urgent ones first.
 *
 * <p>Thread: the event loop.
 */
final class LoadQueue {
  /** One load's share of one queue at a time. */
  static final class Slot {
    private final Consumer<Runnable> watchUrgency;
    private @Nullable LoadQueue heldQueue;

    /** {@code watchUrgency} runs its argument if the load is urgent, and when it becomes so. */
    Slot(Consumer<Runnable> watchUrgency) {
      this.watchUrgency = watchUrgency;
    }

    /** Runs {@code step}, possibly in the call, once the load holds a slot of {@code queue}. */
    void acquire(LoadQueue queue, Runnable step) {
      if (queue.equals(heldQueue)) {
        step.run();
        return;
      }
      release();
      heldQueue = queue;
      queue.waitingSteps.put(this, step);
      watchUrgency.accept(
          () -> {
            if (queue.waitingSteps.containsKey(this)) {
              queue.urgentSlots.add(this);
            }
          });
      queue.startSteps();
    }

    void release() {
      LoadQueue queue = heldQueue;
      heldQueue = null;
      if (queue != null) {
        queue.freeCount++;
        queue.startSteps();
      }
    }
  }

  private final LinkedHashMap<Slot, Runnable> waitingSteps = new LinkedHashMap<>();
  private final LinkedHashSet<Slot> urgentSlots = new LinkedHashSet<>();
  private int freeCount;
  private boolean isStarting;

  LoadQueue(int maxLoadCount) {
    freeCount = maxLoadCount;
  }

  private void startSteps() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (freeCount > 0 && !waitingSteps.isEmpty()) {
      freeCount--;
      Slot next =
          urgentSlots.isEmpty() ? waitingSteps.firstEntry().getKey() : urgentSlots.removeFirst();
      Objects.requireNonNull(waitingSteps.remove(next)).run();
    }
    isStarting = false;
  }
}
