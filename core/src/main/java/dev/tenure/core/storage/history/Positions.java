package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import java.util.Comparator;
import java.util.function.Predicate;

/** Comparisons of positions that need not be in one history. */
public final class Positions {
  /** Orders an object's writes, lost ones included, by when they were made. */
  public static final Comparator<Position> WRITE_ORDER =
      Comparator.comparingLong(Position::epoch).thenComparingLong(Position::sequence);

  private Positions() {}

  /** Returns a filter for the writes that follow {@code end}. */
  public static Predicate<Position> selectAfter(Position end) {
    return position -> WRITE_ORDER.compare(position, end) > 0;
  }
}
