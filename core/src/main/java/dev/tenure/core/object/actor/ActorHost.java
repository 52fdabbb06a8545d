package dev.tenure.core.object.actor;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.ClusterListener;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.model.Peer;
import dev.tenure.core.monitoring.ObjectLatency;
import dev.tenure.core.monitoring.SlowObjects;
import dev.tenure.core.monitoring.Stage;
import dev.tenure.core.monitoring.TypeStatistics;
import dev.tenure.core.object.claim.OwnedObject;
import dev.tenure.core.object.claim.ResidentFactory;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.model.TypeOptions;
import dev.tenure.core.object.turn.ObjectTurn;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.port.TurnTracer;
import dev.tenure.core.session.SessionContext;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.endpoint.ObjectCaller;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The application layer of a shard: it creates the actors, starts their turns, and opens their
 * output gates as the log advances.
 *
 * <p>Invariant (R3): no turn starts and no gate opens while the log is paused. Thread: the shard.
 */
public final class ActorHost implements ResidentFactory<Actor>, ClusterListener {

  private final NodeContext context;
  private final ActorConfig config;
  private final Application application;
  private final WakeUpIndex wakeUpIndex;
  private final ActorMonitor monitor;
  private final @Nullable TurnSampler sampler;
  private final SessionContext sessionContext;

  private final TaskQueue.Pool taskPool;
  private final TurnWindow turnWindow;
  private final ActorCounters counters = new ActorCounters();
  private final ArrayDeque<TurnSequencer> readyRunners = new ArrayDeque<>();
  private final ArrayDeque<OutputGate.Batch> commitQueue = new ArrayDeque<>();
  private final ArrayDeque<OutputGate.Batch> barrierQueue = new ArrayDeque<>();
  private final Runnable startTurnsTask = this::startTurns;
  private @Nullable ObjectCaller caller;
  private @Nullable ReplicatedLog log;
  private boolean isStartDeferred;
  private long feedCount;

  /**
   * The gauges and counters of all resident objects.
   *
   * @param gatedTurnCount turns whose output waits for a commit or a barrier
   * @param abandonedHandlerCount handlers that ignored their timeout and still hold a thread
   */
  public record Status(
      long mailboxBytes,
      int gatedTurnCount,
      int abandonedHandlerCount,
      long turnTotal,
      long writeTotal,
      long handlerFailureTotal,
      List<ObjectLatency.Summary> slowestObjects,
      @JsonIgnore Map<String, TypeStatistics> statisticsByType) {
    public Status add(Status other) {
      return new Status(
          mailboxBytes + other.mailboxBytes,
          gatedTurnCount + other.gatedTurnCount,
          abandonedHandlerCount + other.abandonedHandlerCount,
          turnTotal + other.turnTotal,
          writeTotal + other.writeTotal,
          handlerFailureTotal + other.handlerFailureTotal,
          SlowObjects.selectSlowest(
              Stream.concat(slowestObjects.stream(), other.slowestObjects.stream())),
          TypeStatistics.sumByType(List.of(statisticsByType, other.statisticsByType)));
    }
  }

  /** Registers with the cluster, so it is created before the cluster starts. */
  public ActorHost(
      NodeContext context,
      ActorConfig config,
      Application application,
      SessionContext sessionContext) {
    this.context = context;
    this.config = config;
    this.application = application;
    this.taskPool = new TaskQueue.Pool(context, this::isActive);
    this.turnWindow = new TurnWindow(context);
    this.sessionContext = sessionContext;
    this.monitor = new ActorMonitor(context, application.getSchemaVersions().keySet());
    TurnTracer tracer = context.events().getTracer();
    this.sampler = tracer == null ? null : new TurnSampler(tracer);
    this.wakeUpIndex = new WakeUpIndex(context, this, config.wakeUpScanInterval());
    context.cluster().addListener(this);
  }

  /** Starts to scan the wake-up index. It precedes the first activation. */
  public void start(ObjectCaller objectCaller) {
    caller = objectCaller;
    // One listing serves the whole node, because a wake-up is a call to any shard.
    if (context.shardIndex() == 0) {
      wakeUpIndex.start();
    }
  }

  /** Stops waking objects up. Resident objects are stopped by their release. */
  public void stop() {
    wakeUpIndex.stop();
  }

  public Status getStatus() {
    return new Status(
        counters.mailboxBytes,
        commitQueue.size() + barrierQueue.size(),
        counters.abandonedHandlerCount,
        counters.turnTotal,
        counters.writeTotal,
        counters.handlerFailureTotal,
        monitor.getSlowObjects().listSummaries(getScheduler().getMonotonicNanos()),
        monitor.copyStatistics());
  }

  @Override
  public Map<String, Integer> getSchemaVersions() {
    return application.getSchemaVersions();
  }

  @Override
  public TypeOptions getTypeOptions(String type) {
    return application.findDefinition(type).orElseThrow().options();
  }

  @Override
  public Actor createResident(OwnedObject object) {
    ObjectDefinition definition =
        application
            .findDefinition(object.getId().type())
            .orElseThrow(
                () -> new InvariantViolationException("no code for claimed " + object.getId()));
    var actor = new Actor(this, object, definition);
    actor.start();
    return actor;
  }

