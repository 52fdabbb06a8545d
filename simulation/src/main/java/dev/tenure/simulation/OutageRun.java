package dev.tenure.simulation;

import dev.tenure.api.ObjectId;
import dev.tenure.simulation.check.OutageAvailabilityCheck;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.port.BucketFaults.Outage;
import dev.tenure.simulation.port.World;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.simulation.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One long bucket outage within the lease, on nodes whose heaps hold only some of their objects. It
 * may also have small disks, and a crash or a failed link.
 */
final class OutageRun {
  /** Above the objects of the {@link Workload}, which may delete and restore its own. */
  private static final int FIRST_OBJECT_INDEX = 100;

  /** The requests that the outage has interrupted, and any move with them, have failed by then. */
  private static final Duration CHECK_DELAY = Duration.ofSeconds(1);

  private final World world;
  private final SimulatedCluster cluster;
  private final Fleet fleet;
  private final List<ObjectId> objectIds;
  private final int maxPaddingBytes;
  private final boolean hasSmallDisks;
  private final OutageAvailabilityCheck check;

  OutageRun(World world, Duration recoveryGrace) {
    this.world = world;
    hasSmallDisks = world.drawChance(0.4);
    // On a small disk the log has the heap's limit, at which writes wait by design.
    int budgetBytes =
        hasSmallDisks ? 32 << 20 : world.drawElement(List.of(1 << 20, 2 << 20, 4 << 20));
    cluster =
        new SimulatedCluster(
            world, SimulationConfigs.drawOutageConfig(world, recoveryGrace, budgetBytes));
    fleet = cluster.getFleet();
    fleet.setMemoryBudgetBytes(budgetBytes);
    objectIds =
        IntStream.range(0, world.getRandom().nextInt(5, 50))
            .mapToObj(index -> Ledger.getObjectId(FIRST_OBJECT_INDEX + index))
            .toList();
    maxPaddingBytes = world.drawElement(List.of(100, 4000, 12_000));
    check = new OutageAvailabilityCheck(fleet, hasSmallDisks);
  }

  void run(Duration answerTimeout) {
    addNodes();
    var workload = new Workload(fleet, cluster.getChecker());
    workload.start();
    sendWrites(Duration.ofSeconds(world.getRandom().nextInt(5, 25)));

    Outage outage =
        world.drawElement(List.of(Outage.ERROR, Outage.HANG, Outage.RESET, Outage.WRITES));
    world.trace("fault", () -> "bucket outage " + outage);
    fleet.getNodes().forEach(node -> node.getBucketFaults().outage = outage);
    if (world.drawChance(0.3)) {
      world.countEvent("fault", "fault_crash");
      world.drawElement(fleet.getNodes()).kill();
    } else if (world.drawChance(0.4)) {
      fleet.getNetwork().blockLinks(List.of(0), List.of(1));
      fleet.getNetwork().blockLinks(List.of(1), List.of(0));
    }
    fleet.runFor(CHECK_DELAY);
    check.begin(objectIds);
    sendWrites(Duration.ofSeconds(world.getRandom().nextInt(20, 120)));
    fleet.runFor(OutageAvailabilityCheck.ANSWER_TIMEOUT);

    fleet.getNetwork().unblockLinks();
    for (SimulatedNode node : fleet.getNodes()) {
      node.getBucketFaults().clear();
      node.getDirectory().getJournal().clearFaults();
      node.getDirectory().getImages().clearFaults();
      if (!node.isRunning()) {
        node.start();
      }
    }
    workload.finish(() -> answerTimeout.plus(cluster.getRecoveryTimeout()));
    cluster.checkQuiescence(true);
  }

  /** With one node or two zones, an outage may stop all writes. */
  private void addNodes() {
    fleet.setShardCounts(List.of(1, 2, 4));
    int zoneCount = world.drawElement(List.of(1, 3));
    boolean hasS3Latency = world.drawChance(0.6);
    for (int index = world.getRandom().nextInt(3, 6); index > 0; index--) {
      SimulatedNode node = fleet.addNode("zone-" + index % zoneCount);
      node.getBucketFaults().hasS3Latency = hasS3Latency;
      if (hasSmallDisks) {
        node.getDirectory().getJournal().capacityBytes = 16 << 20;
        node.getDirectory().getImages().capacityBytes = world.drawElement(List.of(0, 2000, 20_000));
      }
    }
    cluster.waitUntilSettled();
    fleet.runFor(Duration.ofSeconds(3));
  }

  private void sendWrites(Duration duration) {
    long endNanos = world.getNowNanos() + duration.toNanos();
    while (world.getNowNanos() < endNanos) {
      check.sendWrite(world.drawElement(objectIds), world.getRandom().nextInt(maxPaddingBytes));
      fleet.runFor(Duration.ofNanos(world.drawNanos(5, 1000)));
    }
  }
}
