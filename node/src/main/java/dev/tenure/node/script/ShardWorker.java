package dev.tenure.node.script;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Principal;
import dev.tenure.core.object.script.ScriptCommit;
import dev.tenure.core.object.script.ScriptEvent;
import dev.tenure.core.object.script.ScriptHost.Instance;
import dev.tenure.core.object.script.ScriptHost.Listener;
import dev.tenure.core.object.script.ScriptHost.Loss;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.session.LargeMessage;
import dev.tenure.core.session.endpoint.BodyStream;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * Supervises one worker of a shard. It keeps a process running, passes messages between it and the
 * shard's objects in batches, and reports an object that has ended it.
 *
 * <p>Invariant: every instance and every call belongs to the current process. Thread: the shard,
 * except where a method says otherwise.
 */
final class ShardWorker implements WorkerSupervisor.Worker {
  private static final Logger LOG = LoggerFactory.getLogger(ShardWorker.class);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

  /** The states of idle instances are dropped above this part of a worker's memory. */
  private static final int STATE_MEMORY_DIVISOR = 3;

  /** A worker learns of its limit when that has changed by this part. */
  private static final int LIMIT_STEP_DIVISOR = 32;

  /** How long a replaced version's requests and timers may go on. */
  private static final Duration RETIREMENT_TIMEOUT = Duration.ofSeconds(10);

  /**
   * How long the entry's {@code waitUntil} work may delay the end of a worker, as on Cloudflare.
   */
  static final Duration ENTRY_WORK_TIMEOUT = Duration.ofSeconds(30);

  /** How long the streamed bodies of a replaced version's entry may go on. */
  private static final Duration ENTRY_STREAM_TIMEOUT = Duration.ofMinutes(5);

  private static final Loss REPLACED = new Loss("another version was deployed", false);

  private static final long INSTANCE_OVERHEAD_BYTES = 16 << 10;
  private static final long ENTRY_OVERHEAD_BYTES = 200;

  /** Takes a stub's request to its object, and reports the outcome on any thread. */
  interface Invoker {
    void invokeObject(
        ObjectId objectId, Invocation.Http request, Consumer<InvocationResult.Final> callback);
  }

  /** Learns of objects that harm their neighbours. */
  interface Observer {
    void quarantineObject(ObjectId objectId, String reason);

    /** Asks for another worker for {@code objectId}. */
    void isolateObject(ObjectId objectId, String reason);
  }

  /** The answer to a call: the worker's message, or one with only a {@code failure}. */
  record Answer(JsonNode message, Frame frame) {}

  private final WorkerConfig config;
  private final CodeFiles files;
  private final String name;
  private final Scheduler scheduler;
  private final EventRecorder events;
  private final Invoker invoker;
  private final Observer observer;
  private final FlushPacer flushPacer;
  private final CompletableFuture<Boolean> firstStart = new CompletableFuture<>();

  /** In the order of their last use. */
  private final Map<Long, WorkerInstance> instances = new LinkedHashMap<>(16, 0.75f, true);

  private final Map<Long, CompletableFuture<Answer>> calls = new HashMap<>();
  private final AtomicInteger unansweredCallCount = new AtomicInteger();
  private final AtomicInteger unansweredInvocationCount = new AtomicInteger();
  private final AtomicInteger unstartedEventCount = new AtomicInteger();
  private List<WorkerProcess.Output> batch = new ArrayList<>();
  private volatile @Nullable WorkerProcess process;
  private volatile int failedStartCount;
  private boolean isReady;
  private boolean isStopped;

  /** The worker of an older bundle does not answer {@code drain}. */
  private volatile boolean answersDrain;

  private long exitCount;
  private long lastId;
  private long stateBytes;
  private long limitBytes;

  ShardWorker(
      WorkerConfig config,
      CodeFiles files,
      String name,
      Scheduler scheduler,
      EventRecorder events,
      Invoker invoker,
      Observer observer) {
    this.config = config;
    this.files = files;
    this.name = name;
    this.scheduler = scheduler;
    this.events = events;
    this.invoker = invoker;
    this.observer = observer;
    flushPacer = new FlushPacer(scheduler, this::flush);
  }

