package dev.tenure.core.object.lifecycle;

import static dev.tenure.core.object.lifecycle.CommandResults.createMoved;
import static dev.tenure.core.object.lifecycle.CommandResults.createUnknown;
import static dev.tenure.core.object.lifecycle.CommandResults.withValue;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.ObjectEraser;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.object.lifecycle.ObjectCommand.Done;
import dev.tenure.core.object.lifecycle.ObjectCommand.Failed;
import dev.tenure.core.object.lifecycle.ObjectCommand.Result;
import dev.tenure.core.object.salvage.PositionRange;
import dev.tenure.core.object.salvage.SalvageEdit;
import dev.tenure.core.object.salvage.SalvageLoad;
import dev.tenure.core.object.salvage.SalvagedCopies;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.LostWrites;
import dev.tenure.core.storage.state.StateSnapshot;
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
    List<WriteRecord> missing = selectUnerased(object, records);
    var outcome = new Pending<Result>();
    outcome.await(callback);
    Runnable onDone = () -> outcome.complete(new Done(object.getLastPosition()));
    Runnable onDelivered =
        () -> {
          // The limit of an earlier release's purge may be only in the state so far.
          if (missing.size() == records.size()) {
            onDone.run();
          } else {
            object
                .getEdits()
                .storeErasureLimit(
                    ErasureLimit.NONE,
                    head ->
                        ObjectEraser.eraseSalvage(
                            host,
                            object.getKey(),
                            head,
                            withValue(outcome::complete, _ -> onDone.run())));
          }
        };
    object.awaitEnding(_ -> outcome.complete(createUnknown(object.getId())));
    if (missing.isEmpty()) {
      onDelivered.run();
    } else if (object.isRunning()) {
      object.getResident().deliverSalvage(missing, onDelivered);
    } else {
      outcome.complete(createMoved(object.getId()));
    }
  }

  void startSalvage(
      ClaimedObject<R> object,
      ObjectCommand.ApplySalvage command,
      LongSupplier deadline,
      Consumer<Result> callback) {
    var load = new SalvageLoad(host, object.getId(), command.selection());
    Consumer<Result> onResult = callback.andThen(_ -> load.close());
    Consumer<HistoryResult<LostWrites>> onSelected =
        withValue(onResult, lost -> applyLostWrites(object, lost, command, deadline, onResult));
    load.readWrites(
        withValue(
            onResult, writes -> object.getHistoryReader().selectLostWrites(writes, onSelected)));
  }

  private void applyLostWrites(
      ClaimedObject<R> object,
      LostWrites lost,
      ObjectCommand.ApplySalvage command,
      LongSupplier deadline,
      Consumer<Result> callback) {
    List<PositionRange> selection = command.selection();
    if (lost.records().stream()
        .noneMatch(record -> PositionRange.isSelected(selection, record.position()))) {
      String message =
          "object %s has no salvaged writes%s"
              .formatted(object.getId(), selection.isEmpty() ? "" : " at " + selection);
      callback.accept(new Failed(HostError.of(ErrorCode.NOT_FOUND, message)));
      return;
    }
    Consumer<SalvagedCopies.Merged> onMerged =
        merged ->
            object.captureSnapshot(
                state -> {
                  var edit =
                      new SalvageEdit(
                          merged,
                          state.orElse(StateSnapshot.EMPTY),
                          object.getClaim().appliedWork(),
                          command.isForced(),
                          selection);
                  runSalvageEdit(object, edit, deadline, callback);
                });
    SalvagedCopies.mergePieces(object, lost, withValue(callback, onMerged));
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

  private static List<WriteRecord> selectUnerased(
      ClaimedObject<?> object, List<WriteRecord> records) {
    return records.stream()
        .filter(record -> !object.getEdits().getErasureLimit().covers(record.toStamp()))
        .toList();
  }
}
