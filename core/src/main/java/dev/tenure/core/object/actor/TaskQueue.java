package dev.tenure.core.object.actor;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Task;
import dev.tenure.api.TaskResult;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.model.OutboxEntry.OutsideTask;
import dev.tenure.core.object.turn.ActorHandle;
import dev.tenure.core.object.turn.Effect;
import dev.tenure.core.object.turn.TaskAttempt;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.port.TurnTracer;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs an object's committed tasks, and repeats those that fail.
 *
 * <p>Invariant: a task stays in the outbox until the transaction that takes its result, so it runs
 * at least once and its result applies once. Its run numbers rise, and all its runs are cancelled
 * when the object stops. See journal/decisions/task-runs.md. Thread: the shard.
 */
final class TaskQueue {
  static final int MAX_RUNNING_COUNT = 16;
  private static final int MAX_RUNNING_COUNT_OF_NODE = 512;

  /** An abandoned attempt keeps its thread, its memory and its slot of the node. */
  private static final int MAX_ABANDONED_COUNT = 16;

  /** A large result that was refused memory this often may hold what its own handler needs. */
  private static final int MAX_OVERLOAD_COUNT = 3;

  /** A task repeats at most once in many milliseconds, and an epoch is a time in milliseconds. */
  private static final long RUNS_PER_EPOCH = 1000;

  /** One run of a task. A repetition for memory has a new {@code number}, but is no new attempt. */
  private record Run(int attempt, long number, int minResultBytes) {
    static Run of(long epoch, int attempt) {
      return new Run(attempt, epoch * RUNS_PER_EPOCH + attempt, 0);
    }

    Run createRetry() {
      return new Run(attempt + 1, number + 1, 0);
    }
  }

  /** What the tasks of a shard share. No task starts unless {@code isActive}. */
  record Pool(
      TaskLimiter limiter,
      TaskMemory memory,
      BooleanSupplier isActive,
      @Nullable TurnTracer tracer) {
    Pool(NodeContext node, BooleanSupplier isActive) {
      this(
          new TaskLimiter(node.getShardShare(MAX_RUNNING_COUNT_OF_NODE)),
          new TaskMemory(node.memory()),
          isActive,
          node.events().getTracer());
    }
  }

  /** The callbacks that free an attempt's slots in the two limits. */
  private record Slots(Runnable onShardDone, Runnable onObjectDone) {
    void release() {
      onShardDone.run();
      onObjectDone.run();
    }
  }

  private final ActorHandle actor;
  private final ObjectDefinition definition;
  private final Pool pool;
  private final Consumer<OutsideTask> onRemoved;
  private final DeferredTasks deferred;
  private final TaskLimiter limiter = new TaskLimiter(MAX_RUNNING_COUNT);

  private final Map<Slots, TaskAttempt> runningAttempts = new LinkedHashMap<>();
  private final Set<Slots> abandonedSlots = new HashSet<>();

  /** The results that wait for their transaction, by task id. */
  private final Map<UUID, Reservation> resultReservations = new HashMap<>();

  TaskQueue(
      ActorHandle actor,
      ObjectDefinition definition,
      Pool pool,
      Consumer<Runnable> betweenTurns,
      Consumer<OutsideTask> onRemoved,
      IntConsumer onMissing) {
    this.actor = actor;
    this.definition = definition;
    this.pool = pool;
    this.onRemoved = onRemoved;
    this.deferred = new DeferredTasks(actor, betweenTurns, this::startAttempt, onMissing);
  }

  DeferredTasks getDeferred() {
    return deferred;
  }

  void add(OutsideTask entry) {
    actor.getScheduler().defer(() -> startAttempt(entry, 1));
  }

  void stop() {
    limiter.clear();
    runningAttempts.values().forEach(TaskAttempt::cancel);
    resultReservations.values().forEach(Reservation::release);
    resultReservations.clear();
  }

  private void startAttempt(OutsideTask entry, int attempt) {
    startRun(entry, Run.of(actor.getOwned().getEpoch(), attempt));
  }

  /** Waits for the object's limit first, so that one object cannot fill the shard's queue. */
  private void startRun(OutsideTask entry, Run run) {
    Consumer<Slots> reserveMemory =
        slots ->
            pool.memory()
                .reserveAttempt(
                    definition.type(),
                    entry.payload().length,
                    run.minResultBytes(),
                    grant -> submit(entry, run, grant, slots));
    Consumer<Runnable> enterPool =
        onDone ->
            pool.limiter()
                .submit(onShardDone -> reserveMemory.accept(new Slots(onShardDone, onDone)));
    limiter.submit(
        onObjectDone -> {
          if (!actor.tryAdmitTask(
              entry.taskId(),
              onEnded -> enterPool.accept(chainCallbacks(onEnded, onObjectDone)),
              () -> startRun(entry, run))) {
            deferred.detachTask(entry);
            onObjectDone.run();
          }
        });
  }

