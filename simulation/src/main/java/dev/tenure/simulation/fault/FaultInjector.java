package dev.tenure.simulation.fault;

import dev.tenure.core.port.Cancellable;
import dev.tenure.simulation.check.Checker;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Starts faults at random times. Each run enables only some kinds, so that a rare kind is frequent
 * in some runs, and faults often come in close succession, so that they meet a recovery.
 */
public final class FaultInjector {
  private final Fleet fleet;
  private final World world;
  private final FaultSchedule schedule;
  private final ProcessFaults processes;
  private final DiskFaults disks;
  private final LinkFaults links;
  private final List<Fault> enabledFaults = new ArrayList<>();
  private final double maxGapMillis;
  private Cancellable timer = Cancellable.NONE;
  private boolean hasLargeClockJump;

  public FaultInjector(Fleet fleet, Checker checker, boolean isBeyondBudget) {
    this.fleet = fleet;
    this.world = fleet.getWorld();
    schedule = new FaultSchedule(world);
    processes = new ProcessFaults(fleet, schedule);
    disks = new DiskFaults(fleet, checker, schedule, processes);
    links = new LinkFaults(fleet, schedule);
    maxGapMillis = world.drawElement(List.of(3000, 8000, 15_000));
    double share = world.drawElement(List.of(0.15, 0.4, 1.0));
    for (Fault fault : Fault.values()) {
      if (fault == Fault.MISSING_DISKS ? isBeyondBudget : world.drawChance(share)) {
        enabledFaults.add(fault);
      }
    }
    enabledFaults.add(isBeyondBudget ? Fault.MISSING_DISKS : Fault.CRASH);
  }

  public void start() {
    timer =
        world.schedule(
            world.drawNanos(30, maxGapMillis),
            () -> {
              inject(world.drawElement(enabledFaults));
              start();
            });
  }

  /** Ends all faults and starts all stopped nodes. A shutdown in progress ends in a restart. */
  public void endFaults() {
    world.trace("fault", () -> "all faults end");
    timer.cancel();
    processes.end();
    schedule.runAllPending();
  }

  /** Whether a wall clock was so far ahead that wake-ups may lie beyond the end of the run. */
  public boolean hasLargeClockJump() {
    return hasLargeClockJump;
  }

  private void inject(Fault fault) {
    if (fleet.getRunningNodes().isEmpty()) {
      return;
    }
    SimulatedNode node = world.drawElement(fleet.getRunningNodes());
    world.countEvent(node, "fault_" + fault.name().toLowerCase(Locale.ROOT));
    switch (fault) {
      case CRASH -> processes.crash(node);
      case CRASH_DURING_RECOVERY -> processes.armRecoveryCrash(node);
      case MASS_RESTART -> processes.crashAll();
      case SHUTDOWN -> processes.shutDown(node);
      case PAUSE -> processes.pause(node);
      case WIPED_DISK -> disks.wipe(node);
      case WIPED_DISK_IN_OUTAGE -> runInOutage(() -> disks.wipe(node));
      case CORRUPT_DISK -> disks.corrupt(node);
      case ROLLED_BACK_DISK -> disks.rollBack(node);
      case SLOW_DISK -> disks.slowDown(node);
      case FULL_DISK -> disks.fill(node);
      case FAILED_SYNCS -> disks.failSyncs(node);
      case PARTITION -> links.partition(drawNodesWith(node, 0.2), true, world.drawChance(0.6));
      case ONE_WAY_PARTITION ->
          links.partition(drawNodesWith(node, 0.2), false, world.drawChance(0.6));
      case ISOLATION -> {
        List<SimulatedNode> side = drawNodesWith(node, 0.15);
        links.partition(side, true, true);
        if (world.drawChance(0.5)) {
          links.startOutage(side, 1000, 20_000);
        } else {
          links.startPrefixOutage(side);
        }
      }
      case LOSSY_NETWORK -> links.degradeNetwork();
      case BUCKET_OUTAGE -> links.startOutage(drawAffectedNodes(node), 200, 20_000);
      case BUCKET_ERRORS -> links.startBucketErrors(drawAffectedNodes(node));
      case CONFLICT_RUN -> links.startConflictRun(node);
      case PREFIX_OUTAGE -> links.startPrefixOutage(drawAffectedNodes(node));
      case CLOCK_JUMP -> shiftWallClock(node.getLoop());
      case SLOW_TURNS -> slowDownTurns(node.getLoop());
      case MISSING_DISKS -> runInOutage(() -> disks.removeDisks(drawNodesWith(node, 0.8)));
    }
  }

  private void runInOutage(Runnable fault) {
    links.startOutage(fleet.getNodes(), 1500, 4000);
    schedule.runLater(500, 1500, fault);
  }

  private void shiftWallClock(SimulatedProcess loop) {
    boolean isLarge = world.drawChance(0.2);
    hasLargeClockJump |= isLarge;
    long maxMillis = isLarge ? Duration.ofDays(3).toMillis() : 10_000;
    loop.setWallOffsetMillis(world.getRandom().nextLong(-maxMillis, maxMillis));
    schedule.runLater(500, 20_000, () -> loop.setWallOffsetMillis(0));
  }

  private void slowDownTurns(SimulatedProcess loop) {
    loop.setSlowTurnRate(0.2);
    schedule.runLater(2000, 20_000, () -> loop.setSlowTurnRate(0));
  }

  private List<SimulatedNode> drawAffectedNodes(SimulatedNode node) {
    return drawNodesWith(node, world.drawChance(0.6) ? 1 : 0.3);
  }

  private List<SimulatedNode> drawNodesWith(SimulatedNode node, double share) {
    return fleet.getNodes().stream()
        .filter(other -> other.equals(node) || world.drawChance(share))
        .toList();
  }
}
