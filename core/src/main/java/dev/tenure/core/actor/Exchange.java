package dev.tenure.core.actor;

import dev.tenure.api.Position;
import dev.tenure.core.endpoint.Outcome;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One invocation that waits for its outcome.
 *
 * <p>Invariant: the callback runs exactly once. Thread: the loop, except {@link #emitOutcome}.
 */
final class Exchange {
  private final Set<Exchange> openExchanges;
  private final Consumer<Outcome> callback;

  Exchange(Set<Exchange> openExchanges, Consumer<Outcome> callback) {
    this.openExchanges = openExchanges;
    this.callback = callback;
    openExchanges.add(this);
  }

  static Outcome createAnswer(byte[] body, Position position) {
    return new Outcome.Answered(200, List.of(), body, position);
  }

  void finish(Outcome outcome) {
    if (openExchanges.remove(this)) {
      callback.accept(outcome);
    }
  }

  /** Finishes through the output gate. Thread: a turn. */
  void emitOutcome(ObjectRuntime runtime, Outcome outcome) {
    runtime.emit(_ -> finish(outcome));
  }
}
