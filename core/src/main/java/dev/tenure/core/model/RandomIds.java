package dev.tenure.core.model;

import java.util.UUID;
import java.util.random.RandomGenerator;

/** Draws identifiers from the node's random source, so that a simulation can replay them. */
public final class RandomIds {
  private RandomIds() {}

  public static UUID createId(RandomGenerator random) {
    return new UUID(random.nextLong(), random.nextLong());
  }
}
