package dev.tenure.core.actor;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Starts operations in submission order, with a bounded number in progress. Callers bound the
 * number that wait. Thread: the loop.
 */
final class ConcurrencyLimiter {
  private final ArrayDeque<Consumer<Runnable>> waiting = new ArrayDeque<>(0);
  private int freeCount;
  private boolean isStarting;

  ConcurrencyLimiter(int maxCount) {
    this.freeCount = maxCount;
  }

  /** {@code operation} runs its argument once when it is done, which may be inside the call. */
  void submit(Consumer<Runnable> operation) {
    waiting.add(operation);
    startOperations();
  }

  void clear() {
    waiting.clear();
  }

  private void startOperations() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (freeCount > 0 && !waiting.isEmpty()) {
      freeCount--;
      waiting.remove().accept(this::finishOperation);
    }
    isStarting = false;
  }

  private void finishOperation() {
    freeCount++;
    startOperations();
  }
}
