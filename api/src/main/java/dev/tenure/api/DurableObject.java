package dev.tenure.api;

/**
 * The handlers of one object. They run one at a time, so an implementation needs no locks.
 *
 * <p>Each handler call is one transaction. Its output leaves the node only when every write that it
 * could have seen is durable. If it throws, its writes and its output are rolled back and the
 * instance is discarded, except after a {@link RefusedException} before the first write. Fields are
 * therefore only a cache of the {@link Storage}.
 */
public interface DurableObject {
  /**
   * Converts the storage from {@code fromVersion} to {@link ObjectType#schemaVersion}. It runs
   * before every other handler, and not for an object that has never been written.
   */
  default void onMigrate(int fromVersion) {}

  /**
   * Runs once for each restore by an operator, on the restored storage, also without a client. The
   * call commits with the restore, and no handler but {@link #onMigrate} runs until it has
   * returned. If it throws, it is retried. See also {@link ObjectType#keptOnRestore}.
   */
  default void onRestore(Restore restore) {}

  /** Runs on each new instance, after {@link #onRestore} and before the other handlers. */
  default void onActivate() {}

  /** Runs before an orderly release, and not after a crash. It can only read. */
  default void onDeactivate() {}

  /** Answers an HTTP request. */
  default Response onRequest(Request request) {
    return Response.text(404, "This object does not serve HTTP requests.");
  }

  /** Accepts a WebSocket. Throwing refuses it, and {@link Pending#admitWith} defers it. */
  default void onOpen(Connection connection) {}

  /**
   * Runs in place of {@link #onOpen} when an open socket meets a new activation of the object. The
   * connection has its tags, attachment, presence and subscriptions again. A socket that {@link
   * ObjectContext#getConnections} has missed in the meantime is not resumed, and connects again.
   */
  default void onResume(Connection connection) {}

  /** Handles a message. Over {@code tenure.v1}, a resent message does not run again. */
  default void onMessage(Connection connection, Message message) {
    throw new RefusedException("unsupported", "this object does not accept messages");
  }

  /** Answers a {@code tenure.v1} query. It can only read, and may run more than once. */
  default byte[] onQuery(Connection connection, byte[] payload) {
    throw new RefusedException("unsupported", "this object does not accept queries");
  }

  /** Runs after a socket has closed at this owner. See also {@link #onConnectionLost}. */
  default void onClose(Connection connection) {}

  /**
   * Runs in place of {@link #onClose} for an admitted connection that has ended with an earlier
   * owner, or has not resumed within 10 s. Its client may be about to connect again. If a type
   * overrides this handler, the host stores the id of each connection.
   */
  default void onConnectionLost(long connectionId) {}

  /** Handles an alarm, which this transaction removes. If it throws, it is retried. */
  default void onAlarm(Alarm alarm) {}

  /** Answers another object's {@link ObjectContext#call}. */
  default byte[] onCall(ObjectId caller, byte[] payload) {
    throw new RefusedException("unsupported", "this object does not accept calls");
  }

  /**
   * Applies a message from another object's {@link ObjectContext#send}, once and in order. Throwing
   * {@link RefusedException} drops the message; after any other exception it is retried.
   */
  default void onDelivery(ObjectId sender, byte[] payload) {
    throw new RefusedException("unsupported", "this object does not accept deliveries");
  }

  /** Applies the result of a task, once. If it throws, it is retried. */
  default void onTaskResult(TaskResult result) {}

  /**
   * Runs when an operator deletes the object, in the transaction that deletes it. Its messages and
   * tasks are finished before the object is erased. Throwing refuses the deletion. It does not run
   * for {@link ObjectContext#deleteObject}.
   */
  default void onDelete() {}

  /**
   * Receives, once, writes that were found after their loss had been declared. Whatever it does,
   * they also stay in the bucket for the operator.
   */
  default void onSalvage(Salvage salvage) {
    if (salvage.isObjectUnchanged()) {
      salvage.reapply();
    }
  }
}
