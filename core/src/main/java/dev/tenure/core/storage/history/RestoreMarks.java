package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The marker of a restore, or of the keys of a salvaged write, that takes several records. Each
 * sets it, except the last, which removes it. It holds the epoch, and the sequence of the last
 * record unless that is the last of its epoch.
 *
 * <p>Invariant: applying the records after the first to the restored keys changes none of them.
 */
public final class RestoreMarks {
  /** The principal of the records of a restore. */
  public static final String PRINCIPAL = "tenure:restore";

  private static final String KEY = "restore";

  private RestoreMarks() {}

  /** Adds the marker's operations to {@code batches}, unless there is only one. */
  public static Iterator<OperationBatch> markBatches(Iterator<OperationBatch> batches, long epoch) {
    return markBatches(batches, encodeEpoch(epoch));
  }

  /** Marks {@code batches} whose records start at {@code first}, and may be followed by others. */
  public static Iterator<OperationBatch> markBatches(List<OperationBatch> batches, Position first) {
    var marker =
        new ByteWriter()
            .writeVarint(first.epoch())
            .writeVarint(first.sequence() + batches.size() - 1);
    return markBatches(batches.iterator(), marker.toByteArray());
  }

  private static Iterator<OperationBatch> markBatches(
      Iterator<OperationBatch> batches, byte[] marker) {
    return new Iterator<>() {
      private boolean isMarked;

      @Override
      public boolean hasNext() {
        return batches.hasNext();
      }

      @Override
      public OperationBatch next() {
        OperationBatch batch = batches.next();
        var operations = new ArrayList<>(batch.operations());
        if (batches.hasNext()) {
          isMarked = true;
          operations.add(new Operation.SystemPut(KEY, marker));
        } else if (isMarked) {
          operations.add(new Operation.SystemDelete(KEY));
        }
        return new OperationBatch(batch.principal(), operations);
      }
    };
  }

  /** Whether the state after {@code record} has only a part of a restore. */
  public static boolean leavesPartialRestore(WriteRecord record) {
    return !record.operations().isEmpty()
        && record.operations().getLast() instanceof Operation.SystemPut put
        && put.key().equals(KEY);
  }

  /** Whether {@code record} is one of several of a restore. Nothing shows which is the first. */
  public static boolean isPart(WriteRecord record) {
    return leavesPartialRestore(record)
        || record.operations().contains(new Operation.SystemDelete(KEY));
  }

  /**
   * Returns the point through which records complete {@code state}, or null if it is whole. A
   * marker of another epoch was imported from an earlier release's export, and is ignored.
   */
  static @Nullable HistoryPoint findEnd(StateView state) {
    long epoch = state.getPosition().epoch();
    byte[] prefix = encodeEpoch(epoch);
    byte[] marker = state.getSystemValue(KEY);
    if (marker == null || !Arrays.equals(Arrays.copyOf(marker, prefix.length), prefix)) {
      return null;
    }
    var reader = new ByteReader(marker);
    reader.readVarint();
    return new HistoryPoint.AtPosition(
        new Position(epoch, reader.hasRemaining() ? reader.readVarint() : Long.MAX_VALUE));
  }

  private static byte[] encodeEpoch(long epoch) {
    return new ByteWriter().writeVarint(epoch).toByteArray();
  }
}
