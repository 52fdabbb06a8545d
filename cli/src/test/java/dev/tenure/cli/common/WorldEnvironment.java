package dev.tenure.cli.common;

import dev.tenure.simulation.port.World;
import java.util.random.RandomGenerator;

/** A command's environment with the clocks and the random numbers of a simulated world. */
public abstract class WorldEnvironment implements CommandEnvironment {
  private final World world;

  protected WorldEnvironment(World world) {
    this.world = world;
  }

  @Override
  public long getWallMillis() {
    return world.getWallMillis();
  }

  @Override
  public long getMonotonicNanos() {
    return world.getNowNanos();
  }

  @Override
  public RandomGenerator getRandom() {
    return world.getRandom();
  }

  @Override
  public void startTask(Runnable task) {
    task.run();
  }
}
