package dev.tenure.core.object.turn;

import dev.tenure.api.Position;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.session.endpoint.InvocationResult;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One invocation that waits for its outcome.
 *
 * <p>Invariant: the callback runs exactly once. Thread: the shard, except where a method says
 * otherwise.
 */
public final class Exchange {
  private static final InvocationResult INTERRUPTED = new InvocationResult.Interrupted();

  private final Set<Exchange> openExchanges;
  private final Consumer<InvocationResult> callback;
  private final long arrivalNanos;
  private InvocationResult partialOutcome = INTERRUPTED;
  private long startDeadlineMillis = Long.MAX_VALUE;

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

  /** Precedes the queueing of a request that is refused if its first turn starts later. */
  public void setStartDeadline(long timeMillis) {
    startDeadlineMillis = timeMillis;
  }

  /** Returns false if this is the first attempt, and too late. Thread: a turn. */
  boolean tryStart(long timeMillis) {
    boolean isInTime = timeMillis <= startDeadlineMillis;
    startDeadlineMillis = Long.MAX_VALUE;
    return isInTime;
  }

  public void finish(InvocationResult outcome) {
    if (openExchanges.remove(this)) {
      callback.accept(outcome);
    } else {
      outcome.discard();
    }
  }

  /** Ends an invocation of a stopped object. Routing may not repeat a part across a deletion. */
  public void interrupt(boolean isDeleted) {
    finish(isDeleted ? partialOutcome : INTERRUPTED);
  }

  /** Sets, through the output gate, the outcome of the part that has run. Thread: a turn. */
  void emitPartialOutcome(ObjectRuntime runtime, InvocationResult outcome) {
    runtime.emit(_ -> partialOutcome = outcome);
  }

  /** Finishes through the output gate. Thread: a turn. */
  void emitOutcome(ObjectRuntime runtime, InvocationResult outcome) {
    runtime.emit(
        actor -> {
          BodyStream stream = outcome.findStream();
          if (stream != null) {
            actor.getOpenResponses().addStream(stream);
          }
          finish(outcome);
        });
  }
}
