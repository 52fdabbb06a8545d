package dev.tenure.core.storage.history;

import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches inputs in parallel and applies them in order, off the loop. An input is dropped once it
 * is applied, and the inputs that are fetched ahead are bounded.
 *
 * <p>Thread: the event loop.
 */
public final class ReadPipeline {
  private static final int MAX_WINDOW_STEP_COUNT = 48;

  /** {@code fetch} reports a task that applies the input, and may do so inside the call. */
  public record Step(long byteCount, Consumer<Consumer<HistoryResult<Runnable>>> fetch) {
    /** Returns a step that needs no input. */
    public static Step of(Runnable task) {
      return new Step(0, callback -> callback.accept(new Success<>(task)));
    }
  }

  private final HistoryStore store;
  private final List<Step> steps;
  private final LongSupplier heapBytes;
  private final Consumer<HistoryResult<Integer>> callback;
  private final Map<Integer, Runnable> fetchedTasks = new HashMap<>();
  private int startedCount;
  private int appliedCount;
  private long windowBytes;
  private boolean isBusy;
  private boolean isApplying;
  private @Nullable Failure<Integer> failure;

  private ReadPipeline(
      HistoryStore store,
      List<Step> steps,
      LongSupplier heapBytes,
      Consumer<HistoryResult<Integer>> callback) {
    this.store = store;
    this.heapBytes = heapBytes;
    this.steps = steps;
    this.callback = callback;
  }

  /**
   * Reports the number of steps once all are applied, or the first failure. No task runs during or
   * after that report.
   *
   * @param heapBytes returns the size of what the steps have built
   */
  public static void runSteps(
      HistoryStore store,
      List<Step> steps,
      LongSupplier heapBytes,
      Consumer<HistoryResult<Integer>> callback) {
    new ReadPipeline(store, steps, heapBytes, callback).advanceWindow(0);
  }

  private void advanceWindow(int newAppliedCount) {
    while (appliedCount < newAppliedCount) {
      windowBytes -= steps.get(appliedCount++).byteCount;
    }
    if (!store.getLoadLimit().admitsHeapBytes().test(heapBytes.getAsLong())) {
      handleFailure(
          new Failure<>(HistoryResult.Cause.NO_MEMORY, "the state exceeds its reservation"));
      return;
    }
    if (appliedCount == steps.size()) {
      callback.accept(new Success<>(appliedCount));
      return;
    }
    isBusy = true;
    while (startedCount < Math.min(steps.size(), appliedCount + MAX_WINDOW_STEP_COUNT)
        && windowBytes < store.getLoadLimit().windowBytes()) {
      int index = startedCount++;
      windowBytes += steps.get(index).byteCount;
      steps
          .get(index)
          .fetch
          .accept(
              createHandler(
                  task -> {
                    fetchedTasks.put(index, task);
                    applyFetchedTasks();
                  }));
    }
    isBusy = false;
    applyFetchedTasks();
  }

  private void applyFetchedTasks() {
    if (isBusy || !fetchedTasks.containsKey(appliedCount)) {
      return;
    }
    isBusy = true;
    var tasks = new ArrayDeque<Runnable>();
    while (fetchedTasks.containsKey(appliedCount + tasks.size())) {
      tasks.add(Objects.requireNonNull(fetchedTasks.remove(appliedCount + tasks.size())));
    }
    int newAppliedCount = appliedCount + tasks.size();
    isApplying = true;
    store.compute(
        () -> {
          while (!tasks.isEmpty()) {
            tasks.remove().run();
          }
          return newAppliedCount;
        },
        result -> {
          isApplying = false;
          if (failure != null) {
            callback.accept(failure);
          } else {
            createHandler(this::advanceWindow).accept(result);
          }
        });
  }

  private void handleFailure(Failure<Integer> first) {
    failure = first;
    // The fetches that are still in progress keep this pipeline reachable.
    fetchedTasks.clear();
    if (!isApplying) {
      callback.accept(first);
    }
  }

  private <T> Consumer<HistoryResult<T>> createHandler(Consumer<T> onSuccess) {
    return result -> {
      if (failure != null) {
        return;
      }
      switch (result) {
        case Success<T>(T value) -> onSuccess.accept(value);
        case Failure<T> first -> handleFailure(first.retype());
      }
    };
  }
}
