package dev.tenure.core.object.model;

import dev.tenure.api.Position;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The last operation of a record that removes messages from an outbox. It stores the position at
 * which their target answered, which a consistent cut with that record must include.
 */
public final class DeliveryReceipt {
  private static final String KEY = "receipt";

  private DeliveryReceipt() {}

  public static Operation createOperation(Position targetPosition) {
    return new Operation.SystemPut(
        KEY, new ByteWriter().writePosition(targetPosition).toByteArray());
  }

  /** Returns null for a record without a receipt, such as a removal by an earlier release. */
  public static @Nullable Position findTargetPosition(WriteRecord record) {
    return !record.operations().isEmpty()
            && record.operations().getLast() instanceof Operation.SystemPut put
            && put.key().equals(KEY)
        ? new ByteReader(put.value()).readPosition()
        : null;
  }
}
