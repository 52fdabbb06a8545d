package dev.tenure.simulation.check;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** P3: a position names one state of an object, for every client and in the bucket. */
final class UniquePositionInvariant implements Invariant {
  /** The position before the first write is the same in every generation. */
  private record ObjectPosition(ObjectId objectId, Position position, int emptyGeneration) {}

  private final Map<ObjectPosition, Execution> executions = new HashMap<>();
  private final Map<ObjectPosition, Command> expectedCommands = new HashMap<>();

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
    checkCommand(key);
  }

  /** Returns the first position at which {@code execution} was seen. */
  Optional<Position> findPosition(Execution execution) {
    return executions.entrySet().stream()
        .filter(entry -> entry.getValue().equals(execution))
        .map(entry -> entry.getKey().position())
        .min(Comparator.comparingLong(Position::sequence).thenComparingLong(Position::epoch));
  }

  void expectCommand(ObjectId objectId, Position position, Command command) {
    var key = new ObjectPosition(objectId, position, 0);
    expectedCommands.put(key, command);
    checkCommand(key);
  }

  private void checkCommand(ObjectPosition key) {
    Command expected = expectedCommands.get(key);
    Execution execution = executions.get(key);
    if (expected != null && execution != null && !expected.equals(execution.getCommand())) {
      throw new Violation("P6", "%s was confirmed at the position of %s", expected, execution);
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
