package dev.tenure.simulation.fault;

import dev.tenure.core.port.Cancellable;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.World;

/** Lets a node's process run in short slices, with pauses that are a multiple of them. */
public final class CpuThrottle {
  private final World world;
  private final SimulatedNode node;
  private final int slowdownFactor;
  private final boolean stopsHeartbeats;
  private Cancellable timer = Cancellable.NONE;
  private Runnable resume = () -> {};

  public CpuThrottle(World world, SimulatedNode node, int slowdownFactor, boolean stopsHeartbeats) {
    this.stopsHeartbeats = stopsHeartbeats;
    this.world = world;
    this.node = node;
    this.slowdownFactor = slowdownFactor;
  }

  /** Returns what ends the throttling. The process must not end before that. */
  public Runnable start() {
    pauseProcess();
    return () -> {
      timer.cancel();
      resume.run();
    };
  }

  private void pauseProcess() {
    long sliceNanos = world.drawNanos(4, 20);
    resume = node.suspend(stopsHeartbeats);
    timer =
        world.schedule(
            sliceNanos * (slowdownFactor - 1),
            () -> {
              timer = world.schedule(sliceNanos, this::pauseProcess);
              resume.run();
            });
  }
}
