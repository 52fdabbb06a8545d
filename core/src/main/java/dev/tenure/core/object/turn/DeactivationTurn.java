package dev.tenure.core.object.turn;

import dev.tenure.api.DurableObject;
import dev.tenure.api.Principal;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Turn;
import java.util.function.IntConsumer;

/**
 * Runs {@code onDeactivate} on a runtime that has been dropped and has a private state. Nothing
 * waits for it, and its output is discarded.
 *
 * <p>Thread: {@link #run} on any thread, and the rest on the shard.
 */
public final class DeactivationTurn implements Turn {
  private final ActorHandle actor;
  private final ObjectRuntime runtime;
  private final IntConsumer addAbandonedThreads;
  private Cancellable timeout = Cancellable.NONE;
  private boolean isAbandoned;

  public DeactivationTurn(
      ActorHandle actor, ObjectRuntime runtime, IntConsumer addAbandonedThreads) {
    this.actor = actor;
    this.runtime = runtime;
    this.addAbandonedThreads = addAbandonedThreads;
  }

  @Override
  public void run() {
    CurrentObject.runAs(
        runtime.getObjectId(),
        () ->
            runtime.invokeAndCommit(
                "onDeactivate", Principal.SYSTEM, true, DurableObject::onDeactivate));
  }

  @Override
  public void complete() {
    timeout.cancel();
    if (isAbandoned) {
      addAbandonedThreads.accept(-1);
    }
    runtime.getMemory().releaseAll();
    runtime.releaseState();
  }

  @Override
  public void handleDetached(Runnable interruptThread) {
    timeout =
        actor.getScheduler().schedule(getTimeoutNanos(), () -> interruptHandler(interruptThread));
  }

  private void interruptHandler(Runnable interruptThread) {
    interruptThread.run();
    timeout = actor.getScheduler().schedule(getTimeoutNanos() / 10, this::abandonThread);
  }

  private void abandonThread() {
    isAbandoned = true;
    addAbandonedThreads.accept(1);
  }

  private long getTimeoutNanos() {
    return actor.getConfig().handlerTimeout().toNanos();
  }
}
