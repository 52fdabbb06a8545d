package dev.tenure.core.object.actor;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.monitoring.ObjectStatus;
import dev.tenure.core.object.claim.OwnedObject;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.object.model.TypeOptions;
import dev.tenure.core.object.script.ScriptEvent;
import dev.tenure.core.object.turn.ActivationWork;
import dev.tenure.core.object.turn.ActorHandle;
import dev.tenure.core.object.turn.AlarmWork;
import dev.tenure.core.object.turn.CallHandler;
import dev.tenure.core.object.turn.CommittedConnections;
import dev.tenure.core.object.turn.DeletionWork;
import dev.tenure.core.object.turn.Effect;
import dev.tenure.core.object.turn.EpochWork;
import dev.tenure.core.object.turn.Exchange;
import dev.tenure.core.object.turn.HostWork;
import dev.tenure.core.object.turn.HttpWork;
import dev.tenure.core.object.turn.OpenResponses;
import dev.tenure.core.object.turn.PinnedSnapshots;
import dev.tenure.core.object.turn.WakeUpWork;
import dev.tenure.core.object.turn.Work;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.session.Session;
import dev.tenure.core.session.SessionTable;
import dev.tenure.core.session.admission.AdmissionController;
import dev.tenure.core.session.admission.AdmissionWindow;
import dev.tenure.core.session.endpoint.BodyCollector;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.endpoint.ObjectEndpoint;
import dev.tenure.core.session.endpoint.Relay;
import dev.tenure.core.session.endpoint.SessionAttachment;
import dev.tenure.core.session.endpoint.SessionInput;
import dev.tenure.core.session.endpoint.SessionOutput;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.MalformedDataException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One resident object: it admits requests and sockets into the mailbox, and stops in order.
 *
 * <p>Invariant: once it stops, every invocation gets an outcome and every session is detached,
 * after the output that was already at the gate. Thread: the shard.
 */
public final class Actor implements ResidentObject, ObjectEndpoint, ActorHandle {
  /** A refusal is an error to an HTTP client, so this many requests are always admitted. */
  private static final int MIN_REQUEST_WINDOW = 64;

  private static final int MAX_OPERATION_COUNT = 1024;
  private static final int MAX_HISTORY_READ_COUNT = 2;
  private static final long OUTAGE_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ActorHost host;
  private final OwnedObject owned;
  private final TypeOptions typeOptions;
  private final CommittedConnections connections;
  private final TurnMeter meter;
  private final Mailbox mailbox;
  private final TurnSequencer runner;
  private final OutputGate gate;
  private final SessionTable sessions;
  private final Outbox outbox;
  private final WakeUpTimer wakeUpTimer;
  private final Set<Exchange> exchanges = new LinkedHashSet<>();
  private @Nullable TaskLimiter historyLimiter;
  private @Nullable PinnedSnapshots pinnedSnapshots;
  private @Nullable OpenResponses openResponses;
  private @Nullable AdmissionWindow requestWindow;
  private long timedRequestCount;
  private @Nullable StopReason stopReason;
  private int operationCount;
  private int uploadCount;
  private long requestCount;

  Actor(ActorHost host, OwnedObject owned, ObjectDefinition definition) {
    this.host = host;
    this.owned = owned;
    this.typeOptions = definition.options();
    this.connections = new CommittedConnections(getMemory());
    this.meter = new TurnMeter(host.getMonitor(), getScheduler(), owned.getId());
    this.mailbox = new Mailbox(getConfig(), host.getCounters(), getMemory());
    this.gate = new OutputGate(this, host);
    var dispatcher = new SocketDispatcher(this);
    this.sessions =
        new SessionTable(
            host.getSessionContext(), owned.getId(), host.createFeedId(), dispatcher, dispatcher);
    this.wakeUpTimer = new WakeUpTimer(this);
    this.outbox =
        new Outbox(
            this,
            meter.getStatistics(),
            wakeUpTimer,
            definition,
            host.getTaskPool(),
            task -> getRunner().runBetweenTurns(task));
    this.runner = new TurnSequencer(this, host, definition, mailbox);
  }

