package dev.tenure.core.storage.history;

import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;

/** The system keys that say what an object has left unfinished. See also {@link CopyMarks}. */
public final class LifecycleMarks {
  /** Present from the commit of a self-deletion until the object is erased. */
  public static final String DELETED = "deleted";

  /** The version that an unfinished migration started from. */
  public static final String MIGRATION = "migration";

  /** The sequence through which the history is to be purged, until that is done. */
  public static final String PURGE = "purge";

  private LifecycleMarks() {}

  /**
   * Whether the object has a deletion, a purge, a restore or a connection to finish, also without a
   * client.
   */
  public static boolean needsWakeUp(StateView state) {
    return state.getSystemValue(DELETED) != null
        || state.getSystemValue(PURGE) != null
        || RestoreNotices.findOldest(state) != null
        || ConnectionMarks.hasMarks(state);
  }

  /** Whether {@code operation} requests a deletion or a purge. */
  public static boolean isErasureRequest(Operation operation) {
    return isDeletion(operation)
        || (operation instanceof Operation.SystemPut put && put.key().equals(PURGE));
  }

  /** Whether {@code record} requests a deletion or a purge. It runs for each write. */
  public static boolean requestsErasure(WriteRecord record) {
    for (Operation operation : record.operations()) {
      if (isErasureRequest(operation)) {
        return true;
      }
    }
    return false;
  }

  /** Whether {@code operation} is the record of a call of {@code deleteObject}. */
  public static boolean isDeletion(Operation operation) {
    return operation instanceof Operation.SystemPut put && put.key().equals(DELETED);
  }
}
