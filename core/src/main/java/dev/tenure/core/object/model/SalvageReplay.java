package dev.tenure.core.object.model;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.history.SalvageMarks;
import dev.tenure.core.storage.history.SalvageOrigin;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.ClientWindow;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes one salvaged {@code record} again in {@code epoch}, for the object or for its operator.
 *
 * @param transaction has the record's principal, and applies each operation to {@code state} at
 *     once
 */
public record SalvageReplay(
    StateView state,
    AppliedWork beforeDeletion,
    NewerChanges changes,
    WriteRecord record,
    long epoch,
    Consumer<Operation> transaction) {
  private static final long NO_OUTBOX_ID = 0;

  /**
   * Whether {@code record} has been repeated since its loss: by its client (R16), by another run of
   * its alarm or of the task whose result it applied, or by other salvage.
   */
  public static boolean isRepeated(
      StateView state, AppliedWork beforeDeletion, NewerChanges changes, WriteRecord record) {
    return SalvageMarks.isApplied(state, record)
        || changes.isFiredAgain(state, record)
        || record.operations().stream()
            .anyMatch(operation -> isResent(state, beforeDeletion, record, operation));
  }

  /** Whether {@code record} applies a message that is too old to be told from a repeat. */
  public static boolean hasForgottenMessage(
      StateView state, AppliedWork beforeDeletion, WriteRecord record) {
    return record.operations().stream()
        .anyMatch(
            operation ->
                operation instanceof Operation.SystemPut put
                    && put.key().startsWith(SystemKeys.INBOX_PREFIX)
                    && InboxEntry.load(state, beforeDeletion, put.key())
                        .isForgotten(InboxEntry.decode(put.value()).order()));
  }

  /** Whether the appends of {@code record} would make a value of {@code state} exceed its limit. */
  public static boolean exceedsValueLimit(StateView state, WriteRecord record) {
    var lengthsByKey = new HashMap<String, Long>();
    var deletedRanges = new ArrayList<Operation.DeleteRange>();
    for (Operation operation : record.operations()) {
      switch (operation) {
        case Operation.Put put -> lengthsByKey.put(put.key(), (long) put.value().length);
        case Operation.Delete delete -> lengthsByKey.put(delete.key(), 0L);
        case Operation.DeleteRange range -> {
          deletedRanges.add(range);
          lengthsByKey.keySet().removeIf(key -> containsKey(range, key));
        }
        case Operation.Append(String key, byte[] suffix) -> {
          boolean isDeleted = deletedRanges.stream().anyMatch(range -> containsKey(range, key));
          lengthsByKey.putIfAbsent(key, isDeleted ? 0 : Math.max(0L, state.getValueLength(key)));
          if (lengthsByKey.merge(key, (long) suffix.length, Long::sum) > Limits.MAX_VALUE_BYTES) {
            return true;
          }
        }
        default -> {}
      }
    }
    return false;
  }

  private static boolean containsKey(Operation.DeleteRange range, String key) {
    return key.compareTo(range.startKey()) >= 0
        && (range.endKey() == null || key.compareTo(range.endKey()) < 0);
  }

  /**
   * Whether {@code record} applied the result of a task that a gap keeps from being identified. The
   * task may have run again, may be pending under any id, or may be lost.
   */
  public static boolean isUnmatchedResult(
      StateView state, WriteRecord record, long survivingSequence) {
    return followsGap(state, record, survivingSequence)
        && removesUnmappedOutboxEntry(state, record)
        && record.operations().stream().anyMatch(SalvageReplay::isHandlerEffect)
        && !SalvageMarks.isApplied(state, record);
  }

  private static boolean isHandlerEffect(Operation operation) {
    return switch (operation) {
      case Operation.RemoveOutboxEntry _, Operation.SystemDelete _ -> false;
      case Operation.SystemPut put ->
          put.key().equals(Pins.KEY) || LifecycleMarks.isErasureRequest(put);
      default -> true;
    };
  }

  private static boolean followsGap(StateView state, WriteRecord record, long survivingSequence) {
    Position position = record.position();
    return !new SalvageMarks(state, position.epoch())
        .isRangeApplied(survivingSequence + 1, position.sequence() - 1);
  }

  /**
   * Writes the operations, unless the record {@link #isRepeated}, and then the marks. One that
   * {@link #isUnmatchedResult} is marked as kept.
   */
  public void writeOperations(long survivingSequence) {
    if (isUnmatchedResult(state, record, survivingSequence)) {
      SalvageMarks.writeMarks(
          state,
          List.of(SalvageOrigin.create(List.of(record), false)),
          survivingSequence,
          transaction);
      return;
    }
    boolean followsGap = followsGap(state, record, survivingSequence);
    if (isRepeated(state, beforeDeletion, changes, record)
        || (followsGap && removesUnmappedOutboxEntry(state, record))) {
      if (CopyMarks.hasPartialCopy(state)) {
        CopyMarks.ROLLBACK.forEach(transaction);
      }
      for (Operation operation : record.operations()) {
        if (operation instanceof Operation.AddOutboxEntry entry) {
          recordOutboxId(entry.id(), findOutboxId(entry), followsGap);
        }
      }
    } else {
      record.operations().stream()
          .filter(operation -> !changes.isSuperseded(record, operation))
          .forEach(operation -> writeOperation(operation, followsGap));
    }
    var origins = new ArrayList<>(SalvageOrigin.listOrigins(record));
    origins.add(SalvageOrigin.create(List.of(record), true));
    SalvageMarks.writeMarks(state, origins, survivingSequence, transaction);
  }

  /**
   * After a gap, such an id may be of an addition in the gap, and now of an unrelated entry. If it
   * is the right entry, it stays pending, and its delivery or task runs again.
   */
  private static boolean removesUnmappedOutboxEntry(StateView state, WriteRecord record) {
    return record.operations().stream()
        .anyMatch(
            operation ->
                operation instanceof Operation.RemoveOutboxEntry(long id)
                    && state.getSystemValue(
                            SalvageMarks.getOutboxIdKey(record.position().epoch(), id))
                        == null);
  }

  private static boolean isResent(
      StateView state, AppliedWork beforeDeletion, WriteRecord record, Operation operation) {
    return switch (operation) {
      case Operation.ClientMessage message -> {
        ClientWindow window = state.getClient(record.principal(), message.clientId());
        yield window != null && window.getLastNumber() >= message.number();
      }
      case Operation.IdempotentRequest request ->
          state.getIdempotentResponse(record.principal(), request.key()) != null
              || state.isIdempotencyKeyExpired(record.principal(), request.key());
      case Operation.SystemPut put when put.key().startsWith(SystemKeys.INBOX_PREFIX) ->
          InboxEntry.load(state, beforeDeletion, put.key())
                  .isApplied(InboxEntry.decode(put.value()).order(), true)
              && !hasForgottenMessage(state, beforeDeletion, record);
      case Operation.RemoveOutboxEntry(long id) ->
          !state.hasOutboxEntry(getOutboxId(state, record, id));
      default -> false;
    };
  }

  /** Outbox ids may have been given out again since the loss. Other markers were transient. */
  private void writeOperation(Operation operation, boolean followsGap) {
    switch (operation) {
      case Operation.AddOutboxEntry entry -> {
        long newId = state.getNextOutboxId();
        byte[] payload = OutboxEntry.decode(entry).asSalvaged().encode();
        transaction.accept(new Operation.AddOutboxEntry(newId, payload));
        recordOutboxId(entry.id(), newId, followsGap);
      }
      case Operation.RemoveOutboxEntry(long id) ->
          transaction.accept(new Operation.RemoveOutboxEntry(getOutboxId(state, record, id)));
      case Operation.SystemPut put when put.key().equals(LifecycleMarks.PURGE) -> {
        // The history has had other records since the loss, which a purge through this one
        // includes.
        long requested = new ByteReader(put.value()).readVarint();
        long sequence =
            requested < record.position().sequence()
                ? Math.min(
                    changes.findReplayedPurgeSequence(record).orElse(requested),
                    state.getPosition().sequence())
                : state.getPosition().sequence() + 1;
        PurgeMarks.createHistoryRequest(state, sequence).forEach(transaction);
      }
      case Operation.SystemPut put when put.key().equals(PurgeMarks.LIMIT_KEY) ->
          PurgeMarks.createLimit(state, new ByteReader(put.value()).readPosition())
              .ifPresent(transaction);
      case Operation.SystemPut put when put.key().equals(PurgeTime.KEY) ->
          transaction.accept(PurgeTime.createOperation(state, PurgeTime.decodeAll(put.value())));
      case Operation.SystemPut put
          when put.key().equals(Pins.KEY) || LifecycleMarks.isDeletion(put) ->
          transaction.accept(put);
      case Operation.SystemPut put when put.key().startsWith(SystemKeys.INBOX_PREFIX) -> {
        InboxEntry inbox =
            InboxEntry.load(state, beforeDeletion, put.key())
                .addMessage(
                    InboxEntry.decode(put.value()).order(), epoch, InboxEntry.LostEpochs.NONE);
        transaction.accept(new Operation.SystemPut(put.key(), inbox.encode()));
      }
      case Operation.SystemPut _, Operation.SystemDelete _
          when !CopyMarks.changesMarker(operation) -> {}
      // It must be alone in its record, and the purge that is requested again writes its own.
      case Operation.EraseReplies _ -> {}
      default -> transaction.accept(operation);
    }
  }

  /** Returns the id under which other salvage has added {@code entry}, if it is still pending. */
  private long findOutboxId(Operation.AddOutboxEntry entry) {
    if (SalvageMarks.isApplied(state, record)) {
      byte[] payload = OutboxEntry.decode(entry).asSalvaged().encode();
      for (var entries = state.scanOutbox(0); entries.hasNext(); ) {
        Operation.AddOutboxEntry pending = entries.next();
        if (Arrays.equals(pending.payload(), payload)) {
          return pending.id();
        }
      }
    }
    return NO_OUTBOX_ID;
  }

  /** The new id is stored, because the entry's removal may arrive in a later delivery. */
  private void recordOutboxId(long id, long newId, boolean followsGap) {
    if (newId != id || followsGap) {
      transaction.accept(
          SystemKeys.putNumber(SalvageMarks.getOutboxIdKey(record.position().epoch(), id), newId));
    }
  }

  private static long getOutboxId(StateView state, WriteRecord record, long id) {
    return SystemKeys.getNumber(
        state, SalvageMarks.getOutboxIdKey(record.position().epoch(), id), id);
  }
}
