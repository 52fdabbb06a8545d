package dev.tenure.core.object.lifecycle;

import static dev.tenure.core.object.lifecycle.CommandResults.createMoved;
import static dev.tenure.core.object.lifecycle.CommandResults.createUnknown;
import static dev.tenure.core.object.lifecycle.CommandResults.withValue;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.lifecycle.ObjectCommand.Done;
import dev.tenure.core.object.lifecycle.ObjectCommand.Failed;
import dev.tenure.core.object.lifecycle.ObjectCommand.Result;
import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.object.ownership.ClaimedObject;
import dev.tenure.core.object.ownership.HostContext;
import dev.tenure.core.object.ownership.ObjectEraser;
import dev.tenure.core.object.ownership.ResidentObject;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.history.PurgeTime;
import java.util.function.Consumer;

/**
 * Runs an operator's purge of an object's history.
 *
 * <p>Thread: the object's shard.
 */
final class PurgeCommands<R extends ResidentObject> {
  private final HostContext<R> host;
  private final CommandRouter<R> router;

  PurgeCommands(HostContext<R> host, CommandRouter<R> router) {
    this.host = host;
    this.router = router;
  }

  /** A purge of the whole history also covers the lost writes that follow its last record. */
  void purgeThrough(
      ClaimedObject<R> object,
      HistoryPoint point,
      long sequence,
      long deadlineNanos,
      Consumer<Result> callback) {
    boolean isWhole = point.equals(new HistoryPoint.AtSequence(Long.MAX_VALUE));
    var limit = new Position(object.getEpoch(), sequence);
    HistoryPoint limitPoint = isWhole ? new HistoryPoint.AtTime(Long.MAX_VALUE) : point;
    Consumer<Position> purgeBeforePoint =
        position ->
            PurgeLimits.findLimits(
                host,
                object,
                limitPoint,
                position,
                request -> {
                  if (request.isEmpty()
                      && limitPoint instanceof HistoryPoint.AtTime(long timeMillis)) {
                    var done = new Done(object.getLastPosition());
                    var time = new PurgeTime(object.getEpoch(), Math.max(0, timeMillis));
                    eraseLostHistory(object.getKey(), time, callback, () -> callback.accept(done));
                  } else if (request.isEmpty()) {
                    callback.accept(new Done(object.getLastPosition()));
                  } else if (object.isRunning()) {
                    purge(object, request.get(), deadlineNanos, callback);
                  } else {
                    callback.accept(createMoved(object.getId()));
                  }
                });
    if (sequence > 0 && isWhole) {
      purge(object, PurgeRequest.createThrough(limit), deadlineNanos, callback);
    } else if (sequence > 0
        && (sequence < object.getStartSequence() || sequence == object.getImportedSequence())) {
      // The record is gone, and an unknown epoch must not cover later writes.
      long startEpoch = object.getHistory().manifest().getStart().position().epoch();
      long epoch =
          point instanceof HistoryPoint.AtPosition(Position named) && named.epoch() < startEpoch
              ? Math.max(1, named.epoch())
              : 1;
      purgeBeforePoint.accept(
          requireNonNullElse(
              object.getHistory().findSurvivingPosition(limit), new Position(epoch, sequence)));
    } else if (sequence > 0) {
      object.findSurvivingPosition(limit, withValue(callback, purgeBeforePoint));
    } else if (isWhole && object.getClaim().takeovers().count() > 0) {
      // Every write may have been lost, so the purge goes through the record of its own request.
      long nextSequence = object.getLastPosition().sequence() + 1;
      purge(
          object,
          PurgeRequest.createThrough(new Position(object.getEpoch(), nextSequence)),
          deadlineNanos,
          callback);
    } else {
      purgeBeforePoint.accept(Position.START);
    }
  }

  private void purge(
      ClaimedObject<R> object,
      PurgeRequest request,
      long deadlineNanos,
      Consumer<Result> callback) {
    if (router.isExpired(deadlineNanos)) {
      callback.accept(createUnknown(object.getId()));
      return;
    }

    var outcome = new Pending<Result>();
    outcome.await(callback);
    object.awaitEnding(_ -> outcome.complete(createUnknown(object.getId())));
    Runnable onPurged = () -> outcome.complete(new Done(object.getLastPosition()));
    Runnable eraseSalvage =
        () ->
            ObjectEraser.erasePurgedSalvage(
                host, object, Position.START, withValue(outcome::complete, _ -> onPurged.run()));
    object
        .getResident()
        .requestPurge(
            request,
            error -> {
              if (error.isPresent()) {
                outcome.complete(new Failed(error.get()));
              } else if (request.sequence() > 0) {
                onPurged.run();
              } else {
                object.checkpoint(
                    ResidentObject.NO_WAKE_UP,
                    () ->
                        eraseLostHistory(
                            object.getKey(),
                            requireNonNull(request.time()),
                            outcome::complete,
                            eraseSalvage));
              }
            });
  }

  /** A lost head can be put back, so its blobs stay unless all its writes precede the time. */
  private void eraseLostHistory(
      ObjectKey key, PurgeTime time, Consumer<Result> onFailure, Runnable next) {
    Runnable eraseBlobs =
        () -> ObjectEraser.eraseRemains(host, key, withValue(onFailure, _ -> next.run()));
    if (time.timeMillis() == Long.MAX_VALUE) {
      eraseBlobs.run();
    } else {
      LossReport.findNodeReport(
          host.node().objectBucket(),
          key,
          time::followsEpoch,
          isReported -> (isReported ? eraseBlobs : next).run());
    }
  }
}
