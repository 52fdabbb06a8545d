package dev.tenure.simulation.check;

import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.storage.history.Claim;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * P4: a write that a client saw is lost only if a loss record names the log that held it, and that
 * client is told before it sees another history.
 */
final class NoSilentLossInvariant implements Invariant {
  private final Set<IncarnationId> lostLogIds = new HashSet<>();
  private final Map<String, Execution> newestByClient = new HashMap<>();
  private final Map<String, Long> newestEpochByClient = new HashMap<>();
  private final FaultBudget budget;
  private final EpochLogs epochLogs;

  NoSilentLossInvariant(FaultBudget budget, EpochLogs epochLogs) {
    this.budget = budget;
    this.epochLogs = epochLogs;
  }

  /** Whether a loss record names the log of {@code write}, or must by the end if it is lost. */
  boolean isInLostLog(Execution write) {
    return hasLossRecord(write) || budget.isClosedAfterRollback(write.getLogId());
  }

  boolean hasLossRecord(Execution write) {
    return lostLogIds.contains(write.getLogId());
  }

  boolean isIncludedOrDeclaredLost(Execution write, Execution history) {
    return history.includes(write)
        || (write.getGeneration() == history.getGeneration()
            && isInLostLog(write.findFirstMissingFrom(history)));
  }

  @Override
  public void checkLoss(IncarnationId logId) {
    lostLogIds.add(logId);
  }

  @Override
  public void checkObservation(Observation observation) {
    Execution seen = observation.execution();
    Execution newest = newestByClient.get(observation.clientName());
    if (newest == null
        || newest.isRoot()
        || (seen.getGeneration() == newest.getGeneration() && seen.includes(newest))) {
      if (observation.position() != null) {
        newestByClient.put(observation.clientName(), seen);
        newestEpochByClient.merge(
            observation.clientName(), observation.position().epoch(), Math::max);
      }
    } else if (!newest.includes(seen)) {
      throw new Violation(
          "P4",
          "%s saw %s and then %s of another history, without being told",
          observation.clientName(),
          newest,
          seen);
    }
  }

  /** {@code claim} is from the object's current head, and {@code firstEpoch} is the cluster's. */
  void checkDivergence(String clientName, Claim claim, long firstEpoch) {
    Execution newest = newestByClient.get(clientName);
    // The client's position may be that of a host's record, in a later log than the execution.
    IncarnationId logId =
        newest == null
            ? null
            : epochLogs.findLog(
                newest.getObjectId(), newestEpochByClient.getOrDefault(clientName, 0L));
    if (claim.losses().isEmpty()
        && claim.baseEpoch() < firstEpoch
        && !budget.isClosedAfterRollback(logId)) {
      throw new Violation(
          "P4", "%s was told of a divergence without a loss entry or a deletion", clientName);
    }
    forgetClient(clientName);
  }

  void forgetClient(String clientName) {
    newestByClient.remove(clientName);
    newestEpochByClient.remove(clientName);
  }

  /** {@code history} is the object's state in the bucket after all faults have ended. */
  void checkFinalHistory(Execution history, List<Execution> observedLeaves) {
    for (Execution leaf : observedLeaves) {
      if (!isIncludedOrDeclaredLost(leaf, history)) {
        throw new Violation("P4", "the bucket ends at %s, which lacks %s", history, leaf);
      }
      if (!history.includes(leaf) && !hasLossRecord(leaf.findFirstMissingFrom(history))) {
        throw new Violation(
            "P4", "%s is lost after a rollback, and no loss record names its log", leaf);
      }
    }
  }
}
