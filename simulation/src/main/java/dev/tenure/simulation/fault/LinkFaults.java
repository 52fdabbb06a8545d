package dev.tenure.simulation.fault;

import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.SimulatedNetwork;
import dev.tenure.simulation.port.World;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;

/** Faults between nodes, and between nodes and the bucket. */
final class LinkFaults {
  private static final List<BucketFaults.Outage> OUTAGES =
      List.of(
          BucketFaults.Outage.ERROR,
          BucketFaults.Outage.HANG,
          BucketFaults.Outage.RESET,
          BucketFaults.Outage.WRITES);

  private static final List<String> PREFIXES =
      List.of("leases/", "leases/", "logs/", "logs/", "heads/", "history/", "members/");

  private final Fleet fleet;
  private final World world;
  private final FaultSchedule schedule;

  LinkFaults(Fleet fleet, FaultSchedule schedule) {
    this.fleet = fleet;
    this.world = fleet.getWorld();
    this.schedule = schedule;
  }

  /** Blocks {@code side} from all other nodes, or from only some of them. */
  void partition(List<SimulatedNode> side, boolean isSymmetric, boolean isComplete) {
    List<Integer> inside = side.stream().map(SimulatedNode::getIndex).toList();
    List<Integer> outside =
        fleet.getNodes().stream()
            .filter(node -> !side.contains(node) && (isComplete || world.drawChance(0.5)))
            .map(SimulatedNode::getIndex)
            .toList();
    boolean isOutbound = world.drawChance(0.5);
    world.trace(
        "fault", () -> "partition %s from %s, outbound=%s".formatted(inside, outside, isOutbound));
    if (isSymmetric || isOutbound) {
      fleet.getNetwork().blockLinks(inside, outside);
    }
    if (isSymmetric || !isOutbound) {
      fleet.getNetwork().blockLinks(outside, inside);
    }
    schedulePartitionEnd();
  }

  void startPartialFault(SimulatedNode node) {
    if (fleet.getNodes().size() == 1) {
      return;
    }
    // Other faults end and pause processes, which a throttle does not expect.
    List<LastingFault> faults =
        List.copyOf(EnumSet.complementOf(EnumSet.of(LastingFault.SLOW_CPU)));
    schedule.runLater(300, 20_000, world.drawElement(faults).start(fleet, node));
  }

  private void schedulePartitionEnd() {
    schedule.runLater(
        300,
        20_000,
        () -> {
          world.trace("fault", () -> "partitions end");
          fleet.getNetwork().unblockLinks();
        });
  }

  void degradeNetwork() {
    SimulatedNetwork network = fleet.getNetwork();
    network.resetRate = world.drawElement(List.of(0.0, 0.02, 0.2));
    network.maxLatencyMillis = world.drawElement(List.of(1, 30, 400));
    schedule.runLater(
        500,
        15_000,
        () -> {
          network.resetRate = 0;
          network.maxLatencyMillis = 1;
        });
  }

  /** Starts an outage, from which each node returns at a slightly different time. */
  void startOutage(List<SimulatedNode> nodes, double minMillis, double maxMillis) {
    BucketFaults.Outage outage = world.drawElement(OUTAGES);
    world.trace("fault", () -> "bucket outage " + outage + " for " + nodes);
    nodes.forEach(node -> node.getBucketFaults().outage = outage);
    Consumer<SimulatedNode> endOutage =
        node -> node.getBucketFaults().outage = BucketFaults.Outage.NONE;
    schedule.runLater(
        minMillis,
        maxMillis,
        () -> nodes.forEach(node -> schedule.runLater(1, 1000, () -> endOutage.accept(node))));
  }

  void startBucketErrors(List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      BucketFaults faults = node.getBucketFaults();
      faults.spurious409Rate = drawRate();
      faults.spurious412Rate = drawRate();
      faults.appliedThenFailedRate = drawRate();
      faults.delayedApplyRate = drawRate();
      faults.slowDownRate = drawRate();
      schedule.runLater(2000, 30_000, faults::clear);
    }
  }

  void startConflictRun(SimulatedNode node) {
    BucketFaults faults = node.getBucketFaults();
    faults.conflictingPrefix = world.drawElement(PREFIXES);
    schedule.runLater(500, 12_000, () -> faults.conflictingPrefix = null);
  }

  void startPrefixOutage(List<SimulatedNode> nodes) {
    String prefix = world.drawElement(PREFIXES);
    world.trace("fault", () -> prefix + " is unavailable for " + nodes);
    nodes.forEach(node -> node.getBucketFaults().unavailablePrefix = prefix);
    schedule.runLater(
        1000, 20_000, () -> nodes.forEach(node -> node.getBucketFaults().unavailablePrefix = null));
  }

  /** Keeps the segments of {@code node} from the bucket, and its frames from some other nodes. */
  void stallReplication(SimulatedNode node) {
    node.getBucketFaults().conflictingPrefix = "logs/";
    schedule.runLater(3000, 12_000, () -> node.getBucketFaults().conflictingPrefix = null);
    partition(List.of(node), world.drawChance(0.5), false);
  }

  private double drawRate() {
    return world.drawElement(List.of(0.0, 0.0, 0.1, 0.3));
  }
}
