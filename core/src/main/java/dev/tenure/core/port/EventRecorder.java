package dev.tenure.core.port;

import org.jspecify.annotations.Nullable;

/** Counts notable protocol events, for metrics and for the simulation's coverage report. */
public interface EventRecorder {
  /** Counts one occurrence. {@code eventName} is a snake_case constant. */
  void recordEvent(String eventName);

  /** Reports the time from the end of a batch of records to its commit. */
  default void recordCommitLatency(long nanos) {}

  /**
   * Reports, for a sample of the Confirms or Changes, the time from their arrival on a socket's
   * shard until the socket was written.
   */
  default void recordOutputDelay(boolean isConfirm, long nanos) {}

  /** Returns null unless tracing is configured. */
  default @Nullable TurnTracer getTracer() {
    return null;
  }
}
