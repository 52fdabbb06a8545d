package dev.tenure.core.history;

import dev.tenure.api.Position;
import dev.tenure.core.state.Operation;
import dev.tenure.core.state.WriteRecord;
import dev.tenure.wire.Limits;
import java.util.ArrayList;
import java.util.List;

/** Packs the operations of an import or a restore into records within the transaction limit. */
public final class HostWrites {
  private static final int TARGET_RECORD_BYTES = 1 << 20;

  private HostWrites() {}

  /** Returns at least one record, with consecutive positions from {@code first}. */
  public static List<WriteRecord> createRecords(
      Position first,
      long timeMillis,
      String principal,
      int schemaVersion,
      List<? extends Operation> operations) {
    var records = new ArrayList<WriteRecord>();
    int start = 0;
    do {
      int end = start;
      for (long byteCount = 0; end < operations.size() && byteCount < TARGET_RECORD_BYTES; end++) {
        byteCount += estimateBytes(operations.get(end));
      }
      records.add(
          new WriteRecord(
              new Position(first.epoch(), first.sequence() + records.size()),
              Math.max(0, timeMillis),
              principal,
              schemaVersion,
              List.<Operation>copyOf(operations.subList(start, end))));
      start = end;
    } while (start < operations.size());
    return records;
  }

  private static long estimateBytes(Operation operation) {
    return switch (operation) {
      case Operation.Put put -> 8L + put.key().length() + put.value().length;
      case Operation.Append append -> 8L + append.key().length() + append.suffix().length;
      case Operation.Delete delete -> 8L + delete.key().length();
      default -> 2L * Limits.MAX_KEY_BYTES;
    };
  }
}
