package dev.tenure.core.object.turn;

import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.api.Task;
import dev.tenure.api.TaskResult;
import dev.tenure.api.TaskRunner;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Turn;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt to run a task. Thread: {@link #run} on its own, and the rest on the shard. */
public final class TaskAttempt implements Turn {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskAttempt.class);
  private static final int MAX_ATTEMPT_COUNT = 10;

  public interface Listener {
    /**
     * {@code result} is null if the task has to run again. {@code resultBytes} is the size of the
     * value that the runner has returned, or -1.
     */
    void handleCompleted(@Nullable TaskResult result, int resultBytes);
  }

  private final ActorHandle actor;
  private final Task task;
  private final @Nullable TaskRunner taskRunner;
  private final IntPredicate tryKeepResult;
  private final Listener listener;
  private final Consumer<@Nullable TaskResult> onOverrun;
  private @Nullable TaskResult result;
  private int resultBytes = -1;
  private Cancellable timeout = Cancellable.NONE;
  private Runnable interruptThread = () -> {};
  private volatile boolean isCancelled;

  /**
   * {@code onOverrun} reports an attempt that ignores its interrupt, with the result if it was the
   * last.
   */
  public TaskAttempt(
      ActorHandle actor,
      Task task,
      @Nullable TaskRunner taskRunner,
      IntPredicate tryKeepResult,
      Listener listener,
      Consumer<@Nullable TaskResult> onOverrun) {
    this.actor = actor;
    this.task = task;
    this.taskRunner = taskRunner;
    this.tryKeepResult = tryKeepResult;
    this.listener = listener;
    this.onOverrun = onOverrun;
  }

  @Override
  public void run() {
    if (!isCancelled) {
      CurrentObject.runAs(task.objectId(), this::runTask);
    }
  }

  /** Interrupts the runner, or keeps it from starting. The attempt still reports its end. */
  public void cancel() {
    isCancelled = true;
    interruptThread.run();
  }

  private void runTask() {
    try {
      byte[] value =
          Objects.requireNonNull(taskRunner, "the type has no task runner")
              .run(replacePayload(task, task.payload().clone()));
      resultBytes = Objects.requireNonNull(value, "the task returned null").length;
      if (tryKeepResult.test(resultBytes)) {
        result = new TaskResult.Succeeded(task, Bytes.takeResult(value));
      }
    } catch (Throwable thrown) {
      if (isCancelled) {
        return;
      }
      String description = ApplicationException.describe(thrown);
      LOGGER.warn(
          "task failed: object={}, task={}, attempt={}: {}",
          task.objectId(),
          task.name(),
          task.attempt(),
          ApplicationException.truncate(description));
      if (thrown instanceof RefusedException || task.attempt() >= MAX_ATTEMPT_COUNT) {
        result = new TaskResult.Failed(task, description);
      }
    }
  }

  private static Task replacePayload(Task task, byte[] payload) {
    return new Task(task.objectId(), task.id(), task.name(), payload, task.attempt(), task.run());
  }

  @Override
  public void complete() {
    timeout.cancel();
    listener.handleCompleted(result, resultBytes);
  }

  @Override
  public void handleDetached(Runnable interrupter) {
    interruptThread = interrupter;
    long timeoutNanos = actor.getConfig().taskTimeout().toNanos();
    Runnable interrupt =
        () -> {
          interruptThread.run();
          timeout = actor.getScheduler().schedule(timeoutNanos / 10, this::reportOverrun);
        };
    timeout = actor.getScheduler().schedule(timeoutNanos, interrupt);
  }

  private void reportOverrun() {
    String message =
        "task %s of %s did not return within %d s"
            .formatted(task.name(), task.objectId(), actor.getConfig().taskTimeout().toSeconds());
    LOGGER.warn("{}, and ignores its interrupt", message);
    onOverrun.accept(
        task.attempt() >= MAX_ATTEMPT_COUNT ? new TaskResult.Failed(task, message) : null);
  }

  @Override
  public boolean isSlow() {
    return true;
  }

  /** The task's reservation covers {@code result}, so the mailbox does not count it. */
  public record ResultWork(
      long entryId, TaskResult result, Effect removal, Consumer<HostError> onRefused)
      implements Work {
    @Override
    public void run(ObjectRuntime runtime) {
      if (!runtime.getState().hasOutboxEntry(entryId)) {
        // Salvage has applied the result of an earlier run.
        runtime.emit(removal);
        return;
      }
      HandlerTransaction transaction = runtime.begin(Principal.SYSTEM, false);
      Refusal refusal =
          runtime.invoke(
              "onTaskResult", object -> object.onTaskResult(copyResult(runtime.getMemory())));
      if (refusal == null || refusal.isDeliberate()) {
        removeTask(runtime, transaction);
      } else {
        refuse(runtime, refusal);
      }
    }

    @Override
    public int getOriginFingerprint() {
      return result.task().id().hashCode();
    }

    @Override
    public int getSenderFingerprint() {
      return result.task().name().hashCode();
    }

    @Override
    public void refuse(ObjectRuntime runtime, Refusal refusal) {
      if (refusal.error().hasCode(ErrorCode.OBJECT_DELETED)) {
        removeTask(runtime, runtime.begin(Principal.SYSTEM, false));
      } else {
        runtime.emit(_ -> onRefused.accept(refusal.error()));
      }
    }

    private TaskResult copyResult(HandlerMemory memory) {
      Task task = replacePayload(result.task(), memory.copyInput(result.task().payload()));
      return switch (result) {
        case TaskResult.Succeeded(Task _, byte[] value) ->
            new TaskResult.Succeeded(task, memory.copyInput(value));
        case TaskResult.Failed(Task _, String message) -> new TaskResult.Failed(task, message);
      };
    }

    private void removeTask(ObjectRuntime runtime, HandlerTransaction transaction) {
      transaction.applyUnchecked(new Operation.RemoveOutboxEntry(entryId));
      transaction.commit();
      runtime.emit(removal);
    }
  }
}
