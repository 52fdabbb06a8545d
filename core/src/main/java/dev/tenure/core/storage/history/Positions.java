package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import java.util.Comparator;

/** Comparisons of positions that need not be in one history. */
public final class Positions {
  /** Orders an object's writes, lost ones included, by when they were made. */
  public static final Comparator<Position> WRITE_ORDER =
      Comparator.comparingLong(Position::epoch).thenComparingLong(Position::sequence);

  private Positions() {}
}
