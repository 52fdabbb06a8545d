package dev.tenure.core.object.model;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The system keys of a purge: its request, and its limit, which outlasts the request. */
public final class PurgeMarks {
  /** The highest position through which a purge was requested. No write up to it is salvaged. */
  static final String LIMIT_KEY = "purged";

  /** The sequence through which a purge has kept stored answers, because of the enabled format. */
  public static final String KEPT_REPLIES_KEY = "kept-replies";

  private PurgeMarks() {}

  /** Returns the value of {@link #KEPT_REPLIES_KEY}, or 0. */
  public static long getKeptRepliesSequence(StateView state) {
    return SystemKeys.getNumber(state, KEPT_REPLIES_KEY, 0);
  }

  /** Whether a purge has kept answers, and no other erasure is in progress. */
  public static boolean needsRepetition(StateView state) {
    return getKeptRepliesSequence(state) > 0 && !LifecycleMarks.hasPendingErasure(state);
  }

  /** Returns the sequence through which {@code state} requests a purge, or 0. */
  public static long getRequestedSequence(StateView state) {
    return SystemKeys.getNumber(state, LifecycleMarks.PURGE, 0);
  }

  /** Whether a purge covers the write at {@code position}, which may have been lost. */
  public static boolean isPurged(StateView state, Position position) {
    return createPurgeFilter(state).test(position);
  }

  /** Returns {@link #isPurged}, without a reference to {@code state}. */
  public static Predicate<Position> createPurgeFilter(StateView state) {
    byte[] limit = state.getSystemValue(LIMIT_KEY);
    return position -> limit != null && isCovered(position, limit);
  }

  /** Returns {@link #isPurged} for the state that the {@code batches} of an export build. */
  public static Predicate<Position> createPurgeFilter(List<OperationBatch> batches) {
    for (OperationBatch batch : batches) {
      for (Operation operation : batch.operations()) {
        if (operation instanceof Operation.SystemPut put && put.key().equals(LIMIT_KEY)) {
          return position -> isCovered(position, put.value());
        }
      }
    }
    return _ -> false;
  }

  private static boolean isCovered(Position position, byte[] limit) {
    return SalvageStore.WRITE_ORDER.compare(position, new ByteReader(limit).readPosition()) <= 0;
  }

  /** Returns the operations that request a purge through {@code position}. */
  public static List<Operation.SystemPut> createRequest(StateView state, Position position) {
    return createRequest(state, position.sequence(), position);
  }

  /** Purges the history through {@code sequence}, and the salvage through {@code salvageLimit}. */
  public static List<Operation.SystemPut> createRequest(
      StateView state, long sequence, Position salvageLimit) {
    var operations = new ArrayList<Operation.SystemPut>();
    createLimit(state, salvageLimit).ifPresent(operations::add);
    operations.addAll(createHistoryRequest(state, sequence));
    return operations;
  }

  /**
   * Returns the operations that remove the records through {@code sequence}, and the earlier pins.
   */
  static List<Operation.SystemPut> createHistoryRequest(StateView state, long sequence) {
    var operations = new ArrayList<Operation.SystemPut>();
    var pins = Pins.loadPins(state);
    if (pins.values().removeIf(position -> position.sequence() < sequence)) {
      operations.add(Pins.createOperation(pins));
    }
    if (sequence > getRequestedSequence(state)) {
      operations.add(SystemKeys.putNumber(LifecycleMarks.PURGE, sequence));
    }
    return operations;
  }

  /** The result is empty if the limit has reached {@code position}. */
  static Optional<Operation.SystemPut> createLimit(StateView state, Position position) {
    return isPurged(state, position)
        ? Optional.empty()
        : Optional.of(
            new Operation.SystemPut(
                LIMIT_KEY, new ByteWriter().writePosition(position).toByteArray()));
  }
}
