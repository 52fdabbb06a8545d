package dev.tenure.core.object.lifecycle;

import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.lifecycle.ObjectCommand.Result;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Lets a repeated command join the running one and extend its deadline, so that reads which take
 * longer than one timeout can still finish.
 *
 * <p>Thread: the event loop.
 */
final class RunningEdits {
  /** {@code startSequence} is that of the history, which a purge raises. */
  record Key(ObjectKey objectKey, long epoch, long startSequence, ObjectCommand command) {}

  private static final class Edit {
    final Pending<Result> outcome = new Pending<>();
    long deadlineNanos;

    Edit(long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final Map<Key, Edit> edits = new HashMap<>();

  /** Passes {@code starter} the current deadline and a callback, unless an equal edit runs. */
  void startOrJoin(
      Key key,
      long deadlineNanos,
      Consumer<Result> callback,
      BiConsumer<LongSupplier, Consumer<Result>> starter) {
    boolean isRunning = edits.containsKey(key);
    Edit edit = edits.computeIfAbsent(key, _ -> new Edit(deadlineNanos));
    if (deadlineNanos - edit.deadlineNanos > 0) {
      edit.deadlineNanos = deadlineNanos;
    }
    edit.outcome.await(callback);
    if (!isRunning) {
      starter.accept(
          () -> edit.deadlineNanos,
          result -> {
            edits.remove(key, edit);
            edit.outcome.complete(result);
          });
    }
  }
}
