package dev.tenure.simulation.fault;

import dev.tenure.simulation.port.World;
import java.util.LinkedHashSet;
import java.util.Set;

/** The timers that end the active faults. All can be ended at once. */
final class FaultSchedule {
  private final World world;
  private final Set<Step> pendingSteps = new LinkedHashSet<>();

  FaultSchedule(World world) {
    this.world = world;
  }

  /** Runs {@code action} once: after a delay in the given range, or when all faults end. */
  void runLater(double minMillis, double maxMillis, Runnable action) {
    var step = new Step(action);
    pendingSteps.add(step);
    world.schedule(world.drawNanos(minMillis, maxMillis), step::run);
  }

  void runAllPending() {
    while (!pendingSteps.isEmpty()) {
      pendingSteps.iterator().next().run();
    }
  }

  private final class Step {
    private final Runnable action;

    Step(Runnable action) {
      this.action = action;
    }

    void run() {
      if (pendingSteps.remove(this)) {
        action.run();
      }
    }
  }
}