  /** Completes when the application has loaded, or fails with the cause. Thread: any. */
  CompletableFuture<?> start() {
    scheduler.execute(this::startProcess);
    return firstStart;
  }

  /** Returns what the process has allocated since it loaded the application. Thread: any. */
  long readMemoryBytes() {
    WorkerProcess current = process;
    return current == null ? 0 : current.readGrowthBytes();
  }

  /**
   * Estimates the tasks that are ready in the process. A call that waits for a stub's answer is not
   * among them. Thread: any.
   */
  int getPendingTaskCount() {
    int callCount = Math.max(0, unansweredCallCount.get() - unansweredInvocationCount.get());
    return unstartedEventCount.get() + callCount;
  }

  boolean hasInstance(ObjectId objectId) {
    return findInstance(objectId).isPresent();
  }

  /** Has no timeout, so that an instance keeps its timers, I/O and listening sockets. */
  void endInstanceWhenIdle(ObjectId objectId, Loss loss) {
    findInstance(objectId).ifPresent(instance -> instance.endWhenIdle(loss));
  }

  private Optional<WorkerInstance> findInstance(ObjectId objectId) {
    return instances.values().stream().filter(each -> each.objectId.equals(objectId)).findAny();
  }

  /** Lowers the limit by {@code otherBytes}, which the node's other workers hold. Thread: any. */
  void updateMemoryLimit(long otherBytes) {
    long newBytes = Math.max(config.assuredMemoryBytes(), config.maxMemoryBytes() - otherBytes);
    scheduler.execute(
        () -> {
          if (isReady && Math.abs(newBytes - limitBytes) > limitBytes / LIMIT_STEP_DIVISOR) {
            limitBytes = newBytes;
            send("limit", "byteCount", newBytes, _ -> {});
          }
        });
  }

  /** Ends the instances of {@code objects} as soon as they are not busy. Thread: any. */
  void retireInstances(Predicate<ObjectId> objects) {
    scheduler.execute(
        () -> {
          for (WorkerInstance instance : List.copyOf(instances.values())) {
            if (objects.test(instance.objectId)) {
              instance.retire();
            }
          }
        });
  }

  /** Ends the process for good, once its instances and calls have ended. Thread: any. */
  CompletableFuture<?> stop() {
    var stopped = new CompletableFuture<Boolean>();
    scheduler.execute(() -> stopWhenIdle(stopped, ENTRY_STREAM_TIMEOUT));
    return stopped;
  }

  /**
   * Completes when the entry's requests and their {@code waitUntil} work have ended, or after
   * {@code timeout}. Thread: any.
   *
   * @param isFinal whether no further request arrives; otherwise later requests are not awaited
   */
  CompletableFuture<?> drainEntry(boolean isFinal, Duration timeout) {
    if (!answersDrain) {
      return CompletableFuture.completedFuture(true);
    }
    return call("drain", frame -> frame.getJson().writeBooleanProperty("isFinal", isFinal))
        .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .handle(
            (_, failure) -> {
              if (isFinal && failure != null) {
                LOG.warn("Dropping the entry's unfinished waitUntil work in {}", name);
              }
              return true;
            });
  }

  /** The first delay is also for an entry's work that it has not passed to {@code waitUntil}. */
  private void stopWhenIdle(CompletableFuture<Boolean> stopped, Duration streamTimeout) {
    scheduler.schedule(
        RETIREMENT_TIMEOUT.toNanos(),
        () -> {
          WorkerProcess current = process;
          boolean waitsForStreams =
              streamTimeout.isPositive()
                  && current != null
                  && current.getStreams().hasOpenStreams();
          if (!instances.isEmpty() || !calls.isEmpty() || waitsForStreams) {
            stopWhenIdle(stopped, streamTimeout.minus(RETIREMENT_TIMEOUT));
            return;
          }
          var _ =
              drainEntry(true, ENTRY_WORK_TIMEOUT)
                  .thenRun(() -> scheduler.execute(() -> stopProcess(stopped)));
        });
  }

