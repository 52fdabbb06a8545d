package dev.tenure.core.actor;

import dev.tenure.core.state.Operation;
import dev.tenure.core.state.StateView;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;

/** The keys of the host's own state inside an object. They are part of the stored format. */
public final class SystemKeys {
  /** Present from the commit of a self-deletion until the object is erased. */
  public static final String DELETED = "deleted";

  /** The version that an unfinished migration started from. */
  static final String MIGRATION = "migration";

  /** Present while the storage holds only a part of a copy. */
  static final String COPY = "copy";

  /** The work that was running, as {@link CrashGuard} records it. */
  static final String CRASH_GUARD = "crash-guard";

  /** Followed by a cluster id and a sender: the order of the last message that was applied. */
  static final String INBOX_PREFIX = "inbox/";

  private SystemKeys() {}

  /** Whether {@code operation} is the record of a call of {@code deleteObject}. */
  public static boolean isDeletion(Operation operation) {
    return operation instanceof Operation.SystemPut put && put.key().equals(DELETED);
  }

  static Operation.SystemPut putNumber(String key, long value) {
    return new Operation.SystemPut(key, new ByteWriter().writeVarint(value).toByteArray());
  }

  static long getNumber(StateView state, String key, long defaultValue) {
    byte[] value = state.getSystemValue(key);
    return value == null ? defaultValue : new ByteReader(value).readVarint();
  }
}
