package dev.tenure.core.storage.history;

import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.Pending;
import dev.tenure.core.storage.history.HistoryResult.Success;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Runs an asynchronous operation on each item of a list, with bounded concurrency. Operations may
 * complete inside the call that starts them.
 *
 * <p>Thread: the event loop.
 */
public final class Parallel {
  private Parallel() {}

  /** Reports the values in the order of {@code items}, or the first failure. */
  public static <I, T> void map(
      List<I> items,
      int maxConcurrency,
      BiConsumer<I, Consumer<HistoryResult<T>>> operation,
      Consumer<HistoryResult<List<T>>> callback) {
    var valuesByIndex = new TreeMap<Integer, T>();
    var result = new Pending<HistoryResult<List<T>>>();
    // After a failure, the operations that are still in progress keep the map reachable.
    result.await(_ -> valuesByIndex.clear());
    result.await(callback);
    BiConsumer<Integer, Runnable> runItem =
        (index, onDone) -> {
          Consumer<T> addValue =
              value -> {
                if (!result.isComplete()) {
                  valuesByIndex.put(index, value);
                  onDone.run();
                }
              };
          if (!result.isComplete()) {
            operation.accept(items.get(index), HistoryResult.chain(result::complete, addValue));
          }
        };
    Countdown.runAll(
        IntStream.range(0, items.size()).boxed().toList(),
        maxConcurrency,
        runItem,
        () -> result.complete(new Success<>(List.copyOf(valuesByIndex.values()))));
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
}
