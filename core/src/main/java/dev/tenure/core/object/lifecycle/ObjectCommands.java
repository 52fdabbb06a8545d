package dev.tenure.core.object.lifecycle;

import static dev.tenure.core.object.lifecycle.CommandResults.createUnknown;
import static dev.tenure.core.object.lifecycle.CommandResults.toResult;
import static dev.tenure.core.object.lifecycle.CommandResults.withValue;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.lifecycle.ObjectCommand.Failed;
import dev.tenure.core.object.lifecycle.ObjectCommand.Result;
import dev.tenure.core.object.ownership.ClaimedObject;
import dev.tenure.core.object.ownership.HostContext;
import dev.tenure.core.object.ownership.ObjectDirectory;
import dev.tenure.core.object.ownership.ResidentObject;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Accepts an {@link ObjectCommand}, and passes it to the class that runs it on the object's owner.
 *
 * <p>Thread: the object's shard.
 */
public final class ObjectCommands<R extends ResidentObject> {
  private final HostContext<R> host;
  private final CommandRouter<R> router;
  private final EditRunner<R> editRunner;
  private final RestoreCommands<R> restores;
  private final DeletionCommands<R> deletions;
  private final PurgeCommands<R> purges;
  private final SalvageCommands<R> salvage;

  public ObjectCommands(
      HostContext<R> host,
      ObjectDirectory<R> directory,
      Function<ObjectId, @Nullable ClaimedObject<R>> objectFinder) {
    this.host = host;
    this.router = new CommandRouter<>(host, directory, objectFinder, this::runCommand);
    this.editRunner = new EditRunner<>(router);
    this.restores = new RestoreCommands<>(router, editRunner);
    this.deletions = new DeletionCommands<>(host, router, objectFinder);
    this.purges = new PurgeCommands<>(host, router);
    this.salvage = new SalvageCommands<>(host, router, editRunner, this::activateObject);
  }

  public void registerHandler() {
    router.registerHandler();
  }

  public void handleMembersChanged() {
    router.handleMembersChanged();
  }

  /** Reads the head first, so that a command never creates an object. */
  public void execute(ObjectId id, ObjectCommand command, Consumer<Result> callback) {
    long deadlineNanos = router.createDeadline();
    var outcome = new Pending<Result>();
    Cancellable timeout =
        host.scheduler()
            .schedule(CommandRouter.TIMEOUT_NANOS, () -> outcome.complete(createUnknown(id)));
    outcome.await(
        result -> {
          timeout.cancel();
          callback.accept(result);
        });
    host.urgentStore()
        .readHead(
            ObjectKey.of(id),
            result -> {
              boolean hasHead =
                  result instanceof Success<StoredHead>(StoredHead stored) && stored.etag() != null;
              if (command instanceof ObjectCommand.Delete && !hasHead) {
                deletions.deleteWithoutHead(id, deadlineNanos, outcome::complete);
              } else {
                handleHead(id, command, deadlineNanos, result, outcome::complete);
              }
            });
  }

  private void handleHead(
      ObjectId id,
      ObjectCommand command,
      long deadlineNanos,
      HistoryResult<StoredHead> result,
      Consumer<Result> callback) {
    if (router.isExpired(deadlineNanos)) {
      callback.accept(createUnknown(id));
      return;
    }

    switch (result) {
      case Failure<StoredHead> failure -> callback.accept(toResult(failure));
      case Success<StoredHead>(StoredHead stored)
          when command instanceof ObjectCommand.Delete
              || (command instanceof ObjectCommand.RequestDeletion && stored.head().id() == null) ->
          deletions.deleteAtHead(id, deadlineNanos, result, callback);
      case Success<StoredHead>(StoredHead stored) when stored.head().id() == null ->
          callback.accept(CommandResults.createNotFound(id));
      case Success<StoredHead> _ -> router.route(id, 1, command, deadlineNanos, callback);
    }
  }

  private void runCommand(
      ClaimedObject<R> object,
      ObjectCommand command,
      long deadlineNanos,
      Consumer<Result> callback) {
    switch (command) {
      case ObjectCommand.Restore(HistoryPoint point) ->
          editRunner.startOrJoin(
              object,
              command,
              deadlineNanos,
              callback,
              (deadline, onResult) -> restores.startRestore(object, point, deadline, onResult));
      case ObjectCommand.Delete _ -> {
        object.delete();
        deletions.reportDeletion(object, callback);
      }
      case ObjectCommand.RequestDeletion _ -> {
        var outcome = new Pending<Result>();
        outcome.await(callback);
        deletions.reportDeletion(object, outcome::complete);
        object.getResident().requestDeletion(error -> outcome.complete(new Failed(error)));
      }
      case ObjectCommand.Purge(HistoryPoint point) ->
          object.findPurgeSequence(
              point,
              withValue(
                  callback,
                  sequence ->
                      purges.purgeThrough(object, point, sequence, deadlineNanos, callback)));
      case ObjectCommand.ApplySalvage apply ->
          editRunner.startOrJoin(
              object,
              command,
              deadlineNanos,
              callback,
              (deadline, onResult) -> salvage.startSalvage(object, apply, deadline, onResult));
      case ObjectCommand.DeliverSalvage(List<byte[]> records) ->
          host.urgentStore()
              .compute(
                  () -> records.stream().map(WriteRecord::decode).toList(),
                  withValue(
                      callback, decoded -> salvage.deliverSalvage(object, decoded, callback)));
    }
  }

  /** An empty delivery has no other effect than the activation. */
  private void activateObject(ObjectId id) {
    execute(id, new ObjectCommand.DeliverSalvage(List.of()), _ -> {});
  }
}
