package dev.tenure.core.object.lifecycle;

import static dev.tenure.core.object.lifecycle.CommandResults.createMoved;
import static dev.tenure.core.object.lifecycle.CommandResults.createUnknown;
import static dev.tenure.core.object.lifecycle.CommandResults.toResult;

import dev.tenure.core.model.Pending;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.object.claim.StateEdit;
import dev.tenure.core.object.lifecycle.ObjectCommand.Done;
import dev.tenure.core.object.lifecycle.ObjectCommand.Result;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Stops a running object and applies a {@link StateEdit} with its release.
 *
 * <p>Thread: the object's shard.
 */
final class EditRunner<R extends ResidentObject> {
  private final RunningEdits runningEdits = new RunningEdits();
  private final Scheduler scheduler;
  private final CommandRouter<R> router;

  EditRunner(Scheduler scheduler, CommandRouter<R> router) {
    this.scheduler = scheduler;
    this.router = router;
  }

  /**
   * Calls {@code start} unless an equal command is running, whose result {@code callback} then
   * gets.
   */
  void startOrJoin(
      ClaimedObject<R> object,
      ObjectCommand command,
      long deadlineNanos,
      Consumer<Result> callback,
      BiConsumer<LongSupplier, Consumer<Result>> start) {
    runningEdits.startOrJoin(createEditKey(object, command), deadlineNanos, callback, start);
  }

  private static RunningEdits.Key createEditKey(ClaimedObject<?> object, ObjectCommand command) {
    long startSequence = object.getHead().manifest().getStart().sequence();
    return new RunningEdits.Key(object.getKey(), object.getEpoch(), startSequence, command);
  }

  /**
   * A stop cannot be undone (R14), so it waits until the bucket accepts a write. {@code next} also
   * runs if the claim ends first, and at the deadline, so that the command frees its memory.
   */
  void prepareStop(ClaimedObject<R> object, LongSupplier deadline, Runnable next) {
    if (router.isExpired(deadline.getAsLong())) {
      next.run();
      return;
    }
    var prepared = new Pending<Boolean>();
    prepared.await(_ -> next.run());
    object.awaitEnding(_ -> prepared.complete(false));
    completeAtDeadline(prepared, deadline);
    object.prepareRelease(() -> prepared.complete(true));
  }

  /** An equal command that joins meanwhile extends {@code deadline}. */
  private void completeAtDeadline(Pending<Boolean> prepared, LongSupplier deadline) {
    if (router.isExpired(deadline.getAsLong())) {
      prepared.complete(false);
      return;
    }
    long delayNanos = deadline.getAsLong() - scheduler.getMonotonicNanos();
    Cancellable timer =
        scheduler.schedule(delayNanos, () -> completeAtDeadline(prepared, deadline));
    prepared.await(_ -> timer.cancel());
  }

  void applyEdit(ClaimedObject<R> object, StateEdit edit, Consumer<Result> callback) {
    if (object.isRunning()) {
      var outcome = new Pending<Result>();
      outcome.await(callback);
      object.getEdits().releaseWithEdit(edit, failure -> outcome.complete(toResult(failure)));
      reportEnding(object, outcome::complete);
    } else {
      callback.accept(createMoved(object.getId()));
    }
  }

  void reportEnding(ClaimedObject<R> object, Consumer<Result> callback) {
    object.awaitEnding(
        ending ->
            callback.accept(
                ending
                    .lastHead()
                    .<Result>map(stored -> new Done(stored.head().getLastPosition()))
                    .orElseGet(() -> createUnknown(object.getId()))));
  }
}