  void start() {
    runner.start();
    if (EpochWork.isNeeded(owned)) {
      enqueue(new EpochWork());
    }
    outbox.load(owned.getState());
    wakeUpTimer.refresh(owned.getState());
    wakeUpTimer.startConnectionScans();
  }

  @Override
  public SessionInput attachSession(
      SessionAttachment attachment, SessionOutput output, Relay relay) {
    return sessions.attach(attachment, output, relay);
  }

  @Override
  public void invoke(Invocation invocation, Consumer<InvocationResult> callback) {
    if (isStopping()) {
      callback.accept(new InvocationResult.NotRun());
      return;
    }
    long arrivalNanos = host.getSampler() == null ? 0 : host.getScheduler().getMonotonicNanos();
    var exchange = new Exchange(exchanges, callback, arrivalNanos);
    switch (invocation) {
      case Invocation.Http http -> {
        if (tryAdmitRequest(exchange)) {
          prepareBody(exchange, http);
        } else {
          host.recordEvent("request_window_exceeded");
          exchange.finish(new InvocationResult.Failed(createOverloadError(), null));
        }
      }
      case Invocation.Call call -> {
        try {
          admitCall(CallHandler.decode(exchange, call, owned), exchange);
        } catch (MalformedDataException | IllegalArgumentException e) {
          var error = HostError.of(ErrorCode.PROTOCOL_ERROR, "invalid call: " + e.getMessage());
          exchange.finish(new InvocationResult.Failed(error, null));
        }
      }
    }
  }

  @Override
  public void captureSnapshot(Consumer<StateSnapshot> callback) {
    runner.runBetweenTurns(() -> callback.accept(owned.getState().snapshot()));
  }

  @Override
  public void stop(StopReason reason, Runnable onStopped) {
    stopWork(reason);
    runner.runBetweenTurns(
        () -> {
          mailbox.cancelAll();
          runner.withdrawAttempt();
          saveConnectionsIfRequested();
          runner.dropRuntime(reason == StopReason.RELEASED);
          gate.runWhenEmpty(this::endClients);
          onStopped.run();
        });
  }

  @Override
  public void abort() {
    stopWork(stopReason == null ? StopReason.RELEASED : stopReason);
    runner.abort();
    gate.discard();
    mailbox.cancelAll();
    endClients();
  }

  @Override
  public boolean tryHibernate() {
    if (isStopping() || hasPendingWork()) {
      return false;
    }
    runner.hibernate();
    outbox.startHibernation();
    dropPinnedSnapshots();
    return true;
  }

  @Override
  public long getIdleNanos() {
    return outbox.isDelivering() ? 0 : getStateIdleNanos();
  }

  @Override
  public boolean hasUndeliveredMessages() {
    return outbox.getMessageCount() > 0;
  }

  @Override
  public long getStateIdleNanos() {
    return hasPendingWork() ? 0 : runner.getNanosSinceLastTurn();
  }

  @Override
  public int getConnectionCount() {
    return sessions.getCount();
  }

  @Override
  public TypeOptions getTypeOptions() {
    return typeOptions;
  }

  @Override
  public long getRetainedBytes() {
    return outbox.getByteCount()
        + sessions.getSubscriptions().getRetainedBytes()
        + (pinnedSnapshots == null ? 0 : pinnedSnapshots.getRetainedBytes());
  }

  @Override
  public long getRequestCount() {
    return requestCount;
  }

  @Override
  public long getNextWakeUpMillis() {
    return wakeUpTimer.getNextWakeUpMillis();
  }

  @Override
  public void deliverSalvage(List<WriteRecord> records, Runnable onDone) {
    SalvageCheck.start(this, records, onDone);
  }

