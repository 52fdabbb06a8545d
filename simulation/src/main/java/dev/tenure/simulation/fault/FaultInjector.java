package dev.tenure.simulation.fault;

import dev.tenure.core.port.Cancellable;
import dev.tenure.simulation.check.Checker;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.SimulatedProcess;
import dev.tenure.simulation.port.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Starts faults at random times. Each run enables only some kinds, so that a rare kind is frequent
 * in some runs. Faults often come in close succession, or right after a protocol step.
 */
public final class FaultInjector {
  /** Events after which a node is in the middle of a change that a fault could disturb. */
  private static final Set<String> TRIGGER_EVENTS =
      Set.of(
          "joint_ensemble",
          "ensemble_changed",
          "lease_revoked",
          "log_closed",
          "log_drained",
          "object_handed_over",
          "object_claimed_with_tail",
          "salvage_uploaded");

  private final Fleet fleet;
  private final World world;
  private final FaultSchedule schedule;
  private final ProcessFaults processes;
  private final DiskFaults disks;
  private final LinkFaults links;
  private final MinorityFaults minorities;
  private final LateClaims lateClaims;
  private final List<Fault> enabledFaults = new ArrayList<>();
  private final double maxGapMillis;
  private final double triggerRate;
  private Cancellable timer = Cancellable.NONE;
  private boolean hasLargeClockJump;
  private boolean hasEnded;

  public FaultInjector(Fleet fleet, Checker checker, boolean isBeyondBudget) {
    this.fleet = fleet;
    this.world = fleet.getWorld();
    schedule = new FaultSchedule(world);
    processes = new ProcessFaults(fleet, schedule);
    disks = new DiskFaults(fleet, checker, schedule, processes);
    links = new LinkFaults(fleet, schedule);
    minorities = new MinorityFaults(fleet, schedule, processes, disks);
    lateClaims = new LateClaims(fleet, checker);
    maxGapMillis = world.drawElement(List.of(3000, 8000, 15_000));
    double share = world.drawElement(List.of(0.15, 0.4, 1.0));
    for (Fault fault : Fault.values()) {
      if (fault == Fault.MISSING_DISKS ? isBeyondBudget : world.drawChance(share)) {
        enabledFaults.add(fault);
      }
    }
    enabledFaults.add(isBeyondBudget ? Fault.MISSING_DISKS : Fault.CRASH);
    triggerRate = world.drawElement(List.of(0.0, 0.05, 0.2));
    fleet.getNodes().forEach(node -> node.setEventListener(name -> handleEvent(node, name)));
  }

  public void start() {
    timer =
        world.schedule(
            world.drawNanos(30, maxGapMillis),
            () -> {
              if (!fleet.getRunningNodes().isEmpty()) {
                inject(
                    world.drawElement(enabledFaults), world.drawElement(fleet.getRunningNodes()));
              }
              start();
            });
  }

  /** Ends all faults and starts all stopped nodes. A shutdown in progress ends in a restart. */
  public void endFaults() {
    world.trace("fault", () -> "all faults end");
    timer.cancel();
    hasEnded = true;
    processes.end();
    lateClaims.end();
    schedule.runAllPending();
  }

  /** Whether a wall clock was so far ahead that wake-ups may lie beyond the end of the run. */
  public boolean hasLargeClockJump() {
    return hasLargeClockJump;
  }

  private void handleEvent(SimulatedNode node, String eventName) {
    if (eventName.equals("duplicate_disk")) {
      throw new Violation(
          "progress", "%s stops because of a copy of its disk, but there is none", node);
    }
    processes.handleEvent(node, eventName);
    if (!hasEnded && TRIGGER_EVENTS.contains(eventName) && world.drawChance(triggerRate)) {
      SimulatedNode target = world.drawChance(0.7) ? node : world.drawElement(fleet.getNodes());
      schedule.runLater(0.01, 200, () -> inject(world.drawElement(enabledFaults), target));
    }
  }

  private void inject(Fault fault, SimulatedNode node) {
    if (hasEnded || !node.isRunning()) {
      return;
    }
    world.countEvent(node, "fault_" + fault.name().toLowerCase(Locale.ROOT));
    switch (fault) {
      case CRASH -> processes.crash(node);
      case CRASH_DURING_RECOVERY -> processes.armRecoveryCrash(node);
      case MASS_RESTART -> processes.crashAll();
      case SHUTDOWN -> processes.shutDown(node);
      case REMOVAL -> removeNode(node);
      case PAUSE -> processes.pause(node);
      case STALLED_LOOP -> processes.stallLoop(node);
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
      case PARTIAL_FAULT -> links.startPartialFault(node);
      case LOSSY_NETWORK -> links.degradeNetwork();
      case BUCKET_OUTAGE -> links.startOutage(drawAffectedNodes(node), 200, 20_000);
      case BUCKET_ERRORS -> links.startBucketErrors(drawAffectedNodes(node));
      case CONFLICT_RUN -> links.startConflictRun(node);
      case PREFIX_OUTAGE -> links.startPrefixOutage(drawAffectedNodes(node));
      case LATE_CLAIM -> lateClaims.landClaims(node);
      case CLOCK_JUMP -> shiftWallClock(node.getLoop());
      case SLOW_TURNS -> slowDownTurns(node.getLoop());
      case MEMORY_PRESSURE -> drawAffectedNodes(node).forEach(processes::fillMemory);
      case UNEVEN_COPIES -> {
        links.stallReplication(node);
        Fault next =
            world.drawElement(
                List.of(
                    Fault.WIPED_DISK,
                    Fault.WIPED_DISK,
                    Fault.CRASH,
                    Fault.ISOLATION,
                    Fault.MASS_RESTART));
        schedule.runLater(300, 5000, () -> inject(next, node));
        schedule.runLater(
            300,
            5000,
            () -> inject(world.drawElement(enabledFaults), world.drawElement(fleet.getNodes())));
      }
      case DAMAGED_LEADING_FOLLOWER -> minorities.damageLeadingFollower();
      case MISSING_DISKS -> runInOutage(() -> disks.removeDisks(drawNodesWith(node, 0.8)));
    }
  }

  private void removeNode(SimulatedNode node) {
    if (world.drawChance(0.5) ? processes.shutDown(node) : disks.wipe(node)) {
      processes.preventRestart(node);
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
