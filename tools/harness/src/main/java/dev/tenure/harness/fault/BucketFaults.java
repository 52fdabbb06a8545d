package dev.tenure.harness.fault;

import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import java.util.Locale;

/** Rules for the emulator's fault injection, as JSON objects. */
final class BucketFaults {
  static final String SPURIOUS_CONFLICTS = "{\"spurious409Rate\": 0.15, \"spurious412Rate\": 0.15}";
  static final String AMBIGUOUS_WRITES =
      "{\"appliedThenFailedRate\": 0.15, \"delayedApplyRate\": 0.05}";
  static final String DAMAGED_READS =
      "{\"truncatedBodyRate\": 0.2, \"maxListKeys\": 1, \"emptyListPageRate\": 0.2}";
  static final String THROTTLING = "{\"slowDownRate\": 0.3, \"latencyMillis\": 200}";

  /** The kinds of outage that the emulator knows. */
  enum Outage {
    ERROR,
    HANG,
    RESET,
    WRITES;

    String toRule() {
      return toRule("");
    }

    String toRuleForKeys(String keyPrefix) {
      return toRule(", " + formatKeyFilter(keyPrefix));
    }

    String toRuleForNode(LocalNode node) {
      return toRule(", " + formatNodeFilter(node));
    }

    String toRuleForNodeAndKeys(LocalNode node, String keyPrefix) {
      return toRule(", " + formatNodeFilter(node) + ", " + formatKeyFilter(keyPrefix));
    }

    private String toRule(String filter) {
      return "{\"outage\": \"" + name().toLowerCase(Locale.ROOT) + "\"" + filter + "}";
    }
  }

  private BucketFaults() {}

  /** Returns the emulator's document for {@code rules} on top of a latency profile. */
  static String combineRules(String latencyProfile, String... rules) {
    return "{\"latencyProfile\": \"%s\", \"rules\": [%s]}"
        .formatted(latencyProfile, String.join(", ", rules));
  }

  static String createLeaseConflictRuns(int seconds) {
    return "{\"conflictRuns\": {\"rate\": 0.3, \"durationMillis\": %d}, %s}"
        .formatted(seconds * 1000, formatKeyFilter("leases/"));
  }

  /** Every lease write of {@code node} gets no answer, and is evaluated after the delay. */
  static String createLateLeaseWrites(LocalNode node, int delaySeconds) {
    return "{\"delayedApplyRate\": 1, \"delayedApplyMillis\": %d, %s, %s}"
        .formatted(delaySeconds * 1000, formatNodeFilter(node), formatKeyFilter("leases/"));
  }

  static String createHangingUploads(LocalNode node, int minBodyBytes) {
    return Outage.HANG.toRule(
        ", \"minBodyBytes\": " + minBodyBytes + ", " + formatNodeFilter(node));
  }

  static String createDenial(LocalNode node, String operation) {
    return "{\"accessDenied\": true, \"operations\": [\"%s\"], %s}"
        .formatted(operation, formatNodeFilter(node));
  }

  static String createIgnoredPreconditions(LocalNode node) {
    return "{\"preconditions\": \"ignored\", " + formatNodeFilter(node) + "}";
  }

  private static String formatNodeFilter(LocalNode node) {
    return "\"nodes\": [\"" + node.getName() + "\"]";
  }

  private static String formatKeyFilter(String keyPrefix) {
    return "\"keyPrefix\": \"" + LocalCluster.KEY_PREFIX + keyPrefix + "\"";
  }
}
