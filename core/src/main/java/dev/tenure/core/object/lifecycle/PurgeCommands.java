package dev.tenure.core.object.lifecycle;

import static dev.tenure.core.object.lifecycle.CommandResults.createMoved;
import static dev.tenure.core.object.lifecycle.CommandResults.createUnknown;
import static dev.tenure.core.object.lifecycle.CommandResults.withValue;
import static java.util.Objects.requireNonNullElse;

import dev.tenure.api.Position;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.ObjectEraser;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.object.lifecycle.ObjectCommand.Done;
import dev.tenure.core.object.lifecycle.ObjectCommand.Failed;
import dev.tenure.core.object.lifecycle.ObjectCommand.Result;
import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.Mark;
import dev.tenure.core.storage.history.PurgeTime;
import java.util.List;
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
    if (router.isExpired(deadlineNanos)) {
      callback.accept(createUnknown(object.getId()));
      return;
    }
    boolean isWhole = point.equals(new HistoryPoint.AtSequence(Long.MAX_VALUE));
    List<PurgeTime> times =
        point instanceof HistoryPoint.AtTime(long timeMillis)
            ? List.of(new PurgeTime(object.getEpoch(), Math.max(0, timeMillis)))
            : List.of();
    var last = new Position(object.getEpoch(), sequence);
    Mark start = object.getHistory().manifest().getStart();
    Consumer<Position> purgeThrough =
        limit ->
            purgeHistory(
                object,
                new PurgeRequest(sequence, new ErasureLimit(0, limit, times)),
                deadlineNanos,
                callback);
    if (sequence == 0 && isWhole) {
      purgeLostWrites(object, new PurgeTime(object.getEpoch(), Long.MAX_VALUE), callback);
    } else if (sequence == 0 && !times.isEmpty()) {
      purgeLostWrites(object, times.getFirst(), callback);
    } else if (sequence == 0) {
      callback.accept(new Done(object.getLastPosition()));
    } else if (isWhole) {
      purgeThrough.accept(last);
    } else if (!times.isEmpty() && sequence <= start.sequence()) {
      // The start of the history may be later than the time, and so may lost writes before it.
      purgeThrough.accept(Position.START);
    } else if (sequence < start.sequence() || sequence == object.getImportedSequence()) {
      // The record is gone, and an unknown epoch must not cover later writes.
      long epoch =
          point instanceof HistoryPoint.AtPosition(Position named)
                  && named.epoch() < start.position().epoch()
              ? Math.max(1, named.epoch())
              : 1;
      purgeThrough.accept(
          requireNonNullElse(
              object.getHistory().findSurvivingPosition(last), new Position(epoch, sequence)));
    } else {
      object.getHistoryReader().findSurvivingPosition(last, withValue(callback, purgeThrough));
    }
  }

  private void purgeHistory(
      ClaimedObject<R> object,
      PurgeRequest request,
      long deadlineNanos,
      Consumer<Result> callback) {
    if (router.isExpired(deadlineNanos)) {
      callback.accept(createUnknown(object.getId()));
    } else if (!object.isRunning()) {
      callback.accept(createMoved(object.getId()));
    } else {
      Consumer<Result> report = reportOnce(object, callback);
      object
          .getResident()
          .requestPurge(
              request,
              error ->
                  report.accept(
                      error.isPresent()
                          ? new Failed(error.get())
                          : new Done(object.getLastPosition())));
    }
  }

  /** The history has no write before {@code time}, so the purge adds no record to it. */
  private void purgeLostWrites(ClaimedObject<R> object, PurgeTime time, Consumer<Result> callback) {
    Consumer<Result> report = reportOnce(object, callback);
    object
        .getEdits()
        .storeErasureLimit(
            new ErasureLimit(0, Position.START, List.of(time)),
            head ->
                ObjectEraser.eraseRemains(
                    host,
                    object.getKey(),
                    head,
                    withValue(report, _ -> report.accept(new Done(object.getLastPosition())))));
  }

  /** Passes on the first result, or an unknown outcome if the claim ends before it. */
  private static Consumer<Result> reportOnce(ClaimedObject<?> object, Consumer<Result> callback) {
    var outcome = new Pending<Result>();
    outcome.await(callback);
    object.awaitEnding(_ -> outcome.complete(createUnknown(object.getId())));
    return outcome::complete;
  }
}