  @Override
  public void requestPurge(PurgeRequest request, Consumer<Optional<HostError>> callback) {
    wakeUpTimer.getPurge().requestPurge(request, callback);
  }

  @Override
  public void reportPendingRestore(Consumer<Boolean> callback) {
    if (wakeUpTimer.hasRestoreNotice()) {
      enqueue(new ActivationWork(callback));
    } else {
      callback.accept(true);
    }
  }

  @Override
  public void requestDeletion(Consumer<HostError> onRefused) {
    enqueue(new DeletionWork(onRefused));
  }

  /** Reads nothing that a running turn owns. */
  public ObjectStatus getStatus() {
    return new ObjectStatus(
        runner.describeActivity(),
        owned.getLastPosition().toString(),
        sessions.getCount(),
        requestCount,
        runner.getQueuedCount(),
        gate.getBatchCount(),
        outbox.getMessageCount(),
        outbox.getTaskCount(),
        meter.createSummary());
  }

  /** Queues a client's work, or returns false if the mailbox is full. */
  boolean offer(Work work) {
    requestCount++;
    if (!mailbox.hasCapacity(work)) {
      host.recordEvent("mailbox_full");
      return false;
    }
    enqueue(work);
    return true;
  }

  @Override
  public void enqueue(Work work) {
    if (isStopping()) {
      work.cancel();
    } else if (!(work instanceof AlarmWork && runner.containsItem(work))) {
      meter.recordArrival(work, runner.isBusy());
      mailbox.add(work);
      runner.requestTurn();
    }
  }

  @Override
  public void enqueueFirst(List<Work> items) {
    items.reversed().forEach(mailbox::addFirst);
  }

  @Override
  public boolean tryAdmitTask(
      UUID taskId, Consumer<Runnable> attempt, Runnable onPostponementEnded) {
    return runner.tryAdmitTask(taskId, attempt, onPostponementEnded);
  }

  @Override
  public void finishTask(UUID taskId) {
    runner.finishTask(taskId);
  }

  @Override
  public void dispatchScriptEvent(Work work, ScriptEvent event) {
    runner.getScript().dispatchExclusively(work, event);
  }

  @Override
  public void updateScriptPrincipal(Session session) {
    runner.updateScriptPrincipal(session);
  }

  @Override
  public void scheduleConnectionScan() {
    wakeUpTimer.scheduleConnectionScan();
  }

  @Override
  public boolean startOperation() {
    return ++operationCount <= MAX_OPERATION_COUNT;
  }

  @Override
  public void finishOperation(Work continuation) {
    operationCount--;
    enqueue(continuation);
  }

  HostError createOverloadError() {
    return HostError.of(ErrorCode.OVERLOADED, "too much work waits for " + owned.getId());
  }

  @Override
  public boolean isStopping() {
    return stopReason != null;
  }

  @Override
  public void submitOutput(Effect effect) {
    gate.submit(List.of(effect), 0);
  }

  @Override
  public void appendRecord(WriteRecord record) {
    gate.requireCommit(owned.append(record));
  }

  @Override
  public void startOutboxEntries(WriteRecord record) {
    outbox.handleCommitted(record);
  }

  @Override
  public void callObject(
      ObjectId target,
      Invocation.Call call,
      Consumer<InvocationResult.Answered> onAnswer,
      Consumer<InvocationResult.Failed> onFailure) {
    host.callObject(target, call, onAnswer, onFailure);
  }

  @Override
  public long getFirstEpoch() {
    return host.getContext().identity().firstEpoch();
  }

  @Override
  public void recordEvent(String eventName) {
    host.recordEvent(eventName);
  }

  @Override
  public Scheduler getScheduler() {
    return host.getScheduler();
  }

  @Override
  public MemoryAccount getMemory() {
    return host.getContext().memory();
  }

  @Override
  public ActorConfig getConfig() {
    return host.getConfig();
  }