  private void stopProcess(CompletableFuture<Boolean> stopped) {
    isStopped = true;
    answersDrain = false;
    WorkerProcess current = process;
    if (current != null) {
      current.kill("it is not needed any more");
    }
    stopped.complete(true);
  }

  /** Sends a message that has one answer. The result fails if the worker exits. Thread: any. */
  CompletableFuture<Answer> call(String type, Consumer<FrameWriter> properties) {
    var answer = new CompletableFuture<Answer>();
    unansweredCallCount.incrementAndGet();
    scheduler.execute(
        () -> {
          long id = ++lastId;
          calls.put(id, answer);
          // The caller may give up first.
          var _ =
              answer.whenComplete(
                  (_, failure) -> {
                    unansweredCallCount.decrementAndGet();
                    if (failure != null) {
                      scheduler.execute(() -> calls.remove(id));
                    }
                  });
          send(type, "id", id, properties);
        });
    return answer;
  }

  /** A read from no instance is a message that the workers of every release answer at once. */
  @Override
  public CompletableFuture<?> sendPing() {
    return call("read", frame -> frame.getJson().writeNumberProperty("g", 0));
  }

  @Override
  public Duration readCpuTime() {
    WorkerProcess current = process;
    return current == null ? Duration.ZERO : current.readCpuTime();
  }

  @Override
  public int getFailedStartCount() {
    return failedStartCount;
  }

  @Override
  public void killProcess(String reason) {
    scheduler.execute(
        () -> {
          WorkerProcess current = process;
          if (current != null && isReady) {
            current.kill(reason);
          }
        });
  }

  Instance activate(
      ObjectId objectId, StateSnapshot state, List<ScriptEvent.Socket> sockets, Listener listener) {
    long byteCount = estimateBytes(state.getStorageByteSize(), state.getEntryCount());
    var instance = new WorkerInstance(++lastId, objectId, listener, byteCount);
    if (byteCount > config.maxMemoryBytes() / 2) {
      String message =
          "its state needs %d bytes in a worker, which is over half of --worker-memory of %d bytes"
              .formatted(byteCount, config.maxMemoryBytes());
      scheduler.defer(() -> listener.handleLoss(new Loss(message, true)));
      return instance;
    }
    stateBytes += byteCount;
    instances.put(instance.generation, instance);
    dropIdleInstances();
    send(
        EventEncoder.encodeActivation(
            instance.generation, objectId, state, sockets, listener.getLimits()));
    return instance;
  }

  /** Thread: any. */
  boolean hasStreams() {
    return files.hasStreams();
  }

