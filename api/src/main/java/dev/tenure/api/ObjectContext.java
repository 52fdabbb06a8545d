package dev.tenure.api;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * An object's access to its host. Use it only inside a handler or the constructor, on the thread
 * that runs them. Every change and output belongs to the current transaction.
 */
public interface ObjectContext {
  ObjectId getId();

  Storage getStorage();

  Environment getEnvironment();

  /** Returns the position of the last write before the current transaction. */
  Position getPosition();

  /** Returns the time that the current transaction is recorded with. */
  Instant getTime();

  /** Returns who caused the current transaction. */
  Principal getPrincipal();

  /** Returns the open connections, oldest first. */
  List<Connection> getConnections();

  /** Returns the open connections that have {@code tag}, oldest first. */
  List<Connection> getConnections(String tag);

  /**
   * Returns the number of open connections. Unlike a list, it makes no socket that has yet to
   * resume connect again.
   */
  int getConnectionCount();

  /** Sends a binary message to every connection. */
  void broadcast(byte[] payload);

  /** Sends a binary message to every connection that has {@code tag}. */
  void broadcastToTag(String tag, byte[] payload);

  /** Sends a binary message to every connection but {@code excluded}. */
  void broadcastExcept(Connection excluded, byte[] payload);

  /** Sets or replaces an alarm. It fires at {@code time} or later, even if the object is idle. */
  void setAlarm(String name, Instant time);

  Optional<Instant> getAlarm(String name);

  void deleteAlarm(String name);

  /**
   * Commits a message to the outbox with this transaction. {@link DurableObject#onDelivery} of
   * {@code target} applies it once, after the earlier messages of this object to that target.
   */
  void send(ObjectId target, byte[] payload);

  /**
   * Runs {@link DurableObject#onCall} of {@code target} at most once, after this transaction has
   * committed. Other handlers of this object run while the call is in progress.
   */
  Pending<byte[]> call(ObjectId target, byte[] payload);

  /**
   * Commits a task with this transaction. The type's {@link TaskRunner} runs it at least once, and
   * {@link DurableObject#onTaskResult} receives the result.
   *
   * @return the task's {@link Task#id}
   */
  UUID startTask(String name, byte[] payload);

  /** Returns the body of the request, also one of over 4 MiB. Call it in {@code onRequest}. */
  RequestBody getRequestBody();

  /**
   * Returns the body of the response that the running handler returns, whose own body must be
   * empty. It refuses a request with an {@code Idempotency-Key}, whose answer has to be stored.
   */
  ResponseStream streamResponse();

  /** Like {@link #streamResponse()}, for a body that must have exactly {@code length} bytes. */
  ResponseStream streamResponse(long length);

  History getHistory();

  /**
   * Fills this object's storage with the current keys and values of {@code source}, entirely or not
   * at all. It fails with the code {@code not_empty} if this object then has keys.
   *
   * @return the position of {@code source} that was copied
   */
  Pending<Position> copyFrom(ObjectId source);

  /**
   * Makes {@link DurableObject#onMigrate} run again, in a new transaction, after the current call.
   * A migration that is too large for one transaction keeps its progress in the storage.
   */
  void continueMigration();

  /**
   * Deletes this object when the transaction commits: no further handler runs, and once its outbox
   * is empty its storage, alarms and history are erased. Its connections close, and a later request
   * finds an empty object.
   */
  void deleteObject();
}
