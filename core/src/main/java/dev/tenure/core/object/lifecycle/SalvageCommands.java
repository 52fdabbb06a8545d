package dev.tenure.core.object.lifecycle;

import static dev.tenure.core.object.lifecycle.CommandResults.createMoved;
import static dev.tenure.core.object.lifecycle.CommandResults.createUnknown;
import static dev.tenure.core.object.lifecycle.CommandResults.withValue;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.lifecycle.ObjectCommand.Done;
import dev.tenure.core.object.lifecycle.ObjectCommand.Failed;
import dev.tenure.core.object.lifecycle.ObjectCommand.Result;
import dev.tenure.core.object.ownership.ClaimedObject;
import dev.tenure.core.object.ownership.HostContext;
import dev.tenure.core.object.ownership.ObjectEraser;
import dev.tenure.core.object.ownership.ResidentObject;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryReader;
import dev.tenure.core.storage.history.LostWrites;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Delivers salvaged writes to an object, and applies them for an operator.
 *
 * <p>Thread: the object's shard.
 */
final class SalvageCommands<R extends ResidentObject> {
  private final HostContext<R> host;
  private final CommandRouter<R> router;
  private final EditRunner<R> editRunner;
  private final Consumer<ObjectId> activator;

  SalvageCommands(
      HostContext<R> host,
      CommandRouter<R> router,
      EditRunner<R> editRunner,
      Consumer<ObjectId> activator) {
    this.host = host;
    this.router = router;
    this.editRunner = editRunner;
    this.activator = activator;
  }

  void deliverSalvage(
      ClaimedObject<R> object, List<WriteRecord> records, Consumer<Result> callback) {
    List<WriteRecord> missing = selectLost(object, records);
    var outcome = new Pending<Result>();
    outcome.await(callback);
    Runnable onDone = () -> outcome.complete(new Done(object.getLastPosition()));
    Runnable onDelivered =
        () -> {
          if (records.isEmpty()
              || !ObjectEraser.mayBePurged(object.getHistory(), records.getFirst().position())) {
            onDone.run();
          } else {
            ObjectEraser.erasePurgedSalvage(
                host, object, Position.START, withValue(outcome::complete, _ -> onDone.run()));
          }
        };
    if (missing.isEmpty()) {
      onDelivered.run();
    } else if (object.isRunning()) {
      object.awaitEnding(_ -> outcome.complete(createUnknown(object.getId())));
      object.getResident().deliverSalvage(missing, onDelivered);
    } else {
      outcome.complete(createMoved(object.getId()));
    }
  }

  void startSalvage(
      ClaimedObject<R> object, boolean isForced, LongSupplier deadline, Consumer<Result> callback) {
    var load = new SalvageLoad(host, object.getId());
    Consumer<Result> onResult = callback.andThen(_ -> load.close());
    load.readWrites(
        withValue(onResult, writes -> applySalvage(object, writes, isForced, deadline, onResult)));
  }

  private void applySalvage(
      ClaimedObject<R> object,
      List<WriteRecord> writes,
      boolean isForced,
      LongSupplier deadline,
      Consumer<Result> callback) {
    new LostWrites(new HistoryReader(host.urgentStore()), object.getHistory(), object.getClaim())
        .selectLost(
            writes,
            withValue(
                callback, lost -> applyLostWrites(object, lost, isForced, deadline, callback)));
  }

  private void applyLostWrites(
      ClaimedObject<R> object,
      List<WriteRecord> lost,
      boolean isForced,
      LongSupplier deadline,
      Consumer<Result> callback) {
    if (lost.isEmpty()) {
      callback.accept(
          new Failed(
              HostError.of(
                  ErrorCode.NOT_FOUND, "object " + object.getId() + " has no salvaged writes")));
    } else {
      SalvagedCopies.mergePieces(
          object,
          lost,
          withValue(
              callback,
              merged ->
                  object.captureSnapshot(
                      state ->
                          runSalvageEdit(
                              object,
                              new SalvageEdit(
                                  merged,
                                  object.getHistory(),
                                  state,
                                  object.getClaim().appliedWork(),
                                  isForced),
                              deadline,
                              callback))));
    }
  }

  private void runSalvageEdit(
      ClaimedObject<R> object, SalvageEdit edit, LongSupplier deadline, Consumer<Result> callback) {
    Consumer<Result> onReleased =
        result -> {
          // The outbox would otherwise wait for the wake-up.
          activator.accept(object.getId());
          callback.accept(edit.getRefusal().<Result>map(Failed::new).orElse(result));
        };
    Runnable applyEdit =
        () -> {
          if (router.isExpired(deadline.getAsLong())) {
            callback.accept(createUnknown(object.getId()));
          } else {
            editRunner.applyEdit(object, edit, onReleased);
          }
        };
    // Most of the history is read while the object still runs.
    edit.readHistory(
        object, withValue(callback, _ -> editRunner.prepareStop(object, deadline, applyEdit)));
  }

  /** Drops the records that are in the history after all, or are from before a deletion. */
  private static List<WriteRecord> selectLost(ClaimedObject<?> object, List<WriteRecord> records) {
    History history = object.getHistory();
    return records.stream()
        .filter(record -> record.position().epoch() > object.getClaim().deletedEpoch())
        .filter(record -> !history.isKnownToContain(record.position()))
        .toList();
  }
}
