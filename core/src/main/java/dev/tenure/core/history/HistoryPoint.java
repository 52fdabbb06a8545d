package dev.tenure.core.history;

import dev.tenure.api.Position;

/** Selects a prefix of an object's history. */
public sealed interface HistoryPoint {
  /** Whether a write is in the prefix. It is true up to some write and false after it. */
  boolean includes(Mark mark);

  /** The writes that are not after {@code position} in epoch or in sequence. */
  record AtPosition(Position position) implements HistoryPoint {
    @Override
    public boolean includes(Mark mark) {
      return mark.position().epoch() <= position.epoch() && mark.sequence() <= position.sequence();
    }
  }

  /** The writes before the first one that is stamped later than {@code timeMillis}. */
  record AtTime(long timeMillis) implements HistoryPoint {
    @Override
    public boolean includes(Mark mark) {
      return mark.timeMillis() <= timeMillis;
    }
  }
}