  /** Ends the streamed bodies that nobody reads. Thread: any. */
  void checkStreams() {
    WorkerProcess current = process;
    if (current != null) {
      current.getStreams().checkStalls(TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    }
  }

  private static long estimateBytes(long storageBytes, int entryCount) {
    return INSTANCE_OVERHEAD_BYTES + storageBytes + entryCount * ENTRY_OVERHEAD_BYTES;
  }

  private void dropIdleInstances() {
    long excessBytes = stateBytes - limitBytes / STATE_MEMORY_DIVISOR;
    var dropped = new ArrayList<WorkerInstance>();
    for (var oldest = instances.values().iterator(); excessBytes > 0 && oldest.hasNext(); ) {
      WorkerInstance instance = oldest.next();
      // The newest stays, or a state above the threshold would be loaded again after each use.
      if (oldest.hasNext() && instance.listener.isIdle()) {
        dropped.add(instance);
        excessBytes -= instance.byteCount;
      }
    }
    dropped.forEach(instance -> instance.end(new Loss("its worker needed the memory", false)));
  }

  private void startProcess() {
    if (isStopped) {
      return;
    }
    var started =
        new WorkerProcess(
            config,
            files,
            name,
            this::decodeFrame,
            exit -> scheduler.execute(() -> handleExit(exit)));
    // The reader needs the field for the answer to this message.
    process = started;
    started.send(
        List.of(
            frame -> {
              frame
                  .startMessage("start")
                  .writeNumberProperty("timeoutMillis", config.timeout().toMillis())
                  .writeNumberProperty("maxMemoryBytes", config.maxMemoryBytes())
                  .writePOJOProperty("settings", config.variables())
                  .writeEndObject();
              return true;
            }));
    limitBytes = config.maxMemoryBytes();
    scheduler.schedule(
        START_TIMEOUT.toNanos(),
        () -> {
          if (started.equals(process) && !isReady) {
            started.kill("it did not start within %d s".formatted(START_TIMEOUT.toSeconds()));
          }
        });
  }

  private void handleExit(WorkerProcess.Exit exit) {
    if (isStopped || firstStart.completeExceptionally(new IllegalStateException(exit.message()))) {
      return;
    }
    WorkerInstance guilty = instances.get(exit.guiltyGeneration());
    LOG.warn("Restarting {} of the application: {}", name, exit.message());
    if (guilty != null) {
      observer.quarantineObject(guilty.objectId, exit.message());
    }
    long delayNanos = isReady ? 0 : RESTART_DELAY.toNanos();
    int previousCount = failedStartCount;
    failedStartCount = isReady ? 0 : previousCount + 1;
    process = null;
    isReady = false;
    answersDrain = false;
    exitCount++;
    for (WorkerInstance instance : List.copyOf(instances.values())) {
      instance.end(new Loss(exit.message(), false));
    }
    batch = new ArrayList<>();
    calls
        .values()
        .forEach(call -> call.completeExceptionally(new IllegalStateException(exit.message())));
    calls.clear();
    scheduler.schedule(delayNanos, this::startProcess);
  }

  private void send(String type, String idName, long id, Consumer<FrameWriter> properties) {
    send(createOutput(type, idName, id, properties));
  }

  private static WorkerProcess.Output createOutput(
      String type, String idName, long id, Consumer<FrameWriter> properties) {
    return frame -> {
      frame.startMessage(type).writeNumberProperty(idName, id);
      properties.accept(frame);
      frame.getJson().writeEndObject();
      return true;
    };
  }

  private void send(WorkerProcess.Output output) {
    batch.add(output);
    flushPacer.requestFlush(false);
  }

  private void flush() {
    WorkerProcess current = process;
    if (current != null && isReady && !batch.isEmpty()) {
      current.send(batch);
      batch = new ArrayList<>();
    }
  }

  /** Thread: the process's reader. */
  private void decodeFrame(Frame frame) {
    var tasks = new ArrayList<Runnable>(frame.messages().size());
    for (JsonNode message : frame.messages()) {
      if (message.required("t").stringValue().equals("stream")) {
        frame.streams().handleMessage(message, frame);
      } else {
        tasks.add(decodeMessage(message, frame));
      }
    }
    if (!tasks.isEmpty()) {
      scheduler.execute(() -> tasks.forEach(Runnable::run));
    }
  }

  /** Returns what the shard does for {@code message}. Thread: the process's reader. */
  private Runnable decodeMessage(JsonNode message, Frame frame) {
    String type = message.required("t").stringValue();
    return switch (type) {
      case "ready" -> {
        Objects.requireNonNull(process).recordIdleBytes();
        answersDrain = message.path("answersDrain").booleanValue(false);
        yield this::handleReady;
      }
      case "commit" -> {
        List<ScriptCommit> commits =
            CommitDecoder.decode(
                message, frame, socketId -> createMessageSource(message, socketId));
        yield onInstance(
            message,
            instance -> {
              instance.handleCommits(commits);
              // A spare worker may get no more than its assured memory.
              if (message.path("hasLongTasks").booleanValue(false)
                  && instance.byteCount <= config.assuredMemoryBytes() / STATE_MEMORY_DIVISOR) {
                observer.isolateObject(instance.objectId, "its handlers are long");
              }
            });
      }
      case "abort" -> {
        var loss =
            new Loss(
                message.path("message").asString(""),
                !message.required("repeatsEvents").booleanValue());
        yield onInstance(
            message,
            instance -> {
              if (message.path("isGuilty").booleanValue(false)) {
                observer.quarantineObject(instance.objectId, loss.message());
              }
              instance.end(loss);
            });
      }
      case "invoke" -> {
        long id = message.required("id").longValue();
        ScriptRequest request = ScriptRequest.read(message.required("request"), frame);
        yield () -> invokeObject(id, message, request);
      }
      case "fetched", "authorized", "fragment", "drained" -> {
        long id = message.required("id").longValue();
        yield () -> {
          if (message.path("isUncaught").booleanValue(false)) {
            events.recordEvent("entry_failed");
          }
          CompletableFuture<Answer> call = calls.remove(id);
          boolean isAwaited = call != null && call.complete(new Answer(message, frame));
          if (!isAwaited && message.has("response")) {
            ScriptResponse.read(message, frame).discard();
          }
        };
      }
      default -> throw new IllegalArgumentException("unknown message type: " + type);
    };
  }

  /** The content ends with the instance that has made {@code commit}. */
  private LargeMessage.Source createMessageSource(JsonNode commit, long socketId) {
    long generation = commit.required("g").longValue();
    return (byteCount, callback) -> {
      if (!instances.containsKey(generation)) {
        scheduler.defer(() -> callback.accept(null));
        return;
      }
      Consumer<FrameWriter> request =
          frame ->
              frame
                  .getJson()
                  .writeNumberProperty("g", generation)
                  .writeNumberProperty("socket", socketId)
                  .writeNumberProperty("byteCount", byteCount);
      var _ =
          call("read", request)
              .whenComplete(
                  (answer, _) -> {
                    JsonNode body = answer == null ? null : answer.message().get("body");
                    byte[] fragment = body == null ? null : answer.frame().copyBytes(body);
                    scheduler.execute(() -> callback.accept(fragment));
                  });
    };
  }

  private Runnable onInstance(JsonNode message, Consumer<WorkerInstance> task) {
    long generation = message.required("g").longValue();
    return () -> {
      WorkerInstance instance = instances.get(generation);
      if (instance != null) {
        task.accept(instance);
      }
    };
  }

  private void handleReady() {
    isReady = true;
    failedStartCount = 0;
    firstStart.complete(true);
    flush();
  }

  private void invokeObject(long id, JsonNode target, ScriptRequest request) {
    long processNumber = exitCount;
    unansweredInvocationCount.incrementAndGet();
    Consumer<ScriptResponse> answer =
        response -> {
          unansweredInvocationCount.decrementAndGet();
          BodyStream requestBody = request.bodyStream();
          BodyStream responseBody = response.bodyStream();
          // After a complete response the worker does this, unless it sends the call again.
          if (requestBody != null && responseBody != null) {
            requestBody.abortAfterResponse(responseBody);
          }
          if (exitCount == processNumber) {
            send("invoked", "id", id, response::writeTo);
          } else {
            response.discard();
          }
        };
    ObjectId objectId;
    try {
      objectId = ScriptResponse.readObjectId(target);
      checkLimits(request);
    } catch (RuntimeException e) {
      var error = HostError.of(ErrorCode.BAD_REQUEST, String.valueOf(e.getMessage()));
      answer.accept(ScriptResponse.fromError(error));
      return;
    }
    // The caller's user is unknown, so a forwarded Idempotency-Key could select another's answer.
    invoker.invokeObject(
        objectId,
        request.createInvocation(Principal.ANONYMOUS, null, null),
        outcome -> scheduler.execute(() -> answer.accept(convertOutcome(outcome))));
  }

  private static void checkLimits(ScriptRequest request) {
    if (request.body().length > Limits.MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "the body has %d bytes; the limit is %d"
              .formatted(request.body().length, Limits.MAX_MESSAGE_BYTES));
    }
  }

