package dev.tenure.core.object.actor;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.object.claim.OwnedObject;
import dev.tenure.core.object.model.CrashMarker;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.turn.AlarmWork;
import dev.tenure.core.object.turn.CallHandler;
import dev.tenure.core.object.turn.DeactivationTurn;
import dev.tenure.core.object.turn.Effect;
import dev.tenure.core.object.turn.Exchange;
import dev.tenure.core.object.turn.HandlerContext;
import dev.tenure.core.object.turn.HttpWork;
import dev.tenure.core.object.turn.MemoryWait;
import dev.tenure.core.object.turn.ObjectRuntime;
import dev.tenure.core.object.turn.ObjectTurn;
import dev.tenure.core.object.turn.Refusal;
import dev.tenure.core.object.turn.ScriptObject;
import dev.tenure.core.object.turn.TurnOutput;
import dev.tenure.core.object.turn.Work;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.Session;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs an object's mailbox in turns, and owns its state between them.
 *
 * <p>Invariant: while {@link #isBusy}, the shard does not touch the state. A turn's records are
 * appended all at once when it completes, so an abandoned turn leaves no trace but in its own copy
 * of the state, which is then replaced.
 *
 * <p>Thread: the shard.
 */
final class TurnSequencer implements ObjectTurn.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(TurnSequencer.class);

  /** After this many fast turns in a row, an object that has blocked runs on the shard again. */
  private static final int FAST_TURNS_TO_RETURN = 8;

  private static final long FAST_TURN_NANOS = Duration.ofMillis(2).toNanos();

  /** With this many handlers that have not returned, the object runs no further one. */
  private static final int MAX_ABANDONED_COUNT = 2;

  private static final long LOAD_CHECK_NANOS = Duration.ofSeconds(1).toNanos();

  private enum Phase {
    IDLE,
    /** A turn owns the state. */
    RUNNING,
    /** An item waits for memory, and the later items for it. */
    WAITING_FOR_MEMORY,
    HIBERNATING,
    /** The state of a hibernating object is being loaded. */
    LOADING
  }

  private final Actor actor;
  private final ActorHost host;
  private final Mailbox mailbox;
  private final ObjectDefinition definition;

  /** Null unless the object is a script. */
  private final @Nullable ScriptPipeline script;

  private Phase phase = Phase.IDLE;
  private @Nullable ObjectRuntime runtime;
  private @Nullable ObjectTurn turn;

  /** The state before {@link #turn}, which replaces that of an abandoned turn. */
  private @Nullable StateSnapshot turnStartSnapshot;

  private Cancellable loadCheck = Cancellable.NONE;
  private @Nullable CrashGuard crashGuard;
  private @Nullable List<Runnable> betweenTurns;
  private boolean isRequested;

  private boolean isAborted;
  private int detachedTurnsLeft;
  private int singleStepTurnsLeft;
  private int memoryWaitCount;
  private long lastTurnNanos;

  TurnSequencer(Actor actor, ActorHost host, ObjectDefinition definition, Mailbox mailbox) {
    this.actor = actor;
    this.host = host;
    this.mailbox = mailbox;
    this.definition = definition;
    this.script =
        definition.factory() instanceof ScriptObject.Factory(var hosts)
            ? new ScriptPipeline(
                actor,
                hosts.apply(host.getContext().shardIndex()),
                mailbox,
                host.getCounters(),
                this::requestTurn)
            : null;
  }

  void start() {
    lastTurnNanos = host.getScheduler().getMonotonicNanos();
    // A script cannot crash the node, and its host quarantines it.
    crashGuard =
        script != null
            ? null
            : CrashGuard.createIfSuspected(
                actor, host.getContext(), host.getApplication().getVersion(), this::requestTurn);
  }

  void requestTurn() {
    if (!isRequested
        && !isBusy()
        && (!mailbox.isEmpty() || (script != null && script.needsTurn()))) {
      isRequested = true;
      host.requestTurn(this);
    }
  }

  void startTurn(long timeMillis) {
    isRequested = false;
    if (actor.isStopping() || actor.getWakeUpTimer().isErasing() || actor.getGate().isFull()) {
      return;
    }
    if (phase == Phase.HIBERNATING) {
      loadState();
      return;
    }
    if (crashGuard != null && !crashGuard.admitTurn(mailbox)) {
      return;
    }
    long queuedBytes = mailbox.getByteCount();
    Work[] items =
        script == null
            ? mailbox.take(Work.MAX_COUNT_PER_TURN, TurnOutput.MAX_BYTES)
            : script.takeItems();
    if (script != null && items.length == 0) {
      return;
    }
    ObjectRuntime current = getOrCreateRuntime();
    if (script != null) {
      current.setQuarantineEnd(script.getQuarantineEndMillis());
    }
    current.setBlocked(hasTooManyAbandonedThreads());
    current.getMemory().setOverMemoryLimit(actor.getOwned().isMemoryExhausted());
    boolean isSlow = detachedTurnsLeft > 0;

    turnStartSnapshot = current.getState().snapshot();
    phase = Phase.RUNNING;
    long inputBytes =
        script == null
            ? queuedBytes - mailbox.getByteCount()
            : Stream.of(items).mapToLong(Mailbox::getHeapBytes).sum();
    turn = new ObjectTurn(this, actor, current, items, inputBytes, timeMillis, isSlow);
    if (singleStepTurnsLeft > 0) {
      singleStepTurnsLeft--;
      turn.limitToOneStep();
    }
    host.submitTurn(turn);
  }

  @Override
  public void handleLeftLoop() {
    host.handleTurnLeftLoop();
  }

  @Override
  public void handleCompleted(ObjectTurn completed) {
    turnStartSnapshot = null;
    if (isAborted) {
      cancelItems(completed);
      return;
    }
    if (completed.isSlow() && completed.getRunNanos() < FAST_TURN_NANOS) {
      detachedTurnsLeft--;
    } else if (completed.isSlow() || completed.isDetached()) {
      detachedTurnsLeft = FAST_TURNS_TO_RETURN;
    }
    lastTurnNanos = host.getScheduler().getMonotonicNanos();
    actor.getOwned().getMemory().addWriteOverdraft(completed.takeOverdraftBytes());
    TurnOutput output = completed.getOutput();
    long queuedBytes = mailbox.getByteCount();
    mailbox.putBack(completed.getItems(), completed.getStartedCount());
    // An effect may refer to the item that caused it.
    long inputBytes = completed.getInputBytes() - (mailbox.getByteCount() - queuedBytes);
    Work followUp = output.takeFollowUp();
    if (followUp != null && !shouldDeferAlarms(followUp)) {
      mailbox.addFirst(followUp);
    }
    host.getCounters().turnTotal++;
    host.getCounters().handlerFailureTotal += output.getHandlerFailureCount();
    for (int count = output.getDroppedContinuationCount(); count > 0; count--) {
      host.recordEvent("continuation_dropped");
    }
    if (output.hasScheduleChanged()) {
      actor.getWakeUpTimer().refresh(actor.getOwned().getState());
    }
    long arrivalNanos = actor.getMeter().recordTurn(completed, lastTurnNanos);
    if (mailbox.isEmpty()) {
      actor.getMeter().clearArrivals();
    }
    List<Effect> effects = output.takeEffects();
    TurnSampler sampler = host.getSampler();
    if (sampler != null) {
      sampler.sampleTurn(completed, arrivalNanos, lastTurnNanos, effects);
    }
    actor.getGate().submit(effects, inputBytes + output.getByteCount(), lastTurnNanos);
    Runnable releaseTask = completed.takeReleaseTask();
    if (releaseTask != null) {
      actor.getGate().runAfterLastBatch(releaseTask);
    }
    turn = null;
    phase = Phase.IDLE;
    MemoryWait wait = output.takeMemoryWait();
    if (wait != null) {
      waitForMemory(wait);
    }
    resume();
  }

  /**
   * Deferred alarms follow the queued work: the wake-up timer enqueues them again. A chain that has
   * crashed before ends with its turn, because only the end of its batch clears those crashes.
   */
  private boolean shouldDeferAlarms(Work followUp) {
    return followUp instanceof AlarmWork alarms
        && (alarms.isDeferrable()
            || (alarms.hasFired() && crashGuard != null && crashGuard.hasBatchCrashed()));
  }

  /** Releases what the items of an aborted turn hold. Their exchanges have already ended. */
  private static void cancelItems(ObjectTurn aborted) {
    Stream.of(aborted.getItems()).forEach(Work::cancel);
  }

  private void waitForMemory(MemoryWait wait) {
    boolean isInOrder = wait.isInOrder();
    phase = isInOrder ? Phase.WAITING_FOR_MEMORY : Phase.IDLE;
    host.recordEvent("handler_waited_for_memory");
    memoryWaitCount++;
    wait.start(
        host.getContext().memory(),
        actor.getOwned().getId(),
        work -> {
          memoryWaitCount--;
          phase = isInOrder ? Phase.IDLE : phase;
          if (isInOrder && !actor.isStopping()) {
            mailbox.addFirst(work);
            requestTurn();
          } else {
            actor.enqueue(work);
          }
        });
  }

  /**
   * The items run again on the state before the turn, and there the faulty call fails without
   * running.
   */
  @Override
  public void handleAbandoned(ObjectTurn abandoned, Refusal refusal, Work[] repetition) {
    if (isAborted) {
      cancelItems(abandoned);
      return;
    }
    LOGGER.error("abandoning a turn: {}", refusal.error().message());
    host.recordEvent("turn_abandoned");
    actor.getMeter().recordTurn(abandoned, host.getScheduler().getMonotonicNanos());
    mailbox.putBack(repetition, 0);
    if (script != null) {
      script.failInstance(refusal.error().message());
    } else if (actor.hasOpenResponses() || !actor.getGate().isEmpty()) {
      actor.submitOutput(new Effect.InstanceLoss());
    }
    singleStepTurnsLeft = abandoned.getSuspectStepCount();
    abandoned.dropRuntime();
    runtime = null;
    turn = null;
    detachedTurnsLeft = FAST_TURNS_TO_RETURN;
    actor
        .getOwned()
        .getResidency()
        .setState(new ObjectState(Objects.requireNonNull(turnStartSnapshot)));
    turnStartSnapshot = null;
    phase = Phase.IDLE;
    resume();
  }

  @Override
  public void addAbandonedThreads(int difference) {
    host.getCounters().addAbandonedThreads(actor.getOwned().getId(), difference);
  }

  private boolean hasTooManyAbandonedThreads() {
    return host.getCounters().getAbandonedThreadCount(actor.getOwned().getId())
        >= MAX_ABANDONED_COUNT;
  }

  /** Whether the mailbox or the running turn has an item that equals {@code work}. */
  boolean containsItem(Work work) {
    return mailbox.containsItem(work) || (turn != null && List.of(turn.getItems()).contains(work));
  }

  void runBetweenTurns(Runnable task) {
    if (phase != Phase.RUNNING) {
      task.run();
      return;
    }
    if (betweenTurns == null) {
      betweenTurns = new ArrayList<>();
    }
    betweenTurns.add(task);
  }

  /** Starts {@code task} once the crash guard allows it. The task reports its end. */
  boolean tryAdmitTask(UUID taskId, Consumer<Runnable> task, Runnable onPostponementEnded) {
    if (crashGuard == null) {
      task.accept(() -> {});
      return true;
    }
    return crashGuard.tryAdmitTask(taskId, task, onPostponementEnded);
  }

  void finishTask(UUID taskId) {
    if (crashGuard != null) {
      crashGuard.finishTask(taskId);
    }
  }

  /** Records that the current batch ended without a crash. The object has stopped. */
  void withdrawAttempt() {
    Work withdrawal = crashGuard == null ? null : crashGuard.createWithdrawal();
    if (withdrawal != null) {
      ObjectRuntime current = getOrCreateRuntime();
      TurnOutput output = current.startTurn(host.getScheduler().getWallMillis());
      current.execute(withdrawal);
      actor.getGate().submit(output.takeEffects(), output.getByteCount());
    }
  }

  void hibernate() {
    dropRuntime(true);
    phase = Phase.HIBERNATING;
  }

  void dropRuntime(boolean runsOnDeactivate) {
    if (script != null) {
      script.close();
    }
    ObjectRuntime dropped = runtime;
    runtime = null;
    if (dropped == null) {
      return;
    }
    if (turn != null) {
      turn.dropRuntime();
    } else if (runsOnDeactivate
        && host.isActive()
        && !hasTooManyAbandonedThreads()
        && dropped.prepareDeactivation(host.getScheduler().getWallMillis())) {
      host.getScheduler()
          .submitTurn(new DeactivationTurn(actor, dropped, this::addAbandonedThreads));
    } else {
      dropped.releaseState();
    }
  }

  /** A turn that is running has no effect any more, but its timeout still interrupts it. */
  void abort() {
    isAborted = true;
    betweenTurns = null;
    turnStartSnapshot = null;
    dropRuntime(false);
  }

  boolean isBusy() {
    return phase != Phase.IDLE && phase != Phase.HIBERNATING;
  }

  /** Whether an item waits for memory, and is therefore neither in the mailbox nor in a turn. */
  boolean hasMemoryWaits() {
    return memoryWaitCount > 0;
  }

  /** A running turn may be about to send an event with the earlier principal. */
  void updateScriptPrincipal(Session session) {
    ScriptPipeline pipeline = script;
    if (pipeline != null) {
      runBetweenTurns(() -> pipeline.updatePrincipal(session));
    }
  }

  /** Whether the object's code takes a streamed request body. */
  boolean hasStreams() {
    return script == null || script.hasStreams();
  }

  boolean hasBusyScript() {
    return script != null && script.isBusy();
  }

  ScriptPipeline getScript() {
    return Objects.requireNonNull(script);
  }

  boolean isHibernating() {
    return phase == Phase.HIBERNATING;
  }

  int getQueuedCount() {
    return mailbox.getItemCount() + (turn == null ? 0 : turn.getUnstartedCount());
  }

  String describeActivity() {
    if (turn != null) {
      return turn.describeProgress();
    } else if (!host.isActive()) {
      return "paused";
    } else if (phase == Phase.LOADING) {
      return "loading its state";
    } else if (phase == Phase.WAITING_FOR_MEMORY) {
      return "waiting for memory";
    } else if (!actor.getGate().isEmpty()) {
      return "waiting for a commit";
    } else if (!mailbox.isEmpty()) {
      return "waiting for a turn";
    }
    return phase == Phase.HIBERNATING ? "hibernating" : "idle";
  }

  long getNanosSinceLastTurn() {
    return host.getScheduler().getMonotonicNanos() - lastTurnNanos;
  }

  private ObjectRuntime getOrCreateRuntime() {
    if (runtime == null) {
      Application application = host.getApplication();
      runtime =
          new ObjectRuntime(
              actor,
              host.getContext().identity().clusterId(),
              definition,
              created -> new HandlerContext(created, application.getEnvironment()));
      runtime.setQuarantineEnd(
          CrashMarker.load(runtime.getState(), application.getVersion()).quarantineEndMillis());
    }
    return runtime;
  }

  private void loadState() {
    phase = Phase.LOADING;
    scheduleLoadCheck(0);
    actor
        .getOwned()
        .loadState(
            () -> {
              loadCheck.cancel();
              phase = Phase.IDLE;
              actor.handleStateLoaded();
              requestTurn();
            });
  }

  /** Requests are not left to their deadline, after which their outcome would be unknown. */
  private void scheduleLoadCheck(long waitedNanos) {
    loadCheck =
        host.getScheduler()
            .schedule(
                LOAD_CHECK_NANOS,
                () -> {
                  OwnedObject owned = actor.getOwned();
                  if (actor.isStopping()) {
                    return;
                  }
                  scheduleLoadCheck(waitedNanos + LOAD_CHECK_NANOS);
                  if (owned.getLog().isBucketFailing()
                      && (!owned.getResidency().hasImage()
                          || waitedNanos >= MemoryAccount.WAIT_TIMEOUT_NANOS)) {
                    refuseQueuedRequests();
                  }
                });
  }

  /** None of them has started, because an object with an open request does not hibernate. */
  private void refuseQueuedRequests() {
    HostError error =
        HostError.of(
                ErrorCode.UNAVAILABLE,
                "object %s cannot be loaded until the bucket works again"
                    .formatted(actor.getOwned().getId()))
            .withOutcome(Outcome.REFUSED);
    var refused = new ArrayList<Exchange>();
    for (Work work : mailbox.take(Integer.MAX_VALUE, Long.MAX_VALUE)) {
      switch (work) {
        case HttpWork request -> refused.add(request.exchange());
        case CallHandler call -> refused.add(call.exchange());
        default -> mailbox.add(work);
      }
    }
    refused.forEach(exchange -> exchange.finish(new InvocationResult.Failed(error, null)));
  }

  private void resume() {
    List<Runnable> tasks = betweenTurns;
    if (tasks != null) {
      betweenTurns = null;
      tasks.forEach(Runnable::run);
    }
    requestTurn();
  }
}
