package dev.tenure.core.cluster.recovery;

import dev.tenure.core.model.TaskLimiter;
import org.jspecify.annotations.Nullable;

/**
 * One recovery's turn at the large buffers of {@link RecoveryBuffers}.
 *
 * <p>Invariant: a recovery that waits for disks, for another recoverer or for a damaged segment
 * does not hold it, so no log delays another for longer than one step. Thread: the log's loop.
 */
final class TransferPermit {
  private final TaskLimiter limiter;
  private @Nullable Runnable waitingStep;
  private @Nullable Runnable endTurn;
  private boolean isQueued;

  TransferPermit(TaskLimiter limiter) {
    this.limiter = limiter;
  }

  boolean isHeld() {
    return endTurn != null;
  }

  boolean isAwaited() {
    return waitingStep != null;
  }

  /** Whether another recovery waits for this one's turn to end. */
  boolean isContended() {
    return isHeld() && limiter.hasWaitingTasks();
  }

  /** Runs {@code step} once the permit is held, in place of a step that still waits for it. */
  void acquire(Runnable step) {
    if (isHeld()) {
      step.run();
      return;
    }
    waitingStep = step;
    if (!isQueued) {
      isQueued = true;
      limiter.submit(this::handleGranted);
    }
  }

  /** Also drops a waiting step. It may be called repeatedly. */
  void release() {
    Runnable onEnded = endTurn;
    waitingStep = null;
    endTurn = null;
    if (onEnded != null) {
      onEnded.run();
    }
  }

  private void handleGranted(Runnable onEnded) {
    Runnable step = waitingStep;
    waitingStep = null;
    isQueued = false;
    if (step == null) {
      onEnded.run();
    } else {
      endTurn = onEnded;
      step.run();
    }
  }
}
