package dev.tenure.core.object.lifecycle;

import static dev.tenure.core.object.lifecycle.CommandResults.createUnknown;
import static dev.tenure.core.object.lifecycle.CommandResults.toResult;

import dev.tenure.core.model.Pending;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.object.claim.RestoreEdit;
import dev.tenure.core.object.lifecycle.ObjectCommand.Result;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.RestoreNotices;
import dev.tenure.core.storage.history.RestoredState;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Replaces an object's state with an earlier one.
 *
 * <p>Thread: the object's shard.
 */
final class RestoreCommands<R extends ResidentObject> {
  /** The refusal must reach the sender of the command before its timeout. */
  private static final long HANDLER_TIMEOUT_NANOS =
      CommandRouter.TIMEOUT_NANOS - TimeUnit.SECONDS.toNanos(15);

  private final Scheduler scheduler;
  private final CommandRouter<R> router;
  private final EditRunner<R> editRunner;

  RestoreCommands(Scheduler scheduler, CommandRouter<R> router, EditRunner<R> editRunner) {
    this.scheduler = scheduler;
    this.router = router;
    this.editRunner = editRunner;
  }

  void startRestore(
      ClaimedObject<R> object,
      ObjectCommand.Restore command,
      LongSupplier deadline,
      Consumer<Result> callback) {
    HistoryPoint point = command.point();
    Runnable readState = () -> readEarlierState(object, point, deadline, callback);
    if (command.isForced()) {
      readState.run();
      return;
    }
    // The handler of an earlier restore must run on its own state.
    var isReported = new Pending<Boolean>();
    object.getResident().reportPendingRestore(isReported::complete);
    if (!isReported.isComplete()) {
      scheduler.schedule(HANDLER_TIMEOUT_NANOS, () -> isReported.complete(false));
    }
    isReported.await(
        result -> {
          if (result) {
            readState.run();
          } else if (object.isRunning()) {
            callback.accept(toResult(RestoreNotices.createRefusal(object.getId())));
          } else {
            callback.accept(CommandResults.createMoved(object.getId()));
          }
        });
  }

  /** In an outage of writes, the earlier state would take memory from the running objects. */
  private void readEarlierState(
      ClaimedObject<R> object,
      HistoryPoint point,
      LongSupplier deadline,
      Consumer<Result> callback) {
    Runnable read =
        () ->
            object
                .getHistoryReader()
                .readState(
                    point,
                    () -> router.isExpired(deadline.getAsLong()),
                    result -> checkState(object, point, result, deadline, callback));
    if (!object.getLog().isBucketFailing()) {
      read.run();
      return;
    }
    editRunner.prepareStop(
        object,
        deadline,
        () -> {
          if (router.isExpired(deadline.getAsLong())) {
            callback.accept(createUnknown(object.getId()));
          } else if (object.isRunning()) {
            read.run();
          } else {
            callback.accept(CommandResults.createMoved(object.getId()));
          }
        });
  }

  private void checkState(
      ClaimedObject<R> object,
      HistoryPoint point,
      HistoryResult<RestoredState> result,
      LongSupplier deadline,
      Consumer<Result> callback) {
    if (result instanceof Failure<RestoredState> failure
        && !object.getEdits().canRetryWithoutState(failure)) {
      callback.accept(toResult(failure));
      return;
    }
    if (result instanceof Success<RestoredState>(RestoredState old)) {
      Failure<?> refusal = object.getEdits().findSchemaRefusal(old);
      if (refusal != null) {
        old.reservation().release();
        callback.accept(toResult(refusal));
        return;
      }
    }
    editRunner.prepareStop(
        object, deadline, () -> finishRestore(object, point, result, deadline, callback));
  }

  private void finishRestore(
      ClaimedObject<R> object,
      HistoryPoint point,
      HistoryResult<RestoredState> result,
      LongSupplier deadline,
      Consumer<Result> callback) {
    boolean isLate = router.isExpired(deadline.getAsLong());
    switch (result) {
      case Success<RestoredState>(RestoredState old) when isLate -> {
        old.reservation().release();
        callback.accept(createUnknown(object.getId()));
      }
      case Success<RestoredState>(RestoredState old) -> restore(object, old, callback);
      case Failure<RestoredState> failure
          when !isLate && object.getEdits().canRetryWithoutState(failure) -> {
        var outcome = new Pending<Result>();
        outcome.await(callback);
        object.getEdits().restoreWithoutState(point, next -> outcome.complete(toResult(next)));
        editRunner.reportEnding(object, outcome::complete);
      }
      case Failure<RestoredState> failure -> callback.accept(toResult(failure));
    }
  }

  private void restore(ClaimedObject<R> object, RestoredState old, Consumer<Result> callback) {
    if (object.isRunning() && object.getResidency().isHibernating()) {
      // The current state may not fit beside the earlier one.
      var outcome = new Pending<Result>();
      outcome.await(callback);
      object.getEdits().restoreWithoutState(old, failure -> outcome.complete(toResult(failure)));
      editRunner.reportEnding(object, outcome::complete);
      return;
    }

    editRunner.applyEdit(
        object,
        new RestoreEdit(old.state().snapshot(), object.getResident().getTypeOptions(), null),
        result -> {
          old.reservation().release();
          callback.accept(result);
        });
  }
}
