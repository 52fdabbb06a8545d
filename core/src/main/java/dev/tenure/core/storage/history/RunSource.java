package dev.tenure.core.storage.history;

import java.util.function.Consumer;

/** Consecutive records of one object that are in no chunk yet, in the heap or on the local disk. */
public interface RunSource {
  /** Returns the end of the history before the first record. */
  Mark previous();

  Mark last();

  int length();

  boolean isInHeap();

  /** The callback runs inside the call if the records are in the heap. */
  void readRun(Consumer<HistoryResult<RecordRun>> callback);
}
