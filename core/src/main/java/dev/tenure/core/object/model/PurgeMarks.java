package dev.tenure.core.object.model;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.history.PurgeTime;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The system keys of a purge: its request, and its limit, which outlasts the request. */
public final class PurgeMarks {
  /** The highest position through which a purge was requested. No write up to it is salvaged. */
  public static final String LIMIT_KEY = "purged";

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

  /** Whether a purge covers {@code record}, which may have been lost. */
  public static boolean isPurged(StateView state, WriteRecord record) {
    return createPurgeFilter(state).test(record.toStamp());
  }

  /** Whether a purge has stored the position through which it covers salvaged writes. */
  public static boolean hasLimit(StateView state) {
    return state.getSystemValue(LIMIT_KEY) != null;
  }

  /** Returns {@link #isPurged}, without a reference to {@code state}. */
  public static Predicate<WriteRecord.Stamp> createPurgeFilter(StateView state) {
    return createFilter(state.getSystemValue(LIMIT_KEY), state.getSystemValue(PurgeTime.KEY));
  }

  /** Returns {@link #isPurged} for the state that the {@code batches} of an export build. */
  public static Predicate<WriteRecord.Stamp> createPurgeFilter(List<OperationBatch> batches) {
    return createFilter(findValue(batches, LIMIT_KEY), findValue(batches, PurgeTime.KEY));
  }

  private static Predicate<WriteRecord.Stamp> createFilter(
      byte @Nullable [] limit, byte @Nullable [] encodedTimes) {
    List<PurgeTime> times = PurgeTime.decodeAll(encodedTimes);
    return write ->
        isCovered(write.position(), limit)
            || times.stream().anyMatch(time -> time.coversWrite(write));
  }

  private static byte @Nullable [] findValue(List<OperationBatch> batches, String key) {
    for (OperationBatch batch : batches) {
      for (Operation operation : batch.operations()) {
        if (operation instanceof Operation.SystemPut put && put.key().equals(key)) {
          return put.value();
        }
      }
    }
    return null;
  }

  private static boolean isCovered(Position position, byte @Nullable [] limit) {
    return limit != null
        && SalvageStore.WRITE_ORDER.compare(position, new ByteReader(limit).readPosition()) <= 0;
  }

  /** Returns the operations that request a purge through {@code position}. */
  public static List<Operation.SystemPut> createRequest(StateView state, Position position) {
    return createRequest(state, PurgeRequest.createThrough(position));
  }

  /** Returns the operations that store {@code request}; none for what {@code state} has. */
  public static List<Operation.SystemPut> createRequest(StateView state, PurgeRequest request) {
    var operations = new ArrayList<Operation.SystemPut>();
    if (request.time() != null) {
      Operation.SystemPut times = PurgeTime.createOperation(state, List.of(request.time()));
      if (!Arrays.equals(times.value(), state.getSystemValue(PurgeTime.KEY))) {
        operations.add(times);
      }
    }
    if (request.sequence() > 0) {
      createLimit(state, request.salvageLimit()).ifPresent(operations::add);
      operations.addAll(createHistoryRequest(state, request.sequence()));
    }
    return operations;
  }

  /**
   * Returns the operations that remove the records through {@code sequence}, and the earlier pins.
   */
  public static List<Operation.SystemPut> createHistoryRequest(StateView state, long sequence) {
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
  public static Optional<Operation.SystemPut> createLimit(StateView state, Position position) {
    return isCovered(position, state.getSystemValue(LIMIT_KEY))
        ? Optional.empty()
        : Optional.of(
            new Operation.SystemPut(
                LIMIT_KEY, new ByteWriter().writePosition(position).toByteArray()));
  }
}