  @Override
  public CommittedConnections getConnections() {
    return connections;
  }

  @Override
  public OwnedObject getOwned() {
    return owned;
  }

  /** Ends a hibernation, before the next turn. */
  void handleStateLoaded() {
    outbox.endHibernation();
  }

  TurnSequencer getRunner() {
    return runner;
  }

  TurnMeter getMeter() {
    return meter;
  }

  OutputGate getGate() {
    return gate;
  }

  @Override
  public SessionTable getSessions() {
    return sessions;
  }

  WakeUpTimer getWakeUpTimer() {
    return wakeUpTimer;
  }

  @Override
  public TaskLimiter getHistoryLimiter() {
    if (historyLimiter == null) {
      historyLimiter = new TaskLimiter(MAX_HISTORY_READ_COUNT);
    }
    return historyLimiter;
  }

  @Override
  public OpenResponses getOpenResponses() {
    if (openResponses == null) {
      openResponses = new OpenResponses(getScheduler());
    }
    return openResponses;
  }

  @Override
  public boolean hasOpenStreams() {
    return uploadCount > 0 || hasOpenResponses();
  }

  @Override
  public boolean hasOpenResponses() {
    return openResponses != null && !openResponses.isEmpty();
  }

  @Override
  public PinnedSnapshots getPinnedSnapshots() {
    if (pinnedSnapshots == null) {
      pinnedSnapshots = new PinnedSnapshots(getScheduler(), getMemory().getBudget(), owned);
    }
    return pinnedSnapshots;
  }

  /**
   * Answers a client whose {@code position} is not in the history (R15). A stale owner does not
   * know newer positions, so {@code answer} passes the gate. The client then forgets its position,
   * so a loss that nothing explains is recorded first.
   */
  void handleDivergence(Position position, Position survivingPosition, Effect answer) {
    host.recordEvent("client_diverged");
    if (!owned.getLineage().isUndeclaredLoss(position, survivingPosition)) {
      submitOutput(answer);
      return;
    }
    enqueue(new EpochWork());
    owned.reportLoss(
        position,
        survivingPosition,
        () -> {
          if (!isStopping()) {
            submitOutput(answer);
          }
        });
  }

  /** A script that an earlier release has built gets a streamed body whole. */
  private void prepareBody(Exchange exchange, Invocation.Http http) {
    if (http.bodyStream() != null) {
      uploadCount++;
      http.bodyStream().whenFinished(() -> getScheduler().execute(() -> uploadCount--));
    }
    if (http.bodyStream() == null || runner.hasStreams()) {
      checkLastPosition(new HttpWork(exchange, http, false));
      return;
    }
    BodyCollector.collectBody(
        http.bodyStream(),
        getScheduler(),
        getMemory().getBudget(),
        "a bundle from an earlier release",
        content ->
            checkLastPosition(new HttpWork(exchange, http.withCollectedBody(content), false)),
        error -> exchange.finish(new InvocationResult.Failed(error, null)));
  }

  private void checkLastPosition(HttpWork work) {
    Position lastPosition = work.http().lastPosition();
    Exchange exchange = work.exchange();
    if (lastPosition == null || lastPosition.sequence() == 0) {
      admit(work, exchange);
      return;
    }
    var checked = new Pending<HistoryResult<Position>>();
    checked.await(
        result -> {
          switch (result) {
            case HistoryResult.Success<Position>(Position surviving) -> {
              if (isStopping() || surviving.equals(lastPosition)) {
                admit(work, exchange);
              } else {
                handleDivergence(
                    lastPosition,
                    surviving,
                    _ -> exchange.finish(new InvocationResult.Diverged(surviving)));
              }
            }
            case HistoryResult.Failure<Position> _ when isStopping() -> admit(work, exchange);
            // A stale owner may miss a blob that its successor has deleted.
            case HistoryResult.Failure<Position> failure ->
                submitOutput(
                    _ -> exchange.finish(new InvocationResult.Failed(failure.toError(), null)));
          }
        });
    if (owned.getHistoryReader().needsBucketToCheck(lastPosition)) {
      failInOutage(checked);
    }
    if (!checked.isComplete()) {
      owned.getHistoryReader().findSurvivingPosition(lastPosition, checked::complete);
    }
  }

