package dev.tenure.core.storage.state;

import dev.tenure.api.Position;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.storage.state.Operation.AddOutboxEntry;
import dev.tenure.core.storage.state.Operation.Append;
import dev.tenure.core.storage.state.Operation.ClientMessage;
import dev.tenure.core.storage.state.Operation.Delete;
import dev.tenure.core.storage.state.Operation.DeleteAlarm;
import dev.tenure.core.storage.state.Operation.DeleteRange;
import dev.tenure.core.storage.state.Operation.IdempotentRequest;
import dev.tenure.core.storage.state.Operation.Put;
import dev.tenure.core.storage.state.Operation.RemoveOutboxEntry;
import dev.tenure.core.storage.state.Operation.SetAlarm;
import dev.tenure.core.storage.state.Operation.SystemDelete;
import dev.tenure.core.storage.state.Operation.SystemPut;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The mutable state of a resident object. Reads see the open {@link Transaction}'s operations.
 *
 * <p>Invariant: a transaction and the replay of its record run the same code, so they give the same
 * state.
 *
 * <p>Thread: one at a time; a turn while it runs, and the shard otherwise.
 */
public final class ObjectState extends StateView {
  private final Object lineage = new Object();
  private final Deduplication deduplication;
  private Header header;
  private boolean isInTransaction;

  /**
   * The latest operation of the current write if it has copied a value, which nothing else shares.
   */
  private @Nullable Overwritten lastOverwritten;

  private record Overwritten(String key, ExtentValue value) {}

  public ObjectState() {
    this(new Tree(), new Tree(), Header.EMPTY);
  }

  /** Starts from {@code snapshot} in constant time, and does not change it. */
  public ObjectState(StateSnapshot snapshot) {
    this(snapshot.values.fork(), snapshot.hostTables.fork(), snapshot.getHeader());
  }

  private ObjectState(Tree values, Tree hostTables, Header header) {
    super(values, hostTables);
    this.header = header;
    this.deduplication = new Deduplication(hostTables, lineage);
  }

  /** Captures the state in constant time. No transaction may be open. */
  public StateSnapshot snapshot() {
    checkNoTransaction();
    return new StateSnapshot(values.fork(), hostTables.fork(), header);
  }

  /** Replays a record, whose sequence follows that of {@link #getPosition}. */
  public void apply(WriteRecord record) {
    Header next = createNextHeader(record.position(), record.timeMillis(), record.schemaVersion());
    setWriteSequence(next);
    try {
      for (Operation operation : record.operations()) {
        execute(operation, record.principal(), next);
      }
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException(
          "record %s is invalid: %s".formatted(record.position(), e.getMessage()), e);
    }
    advanceTo(next);
  }

  /** Opens the transaction that will have {@code position} if it commits. */
  public Transaction beginTransaction(
      Position position, long timeMillis, String principal, int schemaVersion) {
    Header next = createNextHeader(position, timeMillis, schemaVersion);
    setWriteSequence(next);
    isInTransaction = true;
    values.startUndoLog();
    hostTables.startUndoLog();
    return new Transaction(this, next, principal);
  }

  /** Returns what the owner has to log, so that no recently expired idempotency key is lost. */
  public List<Operation> takeArchiveUpdates() {
    return deduplication.takeArchiveUpdates();
  }

  /** Ends the open transaction: with the header that it commits, or with null to roll it back. */
  void endTransaction(@Nullable Header committed) {
    isInTransaction = false;
    lastOverwritten = null;
    values.endUndoLog(committed == null);
    hostTables.endUndoLog(committed == null);
    if (committed != null) {
      advanceTo(committed);
    }
  }

