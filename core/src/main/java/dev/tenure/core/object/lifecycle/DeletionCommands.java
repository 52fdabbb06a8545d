package dev.tenure.core.object.lifecycle;

import static dev.tenure.core.object.lifecycle.CommandResults.createUnknown;
import static dev.tenure.core.object.lifecycle.CommandResults.toResult;
import static dev.tenure.core.object.lifecycle.CommandResults.withValue;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.lifecycle.ObjectCommand.Done;
import dev.tenure.core.object.lifecycle.ObjectCommand.Failed;
import dev.tenure.core.object.lifecycle.ObjectCommand.Result;
import dev.tenure.core.object.ownership.ClaimedObject;
import dev.tenure.core.object.ownership.HostContext;
import dev.tenure.core.object.ownership.ObjectEraser;
import dev.tenure.core.object.ownership.OwnerSearch;
import dev.tenure.core.object.ownership.ResidentObject;
import dev.tenure.core.object.ownership.Tombstones;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryCollector;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Deletes an object, with or without its owner, and erases what it has stored.
 *
 * <p>Thread: the object's shard.
 */
final class DeletionCommands<R extends ResidentObject> {
  private final HostContext<R> host;
  private final CommandRouter<R> router;
  private final Function<ObjectId, @Nullable ClaimedObject<R>> objectFinder;

  DeletionCommands(
      HostContext<R> host,
      CommandRouter<R> router,
      Function<ObjectId, @Nullable ClaimedObject<R>> objectFinder) {
    this.host = host;
    this.router = router;
    this.objectFinder = objectFinder;
  }

  /** Deletes the object of the head in {@code result} by force, or finishes its erasure. */
  void deleteAtHead(
      ObjectId id,
      long deadlineNanos,
      HistoryResult<StoredHead> result,
      Consumer<Result> callback) {
    if (router.isExpired(deadlineNanos)) {
      callback.accept(createUnknown(id));
      return;
    }

    switch (result) {
      case Failure<StoredHead> failure -> callback.accept(toResult(failure));
      case Success<StoredHead>(StoredHead stored) when stored.head().id() != null ->
          deleteByForce(id, stored, deadlineNanos, callback);
      case Success<StoredHead>(StoredHead stored) when stored.etag() != null ->
          new HistoryCollector(host.urgentStore())
              .fenceUploads(ObjectKey.of(id), stored, _ -> eraseRemains(id, callback));
      case Success<StoredHead> _ -> callback.accept(CommandResults.createNotFound(id));
    }
  }

  /** The head of an object that was idle when its owner crashed goes on naming that owner. */
  private void deleteByForce(
      ObjectId id, StoredHead stored, long deadlineNanos, Consumer<Result> callback) {
    ObjectKey key = ObjectKey.of(id);
    Head head = stored.head();
    IncarnationId owner = head.owner();
    Runnable deleteHere =
        () ->
            Tombstones.buildTombstone(
                host,
                key,
                head,
                null,
                tombstone -> deleteUnowned(id, stored, deadlineNanos, tombstone, callback));
    Runnable deleteOnOwner = () -> deleteOnOwner(id, deadlineNanos, callback);
    if (owner == null) {
      deleteHere.run();
      return;
    }
    // The result is empty if the log cannot be closed.
    var resolved = new Pending<Optional<Cluster.Resolution>>();
    resolved.await(
        resolution -> {
          if (resolution.isEmpty()) {
            deleteHere.run();
          } else if (resolution.get() instanceof Cluster.Closed) {
            new TailProbe(host, owner)
                .findReadableTail(
                    key, head, hasTail -> (hasTail ? deleteOnOwner : deleteHere).run());
          } else {
            deleteOnOwner.run();
          }
        });
    new RecoveryProbe(host, owner, () -> resolved.isComplete() || router.isExpired(deadlineNanos))
        .awaitBlockedRecovery(() -> resolved.complete(Optional.empty()));
    host.cluster()
        .resolveIncarnation(owner, resolution -> resolved.complete(Optional.of(resolution)));
  }

  /** The activation of a damaged object fails, after it has moved the tail into an unowned head. */
  private void deleteOnOwner(ObjectId id, long deadlineNanos, Consumer<Result> callback) {
    var command = new ObjectCommand.Delete();
    router.route(
        id,
        1,
        command,
        deadlineNanos,
        result -> {
          if (!(result instanceof Failed(HostError error)
              && error.hasCode(ErrorCode.CORRUPT_DATA))) {
            callback.accept(result);
            return;
          }
          host.urgentStore()
              .readHead(
                  ObjectKey.of(id),
                  current -> {
                    if (current instanceof Success<StoredHead>(StoredHead stored)
                        && stored.head().id() != null
                        && stored.head().owner() == null) {
                      deleteAtHead(id, deadlineNanos, current, callback);
                    } else {
                      callback.accept(result);
                    }
                  });
        });
  }

  void deleteWithoutHead(ObjectId id, long deadlineNanos, Consumer<Result> callback) {
    var command = new ObjectCommand.Delete();
    if (objectFinder.apply(id) != null) {
      router.route(id, 1, command, deadlineNanos, callback);
      return;
    }
    OwnerSearch.findOwnerOfLostHead(
        host,
        id,
        owner ->
            owner.ifPresentOrElse(
                member -> router.forward(member, id, 2, command, deadlineNanos, callback),
                () ->
                    new HeadlessDeletion(host, ObjectKey.of(id))
                        .writeTombstone(
                            result -> deleteAtHead(id, deadlineNanos, result, callback))),
        silent -> callback.accept(new Failed(OwnerSearch.createSilenceError(id, silent))));
  }

  /** Needs no activation, so it also deletes an object that is damaged or of a retired type. */
  private void deleteUnowned(
      ObjectId id,
      StoredHead stored,
      long deadlineNanos,
      Head tombstone,
      Consumer<Result> callback) {
    if (router.isExpired(deadlineNanos)) {
      callback.accept(createUnknown(id));
      return;
    }

    ObjectKey key = ObjectKey.of(id);
    // Only a deleted epoch of this cluster tells a deletion from a lost head, once the name is
    // reused.
    long firstEpoch = host.node().identity().firstEpoch();
    host.urgentStore()
        .writeHead(
            key,
            stored,
            tombstone.skipEpochsBelow(firstEpoch + 1),
            result -> {
              if (result instanceof HistoryStore.Replaced(HistoryResult<StoredHead> current)
                  && !isDeletedSince(current, stored.head())) {
                deleteAtHead(id, deadlineNanos, current, callback);
              } else {
                eraseRemains(id, callback);
              }
            });
  }

  private void eraseRemains(ObjectId id, Consumer<Result> callback) {
    ObjectEraser.eraseRemains(
        host,
        ObjectKey.of(id),
        withValue(callback, _ -> callback.accept(new Done(Position.START))));
  }

  private static boolean isDeletedSince(HistoryResult<StoredHead> current, Head earlier) {
    return current instanceof Success<StoredHead>(StoredHead stored)
        && stored.head().claim().baseEpoch() >= earlier.epoch();
  }

  void reportDeletion(ClaimedObject<R> object, Consumer<Result> callback) {
    object.awaitEnding(
        ending -> {
          if (ending.lastHead().filter(stored -> stored.head().id() == null).isPresent()) {
            eraseRemains(object.getId(), callback);
          } else {
            callback.accept(createUnknown(object.getId()));
          }
        });
  }
}
