package dev.tenure.harness.fault;

import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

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
  /** During the outage, the victim is lost with its disk, and is started again 10 s later. */
  OUTAGE_WITH_LOSS(60),
  /** The nodes are in three zones, and all in the victim's zone are lost with their disks. */
  ZONE_LOSS(40),
  ROLLING_RESTART(40),
  RESTART_ALL(30),
  ADD_NODE(40);

  /** The bucket of the largest measured fleet, which has {@code FULL_NODE_COUNT} nodes. */
  private static final int FULL_NODE_COUNT = 60;

  private static final int FULL_WRITES_PER_SECOND = 3500;
  private static final int FULL_REQUESTS_PER_SECOND = 16_000;
  private static final int FULL_BYTES_PER_SECOND = 400_000_000;

  /** What a fault acts on. With {@code scalesBucket}, the bucket's limits follow the node count. */
  record Target(
      LocalCluster cluster,
      LocalNode victim,
      PeerFirewall firewall,
      String latencyProfile,
      boolean scalesBucket) {
    void setBucketFaults(String... rules) {
      var faults =
          (ObjectNode)
              JsonMapper.shared().readTree(BucketFaults.combineRules(latencyProfile, rules));
      if (scalesBucket) {
        double share = (double) cluster.getNodes().size() / FULL_NODE_COUNT;
        faults
            .put("maxWritesPerSecond", (int) (FULL_WRITES_PER_SECOND * share))
            .putObject("capacity")
            .put("requestsPerSecond", (int) (FULL_REQUESTS_PER_SECOND * share))
            .put("bytesPerSecond", (int) (FULL_BYTES_PER_SECOND * share));
      }
      cluster.getEmulator().setFaults(faults.toString());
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
    return this == ZONE_PAUSE || this == ZONE_LOSS ? 3 : 1;
  }

  /** Returns how long the load continues after the fault's duration. */
  Duration getLoadAfterFault() {
    return Duration.ofSeconds(
        switch (this) {
          case OUTAGE, LONG_OUTAGE -> 5;
          case OUTAGE_WITH_LOSS -> 40;
          default -> 0;
        });
  }

  List<LocalNode> listVictims(Target target) {
    return getZoneCount() > 1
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
      case OUTAGE_WITH_LOSS -> {
        target.setBucketFaults(BucketFaults.Outage.ERROR.toRule());
        sleepUntil(System.nanoTime() + (endNanos - System.nanoTime()) / 3);
        target.victim().kill();
        target.victim().wipeDisk();
        Polling.sleep(Duration.ofSeconds(10));
        target.victim().start();
      }
      case ZONE_LOSS -> {
        listVictims(target).parallelStream().forEach(LocalNode::kill);
        listVictims(target).forEach(LocalNode::wipeDisk);
      }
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
        target.setBucketFaults("{\"maxWritesPerSecond\": %d}".formatted(FULL_WRITES_PER_SECOND));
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
