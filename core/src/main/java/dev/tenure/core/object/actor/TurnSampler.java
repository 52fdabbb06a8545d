package dev.tenure.core.object.actor;

import dev.tenure.core.object.turn.Effect;
import dev.tenure.core.object.turn.HttpWork;
import dev.tenure.core.object.turn.ObjectTurn;
import dev.tenure.core.port.TurnTracer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the turns to trace. For an HTTP request the gateway has decided, and says so in {@code
 * traceparent}. Thread: the shard.
 */
record TurnSampler(TurnTracer tracer) {
  /** Exports the turn's samples after {@code effects}, to which it adds that step. */
  void sampleTurn(ObjectTurn turn, long arrivalNanos, long endNanos, List<Effect> effects) {
    boolean hasOtherWork = false;
    for (int index = 0; index < turn.getStartedCount(); index++) {
      if (turn.getItems()[index] instanceof HttpWork request) {
        String traceParent = request.http().findHeader(TurnTracer.TRACE_PARENT_HEADER);
        if (traceParent != null && tracer.isParentSampled(traceParent)) {
          addExport(turn, traceParent, request.exchange().getArrivalNanos(), endNanos, effects);
        }
      } else {
        hasOtherWork = true;
      }
    }
    if (hasOtherWork && tracer.drawSample()) {
      addExport(turn, null, arrivalNanos, endNanos, effects);
    }
  }

  private void addExport(
      ObjectTurn turn,
      @Nullable String traceParent,
      long arrivalNanos,
      long endNanos,
      List<Effect> effects) {
    var sample =
        new TurnTracer.Sample(
            turn.getObjectId(),
            turn.getHandlerName(),
            turn.getStartedCount(),
            traceParent,
            arrivalNanos,
            turn.getStartNanos(),
            endNanos);
    if (effects.isEmpty()) {
      // An effect would start a barrier that the turn does not need.
      tracer.exportTurn(sample, endNanos);
    } else {
      effects.add(actor -> tracer.exportTurn(sample, actor.getScheduler().getMonotonicNanos()));
    }
  }
}
