package dev.tenure.core.storage.state;

import dev.tenure.api.Position;
import dev.tenure.core.storage.state.Operation.AddOutboxEntry;
import dev.tenure.core.storage.state.Operation.SetAlarm;
import dev.tenure.wire.ByteReader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The reads of an object's state, in the key order of {@link Keys}. A returned array is the
 * caller's own. An iterator stays valid while the state changes.
 */
public abstract sealed class StateView permits ObjectState, StateSnapshot {
  /** The fields of the last applied record, and the clock of {@link Deduplication}. */
  record Header(Position position, long timeMillis, int schemaVersion, long clockMillis) {
    static final Header EMPTY = new Header(Position.START, 0, 0, 0);
  }

  final Tree values;
  final Tree hostTables;

  StateView(Tree values, Tree hostTables) {
    this.values = values;
    this.hostTables = hostTables;
  }

  abstract Header getHeader();

  /** Returns the position of the last record, or {@link Position#START}. */
  public final Position getPosition() {
    return getHeader().position();
  }

  /** Returns the time of the last record, or 0. */
  public final long getTimeMillis() {
    return getHeader().timeMillis();
  }

  /** Returns the schema version of the last record, or 0. */
  public final int getSchemaVersion() {
    return getHeader().schemaVersion();
  }

  /** Returns the number of the application's keys. */
  public final int getEntryCount() {
    return values.getEntryCount();
  }

  /** Returns the size of the application's keys and values, with a fixed overhead per entry. */
  public final long getStorageByteSize() {
    return values.getByteSize();
  }

  /** Returns {@link #getStorageByteSize} plus the host's tables. Equal states have equal sizes. */
  public final long getByteSize() {
    return values.getByteSize() + hostTables.getByteSize();
  }

  /** Returns the heap that the state retains, including what it shares with other states. */
  public final long getHeapBytes() {
    return values.getHeapBytes() + hostTables.getHeapBytes();
  }

  public final byte @Nullable [] getValue(String key) {
    return getBytes(values, Keys.encode(key));
  }

  /** Returns the length of a value without copying it, or -1 if {@code key} is absent. */
  public final int getValueLength(String key) {
    return values.getValueLength(Keys.encode(key));
  }

  /** Returns the position of the last change of {@code key}, or null if it is absent. */
  public final @Nullable Position getPosition(String key) {
    return values.getPosition(Keys.encode(key));
  }

  public final @Nullable Entry getEntry(String key) {
    StoredOutcome found = getWithPosition(values, Keys.encode(key));
    return found == null ? null : new Entry(key, found.bytes(), found.position());
  }

  abstract boolean isMutable();

  /** Visits {@code startKey} up to, not including, {@code endKey}; null is unbounded. */
  public final Iterator<Entry> scan(
      String startKey, @Nullable String endKey, boolean isDescending) {
    return openScanner(startKey, endKey, isDescending).toIterator(StateView::toEntry, isMutable());
  }

  public final Iterator<Entry> scanPrefix(String prefix) {
    return scan(prefix, Keys.getPrefixEnd(prefix), false);
  }

  /** Returns the deduplication state of a client, or null if it has none or it has expired. */
  public final @Nullable ClientWindow getClient(String principal, String clientId) {
    return (ClientWindow) hostTables.get(getClientKey(principal, clientId));
  }

  public final @Nullable StoredOutcome getIdempotentResponse(String principal, String key) {
    return getWithPosition(hostTables, HostTable.REQUESTS.createKey(principal, key));
  }

  /** Whether the response to {@code key} has expired, as far as {@link ExpiredRequests} knows. */
  public final boolean isIdempotencyKeyExpired(String principal, String key) {
    return ExpiredRequests.contains(hostTables, HostTable.REQUESTS.createKey(principal, key));
  }

  public final @Nullable SetAlarm getAlarm(String name) {
    byte[] key = findAlarmKey(name);
    byte[] payload = key == null ? null : getBytes(hostTables, key);
    return key == null || payload == null ? null : toAlarm(key, payload);
  }

