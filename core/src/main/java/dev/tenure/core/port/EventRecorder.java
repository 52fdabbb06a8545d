package dev.tenure.core.port;

/** Counts notable protocol events, for metrics and for the simulation's coverage report. */
public interface EventRecorder {
  /** Counts one occurrence. {@code eventName} is a snake_case constant. */
  void recordEvent(String eventName);

  /** Reports the time from the end of a batch of records to its commit. */
  default void recordCommitLatency(long nanos) {}
}
