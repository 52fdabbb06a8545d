package dev.tenure.core.object.turn;

import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.claim.OwnedObject;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.session.Session;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of an object that its turns own: the application instance, its connections, and the
 * effects of the current turn.
 *
 * <p>Invariant: everything here can be rebuilt from the state and from the connections' committed
 * states, so a runtime is simply dropped for hibernation or when a handler does not return. Pending
 * operations and the application may refer to a dropped runtime for any time, so it ends with
 * {@link #releaseState}.
 *
 * <p>Thread: the running turn, and the shard between turns. The timeout and the last call are
 * shared.
 */
public final class ObjectRuntime {
  private static final Logger LOGGER = LoggerFactory.getLogger(ObjectRuntime.class);
  private static final long LOG_INTERVAL_MILLIS = 10_000;
  private static final long QUARANTINE_RETRY_MILLIS = 10_000;

  private final ObjectId objectId;
  private final UUID clusterId;
  private final long epoch;
  private final AppliedWork appliedBeforeDeletion;

  private final ObjectDefinition definition;
  private final ActorConfig config;
  private final ConnectionTable connections = new ConnectionTable();
  private final HandlerCalls calls = new HandlerCalls();
  private final HostTableLimit hostTableLimit;
  private final InstanceHolder instanceHolder;
  private final HandlerMemory memory;
  private final ConnectionFences fences;
  private ObjectState state;

  /** Saves the cache misses of a lookup in {@code connections}. A removed connection is closed. */
  private @Nullable HostedConnection lastConnection;

  /** Null during an activation, which does not depend on the work that waits for it. */
  private @Nullable Work runningWork;

  private int setAlarmCount;

  private @Nullable HandlerTransaction transaction;
  private TurnOutput output = new TurnOutput(0);
  private @Nullable Refusal standingRefusal;
  private long lastKeyWriteSequence;
  private long lastLogMillis;
  private long lastDropLogMillis;
  private long quarantineEndMillis;
  private boolean isBlocked;
  private boolean failsOnShortage;

  /** Whether the current work commits only if its handler deletes data. */
  private boolean requiresDeletion;

  private volatile boolean isTimedOut;

  public ObjectRuntime(
      ActorHandle actor,
      UUID clusterId,
      ObjectDefinition definition,
      Function<ObjectRuntime, ObjectContext> contextFactory) {
    OwnedObject owned = actor.getOwned();
    this.objectId = owned.getId();
    this.clusterId = clusterId;
    this.epoch = owned.getEpoch();
    this.appliedBeforeDeletion = owned.getClaim().appliedWork();
    this.fences =
        new ConnectionFences(
            epoch,
            owned.isFirstClaim(),
            this::getState,
            () -> connections.stream().mapToLong(HostedConnection::getId),
            sequence -> emit(new Effect.SaveRequest(sequence)));
    this.state = owned.getState();
    this.definition = definition;
    this.config = actor.getConfig();
    this.memory =
        new HandlerMemory(objectId, actor.getMemory().getBudget(), actor.getScheduler(), state);
    this.hostTableLimit =
        new HostTableLimit(
            actor.getMemory().getBudget().getLimitBytes(),
            config.maxObjectStateBytes(),
            memory,
            this::getState,
            () -> output.getTimeMillis());
    this.lastKeyWriteSequence = state.getPosition().sequence();
    this.instanceHolder = new InstanceHolder(this, contextFactory.apply(this));
    CommittedConnections committed = actor.getConnections();
    committed.forEach(
        (session, saved) ->
            connections.add(
                HostedConnection.createCommitted(
                    this, session, saved, committed.isClosed(session))));
    fences.setDetachments(actor.getConnections().getDetachments());
    if (state.getSystemValue(LifecycleMarks.DELETED) != null) {
      refuseAsDeleted();
    }
  }

  public TurnOutput startTurn(long timeMillis) {
    isTimedOut = false;
    calls.startTurn();
    output = new TurnOutput(timeMillis);
    memory.startTurn(state);
    return output;
  }

  /** Runs {@code work}, or one step of the activation that has to precede it. */
  public void execute(Work work) {
    execute(work, 0);
  }

  /** Like {@link #execute(Work)}, for work that has waited for memory {@code waitCount} times. */
  void execute(Work work, int waitCount) {
    failsOnShortage = work.getShortagePolicy() == Work.ShortagePolicy.FAIL;
    try {
      runOrActivate(work, waitCount);
    } catch (Work.Suspension _) {
      HandlerTransaction suspended = Objects.requireNonNull(transaction);
      suspended.leaveHandler();
      memory.endHandler();
      fences.takeOperations();
      suspended.reset();
    } catch (MemoryShortage shortage) {
      if (!shortage.isWorthWaiting() || waitCount == MemoryWait.MAX_WAIT_COUNT) {
        work.refuse(this, memory.createRefusal(shortage));
      } else {
        output.setMemoryWait(
            new MemoryWait(work, shortage.purpose, shortage.byteCount, waitCount + 1));
      }
    }
    requiresDeletion = false;
    archiveExpiredRequests();
    // An idle object would retain its last writes and output.
    transaction = null;
    runningWork = null;
    output.finishWork();
    if (!output.hasFollowUp()) {
      calls.endItem();
    }
  }

  /**
   * The updates have a record of their own, because other records are recognized by their shape.
   */
  private void archiveExpiredRequests() {
    List<Operation> updates = state.takeArchiveUpdates();
    if (!updates.isEmpty() && standingRefusal == null && !CopyMarks.hasPartialCopy(state)) {
      commitOperations(updates.toArray(Operation[]::new));
    }
  }

  private void runOrActivate(Work work, int waitCount) {
    if (instanceHolder.hasContinuations()
        && work.mayRunApplicationCode()
        && !memory.tryReserveAllowance()
        && waitCount == 0) {
      // Work that has waited after a shortage would lose that memory in another wait.
      output.setMemoryWait(
          new MemoryWait(work, MemoryPurpose.ALLOWANCE, memory.getAllowanceBytes(), 0));
    } else if (!work.runsHandler()) {
      work.run(this);
    } else if (standingRefusal != null) {
      work.refuse(this, standingRefusal);
    } else if (isBlocked || output.getTimeMillis() < quarantineEndMillis) {
      work.refuse(this, createQuarantineRefusal());
    } else if (instanceHolder.isActivated()) {
      runningWork = instanceHolder.selectWork(work);
      runningWork.run(this);
    } else {
      continueAfterActivation(work, instanceHolder.advanceActivation());
    }
  }

  /** Continues {@code work} after one step of the activation, which may have been refused. */
  void continueAfterActivation(Work work, @Nullable Refusal refusal) {
    if (refusal == null) {
      output.setFollowUp(work);
    } else {
      work.refuse(this, new Refusal(refusal.status(), refusal.error(), false));
    }
  }

  /** Returns a hash of the running work that is the same when it is repeated at another owner. */
  int computeWorkFingerprint() {
    Work work = runningWork;
    return work == null
        ? 0
        : Objects.hash(
            work.getClass().getName(), work.getFingerprint(), work.getChainFingerprint());
  }

  int getSenderFingerprint() {
    return runningWork == null ? 0 : runningWork.getSenderFingerprint();
  }

  @Nullable Work getRunningWork() {
    return runningWork;
  }

  void recordSetAlarm() {
    setAlarmCount = Math.min(setAlarmCount + 1, Integer.MAX_VALUE - Work.MAX_COUNT_PER_TURN);
  }

  /** Returns how many alarms the work other than alarms has added since the last call. */
  int takeSetAlarmCount() {
    int count = setAlarmCount;
    setAlarmCount = 0;
    return count;
  }

  HandlerCalls getCalls() {
    return calls;
  }

  HandlerTransaction begin(Principal principal, boolean isReadOnly) {
    memory.beginTransaction();
    transaction = new HandlerTransaction(this, principal, isReadOnly);
    return transaction;
  }

  /** Commits one record of the host's own operations. */
  void commitOperations(Operation... operations) {
    HandlerTransaction hostTransaction = begin(Principal.SYSTEM, false);
    for (Operation operation : operations) {
      hostTransaction.applyUnchecked(operation);
    }
    hostTransaction.commit();
  }

  /** Commits a record that only lets entries expire. */
  void commitEmptyRecord() {
    commitOperations(SystemKeys.NO_CHANGE);
  }

  /**
   * Calls a handler in the transaction that {@link #begin} opened, which the caller then commits.
   * After a failure that transaction is empty again, and the instance is discarded unless it has
   * refused before its first write.
   */
  @Nullable Refusal invoke(String name, Consumer<DurableObject> handler) {
    HandlerTransaction current = Objects.requireNonNull(transaction);
    Refusal refusal = calls.startCall(name);
    boolean isInstanceIntact = false;
    if (refusal != null) {
      // The failure commits before a later call can make this turn be abandoned too.
      output.endTurn();
    } else {
      long freedBytes = 0;
      current.enterHandler();
      memory.beginHandler();
      try {
        long stateBytes = state.getByteSize();
        handler.accept(instanceHolder.getOrCreateInstance());
        freedBytes = stateBytes - state.getByteSize();
      } catch (Work.Suspension suspension) {
        throw suspension;
      } catch (Throwable thrown) {

        refusal = Refusal.fromThrowable(objectId, name, thrown);
        isInstanceIntact = instanceHolder.isActivated() && current.isCleanRefusal(thrown);
        if (!(thrown instanceof RefusedException) && !isTimedOut) {
          logFailure(name, thrown);
        }
      }
      current.leaveHandler();
      if (requiresDeletion && state.getSystemValue(LifecycleMarks.DELETED) == null) {
        memory.recordShortageUnlessFreed(freedBytes);
      }
    }
    MemoryShortage shortage = memory.endHandler();
    if (isTimedOut) {
      refusal = createTimeoutRefusal();
      shortage = null;
    }
    boolean hasFailed = refusal != null || shortage != null;
    List<Operation> fenceOperations = fences.takeOperations();
    if (hasFailed) {
      current.reset();
      if (!isInstanceIntact || isTimedOut) {
        discardInstance(name + (shortage == null ? " failed" : " lacked memory"));
      }
    } else if (!fenceOperations.isEmpty()) {
      fenceOperations.forEach(current::applyUnchecked);
    }
    if (shortage != null && !failsOnShortage) {
      throw shortage;
    }
    return shortage == null ? refusal : memory.createRefusal(shortage);
  }

  void discardInstance(String cause) {
    if (instanceHolder.getGeneration().hasStreamedResponses) {
      emit(new Effect.InstanceLoss());
    }
    reportDroppedContinuations(instanceHolder.discard(), cause);
  }

  /** Counts and logs continuations that will never commit, because no client may wait for them. */
  void reportDroppedContinuations(int droppedCount, String cause) {
    output.recordDroppedContinuations(droppedCount);
    if (droppedCount > 0
        && Math.abs(output.getTimeMillis() - lastDropLogMillis) >= LOG_INTERVAL_MILLIS) {
      lastDropLogMillis = output.getTimeMillis();
      LOGGER.error(
          "continuations are dropped: object={}, count={}, cause={}",
          objectId,
          droppedCount,
          cause);
    }
  }

  /** Runs a handler whose result nobody waits for, as a transaction of its own. */
  @Nullable Refusal invokeAndCommit(
      String name, Principal principal, boolean isReadOnly, Consumer<DurableObject> handler) {
    HandlerTransaction current = begin(principal, isReadOnly);
    Refusal refusal = invoke(name, handler);
    current.commit();
    return refusal;
  }

  /** Returns the transaction of the handler that is running, for a call of the object API. */
  HandlerTransaction getTransaction() {
    if (transaction == null || !transaction.isInHandler()) {
      throw new IllegalStateException("the context of " + objectId + " is used outside a handler");
    }
    if (isTimedOut) {
      throw new IllegalStateException(createTimeoutRefusal().error().message());
    }
    return transaction;
  }

  /** Returns the state, for a call of the object API. */
  ObjectState getHandlerState() {
    getTransaction().checkStateIntact();
    return state;
  }

  /** Moves to a private copy of the state, and returns whether there is an instance to tell. */
  public boolean prepareDeactivation(long timeMillis) {
    state = new ObjectState(state.snapshot());
    failsOnShortage = true;
    startTurn(timeMillis);
    rollBackCopy();
    return instanceHolder.isActivated();
  }

  /**
   * Makes the state, which no reservation covers any more, unreachable from this dropped runtime.
   * Thread: the shard, once the last turn's thread has returned.
   */
  public void releaseState() {
    state = new ObjectState();
    transaction = null;
    runningWork = null;
    memory.startTurn(state);
    instanceHolder.discard();
  }

  /** Removes the pieces of a copy that did not commit, if there are any. */
  void rollBackCopy() {
    if (CopyMarks.hasPartialCopy(state)) {
      commitOperations(CopyMarks.ROLLBACK.toArray(Operation[]::new));
    }
  }

  public void setQuarantineEnd(long timeMillis) {
    quarantineEndMillis = timeMillis;
  }

  /** Sets whether too many earlier handlers have not returned. */
  public void setBlocked(boolean blocked) {
    isBlocked = blocked;
  }

  void emit(Effect effect) {
    output.add(effect);
  }

  void refuseAsDeleted() {
    standingRefusal = Refusal.of(ErrorCode.OBJECT_DELETED, objectId + " has deleted itself");
  }

  /**
   * Returns whether the deduplication state of {@code principal} is at its limit. Deduplication
   * entries expire only when a record is written, so a refusal writes an empty one. If only the
   * node's memory is short, the work runs, and is refused afterwards unless it has deleted data.
   */
  boolean refusesNewClients(Principal principal) {
    if (hostTableLimit.isAppliedWorkExcessive(appliedBeforeDeletion)) {
      return true;
    }
    if (hostTableLimit.admitsPrincipal(principal.name())) {
      return false;
    }
    commitEmptyRecord();
    requiresDeletion = !hostTableLimit.isExceeded();
    return !requiresDeletion;
  }

  HostRefusedException createFullStateException() {
    return new HostRefusedException(ErrorCode.OVERLOADED, describeFullState());
  }

  Refusal createFullStateRefusal() {
    return Refusal.of(ErrorCode.OVERLOADED, describeFullState());
  }

  private String describeFullState() {
    return "the deduplication state of " + objectId + " is full";
  }

  public HandlerMemory getMemory() {
    return memory;
  }

  HostTableLimit getHostTableLimit() {
    return hostTableLimit;
  }

  /** Thread: the shard, while the turn runs. */
  void markTimedOut() {
    isTimedOut = true;
  }

  /** Returns the handler that started last. Thread: any. */
  String getHandlerName() {
    return calls.getLastCall().name();
  }

  /** Thread: any. */
  Refusal createTimeoutRefusal() {
    return Refusal.of(
        ErrorCode.HANDLER_TIMEOUT,
        "%s of %s did not return within %d ms"
            .formatted(getHandlerName(), objectId, config.handlerTimeout().toMillis()));
  }

  ObjectId getObjectId() {
    return objectId;
  }

  UUID getClusterId() {
    return clusterId;
  }

  long getEpoch() {
    return epoch;
  }

  AppliedWork getAppliedBeforeDeletion() {
    return appliedBeforeDeletion;
  }

  public ObjectState getState() {
    return state;
  }

  Position getPosition() {
    return state.getPosition();
  }

  ObjectDefinition getDefinition() {
    return definition;
  }

  ActorConfig getConfig() {
    return config;
  }

  TurnOutput getOutput() {
    return output;
  }

  ConnectionFences getFences() {
    return fences;
  }

  InstanceHolder getInstanceHolder() {
    return instanceHolder;
  }

  ConnectionTable getConnections() {
    return connections;
  }

  /** Returns the connection of {@code session} unless it is closed or was never accepted. */
  @Nullable HostedConnection findOpenConnection(Session session) {
    HostedConnection connection = lastConnection;
    if (connection == null || !connection.getSession().equals(session)) {
      connection = connections.find(session);
      lastConnection = connection;
    }
    return connection == null || !connection.isOpen() ? null : connection;
  }

  /** Returns an upper bound of the sequence of the last write that changed a key. */
  long getLastKeyWriteSequence() {
    return lastKeyWriteSequence;
  }

  void recordKeyWrite() {
    lastKeyWriteSequence = state.getPosition().sequence();
  }

  private Refusal createQuarantineRefusal() {
    String cause =
        isBlocked ? "its earlier handlers have not returned" : "it keeps crashing its hosts";
    var error = HostError.of(ErrorCode.QUARANTINED, objectId + " is quarantined: " + cause);
    return Refusal.of(error.withRetryAfterMillis(QUARANTINE_RETRY_MILLIS));
  }

  private void logFailure(String name, Throwable thrown) {
    output.recordHandlerFailure();
    if (Math.abs(output.getTimeMillis() - lastLogMillis) >= LOG_INTERVAL_MILLIS) {
      lastLogMillis = output.getTimeMillis();
      LOGGER.warn(
          "handler failed: object={}, handler={}",
          objectId,
          name,
          ApplicationException.copyOf(thrown));
    }
  }
}