  /** Visits the alarms by time, and then by name. */
  public final Iterator<SetAlarm> scanAlarms() {
    TreeScanner alarms = HostTable.ALARMS.openScanner(hostTables);
    return alarms.toIterator(scanner -> toAlarm(scanner.getKey(), scanner.getBytes()), isMutable());
  }

  /** Returns an id above that of every outbox entry that was ever added; the first is 1. */
  public final long getNextOutboxId() {
    byte[] counter = getBytes(hostTables, HostTable.OUTBOX_COUNTER.createKey(HostTable.NO_BYTES));
    return counter == null ? 1 : new ByteReader(counter).readLong() + 1;
  }

  public final boolean hasOutboxEntry(long id) {
    return getBytes(hostTables, HostTable.OUTBOX.createKey(id, HostTable.NO_BYTES)) != null;
  }

  /** Visits the outbox entries from {@code firstId} on, by id. */
  public final Iterator<AddOutboxEntry> scanOutbox(long firstId) {
    byte[] startKey = HostTable.OUTBOX.createKey(firstId, HostTable.NO_BYTES);
    return HostTable.OUTBOX
        .openScanner(hostTables, startKey)
        .toIterator(
            scanner -> new AddOutboxEntry(readNumber(scanner.getKey()), scanner.getBytes()),
            isMutable());
  }

  public final byte @Nullable [] getSystemValue(String key) {
    return getBytes(hostTables, HostTable.SYSTEM.createKey(key));
  }

  /** Whether a system key starts with {@code prefix}. */
  public final boolean hasSystemKeys(String prefix) {
    TreeScanner scanner =
        HostTable.SYSTEM.openScanner(hostTables, HostTable.SYSTEM.createKey(prefix));
    return scanner.advance() && Keys.decode(scanner.getKey(), 1).startsWith(prefix);
  }

  /** Returns the system keys that start with {@code prefix}. */
  public final List<String> listSystemKeys(String prefix) {
    var keys = new ArrayList<String>();
    TreeScanner scanner =
        HostTable.SYSTEM.openScanner(hostTables, HostTable.SYSTEM.createKey(prefix));
    while (scanner.advance()) {
      String key = Keys.decode(scanner.getKey(), 1);
      if (!key.startsWith(prefix)) {
        break;
      }
      keys.add(key);
    }
    return keys;
  }

  byte[] getClientKey(String principal, String clientId) {
    return HostTable.CLIENTS.createKey(principal, clientId);
  }

  final TreeScanner openScanner(String startKey, @Nullable String endKey, boolean isDescending) {
    byte[] end = endKey == null ? null : Keys.encode(endKey);
    return new TreeScanner(values, Keys.encode(startKey), end, isDescending);
  }

  /** Returns the key of the alarm {@code name} in {@link HostTable#ALARMS}. */
  final byte @Nullable [] findAlarmKey(String name) {
    byte[] time = getBytes(hostTables, HostTable.ALARM_TIMES.createKey(name));
    return time == null
        ? null
        : HostTable.ALARMS.createKey(new ByteReader(time).readLong(), Keys.encode(name));
  }

  private static SetAlarm toAlarm(byte[] key, byte[] payload) {
    return new SetAlarm(Keys.decode(key, HostTable.NUMBER_END), readNumber(key), payload);
  }

  private static long readNumber(byte[] key) {
    return new ByteReader(key, 1, Long.BYTES).readLong();
  }

  private static Entry toEntry(TreeScanner scanner) {
    String key = Keys.decode(scanner.getKey(), 0);
    return new Entry(key, scanner.getBytes(), scanner.getPosition());
  }

  private static byte @Nullable [] getBytes(Tree tree, byte[] key) {
    Object value = tree.get(key);
    return value == null ? null : StoredValue.toBytes(value);
  }

  private static @Nullable StoredOutcome getWithPosition(Tree tree, byte[] key) {
    byte[] bytes = getBytes(tree, key);
    return bytes == null
        ? null
        : new StoredOutcome(Objects.requireNonNull(tree.getPosition(key)), bytes);
  }
}
