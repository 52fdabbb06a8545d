package dev.tenure.core.storage.history;

import dev.tenure.core.model.Pending;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Runs an asynchronous operation on each item of a list, with bounded concurrency. Operations may
 * complete inside the call that starts them.
 *
 * <p>Thread: the event loop.
 */
public final class Parallel<I, T> {
  private final List<I> items;
  private final int maxConcurrency;
  private final BiConsumer<I, Consumer<HistoryResult<T>>> operation;
  private final Consumer<HistoryResult<List<T>>> callback;
  private final TreeMap<Integer, T> valuesByIndex = new TreeMap<>();
  private int startedCount;
  private boolean starting;
  private boolean finished;

  private Parallel(
      List<I> items,
      int maxConcurrency,
      BiConsumer<I, Consumer<HistoryResult<T>>> operation,
      Consumer<HistoryResult<List<T>>> callback) {
    this.items = items;
    this.maxConcurrency = maxConcurrency;
    this.operation = operation;
    this.callback = callback;
  }

  /** Reports the values in the order of {@code items}, or the first failure. */
  public static <I, T> void map(
      List<I> items,
      int maxConcurrency,
      BiConsumer<I, Consumer<HistoryResult<T>>> operation,
      Consumer<HistoryResult<List<T>>> callback) {
    new Parallel<>(items, maxConcurrency, operation, callback).startOperations();
  }

  /** Runs two operations at once, and reports their combined values or the first failure. */
  public static <A, B, T> void join(
      Consumer<Consumer<HistoryResult<A>>> first,
      Consumer<Consumer<HistoryResult<B>>> second,
      Consumer<HistoryResult<T>> onFailure,
      BiConsumer<A, B> next) {
    var firstResult = new Pending<HistoryResult<A>>();
    first.accept(firstResult::complete);
    second.accept(
        HistoryResult.chain(
            onFailure,
            secondValue ->
                firstResult.await(
                    HistoryResult.chain(
                        onFailure, firstValue -> next.accept(firstValue, secondValue)))));
  }

  private void startOperations() {
    if (starting) {
      return;
    }
    starting = true;
    while (!finished
        && startedCount < items.size()
        && startedCount - valuesByIndex.size() < maxConcurrency) {
      int index = startedCount++;
      operation.accept(items.get(index), result -> handleResult(index, result));
    }
    starting = false;
    if (valuesByIndex.size() == items.size()) {
      finish(new Success<>(List.copyOf(valuesByIndex.values())));
    }
  }

  private void handleResult(int index, HistoryResult<T> result) {
    if (finished) {
      return;
    }
    switch (result) {
      case Success<T>(T value) -> {
        valuesByIndex.put(index, value);
        startOperations();
      }
      case Failure<T> failure -> finish(failure.retype());
    }
  }

  private void finish(HistoryResult<List<T>> result) {
    if (!finished) {
      finished = true;
      // After a failure, the operations that are still in progress keep this reachable.
      valuesByIndex.clear();
      callback.accept(result);
    }
  }
}
