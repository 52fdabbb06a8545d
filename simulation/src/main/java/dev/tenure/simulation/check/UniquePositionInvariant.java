package dev.tenure.simulation.check;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import java.util.HashMap;
import java.util.Map;

/** P3: a position names one state of an object, for every client and in the bucket. */
final class UniquePositionInvariant implements Invariant {
  /** The position before the first write is the same in every generation. */
  private record ObjectPosition(ObjectId objectId, Position position, int emptyGeneration) {}

  private final Map<ObjectPosition, Execution> executions = new HashMap<>();

  @Override
  public void checkObservation(Observation observation) {
    if (observation.position() != null) {
      checkPosition(observation.position(), observation.execution());
    }
  }

  void checkPosition(Position position, Execution execution) {
    var key =
        new ObjectPosition(
            execution.getObjectId(),
            position,
            position.sequence() == 0 ? execution.getGeneration() : 0);
    Execution earlier = executions.putIfAbsent(key, execution);
    if (earlier != null && !earlier.equals(execution)) {
      throw new Violation("P3", "position %s names both %s and %s", position, earlier, execution);
    }
  }

  /** {@code entries} is what a handler, a mirror or a restore holds as of {@code execution}. */
  static void checkState(String holderName, Execution execution, Map<String, byte[]> entries) {
    if (Execution.hashState(entries) != execution.getStateHash()) {
      throw new Violation(
          "P3",
          "%s holds keys %s, which are not the state after %s",
          holderName,
          entries.keySet(),
          execution);
    }
  }
}
