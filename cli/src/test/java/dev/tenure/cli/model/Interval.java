package dev.tenure.cli.model;

import java.util.Locale;

/**
 * The virtual time in which something may have taken effect. It is unbounded until it is closed.
 */
final class Interval {
  private final long startNanos;
  private long endNanos;

  Interval(long startNanos) {
    this(startNanos, Long.MAX_VALUE);
  }

  Interval(long startNanos, long endNanos) {
    this.startNanos = startNanos;
    this.endNanos = endNanos;
  }

  long getStartNanos() {
    return startNanos;
  }

  long getEndNanos() {
    return endNanos;
  }

  void closeAt(long timeNanos) {
    endNanos = Math.min(endNanos, timeNanos);
  }

  boolean precedes(Interval other) {
    return endNanos < other.startNanos;
  }

  boolean overlaps(Interval other) {
    return !precedes(other) && !other.precedes(this);
  }

  Interval extendThrough(Interval later) {
    return new Interval(startNanos, later.endNanos);
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "[%.3f s, %.3f s]", startNanos / 1e9, endNanos / 1e9);
  }
}
