package dev.tenure.core.object.claim;

import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.object.model.TypeOptions;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.HostError;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * What activation needs of the actor that runs an {@link OwnedObject}. Callbacks may run inside the
 * call. Getters are called at any time, also while a turn runs.
 *
 * <p>Thread: the event loop.
 */
public interface ResidentObject {
  long NO_WAKE_UP = Long.MAX_VALUE;

  /** Why an object stops. After {@link #DELETED} its sockets close; otherwise they reattach. */
  enum StopReason {
    RELEASED,
    DELETED
  }

  /**
   * Runs {@code callback} between turns, when the state holds exactly the appended records. It is
   * not called on a hibernating or stopping object.
   */
  void captureSnapshot(Consumer<StateSnapshot> callback);

  /**
   * Starts no further turn, returns queued requests to their gateways, and runs {@code onStopped}
   * once the last record is appended and the state is no longer touched. Output that waits for the
   * gate should still leave.
   */
  void stop(StopReason reason, Runnable onStopped);

  /** Fails pending work as "outcome unknown". It may follow {@link #stop}, and ends all calls. */
  void abort();

  /**
   * Drops the application instance and every reference to the state if no work is pending, and
   * keeps the connections. The next turn first calls {@link OwnedObject#loadState}.
   */
  boolean tryHibernate();

  /** Returns the time since the last request or turn, or 0 while work is pending. */
  long getIdleNanos();

  /** Like {@link #getIdleNanos}, but deliveries do not count, since they need no state. */
  long getStateIdleNanos();

  boolean hasUndeliveredMessages();

  int getConnectionCount();

  /** Whether a streamed body is in progress, which a move would fail. */
  boolean hasOpenStreams();

  TypeOptions getTypeOptions();

  /** Returns the heap that the actor holds beside the state, and has not reserved. */
  long getRetainedBytes();

  /** Returns the number of requests and messages so far, which measures load. */
  long getRequestCount();

  /**
   * Returns the wall time of the earliest alarm or undelivered outbox entry as of the last appended
   * record, or {@link #NO_WAKE_UP}.
   */
  long getNextWakeUpMillis();

  /**
   * Delivers salvaged records (R11) that are not in the history. Deliveries repeat, so the object
   * deduplicates them by position. {@code onDone} runs when the result is committed, and never if
   * the object stops first.
   */
  void deliverSalvage(List<WriteRecord> records, Runnable onDone);

  /**
   * Commits {@code request}, and carries it out if its sequence is positive. Nothing is reported if
   * the object stops first.
   */
  void requestPurge(PurgeRequest request, Consumer<Optional<HostError>> callback);

  /**
   * Runs {@code onRestore} if a restore awaits it. {@code callback} gets false if one may still
   * await it, because a handler has failed or the object has stopped.
   */
  void reportPendingRestore(Consumer<Boolean> callback);

  /** Lets the application delete the object, or refuse to. */
  void requestDeletion(Consumer<HostError> onRefused);
}
