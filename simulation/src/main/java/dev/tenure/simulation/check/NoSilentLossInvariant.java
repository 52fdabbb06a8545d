package dev.tenure.simulation.check;

import dev.tenure.core.lease.Lease;
import dev.tenure.simulation.port.BucketStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * P4: a write that a client saw is lost only if a loss record names the log that held it, and that
 * client is told before it sees another history. Within the fault budget no loss is declared.
 */
final class NoSilentLossInvariant implements Invariant {
  private static final String LOSS_PREFIX = "losses/";

  private final BucketStore bucket;
  private final Set<UUID> processesWithLoss = new HashSet<>();
  private final Map<String, Execution> newestByClient = new HashMap<>();
  private boolean isLossAllowed;

  NoSilentLossInvariant(BucketStore bucket) {
    this.bucket = bucket;
  }

  void allowLoss() {
    isLossAllowed = true;
  }

  boolean isLossAllowed() {
    return isLossAllowed;
  }

  boolean hasDeclaredLoss() {
    return !processesWithLoss.isEmpty();
  }

  boolean isIncludedOrDeclaredLost(Execution write, Execution history) {
    return history.includes(write)
        || processesWithLoss.contains(write.findFirstMissingFrom(history).getProcessId());
  }

  @Override
  public void checkBucketChange(
      String key, byte @Nullable [] previousBody, byte @Nullable [] body) {
    if (!key.startsWith(LOSS_PREFIX)) {
      return;
    } else if (!isLossAllowed) {
      throw new Violation("P4", "loss declared within the fault budget: %s", key);
    }
    String leaseKey = Lease.PREFIX + key.split("/", -1)[1];
    processesWithLoss.add(Lease.decode(leaseKey, bucket.getBody(leaseKey)).owner().processId());
  }

  @Override
  public void checkObservation(Observation observation) {
    Execution seen = observation.execution();
    Execution newest = newestByClient.get(observation.clientName());
    if (newest == null || seen.includes(newest)) {
      if (observation.position() != null) {
        newestByClient.put(observation.clientName(), seen);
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

  void checkDivergence(String clientName) {
    if (!hasDeclaredLoss()) {
      throw new Violation("P4", "%s was told of a divergence without a loss record", clientName);
    }
    newestByClient.remove(clientName);
  }

  /** {@code history} is the object's state in the bucket after all faults have ended. */
  void checkFinalHistory(Execution history, List<Execution> observedLeaves) {
    for (Execution leaf : observedLeaves) {
      if (!isIncludedOrDeclaredLost(leaf, history)) {
        throw new Violation("P4", "the bucket ends at %s, which lacks %s", history, leaf);
      }
    }
  }
}
