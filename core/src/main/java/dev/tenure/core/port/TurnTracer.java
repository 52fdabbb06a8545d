package dev.tenure.core.port;

import dev.tenure.api.ObjectId;
import org.jspecify.annotations.Nullable;

/** Exports sampled turns as spans. Any loop may call it. */
public interface TurnTracer {
  String TRACE_PARENT_HEADER = "traceparent";

  /**
   * One turn, with monotonic times.
   *
   * @param handlerName of the turn's last handler
   * @param traceParent the value of the W3C header, or null to start a trace
   */
  record Sample(
      ObjectId objectId,
      String handlerName,
      int itemCount,
      @Nullable String traceParent,
      long arrivalNanos,
      long startNanos,
      long endNanos) {}

  /** Whether {@code traceParent} is valid and has the sampled flag. */
  boolean isParentSampled(String traceParent);

  /** Draws whether work without a parent starts a trace. */
  boolean drawSample();

  /**
   * Exports work outside a turn as a trace of its own, if {@link #drawSample} selects it.
   *
   * @param operation such as {@code activation}
   */
  void sampleOperation(String operation, ObjectId objectId, long durationNanos);

  /** Exports a turn whose output left at {@code releaseNanos}. It does not block. */
  void exportTurn(Sample sample, long releaseNanos);
}
