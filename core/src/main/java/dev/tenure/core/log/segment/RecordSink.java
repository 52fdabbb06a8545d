package dev.tenure.core.log.segment;

import dev.tenure.core.cluster.recovery.SegmentReader;
import dev.tenure.core.model.ObjectKey;

/** Gets the records of one log from a {@link SegmentReader}, in order. Thread: the event loop. */
public interface RecordSink {
  void addRecord(ObjectKey objectKey, byte[] record);

  /** Drops all records, because the read starts again from a higher floor. */
  void clear();
}
