package dev.tenure.cli.model;

import dev.tenure.api.Position;

/**
 * A committed state that an object had at some time in {@code interval}. The position may be null.
 */
record Observation(String source, State state, Position position, Interval interval) {
  @Override
  public String toString() {
    return "%s %s at %s".formatted(source, interval, position);
  }
}