  static ScriptResponse convertOutcome(InvocationResult.Final outcome) {
    return switch (outcome) {
      case InvocationResult.Answered answered -> ScriptResponse.fromAnswer(answered);
      case InvocationResult.Failed failed -> ScriptResponse.fromError(failed.error());
      case InvocationResult.Diverged _ ->
          throw new IllegalStateException("a stub's request has no last position");
    };
  }

  private final class WorkerInstance implements Instance {
    final long generation;
    final ObjectId objectId;
    final Listener listener;
    long byteCount;
    private boolean isBusy;
    private int ownUnstartedCount;
    private long lastStartedEventId;

    /** Not null if the instance ends as soon as it is not busy. */
    private @Nullable Loss pendingLoss;

    WorkerInstance(long generation, ObjectId objectId, Listener listener, long byteCount) {
      this.generation = generation;
      this.objectId = objectId;
      this.listener = listener;
      this.byteCount = byteCount;
    }

    @Override
    public void sendEvent(long eventId, ScriptEvent event) {
      if (event instanceof ScriptEvent.Http(var request)
          && request.bodyStream() != null
          && !hasStreams()) {
        // Such a bundle was deployed while the request waited, and would see an empty body.
        scheduler.defer(() -> end(new Loss("its bundle takes no streamed bodies", true)));
        return;
      }
      if (!instances.containsKey(generation)) {
        return;
      }
      countUnstarted(1);
      batch.add(
          createOutput(
              "event",
              "g",
              generation,
              frame -> {
                frame.getJson().writeNumberProperty("id", eventId);
                EventEncoder.writeEvent(frame, event);
              }));
      flushPacer.requestFlush(
          event instanceof ScriptEvent.Plain || event instanceof ScriptEvent.Send);
    }

