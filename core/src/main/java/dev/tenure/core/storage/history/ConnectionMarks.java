package dev.tenure.core.storage.history;

import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import java.util.List;

/**
 * The system keys that list the admitted connections of a type with {@code onConnectionLost}.
 *
 * <p>Invariant: the record that admits a connection adds its mark, and the record of its {@code
 * onClose} or {@code onConnectionLost} removes it.
 */
public final class ConnectionMarks {
  private static final String KEY_PREFIX = "connection/";
  private static final String PLAIN_PREFIX = KEY_PREFIX + "plain/";
  private static final String RESUMABLE_PREFIX = KEY_PREFIX + "resumable/";

  /** The mark of one connection. */
  public record Mark(long connectionId, boolean isPlain) {
    public boolean isStored(StateView state) {
      return state.getSystemValue(getKey()) != null;
    }

    public Operation createAddition() {
      return new Operation.SystemPut(getKey(), new byte[0]);
    }

    public Operation createRemoval() {
      return new Operation.SystemDelete(getKey());
    }

    private String getKey() {
      return (isPlain ? PLAIN_PREFIX : RESUMABLE_PREFIX) + connectionId;
    }
  }

  private ConnectionMarks() {}

  public static boolean hasMarks(StateView state) {
    return state.hasSystemKeys(KEY_PREFIX);
  }

  public static List<Mark> listMarks(StateView state) {
    return state.listSystemKeys(KEY_PREFIX).stream().map(ConnectionMarks::parseKey).toList();
  }

  public static boolean isAddition(Operation operation) {
    return operation instanceof Operation.SystemPut put && put.key().startsWith(KEY_PREFIX);
  }

  public static boolean isRemoval(Operation.SystemDelete operation) {
    return operation.key().startsWith(KEY_PREFIX);
  }

  private static Mark parseKey(String key) {
    long connectionId = Long.parseLong(key.substring(key.lastIndexOf('/') + 1));
    return new Mark(connectionId, key.startsWith(PLAIN_PREFIX));
  }
}
