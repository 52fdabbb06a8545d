package dev.tenure.simulation.fault;

import dev.tenure.simulation.check.Checker;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A node or zone loses only the bucket, and the other nodes then restart, crash and lose a disk. A
 * node without the bucket admits no new process, so no log may depend on it (R6).
 */
public final class RestartsBesideBucketLoss {
  private static final List<LastingFault> BUCKET_FAULTS =
      List.of(
          LastingFault.BUCKET_HANGS,
          LastingFault.ZONE_LOSES_BUCKET,
          LastingFault.BUCKET_GETS_FAIL,
          LastingFault.BUCKET_PUTS_FAIL,
          LastingFault.BUCKET_LISTS_FAIL);

  /** A node has withdrawn, and is revoked, this long after it has lost the bucket. */
  private static final Duration WITHDRAWAL_TIMEOUT = Duration.ofSeconds(10);

  private final Fleet fleet;
  private final World world;
  private final FaultSchedule schedule;
  private final ProcessFaults processes;
  private final DiskFaults disks;
  private final LastingFault fault;
  private final SimulatedNode firstAffectedNode;
  private final List<SimulatedNode> otherNodes;
  private final Set<SimulatedNode> earlyRestartedNodes = new HashSet<>();

  /** {@code fleet} has three or more nodes, which are all ready. */
  public RestartsBesideBucketLoss(Fleet fleet, Checker checker) {
    this.fleet = fleet;
    this.world = fleet.getWorld();
    schedule = new FaultSchedule(world);
    processes = new ProcessFaults(fleet, schedule);
    disks = new DiskFaults(fleet, checker, schedule, processes);
    fault = world.drawElement(BUCKET_FAULTS);
    firstAffectedNode = world.drawElement(fleet.getNodes());
    List<SimulatedNode> affectedNodes = fault.listAffectedNodes(fleet, firstAffectedNode);
    otherNodes = fleet.getNodes().stream().filter(node -> !affectedNodes.contains(node)).toList();
  }

  /** Runs until the last restart has begun, and returns what ends the loss of the bucket. */
  public Runnable injectFaults() {
    world.countEvent("fault", "fault_restarts_beside_bucket_loss");
    Runnable endBucketLoss = fault.start(fleet, firstAffectedNode);
    boolean isEarly = world.drawChance(0.3);
    // The only other zone stays in the ensembles until commits need no second zone (R1).
    boolean isOnlyOtherZone = countZones(otherNodes) == 1 && countZones(fleet.getNodes()) > 1;
    Duration zoneTimeout =
        Duration.ofNanos(
            isOnlyOtherZone ? 2 * fleet.getConfig().cluster().getRevocationNanos() : 0);
    fleet.runFor(isEarly ? Duration.ZERO : WITHDRAWAL_TIMEOUT.plus(zoneTimeout));
    for (int count = world.getRandom().nextInt(1, 5); count > 0; count--) {
      fleet.runFor(Duration.ofNanos(world.drawNanos(1, 6000)));
      List<SimulatedNode> restarted =
          world.drawChance(0.2) ? otherNodes : List.of(world.drawElement(otherNodes));
      restarted.forEach(this::restartNode);
      if (isEarly) {
        earlyRestartedNodes.addAll(restarted);
      }
    }
    fleet.runFor(Duration.ofNanos(world.drawNanos(1, 10_000)));
    SimulatedNode lostNode = world.drawElement(otherNodes);
    if (lostNode.isRunning() && disks.wipe(lostNode) && isEarly) {
      earlyRestartedNodes.add(lostNode);
    }
    processes.end();
    schedule.runAllPending();
    return endBucketLoss;
  }

  /**
   * Whether a log may need a disk whose node knows none of the running processes: the restarts
   * began before that node could leave the ensembles, and included every other node.
   */
  public boolean mayBlockRecovery() {
    return earlyRestartedNodes.containsAll(otherNodes);
  }

  private static long countZones(List<SimulatedNode> nodes) {
    return nodes.stream().map(SimulatedNode::getZone).distinct().count();
  }

  private void restartNode(SimulatedNode node) {
    if (world.drawChance(0.6) || !processes.shutDown(node)) {
      processes.crash(node);
    }
  }
}
