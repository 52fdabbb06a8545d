package dev.tenure.core.storage.state;

import dev.tenure.wire.ByteWriter;

/**
 * The tables that share an object's second tree, which the application does not see. A key starts
 * with its table's ordinal, so the order of the constants is part of the snapshot format.
 */
enum HostTable {
  /** Principal and client id to {@link ClientWindow}. */
  CLIENTS,
  /** Principal and idempotency key to the response. */
  REQUESTS,
  /** Period and a key of the two tables above; the value is empty. */
  EXPIRY_INDEX,
  /** Name to time. */
  ALARM_TIMES,
  /** Time and name to payload. */
  ALARMS,
  /** Id to payload. */
  OUTBOX,
  /** One entry: the next outbox id. */
  OUTBOX_COUNTER,
  SYSTEM,
  /** Partition to fingerprints; see {@link ExpiredRequests}. */
  EXPIRED_REQUESTS;

  /** The index in a key that follows the table's tag and one number. */
  static final int NUMBER_END = 1 + Long.BYTES;

  static final byte[] NO_BYTES = {};

  @SuppressWarnings("EnumOrdinal")
  byte getTag() {
    return (byte) ordinal();
  }

  byte[] createKey(byte[] suffix) {
    return new ByteWriter(1 + suffix.length).writeByte(getTag()).writeRaw(suffix).getBuffer();
  }

  byte[] createKey(String name) {
    return createKey(Keys.encode(name));
  }

  /** Keys with a {@code number} that is not negative sort by it. */
  byte[] createKey(long number, byte[] suffix) {
    var writer = new ByteWriter(NUMBER_END + suffix.length);
    return writer.writeByte(getTag()).writeLong(number).writeRaw(suffix).getBuffer();
  }

  byte[] createKey(String principal, String name) {
    var writer = new ByteWriter().writeByte(getTag());
    return writer.writeBytes(Keys.encode(principal)).writeRaw(Keys.encode(name)).toByteArray();
  }

  TreeScanner openScanner(Tree tree) {
    return openScanner(tree, new byte[] {getTag()});
  }

  /** Opens a scanner from {@code startKey} to the end of this table. */
  TreeScanner openScanner(Tree tree, byte[] startKey) {
    return new TreeScanner(tree, startKey, new byte[] {(byte) (getTag() + 1)}, false);
  }
}
