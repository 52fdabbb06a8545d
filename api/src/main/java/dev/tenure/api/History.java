package dev.tenure.api;

import java.time.Instant;
import java.util.List;

/** An object's past. A read of what is not, or no longer, in the history fails. */
public interface History {
  /**
   * Reads the writes that follow {@code afterSequence}, oldest first. The list has at most {@code
   * maxCount} writes, and may have fewer; it is empty only at the end of the history.
   */
  Pending<List<Write>> readWrites(long afterSequence, int maxCount);

  /** Reads the state just after the write at {@code position}. */
  Pending<State> readStateAt(Position position);

  /** Reads the state just after the write with {@code sequence}; 0 gives the empty state. */
  Pending<State> readStateAtSequence(long sequence);

  /** Reads the state after the last write at or before {@code time}. */
  Pending<State> readStateAt(Instant time);

  /** The immutable storage as it was at {@code position}. */
  record State(Position position, StorageView storage) {}
}
