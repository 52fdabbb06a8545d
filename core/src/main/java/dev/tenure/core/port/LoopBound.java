package dev.tenure.core.port;

import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * An object that belongs to one loop, as other loops reach it. Calls from one loop run in order.
 *
 * <p>Thread: any.
 */
public final class LoopBound<T> {
  private final Scheduler loop;
  private final T target;

  public LoopBound(Scheduler loop, T target) {
    this.loop = loop;
    this.target = target;
  }

  /** Only the target's loop may use the result, except for its final fields. */
  public T getTarget() {
    return target;
  }

  /** Returns the part of the target that {@code getPart} reads from a final field. */
  public <U> LoopBound<U> selectPart(Function<T, U> getPart) {
    return new LoopBound<>(loop, getPart.apply(target));
  }

  /** Runs {@code action} on the target's loop, and never inside this call. */
  public void send(Consumer<T> action) {
    loop.execute(() -> action.accept(target));
  }

  /** Starts {@code operation} on the target's loop, and runs {@code callback} on {@code caller}. */
  public <R> void call(
      Scheduler caller, BiConsumer<T, Consumer<R>> operation, Consumer<R> callback) {
    loop.execute(
        () -> operation.accept(target, result -> caller.execute(() -> callback.accept(result))));
  }

  /** Calls every one of {@code targets}, and reports the results in their order. */
  public static <T, R> void callAll(
      List<LoopBound<T>> targets,
      Scheduler caller,
      BiConsumer<T, Consumer<R>> operation,
      Consumer<List<R>> callback) {
    var results = new TreeMap<Integer, R>();
    for (int index = 0; index < targets.size(); index++) {
      int resultIndex = index;
      targets
          .get(index)
          .call(
              caller,
              operation,
              result -> {
                results.put(resultIndex, result);
                if (results.size() == targets.size()) {
                  callback.accept(List.copyOf(results.values()));
                }
              });
    }
  }
}
