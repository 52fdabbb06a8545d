package dev.tenure.simulation.fault;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Crashes, pauses and shutdowns. */
final class ProcessFaults {
  private static final Set<String> RECOVERY_EVENTS =
      Set.of("lease_revoked", "recovery_started", "log_closed", "object_inherited");

  private final Fleet fleet;
  private final World world;
  private final FaultSchedule schedule;
  private final Set<SimulatedNode> removedNodes = new HashSet<>();
  private boolean isRecoveryCrashArmed;
  private boolean hasEnded;

  ProcessFaults(Fleet fleet, FaultSchedule schedule) {
    this.fleet = fleet;
    this.world = fleet.getWorld();
    this.schedule = schedule;
  }

  /** Ends the process, by a kill or a power loss, and starts one again later. */
  void crash(SimulatedNode node) {
    if (tryTerminate(node)) {
      startLater(node);
    }
  }

  /** Keeps the node down until its peers have had the time to recover its log without it. */
  void crashForLong(SimulatedNode node) {
    if (tryTerminate(node)) {
      schedule.runLater(5000, 15_000, () -> startLater(node));
    }
  }

  void crashAll() {
    fleet.getNodes().forEach(this::crash);
    List<SimulatedNode> nodes =
        fleet.getNodes().stream().filter(node -> !removedNodes.contains(node)).toList();
    for (SimulatedNode node : nodes) {
      SimulatedNode other = world.drawElement(nodes);
      DataDirectory directory = node.getDirectory();
      node.setDirectory(other.getDirectory());
      other.setDirectory(directory);
    }
  }

  void armRecoveryCrash(SimulatedNode firstVictim) {
    isRecoveryCrashArmed = true;
    crash(firstVictim);
  }

  /** Returns whether the node was ready, and so has started to shut down. */
  boolean shutDown(SimulatedNode node) {
    if (!node.isReady()) {
      return false;
    }
    node.shutDown(
        () -> {
          world.countEvent(node, "simulated_clean_exit");
          // The fault budget is not charged: nothing may depend on this disk any more.
          if (world.drawChance(0.5) || removedNodes.contains(node)) {
            node.setDirectory(fleet.createDataDirectory());
          }
          startLater(node);
        });
    return true;
  }

  /** Keeps the node down once its disk is empty, unless it is the last. */
  void preventRestart(SimulatedNode node) {
    if (removedNodes.size() + 1 < fleet.getNodes().size()) {
      removedNodes.add(node);
    }
  }

  void pause(SimulatedNode node) {
    schedule.runLater(50, 15_000, node.suspend(world.drawChance(0.7)));
  }

  void stallLoop(SimulatedNode node) {
    var loops = new ArrayList<>(node.getLoop().getShardLoops());
    loops.add(node.getLoop());
    schedule.runLater(20, 15_000, world.drawElement(loops).stall());
  }

  void fillMemory(SimulatedNode node) {
    if (node.isReady()) {
      MemoryBudget budget = node.getCore().getContext().memory().getBudget();
      MemoryPurpose purpose = world.drawElement(List.of(MemoryPurpose.values()));
      var reservation = new Reservation(budget, purpose);
      reservation.resizeTo(
          world.drawChance(0.7) ? budget.getCapacityBytes(purpose) : budget.getLimitBytes());
      schedule.runLater(100, 15_000, reservation::release);
    }
  }

  void end() {
    hasEnded = true;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  private boolean tryTerminate(SimulatedNode node) {
    if (!node.isRunning()) {
      return false;
    } else if (world.drawChance(0.5)) {
      node.kill();
    } else {
      node.losePower();
    }
    return true;
  }

  private void startLater(SimulatedNode node) {
    schedule.runLater(
        world.drawChance(0.5) ? 10 : 1000,
        hasEnded ? 1000 : 15_000,
        () -> {
          boolean isGone = removedNodes.contains(node) && node.getDirectory().getDiskId() == null;
          if (!node.isRunning() && !isGone) {
            node.start();
          }
        });
  }

  void handleEvent(SimulatedNode node, String eventName) {
    if (!isRecoveryCrashArmed || !RECOVERY_EVENTS.contains(eventName) || world.drawChance(0.5)) {
      return;
    }
    isRecoveryCrashArmed = world.drawChance(0.3);
    node.getTraffic()
        .runAfterOutputs(
            world.getRandom().nextInt(1, 16),
            () -> {
              if (!hasEnded) {
                world.countEvent(node, "simulated_crash_in_recovery");
                crash(node);
              }
            });
  }
}