  @Override
  public void recordActivation(Actor resident, long nanos) {
    resident.getMeter().recordStage(Stage.ACTIVATION, nanos, getScheduler().getMonotonicNanos());
    if (sampler != null) {
      sampler.tracer().sampleOperation("activation", resident.getOwned().getId(), nanos);
    }
  }

  @Override
  public void setDeletionHandler(DeletionHandler handler) {
    wakeUpIndex.setDeletionHandler(handler);
  }

  @Override
  public void writeWakeUp(ObjectId objectId, long timeMillis, Runnable onDone) {
    wakeUpIndex.addEntry(objectId, timeMillis, onDone);
  }

  @Override
  public void handleIncarnationStarted(ReplicatedLog newLog) {
    discardGatedOutput();
    log = newLog;
  }

  @Override
  public void handleIncarnationEnded() {
    log = null;
    discardGatedOutput();
  }

  /**
   * Objects are aborted in slices, so a turn may still complete after its incarnation has ended.
   */
  private void discardGatedOutput() {
    // An object that is released while its output waits is aborted by nobody else.
    Stream.concat(commitQueue.stream(), barrierQueue.stream())
        .map(OutputGate.Batch::getActor)
        .filter(Actor::isStopping)
        .distinct()
        .toList()
        .forEach(Actor::abort);
    commitQueue.clear();
    barrierQueue.clear();
    readyRunners.clear();
  }

  @Override
  public void handleLogProgress() {
    ReplicatedLog current = log;
    if (current == null || current.isPaused()) {
      return;
    }
    long nowNanos = getScheduler().getMonotonicNanos();
    openGates(commitQueue, current.getCommittedEnd() - 1, nowNanos);
    openGates(barrierQueue, current.getCompletedBarrier(), nowNanos);
    deferStart();
  }

  /** Starts a turn of {@code runner} once this iteration of the shard has filled its mailbox. */
  void requestTurn(TurnSequencer runner) {
    readyRunners.add(runner);
    deferStart();
  }

  /** Counts output at a gate with a {@code sign} of 1, and releases it with -1. */
  void countGatedOutput(long byteCount, int sign) {
    boolean wasFull = turnWindow.isFull();
    turnWindow.countTurn(byteCount, sign);
    if (wasFull) {
      deferStart();
    }
  }

  void submitTurn(ObjectTurn turn) {
    turnWindow.countTurn(TurnWindow.TURN_BYTES, 1);
    context.scheduler().submitTurn(turn);
  }

  /** A turn that has waited for the window starts at once, so it joins the loop's current batch. */
  void handleTurnLeftLoop() {
    boolean wasFull = turnWindow.isFull();
    turnWindow.countTurn(TurnWindow.TURN_BYTES, -1);
    if (wasFull) {
      startTurns();
    }
  }

  /** Offsets and barrier ids only rise, so each queue is in the order in which it opens. */
  void addToGateQueue(OutputGate.Batch batch) {
    (batch.waitsForBarrier() ? barrierQueue : commitQueue).add(batch);
  }

  void callObject(
      ObjectId target,
      Invocation.Call call,
      Consumer<InvocationResult.Answered> onAnswer,
      Consumer<InvocationResult.Failed> onFailure) {
    Objects.requireNonNull(caller, "the host has not started")
        .callObject(
            target,
            call,
            outcome -> {
              switch (outcome) {
                case InvocationResult.Answered answered -> onAnswer.accept(answered);
                case InvocationResult.Failed failed -> onFailure.accept(failed);
                case InvocationResult.Diverged _ ->
                    throw new InvariantViolationException("a call has no position: " + target);
              }
            });
  }

  /** Whether this node has a lease under which it may act. */
  boolean isActive() {
    return log != null && !log.isPaused();
  }

  NodeContext getContext() {
    return context;
  }

  Scheduler getScheduler() {
    return context.scheduler();
  }

  void recordEvent(String eventName) {
    context.events().recordEvent(eventName);
  }

  ActorConfig getConfig() {
    return config;
  }

  Application getApplication() {
    return application;
  }

  SessionContext getSessionContext() {
    return sessionContext;
  }

  /** Returns an id that no other object of this process has. */
  long createFeedId() {
    return ++feedCount * Peer.MAX_SHARD_COUNT + context.shardIndex();
  }

  ActorMonitor getMonitor() {
    return monitor;
  }

  @Nullable TurnSampler getSampler() {
    return sampler;
  }

  ActorCounters getCounters() {
    return counters;
  }

  TaskQueue.Pool getTaskPool() {
    return taskPool;
  }

  private static void openGates(
      ArrayDeque<OutputGate.Batch> queue, long reachedThreshold, long nowNanos) {
    while (!queue.isEmpty() && queue.element().getThreshold() <= reachedThreshold) {
      queue.remove().open(nowNanos);
    }
  }

  private void deferStart() {
    if (!isStartDeferred && !readyRunners.isEmpty() && !turnWindow.isFull()) {
      isStartDeferred = true;
      context.scheduler().defer(startTurnsTask);
    }
  }

  private void startTurns() {
    isStartDeferred = false;
    if (log != null && !log.isPaused() && log.hasCapacity()) {
      long timeMillis = context.scheduler().getWallMillis();
      while (!readyRunners.isEmpty() && !turnWindow.isFull()) {
        readyRunners.remove().startTurn(timeMillis);
      }
    }
  }
}
