package dev.tenure.core.model;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Starts asynchronous tasks in order, a bounded number at a time. Its callers queue a bounded
 * number of tasks per object.
 *
 * <p>Thread: the event loop.
 */
public final class TaskLimiter {
  private record WaitingTask(int weight, Consumer<Runnable> task) {}

  private final ArrayDeque<WaitingTask> waitingTasks = new ArrayDeque<>(0);
  private int freeCount;
  private boolean starting;

  public TaskLimiter(int maxConcurrency) {
    freeCount = maxConcurrency;
  }

  /** Starts {@code task} when there is room. The task runs its argument once, when it ends. */
  public void submit(Consumer<Runnable> task) {
    submit(1, task);
  }

  /** Submits a task that counts as {@code weight} tasks. It starts once there is room for one. */
  public void submit(int weight, Consumer<Runnable> task) {
    waitingTasks.add(new WaitingTask(weight, task));
    startTasks();
  }

  /** Allows {@code count} more tasks at a time. */
  public void raiseConcurrency(int count) {
    freeCount += count;
    startTasks();
  }

  public boolean hasWaitingTasks() {
    return !waitingTasks.isEmpty();
  }

  /** Drops the tasks that have not started. */
  public void clear() {
    waitingTasks.clear();
  }

  private void startTasks() {
    if (starting) {
      return;
    }
    starting = true;
    while (freeCount > 0 && !waitingTasks.isEmpty()) {
      WaitingTask next = waitingTasks.remove();
      int weight = next.weight;
      freeCount -= weight;
      next.task.accept(() -> raiseConcurrency(weight));
    }
    starting = false;
  }
}
