package dev.tenure.core.session;

import dev.tenure.core.storage.state.WriteRecord;
import java.util.List;
import java.util.function.Consumer;

/** An object's past writes, for subscribers that resume. Thread: the shard. */
public interface ChangeHistory {
  long estimateBytesAfter(long sequence);

  /** Whether the records after {@code sequence} need no bucket request. */
  boolean isLocalAfter(long sequence);

  /** Returns a counter that rises by what a snapshot retains of the data that writes replace. */
  long getSupersededBytes();

  /** Passes on consecutive records of about {@code maxBytes}, or none if they cannot be read. */
  void readRecords(long afterSequence, long maxBytes, Consumer<List<WriteRecord>> callback);
}
