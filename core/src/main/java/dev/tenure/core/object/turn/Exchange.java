package dev.tenure.core.object.turn;

import dev.tenure.api.Position;
import dev.tenure.core.session.endpoint.InvocationResult;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One invocation that waits for its outcome.
 *
 * <p>Invariant: the callback runs exactly once. Thread: the shard, except {@link #emitOutcome}.
 */
public final class Exchange {
  private final Set<Exchange> openExchanges;
  private final Consumer<InvocationResult> callback;
  private final long arrivalNanos;

  public Exchange(
      Set<Exchange> openExchanges, Consumer<InvocationResult> callback, long arrivalNanos) {
    this.arrivalNanos = arrivalNanos;
    this.openExchanges = openExchanges;
    this.callback = callback;
    openExchanges.add(this);
  }

  static InvocationResult createAnswer(byte[] body, Position position) {
    return new InvocationResult.Answered(200, List.of(), body, position);
  }

  /** It is 0 unless tracing is configured. */
  public long getArrivalNanos() {
    return arrivalNanos;
  }

  public void finish(InvocationResult outcome) {
    if (openExchanges.remove(this)) {
      callback.accept(outcome);
    }
  }

  /** Finishes through the output gate. Thread: a turn. */
  void emitOutcome(ObjectRuntime runtime, InvocationResult outcome) {
    runtime.emit(_ -> finish(outcome));
  }
}
