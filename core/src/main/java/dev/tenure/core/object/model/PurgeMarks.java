package dev.tenure.core.object.model;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.history.PurgeTime;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The system keys of a purge: its request, and its limit, which outlasts the request. */
public final class PurgeMarks {
  /** The highest position through which a purge was requested. No write up to it is salvaged. */
  public static final String LIMIT_KEY = "purged";

  /** The sequence of an earlier release's purge that kept stored answers, and is to be repeated. */
  private static final String KEPT_REPLIES_KEY = "kept-replies";

  private PurgeMarks() {}

  /** Returns the sequence through which {@code state} requests a purge, or 0. */
  public static long getRequestedSequence(StateView state) {
    return Math.max(
        SystemKeys.getNumber(state, LifecycleMarks.PURGE, 0),
        SystemKeys.getNumber(state, KEPT_REPLIES_KEY, 0));
  }

  /** Returns the purge that {@code state} requests. */
  public static PurgeRequest getRequest(StateView state) {
    long sequence = getRequestedSequence(state);
    return sequence == 0 ? PurgeRequest.NONE : new PurgeRequest(sequence, getLimit(state));
  }

  /** Returns the operations that remove the request of a purge. */
  public static List<Operation> createCompletion() {
    return List.of(
        new Operation.SystemDelete(LifecycleMarks.PURGE),
        new Operation.SystemDelete(KEPT_REPLIES_KEY));
  }

  /** Returns the limit of the purges that {@code state} has requested so far. */
  public static ErasureLimit getLimit(StateView state) {
    return decodeLimit(state.getSystemValue(LIMIT_KEY), state.getSystemValue(PurgeTime.KEY));
  }

  /** Returns the limit of the state that the {@code batches} of an export build. */
  public static ErasureLimit getLimit(List<OperationBatch> batches) {
    return decodeLimit(findValue(batches, LIMIT_KEY), findValue(batches, PurgeTime.KEY));
  }

  /** Whether a purge covers {@code record}, which may have been lost. */
  public static boolean isPurged(StateView state, WriteRecord record) {
    return getLimit(state).isPurged(record.toStamp());
  }

  private static ErasureLimit decodeLimit(byte @Nullable [] position, byte @Nullable [] times) {
    return new ErasureLimit(
        0,
        position == null ? Position.START : new ByteReader(position).readPosition(),
        PurgeTime.decodeAll(times));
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

  /** Returns the operations that request a purge through {@code position}. */
  public static List<Operation.SystemPut> createRequest(StateView state, Position position) {
    return createRequest(state, PurgeRequest.createThrough(position));
  }

  /** Returns the operations that store {@code request}; none for what {@code state} has. */
  public static List<Operation.SystemPut> createRequest(StateView state, PurgeRequest request) {
    var operations = new ArrayList<Operation.SystemPut>();
    List<PurgeTime> times = request.limit().purgeTimes();
    if (!times.isEmpty()) {
      operations.add(PurgeTime.createOperation(state, times));
    }
    createLimit(state, request.limit().purgedPosition()).ifPresent(operations::add);
    operations.addAll(createHistoryRequest(state, request.sequence()));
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
    return getLimit(state).isPurgedThrough(position)
        ? Optional.empty()
        : Optional.of(
            new Operation.SystemPut(
                LIMIT_KEY, new ByteWriter().writePosition(position).toByteArray()));
  }
}
