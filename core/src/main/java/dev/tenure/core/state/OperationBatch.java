package dev.tenure.core.state;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** The content of a record that the host composes, before it has a position. */
public record OperationBatch(String principal, List<Operation> operations) {
  private static final int TARGET_BYTES = 1 << 20;

  /** Returns at least one batch. Each is within the limit of a transaction. */
  public static List<OperationBatch> split(String principal, List<? extends Operation> operations) {
    var batches = new ArrayList<OperationBatch>();
    int start = 0;
    do {
      int end = start;
      for (long byteCount = 0; end < operations.size() && byteCount < TARGET_BYTES; end++) {
        byteCount += estimateBytes(operations.get(end));
      }
      batches.add(
          new OperationBatch(principal, List.<Operation>copyOf(operations.subList(start, end))));
      start = end;
    } while (start < operations.size());
    return batches;
  }

  /** Returns at least a third of the encoded size, because it counts characters, not bytes. */
  public long estimateBytes() {
    return principal.length() + operations.stream().mapToLong(OperationBatch::estimateBytes).sum();
  }

  private static long estimateBytes(Operation operation) {
    if (operation instanceof Operation.Put put) {
      return 8L + put.key().length() + put.value().length;
    }
    var writer = new ByteWriter();
    OperationCodec.write(operation, writer);
    return writer.size();
  }

  public ByteWriter encode() {
    var writer = new ByteWriter().writeString(principal);
    operations.forEach(operation -> OperationCodec.write(operation, writer));
    return writer;
  }

  /** Reads to the end of {@code reader}. */
  public static OperationBatch decode(ByteReader reader) {
    String principal = reader.readString();
    var operations = new ArrayList<Operation>();
    while (reader.hasRemaining()) {
      operations.add(OperationCodec.read(reader));
    }
    return new OperationBatch(principal, operations);
  }
}
