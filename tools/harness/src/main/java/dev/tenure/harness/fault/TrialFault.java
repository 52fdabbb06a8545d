package dev.tenure.harness.fault;

import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import java.time.Duration;
import java.util.List;

/** The faults that the failover benchmark times. */
enum TrialFault {
  /** No fault: the reference for the latency ratios. */
  NONE(5),
  KILL(5),
  PAUSE(6),
  PARTITION(6),
  /** The nodes are in three zones, and all in the victim's zone pause. */
  ZONE_PAUSE(8),
  /** No client connects to the victim, so the other owners' boards lose only a follower. */
  DEAD_FOLLOWER(5),
  SLOW_FOLLOWER(6),
  OUTAGE(25),
  LONG_OUTAGE(120),
  CONFLICTS(40),
  ROLLING_RESTART(40),
  RESTART_ALL(30),
  ADD_NODE(40);

  /** What a fault acts on. */
  record Target(
      LocalCluster cluster, LocalNode victim, PeerFirewall firewall, String latencyProfile) {
    void setBucketFaults(String... rules) {
      cluster.getEmulator().setFaults(BucketFaults.combineRules(latencyProfile, rules));
    }
  }

  private final Duration defaultDuration;

  TrialFault(int defaultSeconds) {
    this.defaultDuration = Duration.ofSeconds(defaultSeconds);
  }

  Duration getDefaultDuration() {
    return defaultDuration;
  }

  int getZoneCount() {
    return this == ZONE_PAUSE ? 3 : 1;
  }

  List<LocalNode> listVictims(Target target) {
    return this == ZONE_PAUSE
        ? target.cluster().getNodes().stream()
            .filter(node -> node.getZoneIndex() == target.victim().getZoneIndex())
            .toList()
        : List.of(target.victim());
  }

  boolean excludesVictimAsGateway() {
    return this == DEAD_FOLLOWER || this == SLOW_FOLLOWER;
  }

  /**
   * Starts the fault, and returns when its steps are done. Repeated ones end at {@code endNanos}.
   */
  void inject(Target target, long endNanos) {
    switch (this) {
      case NONE -> {}
      case KILL, DEAD_FOLLOWER -> target.victim().kill();
      case PAUSE, ZONE_PAUSE -> listVictims(target).parallelStream().forEach(LocalNode::pause);
      case PARTITION -> target.firewall().isolate(target.victim(), target.cluster().getNodes());
      case SLOW_FOLLOWER -> stallRepeatedly(target.victim(), endNanos);
      case OUTAGE, LONG_OUTAGE -> target.setBucketFaults(BucketFaults.Outage.ERROR.toRule());
      case CONFLICTS ->
          target.setBucketFaults(
              BucketFaults.SPURIOUS_CONFLICTS, BucketFaults.createLeaseConflictRuns(10));
      case ROLLING_RESTART -> {
        for (LocalNode node : target.cluster().getNodes()) {
          node.terminate();
          target.cluster().startStoppedNodes();
        }
      }
      case RESTART_ALL -> {
        target.setBucketFaults("{\"maxWritesPerSecond\": 3500}");
        target.cluster().killAllNodes();
        target.cluster().startStoppedNodes();
      }
      case ADD_NODE -> {
        target.cluster().createNode();
        target.cluster().startStoppedNodes();
      }
    }
  }

  static void sleepUntil(long nanos) {
    Polling.sleep(Duration.ofNanos(Math.max(0, nanos - System.nanoTime())));
  }

  /** Each stall is too short for a revocation. */
  private static void stallRepeatedly(LocalNode node, long endNanos) {
    while (System.nanoTime() < endNanos) {
      node.pause();
      Polling.sleep(Duration.ofMillis(200));
      node.resume();
      Polling.sleep(Duration.ofMillis(100));
    }
  }
}
