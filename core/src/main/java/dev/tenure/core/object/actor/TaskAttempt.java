package dev.tenure.core.object.actor;

import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Task;
import dev.tenure.api.TaskResult;
import dev.tenure.api.TaskRunner;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Turn;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.wire.ErrorCode;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to run a committed task, off the loop and off the object's turns.
 *
 * <p>Invariant: the task stays in the outbox until the transaction that takes its result, so it
 * runs at least once and its result applies once. Thread: {@link #run} on its own, the rest on the
 * loop.
 */
final class TaskAttempt implements Turn {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskAttempt.class);
  private static final int MAX_ATTEMPT_COUNT = 10;

  /** A large result that was refused memory this often may hold what its own handler needs. */
  private static final int MAX_OVERLOAD_COUNT = 3;

  private final Actor actor;
  private final OutboxEntry.OutsideTask entry;
  private final Task task;
  private final @Nullable TaskRunner taskRunner;
  private final TaskMemory.Grant grant;
  private final Runnable onDone;
  private @Nullable TaskResult result;

  /** The size of the value that the runner has returned, or -1. */
  private int resultBytes = -1;

  private Cancellable timeout = Cancellable.NONE;

  private TaskAttempt(
      Actor actor,
      OutboxEntry.OutsideTask entry,
      int attempt,
      TaskMemory.Grant grant,
      Runnable onDone) {
    this.grant = grant;
    this.actor = actor;
    this.entry = entry;
    this.task =
        new Task(
            actor.getOwned().getId(),
            entry.taskId(),
            entry.name(),
            entry.payload().clone(),
            attempt);
    this.taskRunner = actor.getDefinition().taskRunner();
    this.onDone = onDone;
  }

  static void start(Actor actor, OutboxEntry.OutsideTask entry, int attempt) {
    start(actor, entry, attempt, 0);
  }

  /** Waits for the object's limit first, so that one object cannot fill the node's queue. */
  private static void start(
      Actor actor, OutboxEntry.OutsideTask entry, int attempt, int minResultBytes) {
    ActorHost host = actor.getHost();
    Consumer<Runnable> reserveMemory =
        onDone ->
            host.getTaskMemory()
                .reserveAttempt(
                    actor.getDefinition().type(),
                    entry.payload().length,
                    minResultBytes,
                    grant -> new TaskAttempt(actor, entry, attempt, grant, onDone).submit());
    actor
        .getOutbox()
        .getTaskLimiter()
        .submit(
            onObjectDone ->
                host.getTaskLimiter()
                    .submit(
                        onNodeDone ->
                            reserveMemory.accept(
                                () -> {
                                  onNodeDone.run();
                                  onObjectDone.run();
                                })));
  }

  private void submit() {
    ActorHost host = actor.getHost();
    if (actor.isStopping()) {
      grant.reservation().release();
      onDone.run();
    } else if (host.isActive()) {
      host.getScheduler().submitTurn(this);
    } else {
      host.getScheduler().schedule(host.getConfig().retryDelay().toNanos(), this::submit);
    }
  }

  @Override
  public void run() {
    CurrentObject.runAs(task.objectId(), this::runTask);
  }

  private void runTask() {
    try {
      byte[] value = Objects.requireNonNull(taskRunner, "the type has no task runner").run(task);
      resultBytes = Objects.requireNonNull(value, "the task returned null").length;
      if (actor.getHost().getTaskMemory().tryKeep(grant, resultBytes)) {
        result = new TaskResult.Succeeded(task, value);
      }
    } catch (Throwable thrown) {
      LOGGER.warn(
          "task failed: object={}, task={}, attempt={}: {}",
          task.objectId(),
          task.name(),
          task.attempt(),
          thrown.toString());
      if (thrown instanceof RefusedException || task.attempt() >= MAX_ATTEMPT_COUNT) {
        result = new TaskResult.Failed(task, thrown.toString());
      }
    }
  }

  @Override
  public void complete() {
    timeout.cancel();
    ActorHost host = actor.getHost();
    if (resultBytes >= 0) {
      host.getTaskMemory().recordResult(actor.getDefinition().type(), resultBytes);
    }
    if (result == null) {
      grant.reservation().release();
    } else {
      actor.getOutbox().retainResult(task, grant.reservation());
    }
    onDone.run();
    if (result != null) {
      actor.enqueue(new ResultWork(entry, result, 0));
    } else if (resultBytes >= 0) {
      repeatForMemory(actor, entry, task, resultBytes);
    } else {
      host.recordEvent("task_retried");
      retryLater(actor, task.attempt(), () -> start(actor, entry, task.attempt() + 1));
    }
  }

  /** Runs a task again whose result was dropped, this time with the result's memory. */
  private static void repeatForMemory(
      Actor actor, OutboxEntry.OutsideTask entry, Task task, int resultBytes) {
    actor.getHost().recordEvent("task_result_dropped");
    int attempt = task.attempt();
    retryLater(actor, 1, () -> start(actor, entry, attempt, resultBytes));
  }

  @Override
  public void handleDetached(Runnable interruptThread) {
    ActorHost host = actor.getHost();
    timeout =
        host.getScheduler().schedule(host.getConfig().taskTimeout().toNanos(), interruptThread);
  }

  @Override
  public boolean isSlow() {
    return true;
  }

  private static void retryLater(Actor actor, int failureCount, Runnable retry) {
    ActorHost host = actor.getHost();
    host.getScheduler().schedule(host.getConfig().getRetryDelay(failureCount).toNanos(), retry);
  }

  /** The outbox holds its memory, so the mailbox does not count it. */
  private record ResultWork(OutboxEntry.OutsideTask entry, TaskResult result, int failureCount)
      implements Work {
    @Override
    public void run(ObjectRuntime runtime) {
      if (!runtime.getState().hasOutboxEntry(entry.id())) {
        // Salvage has applied the result of an earlier run.
        runtime.emit(actor -> actor.getOutbox().handleTaskRemoved(result.task()));
        return;
      }
      HandlerTransaction transaction = runtime.begin(Principal.SYSTEM, false);
      Refusal refusal = runtime.invoke("onTaskResult", object -> object.onTaskResult(result));
      if (refusal == null || refusal.isDeliberate()) {
        removeTask(runtime, transaction);
      } else {
        refuse(runtime, refusal);
      }
    }

    @Override
    public void refuse(ObjectRuntime runtime, Refusal refusal) {
      if (refusal.error().hasCode(ErrorCode.OBJECT_DELETED)) {
        removeTask(runtime, runtime.begin(Principal.SYSTEM, false));
      } else if (refusal.error().hasCode(ErrorCode.OVERLOADED)
          && failureCount + 1 >= MAX_OVERLOAD_COUNT
          && result instanceof TaskResult.Succeeded(Task task, byte[] value)
          && value.length > MemoryBudget.MAX_SMALL_BYTES) {
        int resultBytes = value.length;
        runtime.emit(
            actor -> {
              actor.getOutbox().releaseResult(task);
              repeatForMemory(actor, entry, task, resultBytes);
            });
      } else {
        var next = new ResultWork(entry, result, failureCount + 1);
        runtime.emit(actor -> retryLater(actor, next.failureCount, () -> actor.enqueue(next)));
      }
    }

    private void removeTask(ObjectRuntime runtime, HandlerTransaction transaction) {
      transaction.applyUnchecked(new Operation.RemoveOutboxEntry(entry.id()));
      transaction.commit();
      runtime.emit(actor -> actor.getOutbox().handleTaskRemoved(result.task()));
    }
  }
}
