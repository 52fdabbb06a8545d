package dev.tenure.core.object.turn;

import dev.tenure.core.storage.history.RestoreNotices;
import java.util.function.Consumer;

/**
 * Runs only the handlers that precede any other, such as {@code onRestore}.
 *
 * @param callback runs on the shard, and gets whether no restore awaits its handler. It gets false
 *     if the object stops.
 */
public record ActivationWork(Consumer<Boolean> callback) implements Work {
  @Override
  public void run(ObjectRuntime runtime) {
    boolean isReported = RestoreNotices.findOldest(runtime.getState()) == null;
    runtime.emit(_ -> callback.accept(isReported));
  }

  @Override
  public void refuse(ObjectRuntime runtime, Refusal refusal) {
    run(runtime);
  }

  @Override
  public void cancel() {
    callback.accept(false);
  }
}
