package dev.tenure.core.object.lifecycle;

import static dev.tenure.core.object.lifecycle.CommandResults.createUnknown;
import static dev.tenure.core.object.lifecycle.CommandResults.withValue;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.object.lifecycle.ObjectCommand.Failed;
import dev.tenure.core.object.lifecycle.ObjectCommand.Result;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.session.endpoint.ObjectDirectory;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadCheck;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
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
      Function<ObjectId, @Nullable ClaimedObject<R>> objectFinder,
      Consumer<ObjectId> onLostHead) {
    this.host = host;
    this.router = new CommandRouter<>(host, directory, objectFinder, this::runCommand);
    this.editRunner = new EditRunner<>(host.scheduler(), router);
    this.restores = new RestoreCommands<>(host.scheduler(), router, editRunner);
    this.deletions = new DeletionCommands<>(host, router, objectFinder, onLostHead);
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

    new HeadCheck(host.urgentStore(), ObjectKey.of(id))
        .classifyHead(
            withValue(
                outcome::complete,
                status -> handleHead(id, command, deadlineNanos, status, outcome::complete)));
  }

  private void handleHead(
      ObjectId id,
      ObjectCommand command,
      long deadlineNanos,
      HeadStatus status,
      Consumer<Result> callback) {
    Head head = status.stored().head();
    if (router.isExpired(deadlineNanos)) {
      callback.accept(createUnknown(id));
    } else if (command instanceof ObjectCommand.Delete) {
      deletions.deleteByForce(
          id, status, deadlineNanos, result -> finishDeletion(id, result, callback));
    } else if (head.isLive() && command instanceof ObjectCommand.Restore restore) {
      new SchemaRollback(
              host,
              id,
              status,
              restore.point(),
              restore.isForced(),
              () -> router.isExpired(deadlineNanos),
              withValue(
                  callback,
                  last ->
                      callback.accept(
                          last.<Result>map(ObjectCommand.Done::new)
                              .orElseGet(() -> createUnknown(id)))))
          .start(() -> router.route(id, 1, command, deadlineNanos, callback));
    } else if (head.isLive() && command instanceof ObjectCommand.RequestDeletion) {
      router.route(id, 1, command, deadlineNanos, result -> finishDeletion(id, result, callback));
    } else if (head.isLive() || status instanceof HeadStatus.Damaged) {
      router.route(id, 1, command, deadlineNanos, callback);
    } else if (head.isTombstone() && command instanceof ObjectCommand.RequestDeletion) {
      deletions.eraseRemains(id, status.stored(), callback);
    } else {
      callback.accept(CommandResults.createNotFound(id));
    }
  }

  /** An earlier deletion may have stored its tombstone while this one was being routed. */
  private void finishDeletion(ObjectId id, Result result, Consumer<Result> callback) {
    if (!(result instanceof ObjectCommand.Failed failed
        && failed.error().hasCode(ErrorCode.NOT_FOUND))) {
      callback.accept(result);
      return;
    }
    Consumer<HeadStatus> onStatus =
        status -> {
          if (status.stored().head().isTombstone()) {
            deletions.eraseRemains(id, status.stored(), callback);
          } else {
            callback.accept(result);
          }
        };
    new HeadCheck(host.urgentStore(), ObjectKey.of(id)).classifyHead(withValue(callback, onStatus));
  }

  private void runCommand(
      ClaimedObject<R> object,
      ObjectCommand command,
      long deadlineNanos,
      Consumer<Result> callback) {
    if (object.isRunning()
        && (command instanceof ObjectCommand.RequestDeletion
            || command instanceof ObjectCommand.Purge)) {
      // A cut that had the request would repeat the erasure in each cluster that is made from it.
      object
          .getEdits()
          .preserveForHolds(
              () -> {
                if (router.isExpired(deadlineNanos)) {
                  callback.accept(createUnknown(object.getId()));
                } else if (object.isRunning()) {
                  dispatchCommand(object, command, deadlineNanos, callback);
                } else {
                  router.route(object.getId(), 1, command, deadlineNanos, callback);
                }
              });
    } else {
      dispatchCommand(object, command, deadlineNanos, callback);
    }
  }

  private void dispatchCommand(
      ClaimedObject<R> object,
      ObjectCommand command,
      long deadlineNanos,
      Consumer<Result> callback) {
    switch (command) {
      case ObjectCommand.Restore restore ->
          editRunner.startOrJoin(
              object,
              command,
              deadlineNanos,
              callback,
              (deadline, onResult) -> restores.startRestore(object, restore, deadline, onResult));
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
          object
              .getHistoryReader()
              .findPurgeSequence(
                  point,
                  withValue(
                      callback,
                      sequence ->
                          purges.purgeThrough(object, point, sequence, deadlineNanos, callback)));
      case ObjectCommand.Release _ -> releaseObject(object, deadlineNanos, callback);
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

  /** The object keeps running until the bucket has accepted a write. */
  private void releaseObject(
      ClaimedObject<R> object, long deadlineNanos, Consumer<Result> callback) {
    object.prepareRelease(
        () -> {
          if (router.isExpired(deadlineNanos) || !object.isRunning()) {
            callback.accept(CommandResults.createMoved(object.getId()));
          } else if (object.getResident().getConnectionCount() > 0) {
            String message = "object " + object.getId() + " has open sockets; stop its clients";
            callback.accept(new Failed(HostError.of(ErrorCode.UNAVAILABLE, message)));
          } else {
            var done = new ObjectCommand.Done(object.getLastPosition());
            object.release();
            callback.accept(done);
          }
        });
  }

  /** An empty delivery has no other effect than the activation. */
  private void activateObject(ObjectId id) {
    execute(id, new ObjectCommand.DeliverSalvage(List.of()), _ -> {});
  }
}
