package dev.tenure.core.object.turn;

import dev.tenure.api.DurableObject;
import dev.tenure.api.Principal;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Turn;

/**
 * Runs {@code onDeactivate} on a runtime that has been dropped and has a private state. Nothing
 * waits for it, and its output is discarded.
 *
 * <p>Thread: {@link #run} on any thread, and the rest on the shard.
 */
public final class DeactivationTurn implements Turn {
  private final ActorHandle actor;
  private final ObjectRuntime runtime;
  private Cancellable timeout = Cancellable.NONE;

  public DeactivationTurn(ActorHandle actor, ObjectRuntime runtime) {
    this.actor = actor;
    this.runtime = runtime;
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
    runtime.getMemory().releaseAll();
    runtime.releaseState();
  }

  @Override
  public void handleDetached(Runnable interruptThread) {
    timeout =
        actor
            .getScheduler()
            .schedule(actor.getConfig().handlerTimeout().toNanos(), interruptThread);
  }
}