    @Override
    public void reportReleased(long releaseSequence) {
      sendIfActive(
          "released", frame -> frame.getJson().writeNumberProperty("sequence", releaseSequence));
    }

    @Override
    public void updatePrincipal(long connectionId, Principal principal) {
      sendIfActive(
          "principal",
          frame ->
              EventEncoder.writePrincipal(
                  frame.getJson().writeNumberProperty("socket", connectionId), principal));
    }

    @Override
    public void reportStateSize(long storageBytes, int entryCount) {
      long newBytes = estimateBytes(storageBytes, entryCount);
      if (Math.abs(newBytes - byteCount) > INSTANCE_OVERHEAD_BYTES
          && instances.containsKey(generation)) {
        stateBytes += newBytes - byteCount;
        byteCount = newBytes;
        scheduler.defer(ShardWorker.this::dropIdleInstances);
      }
    }

    @Override
    public void discard() {
      sendIfActive("discard", _ -> {});
      if (instances.remove(generation) != null) {
        stateBytes -= byteCount;
        countUnstarted(-ownUnstartedCount);
      }
    }

    private void countUnstarted(int difference) {
      ownUnstartedCount += difference;
      unstartedEventCount.addAndGet(difference);
    }

    void handleCommits(List<ScriptCommit> commits) {
      // Events start in the order of their ids.
      if (commits.getFirst().eventId() > lastStartedEventId) {
        lastStartedEventId = commits.getFirst().eventId();
        countUnstarted(-1);
      }
      commits.forEach(listener::handleCommit);
      isBusy = commits.getLast().isBusy();
      if (pendingLoss != null && !isBusy) {
        end(pendingLoss);
      }
    }

    /** Events without a commit run again in the next instance, so it need not be idle. */
    void retire() {
      endWhenIdle(REPLACED);
      if (isBusy) {
        scheduler.schedule(RETIREMENT_TIMEOUT.toNanos(), () -> end(REPLACED));
      }
    }

    void endWhenIdle(Loss loss) {
      pendingLoss = loss;
      if (!isBusy) {
        end(loss);
      }
    }

    void end(Loss loss) {
      if (instances.containsKey(generation)) {
        discard();
        listener.handleLoss(loss);
      }
    }

    private void sendIfActive(String type, Consumer<FrameWriter> properties) {
      if (instances.containsKey(generation)) {
        send(type, "g", generation, properties);
      }
    }
  }
}
