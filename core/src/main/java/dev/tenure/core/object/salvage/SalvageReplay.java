package dev.tenure.core.object.salvage;

import dev.tenure.api.Position;
import dev.tenure.core.object.model.InboxEntry;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.object.model.PurgeMarks;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.history.ConnectionMarks;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.history.PurgeTime;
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
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;

/**
 * The rules for writing one salvaged {@code record} again in {@code epoch}. An object's {@code
 * onSalvage} and an operator's command both follow them.
 */
public record SalvageReplay(
    StateView state,
    AppliedWork beforeDeletion,
    NewerChanges changes,
    WriteRecord record,
    long epoch) {
  private static final long NO_OUTBOX_ID = 0;

  /** A reason to keep a record. Only an operator can override one. */
  public enum Obstacle {
    VALUE_LIMIT("would make a value larger than " + Limits.MAX_VALUE_BYTES + " bytes"),
    POSSIBLY_IMPORTED("may be in the imported state, whose export does not list its epoch"),
    FORGOTTEN_MESSAGE("applies a message that is too old to be told from a repeat"),
    EXPIRED_ALARM_RUN("is the run of an alarm that may have fired again in the expired history"),
    UNKNOWN_ALARM_RUN("is the run of an alarm that the object does not have, and may have run"),
    UNIDENTIFIED_TASK("is the result of a task that cannot be identified"),
    RESENT_CONTINUATION("may be a part of a request that its client has sent again"),
    ALARM_CONTINUATION("may be a part of the run of an alarm that has fired again");

    private final String description;

    Obstacle(String description) {
      this.description = description;
    }

    String getDescription() {
      return description;
    }
  }

  /** Returns the obstacles in the order of their declaration. */
  public Set<Obstacle> findObstacles() {
    var obstacles = EnumSet.noneOf(Obstacle.class);
    if (isSkipped()) {
      return obstacles;
    }
    for (Obstacle obstacle : Obstacle.values()) {
      if (hasObstacle(obstacle)) {
        obstacles.add(obstacle);
      }
    }
    return obstacles;
  }

  private boolean hasObstacle(Obstacle obstacle) {
    return switch (obstacle) {
      case VALUE_LIMIT -> exceedsValueLimit();
      case POSSIBLY_IMPORTED -> changes.getLostWrites().isPossiblyImported(state, record);
      case FORGOTTEN_MESSAGE -> hasForgottenMessage();
      case EXPIRED_ALARM_RUN -> changes.mayRepeatExpiredRun(record);
      case UNKNOWN_ALARM_RUN -> changes.isRunOfUnknownAlarm(state, record);
      case UNIDENTIFIED_TASK -> record.operations().stream().anyMatch(this::isUnidentifiedRemoval);
      case ALARM_CONTINUATION ->
          changes.mayContinueRepeatedRun(state, record)
              && record.operations().stream().anyMatch(SalvageReplay::isHandlerEffect);
      case RESENT_CONTINUATION ->
          changes.getResentRequests().mayBeContinuation(record)
              && record.operations().stream().anyMatch(SalvageReplay::isHandlerEffect);
    };
  }

  /**
   * Whether {@code record} has been repeated since its loss: by its client (R16), by another run of
   * its alarm or of the task whose result it applied, by another run of its hook, or by other
   * salvage.
   */
  public boolean isRepeated() {
    return SalvageMarks.isApplied(state, record)
        || changes.getLostWrites().repeats().contains(record.position())
        || changes.isFiredAgain(state, record)
        || changes.getResentRequests().isAnswer(record)
        || changes.isHookRepeated(record)
        || record.operations().stream().anyMatch(this::isResent);
  }

  /** Whether the record is a repeat, or only removes an outbox entry that cannot be identified. */
  private boolean isSkipped() {
    return isRepeated()
        || (record.operations().stream().noneMatch(SalvageReplay::isHandlerEffect)
            && hasObstacle(Obstacle.UNIDENTIFIED_TASK));
  }

  private boolean hasForgottenMessage() {
    return record.operations().stream()
        .anyMatch(
            operation ->
                operation instanceof Operation.SystemPut put
                    && put.key().startsWith(SystemKeys.INBOX_PREFIX)
                    && InboxEntry.load(state, beforeDeletion, put.key())
                        .isForgotten(InboxEntry.decode(put.value()).order()));
  }

  private boolean exceedsValueLimit() {
    var lengthsByKey = new HashMap<String, Long>();
    var deletedRanges = new ArrayList<Operation.DeleteRange>();
    for (Operation operation : record.operations()) {
      switch (operation) {
        case Operation.Put put -> lengthsByKey.put(put.key(), (long) put.value().length);
        case Operation.Delete delete -> lengthsByKey.put(delete.key(), 0L);
        case Operation.DeleteRange range -> {
          deletedRanges.add(range);
          lengthsByKey.keySet().removeIf(key -> KeyConflicts.containsKey(range, key));
        }
        case Operation.Append(String key, byte[] suffix) -> {
          boolean isDeleted =
              deletedRanges.stream().anyMatch(range -> KeyConflicts.containsKey(range, key));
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

  private static boolean isHandlerEffect(Operation operation) {
    return switch (operation) {
      case Operation.RemoveOutboxEntry _, Operation.SystemDelete _ -> false;
      case Operation.SystemPut put ->
          put.key().equals(Pins.KEY) || LifecycleMarks.isErasureRequest(put);
      default -> true;
    };
  }

  private long getSurvivingSequence() {
    return changes.getLostWrites().getSurvivingSequence(state, record.position().epoch());
  }

  private boolean followsGap() {
    Position position = record.position();
    return !new SalvageMarks(state, position.epoch())
        .isRangeApplied(getSurvivingSequence() + 1, position.sequence() - 1);
  }

  /**
   * Writes the operations, unless the record {@link #isRepeated}, and then the marks.
   *
   * @param transaction has the record's principal, and applies each operation to {@code state} at
   *     once
   */
  public void writeOperations(Consumer<Operation> transaction) {
    if (isSkipped()) {
      if (CopyMarks.hasPartialCopy(state)) {
        CopyMarks.ROLLBACK.forEach(transaction);
      }
      for (Operation operation : record.operations()) {
        if (operation instanceof Operation.AddOutboxEntry entry) {
          recordOutboxId(entry.id(), findOutboxId(entry), transaction);
        }
      }
    } else {
      // The alarm that the record fired was due before the expired history, so one that has its
      // name now is a later one.
      boolean keepsAlarm =
          AlarmRuns.findFiredAlarm(record) != null && changes.mayRepeatExpiredRun(record);
      AlarmRuns.listOperations(record).stream()
          .skip(keepsAlarm ? 1 : 0)
          .filter(each -> !changes.isSuperseded(record, each) && !isUnidentifiedRemoval(each))
          .forEach(operation -> writeOperation(operation, transaction));
      changes.addReplayedAlarms(record);
    }
    var origins = new ArrayList<>(SalvageOrigin.listOrigins(record));
    origins.add(SalvageOrigin.create(List.of(record), true));
    SalvageMarks.writeMarks(state, origins, getSurvivingSequence(), transaction);
  }

  /**
   * After a gap, such an id may be of an addition in the gap, and now of an unrelated entry. If it
   * is the right entry, it stays pending, and its delivery or task runs again.
   */
  private boolean isUnidentifiedRemoval(Operation operation) {
    return operation instanceof Operation.RemoveOutboxEntry(long id)
        && state.getSystemValue(SalvageMarks.getOutboxIdKey(record.position().epoch(), id)) == null
        && followsGap();
  }

  private boolean isResent(Operation operation) {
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
              && !hasForgottenMessage();
      case Operation.RemoveOutboxEntry(long id) ->
          !isUnidentifiedRemoval(operation) && !state.hasOutboxEntry(getOutboxId(id));

      default -> false;
    };
  }

  /** Outbox ids may have been given out again since the loss. Other markers were transient. */
  private void writeOperation(Operation operation, Consumer<Operation> transaction) {
    switch (operation) {
      case Operation.AddOutboxEntry entry -> {
        long newId = state.getNextOutboxId();
        byte[] payload = OutboxEntry.decode(entry).asSalvaged().encode();
        transaction.accept(new Operation.AddOutboxEntry(newId, payload));
        recordOutboxId(entry.id(), newId, transaction);
      }
      case Operation.RemoveOutboxEntry(long id) ->
          transaction.accept(new Operation.RemoveOutboxEntry(getOutboxId(id)));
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
      case Operation.SystemPut put when put.key().equals(Pins.KEY) -> {
        SortedMap<String, Position> pins = Pins.decodePins(put.value());
        changes.addReplay(
            record.position(), new Position(epoch, state.getPosition().sequence() + 1));
        pins.replaceAll((_, position) -> changes.findReplay(position));
        transaction.accept(Pins.createOperation(pins));
      }
      case Operation.SystemPut put
          when LifecycleMarks.isDeletion(put) || ConnectionMarks.isAddition(put) ->
          transaction.accept(put);
      case Operation.SystemDelete removal
          when ConnectionMarks.isRemoval(removal) || removal.equals(AlarmRuns.CANCELLATION_MARK) ->
          transaction.accept(removal);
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
  private void recordOutboxId(long id, long newId, Consumer<Operation> transaction) {
    if (newId != id || followsGap()) {
      transaction.accept(
          SystemKeys.putNumber(SalvageMarks.getOutboxIdKey(record.position().epoch(), id), newId));
    }
  }

  private long getOutboxId(long id) {
    return SystemKeys.getNumber(
        state, SalvageMarks.getOutboxIdKey(record.position().epoch(), id), id);
  }
}