  /** A request is not left to its deadline, after which its outcome would be unknown. */
  private void failInOutage(Pending<HistoryResult<Position>> checked) {
    if (checked.isComplete() || isStopping()) {
      return;
    }
    if (owned.getLog().isBucketFailing()
        && host.getContext().objectBucket().getAvailability().reads.hasOutage()) {
      String message =
          "the last position of this request is older than the epoch table of %s, and cannot be checked until the bucket works again"
              .formatted(owned.getId());
      checked.complete(new HistoryResult.Failure<>(HistoryResult.Cause.UNREADABLE, message));
    } else {
      getScheduler().schedule(OUTAGE_CHECK_NANOS, () -> failInOutage(checked));
    }
  }

  /** Times markers instead of requests, so a response that the application defers is no delay. */
  private boolean tryAdmitRequest(Exchange exchange) {
    AdmissionController admission = host.getSessionContext().admission();
    if (requestWindow == null && exchanges.size() > MIN_REQUEST_WINDOW) {
      requestWindow = admission.createWindow(owned.getId(), MIN_REQUEST_WINDOW);
    }
    AdmissionWindow window = requestWindow;
    if (window == null) {
      return true;
    }
    if (exchanges.size() > MIN_REQUEST_WINDOW) {
      exchange.setStartDeadline(admission.computeStartDeadlineMillis());
    }
    long number = ++timedRequestCount;
    if (window.addRequest(number, exchanges.size(), false)
        && !offer(new HostWork.Marker(_ -> window.handleAnswered(number)))) {
      window.discardSamples();
    }
    return window.getSize() == AdmissionWindow.MAX_SIZE
        || exchanges.size() <= Math.max(MIN_REQUEST_WINDOW, window.getSize());
  }

  /** A wake-up for the outbox alone must not take back the memory that its target waits for. */
  private void admitCall(Work call, Exchange exchange) {
    if (call instanceof WakeUpWork wakeUp
        && runner.isHibernating()
        && getNextWakeUpMillis() > getScheduler().getWallMillis()) {
      submitOutput(wakeUp.createCompletion(owned.getLastPosition()));
    } else {
      admit(call, exchange);
    }
  }

  private void admit(Work work, Exchange exchange) {
    if (!offer(work)) {
      exchange.finish(new InvocationResult.Failed(createOverloadError(), null));
    }
  }

  private boolean hasPendingWork() {
    return runner.isBusy()
        || runner.hasMemoryWaits()
        || runner.hasBusyScript()
        || !mailbox.isEmpty()
        || !gate.isEmpty()
        || !exchanges.isEmpty()
        || hasOpenResponses()
        || operationCount > 0
        || outbox.getTaskCount() > 0
        || wakeUpTimer.isPurging()
        || wakeUpTimer.isConnectionScanScheduled()
        || sessions.getSubscriptions().hasTransfers();
  }

  private void stopWork(StopReason reason) {
    stopReason = reason;
    wakeUpTimer.stop();
    outbox.stop();
    if (historyLimiter != null) {
      historyLimiter.clear();
    }
  }

  private void dropPinnedSnapshots() {
    if (pinnedSnapshots != null) {
      pinnedSnapshots.clear();
    }
  }

  private void endClients() {
    connections.clear();
    if (openResponses != null) {
      openResponses.failAll(owned.getId() + " has stopped on its node");
    }
    dropPinnedSnapshots();
    List.copyOf(exchanges)
        .forEach(exchange -> exchange.interrupt(stopReason == StopReason.DELETED));
    sessions.endAll(stopReason == StopReason.DELETED);
  }
}