  private static Runnable chainCallbacks(Runnable first, Runnable second) {
    return () -> {
      first.run();
      second.run();
    };
  }

  private void submit(OutsideTask entry, Run run, TaskMemory.Grant grant, Slots slots) {
    Scheduler scheduler = actor.getScheduler();
    if (actor.isStopping()) {
      grant.reservation().release();
      slots.release();
    } else if (pool.isActive().getAsBoolean()) {
      ObjectId objectId = actor.getOwned().getId();
      var task =
          new Task(
              objectId, entry.taskId(), entry.name(), entry.payload(), run.attempt(), run.number());
      long startNanos = scheduler.getMonotonicNanos();
      var attempt =
          new TaskAttempt(
              actor,
              task,
              definition.taskRunner(),
              resultBytes -> pool.memory().tryKeep(grant, resultBytes),
              (result, resultBytes) -> {
                if (pool.tracer() != null) {
                  pool.tracer()
                      .sampleOperation(
                          "task", objectId, scheduler.getMonotonicNanos() - startNanos);
                }
                finishAttempt(entry, run, result, resultBytes, grant, slots);
              },
              result -> abandonAttempt(entry, run, result, slots));
      runningAttempts.put(slots, attempt);
      scheduler.submitTurn(attempt);
    } else {
      actor.scheduleRetry(1, () -> submit(entry, run, grant, slots));
    }
  }

  private void finishAttempt(
      OutsideTask entry,
      Run run,
      @Nullable TaskResult result,
      int resultBytes,
      TaskMemory.Grant grant,
      Slots slots) {
    runningAttempts.remove(slots);
    if (abandonedSlots.remove(slots)) {
      grant.reservation().release();
      slots.onShardDone().run();
      return;
    }
    if (resultBytes >= 0) {
      pool.memory().recordResult(definition.type(), resultBytes);
    }
    if (result == null
        || actor.isStopping()
        || resultReservations.putIfAbsent(entry.taskId(), grant.reservation()) != null) {
      grant.reservation().release();
    }
    if (result != null) {
      actor.finishTask(entry.taskId());
    }
    slots.release();
    if (result != null) {
      enqueueResult(entry, result, 1);
    } else if (resultBytes >= 0) {
      repeatForMemory(entry, run.attempt(), run.number(), resultBytes);
    } else if (!actor.isStopping()) {
      retryTask(entry, run);
    }
  }

  private void abandonAttempt(
      OutsideTask entry, Run run, @Nullable TaskResult result, Slots slots) {
    if (abandonedSlots.size() >= MAX_ABANDONED_COUNT) {
      return;
    }
    abandonedSlots.add(slots);
    if (result != null) {
      actor.finishTask(entry.taskId());
    }
    slots.onObjectDone().run();
    if (result == null) {
      retryTask(entry, run);
    } else {
      enqueueResult(entry, result, 1);
    }
  }

  private void retryTask(OutsideTask entry, Run run) {
    actor.recordEvent("task_retried");
    if (!deferred.tryDeferRetry(entry)) {
      actor.scheduleRetry(run.attempt(), () -> startRun(entry, run.createRetry()));
    }
  }

  private void enqueueResult(OutsideTask entry, TaskResult result, int offerCount) {
    deferred.detachTask(entry);
    Effect removal =
        _ -> {
          releaseResult(entry);
          onRemoved.accept(entry);
        };
    actor.enqueue(
        new TaskAttempt.ResultWork(
            entry.id(), result, removal, error -> handleRefusal(entry, result, offerCount, error)));
  }

  private void handleRefusal(
      OutsideTask entry, TaskResult result, int failureCount, HostError error) {
    if (error.hasCode(ErrorCode.OVERLOADED)
        && failureCount >= MAX_OVERLOAD_COUNT
        && result instanceof TaskResult.Succeeded(Task task, byte[] value)
        && value.length > MemoryBudget.MAX_SMALL_BYTES) {
      releaseResult(entry);
      repeatForMemory(entry, task.attempt(), task.run(), value.length);
    } else {
      actor.scheduleRetry(failureCount, () -> enqueueResult(entry, result, failureCount + 1));
    }
  }

  /** Runs a task again whose result was dropped, this time with the result's memory. */
  private void repeatForMemory(OutsideTask entry, int attempt, long runNumber, int resultBytes) {
    actor.recordEvent("task_result_dropped");
    deferred.detachTask(entry);
    actor.scheduleRetry(1, () -> startRun(entry, new Run(attempt, runNumber + 1, resultBytes)));
  }

  private void releaseResult(OutsideTask entry) {
    Reservation reservation = resultReservations.remove(entry.taskId());
    if (reservation != null) {
      reservation.release();
    }
  }
}
