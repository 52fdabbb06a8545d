package dev.tenure.core.object.model;

import dev.tenure.api.ObjectId;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.AppliedWorkBuilder;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import java.util.UUID;

/** The keys of the host's own state inside an object. They are part of the stored format. */
public final class SystemKeys {

  /** The work that was running, as a {@link CrashMarker} records it. */
  public static final String CRASH_GUARD = "crash-guard";

  /** Followed by a cluster id and a sender: an {@link InboxEntry}. */
  public static final String INBOX_PREFIX = "inbox/";

  /** Fills a record that would be empty: it deletes a system key that never exists. */
  public static final Operation NO_CHANGE = new Operation.SystemDelete(INBOX_PREFIX);

  private SystemKeys() {}

  public static String getInboxKey(UUID clusterId, ObjectId sender) {
    return INBOX_PREFIX + clusterId + "/" + sender;
  }

  public static ObjectId parseInboxSender(String inboxKey) {
    return ObjectId.parse(inboxKey.substring(inboxKey.indexOf('/', INBOX_PREFIX.length()) + 1));
  }

  /** Returns a builder that adds the deduplication state and the inbox to {@code earlier}. */
  public static AppliedWorkBuilder createAppliedWorkBuilder(AppliedWork earlier, long nowMillis) {
    return new AppliedWorkBuilder(earlier, INBOX_PREFIX, nowMillis);
  }

  public static Operation.SystemPut putNumber(String key, long value) {
    return new Operation.SystemPut(key, new ByteWriter().writeVarint(value).toByteArray());
  }

  public static long getNumber(StateView state, String key, long defaultValue) {
    byte[] value = state.getSystemValue(key);
    return value == null ? defaultValue : new ByteReader(value).readVarint();
  }
}