  void execute(Operation operation, String principal, Header next) {
    Position position = next.position();
    Overwritten previous = lastOverwritten;
    lastOverwritten = null;
    switch (operation) {
      case Put put -> values.put(Keys.encode(put.key()), put.value(), position);
      case ClientMessage message ->
          deduplication.addMessage(principal, message, position, next.clockMillis());
      case Append append -> appendValue(Keys.encode(append.key()), append.suffix(), position);
      case Operation.Overwrite overwrite -> overwriteValue(overwrite, position, previous);
      case Delete(String key) -> values.remove(Keys.encode(key));
      case DeleteRange(String startKey, String endKey) ->
          values.removeRange(Keys.encode(startKey), endKey == null ? null : Keys.encode(endKey));
      case IdempotentRequest request ->
          deduplication.addRequest(principal, request, position, next.clockMillis());
      case Operation.EraseReplies(long throughSequence) ->
          StoredReplies.eraseContent(hostTables, throughSequence, position);
      case SetAlarm alarm -> setAlarm(alarm, position);
      case DeleteAlarm(String name) -> deleteAlarm(name);
      case AddOutboxEntry entry -> addOutboxEntry(entry, position);
      case RemoveOutboxEntry(long id) ->
          hostTables.remove(HostTable.OUTBOX.createKey(id, HostTable.NO_BYTES));
      case SystemPut(String key, byte[] value) ->
          hostTables.put(HostTable.SYSTEM.createKey(key), value, position);
      case SystemDelete(String key) -> hostTables.remove(HostTable.SYSTEM.createKey(key));
      case Operation.ExpiredRequestPartition(byte partition, byte[] fingerprints) ->
          hostTables.put(ExpiredRequests.createPartitionKey(partition), fingerprints, position);
    }
  }

  @Override
  Header getHeader() {
    return header;
  }

  @Override
  byte[] getClientKey(String principal, String clientId) {
    return deduplication.getClientKey(principal, clientId);
  }

  private void appendValue(byte[] key, byte[] suffix, Position position) {
    ValueEdits.appendValue(values, key, values.get(key), suffix, position, lineage);
  }

  /** A write changes several ranges of a database page in a row, and copies it only once. */
  private void overwriteValue(
      Operation.Overwrite overwrite, Position position, @Nullable Overwritten previous) {
    if (previous != null
        && previous.key().equals(overwrite.key())
        && previous.value().tryOverwriteInPlace(overwrite.offset(), overwrite.bytes())) {
      lastOverwritten = previous;
      return;
    }
    byte[] key = Keys.encode(overwrite.key());
    ExtentValue changed =
        ValueEdits.overwriteValue(values, key, values.get(key), overwrite, position);
    lastOverwritten =
        overwrite.bytes().length == 0 ? null : new Overwritten(overwrite.key(), changed);
  }

  private void setAlarm(SetAlarm alarm, Position position) {
    if (alarm.timeMillis() < 0) {
      throw new IllegalArgumentException(
          "alarm time must be >= 0: timeMillis=" + alarm.timeMillis());
    }
    deleteAlarm(alarm.name());
    byte[] name = Keys.encode(alarm.name());
    hostTables.put(HostTable.ALARM_TIMES.createKey(name), encodeLong(alarm.timeMillis()), position);
    hostTables.put(HostTable.ALARMS.createKey(alarm.timeMillis(), name), alarm.payload(), position);
  }

  private void deleteAlarm(String name) {
    byte[] key = findAlarmKey(name);
    if (key != null) {
      hostTables.remove(key);
      hostTables.remove(HostTable.ALARM_TIMES.createKey(name));
    }
  }

  private void addOutboxEntry(AddOutboxEntry entry, Position position) {
    if (entry.id() >= getNextOutboxId()) {
      byte[] counterKey = HostTable.OUTBOX_COUNTER.createKey(HostTable.NO_BYTES);
      hostTables.put(counterKey, encodeLong(entry.id()), position);
    }
    byte[] key = HostTable.OUTBOX.createKey(entry.id(), HostTable.NO_BYTES);
    hostTables.put(key, entry.payload(), position);
  }

  private Header createNextHeader(Position position, long timeMillis, int schemaVersion) {
    checkNoTransaction();
    Position last = header.position();
    if (position.sequence() != last.sequence() + 1 || position.epoch() < last.epoch()) {
      throw new InvariantViolationException(
          "record does not follow the state: statePosition=%s, recordPosition=%s"
              .formatted(last, position));
    }
    long clockMillis =
        Deduplication.advanceClock(header.clockMillis(), header.timeMillis(), timeMillis);
    return new Header(position, timeMillis, schemaVersion, clockMillis);
  }

  private void setWriteSequence(Header next) {
    values.setWriteSequence(next.position().sequence());
    hostTables.setWriteSequence(next.position().sequence());
  }

  private void advanceTo(Header next) {
    header = next;
    lastOverwritten = null;
    deduplication.expireEntries(next.clockMillis(), next.position());
  }

  private void checkNoTransaction() {
    if (isInTransaction) {
      throw new InvariantViolationException("a transaction is open: position=" + getPosition());
    }
  }

  private static byte[] encodeLong(long value) {
    return new ByteWriter(Long.BYTES).writeLong(value).getBuffer();
  }

  @Override
  boolean isMutable() {
    return true;
  }
}
