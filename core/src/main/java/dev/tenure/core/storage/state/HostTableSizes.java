package dev.tenure.core.storage.state;

import java.util.Arrays;

/** Measures parts of an object's host tables, by a scan of their entries. */
public final class HostTableSizes {
  private HostTableSizes() {}

  /**
   * Returns the size of the deduplication state of {@code principal}, or at least {@code maxBytes}.
   */
  public static long measurePrincipal(StateView state, String principal, long maxBytes) {
    long byteCount = 0;
    for (HostTable table : new HostTable[] {HostTable.CLIENTS, HostTable.REQUESTS}) {
      byte[] startKey = table.createKey(principal, "");
      var scanner = new TreeScanner(state.hostTables, startKey, getPrefixEnd(startKey), false);
      while (byteCount < maxBytes && scanner.advance()) {
        // The expiry index holds the key again.
        byteCount += scanner.getEntrySize() + scanner.getKey().length;
      }
    }
    return byteCount;
  }

  /** Returns the size of the system entries whose keys start with {@code prefix}. */
  public static long measureSystemEntries(StateView state, String prefix) {
    byte[] startKey = HostTable.SYSTEM.createKey(prefix);
    var scanner = new TreeScanner(state.hostTables, startKey, getPrefixEnd(startKey), false);
    long byteCount = 0;
    while (scanner.advance()) {
      byteCount += scanner.getEntrySize();
    }
    return byteCount;
  }

  private static byte[] getPrefixEnd(byte[] prefix) {
    byte[] endKey = Arrays.copyOf(prefix, prefix.length + 1);
    // No encoded key contains this byte.
    endKey[prefix.length] = (byte) 0xff;
    return endKey;
  }

  /** Returns the size of the alarms and the outbox, or at least {@code maxBytes}. */
  public static long measureSchedule(StateView state, long maxBytes) {
    long byteCount = 0;
    for (HostTable table :
        new HostTable[] {HostTable.ALARM_TIMES, HostTable.ALARMS, HostTable.OUTBOX}) {
      TreeScanner scanner = table.openScanner(state.hostTables);
      while (byteCount < maxBytes && scanner.advance()) {
        byteCount += scanner.getEntrySize();
      }
    }
    return byteCount;
  }
}
