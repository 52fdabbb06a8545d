package dev.tenure.simulation.check;

import org.jspecify.annotations.Nullable;

/** Checks one promise on each event that bears on it, and throws {@link Violation}. */
interface Invariant {
  default void checkExecution(Execution execution) {}

  default void checkObservation(Observation observation) {}

  default void checkBucketChange(
      String key, byte @Nullable [] previousBody, byte @Nullable [] body) {}
}
