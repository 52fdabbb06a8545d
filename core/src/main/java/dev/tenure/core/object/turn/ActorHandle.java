package dev.tenure.core.object.turn;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.object.claim.OwnedObject;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.script.ScriptEvent;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.session.Session;
import dev.tenure.core.session.SessionTable;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * What an {@link Effect} may do with its object. It gives no access to the object's turns, mailbox
 * or host. Thread: the shard.
 */
public interface ActorHandle {
  OwnedObject getOwned();

  SessionTable getSessions();

  CommittedConnections getConnections();

  PinnedSnapshots getPinnedSnapshots();

  OpenResponses getOpenResponses();

  boolean hasOpenResponses();

  TaskLimiter getHistoryLimiter();

  Scheduler getScheduler();

  MemoryAccount getMemory();

  ActorConfig getConfig();

  /** Returns the lowest epoch of this cluster. */
  long getFirstEpoch();

  void recordEvent(String eventName);

  void callObject(
      ObjectId target,
      Invocation.Call call,
      Consumer<InvocationResult.Answered> onAnswer,
      Consumer<InvocationResult.Failed> onFailure);

  boolean isStopping();

  /** Queues work whose amount is bounded by its source. */
  void enqueue(Work work);

  /** Returns {@code items} to the front of the mailbox. Only {@link Effect#prepare} may call it. */
  void enqueueFirst(List<Work> items);

  /**
   * Starts an attempt of a task, unless a quarantine delays it. The attempt reports its end.
   *
   * @return false if crashes have postponed the task. Then {@code onPostponementEnded} runs later,
   *     instead of {@code attempt}.
   */
  boolean tryAdmitTask(UUID taskId, Consumer<Runnable> attempt, Runnable onPostponementEnded);

  /** Reports that a task has its result, before its last attempt reports its end. */
  void finishTask(UUID taskId);

  /** Sends {@code event} to the object's script, and runs {@code work} again with its commit. */
  void dispatchScriptEvent(Work work, ScriptEvent event);

  /** Tells the object's script, if it is one, that {@code session} has another principal. */
  void updateScriptPrincipal(Session session);

  /** Looks for {@link LostConnections} once the detached ones have had time to resume. */
  void scheduleConnectionScan();

  /** Queues output that no turn produced at the output gate. */
  void submitOutput(Effect effect);

  /** Counts an operation of a handler until {@link #finishOperation}; false means too many. */
  boolean startOperation();

  void finishOperation(Work continuation);

  /** Logs {@code record}, for whose commit the effects that are being prepared then wait. */
  void appendRecord(WriteRecord record);

  /** Starts the deliveries and tasks that the committed {@code record} adds. */
  void startOutboxEntries(WriteRecord record);

  /** Runs {@code retry} after the delay that follows {@code failureCount} failures. */
  default void scheduleRetry(int failureCount, Runnable retry) {
    getScheduler().schedule(getConfig().getRetryDelay(failureCount).toNanos(), retry);
  }

  /** Gives the gateways their states again, at the current position, through the output gate. */
  default void saveConnectionsIfRequested() {
    var position = new Position(getOwned().getEpoch(), getOwned().getLastPosition().sequence());
    List<Session> sessions = getConnections().takeSessionsToSave(position.sequence());
    if (!sessions.isEmpty()) {
      submitOutput(_ -> sessions.forEach(session -> session.saveState(position)));
    }
  }
}
