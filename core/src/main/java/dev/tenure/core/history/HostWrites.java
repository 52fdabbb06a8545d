package dev.tenure.core.history;

import dev.tenure.api.Position;
import dev.tenure.core.state.OperationBatch;
import dev.tenure.core.state.WriteRecord;
import java.util.ArrayList;
import java.util.List;

/** Creates the records of an import or a restore. */
public final class HostWrites {
  private HostWrites() {}

  /** Returns one record for each batch, with consecutive positions from {@code first}. */
  public static List<WriteRecord> createRecords(
      Position first, long timeMillis, int schemaVersion, List<OperationBatch> batches) {
    var records = new ArrayList<WriteRecord>();
    for (OperationBatch batch : batches) {
      records.add(
          new WriteRecord(
              new Position(first.epoch(), first.sequence() + records.size()),
              Math.max(0, timeMillis),
              batch.principal(),
              schemaVersion,
              batch.operations()));
    }
    return records;
  }
}
