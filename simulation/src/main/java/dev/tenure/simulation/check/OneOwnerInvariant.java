package dev.tenure.simulation.check;

/**
 * P2: all writes that clients see lie on one history, and a read sees every write that any client
 * had seen when it started. Only a declared loss (P4) excuses a missing write.
 */
final class OneOwnerInvariant implements Invariant {
  private final ExecutionRegistry registry;
  private final NoSilentLossInvariant losses;

  OneOwnerInvariant(ExecutionRegistry registry, NoSilentLossInvariant losses) {
    this.registry = registry;
    this.losses = losses;
  }

  @Override
  public void checkObservation(Observation observation) {
    Execution seen = observation.execution();
    for (Execution expected : observation.expected()) {
      if (!losses.isIncludedOrDeclaredLost(expected, seen)) {
        throw new Violation(
            "P2", "%s read %s after %s was seen", observation.clientName(), seen, expected);
      }
    }
    for (Execution leaf : registry.getObservedLeaves(seen.getObjectId())) {
      if (!losses.isIncludedOrDeclaredLost(leaf, seen)
          && !losses.isIncludedOrDeclaredLost(seen, leaf)) {
        throw new Violation(
            "P2", "history forks: %s saw %s beside %s", observation.clientName(), seen, leaf);
      }
    }
  }
}
