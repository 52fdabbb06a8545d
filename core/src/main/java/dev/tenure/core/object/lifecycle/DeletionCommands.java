package dev.tenure.core.object.lifecycle;

import static dev.tenure.core.object.lifecycle.CommandResults.createUnknown;
import static dev.tenure.core.object.lifecycle.CommandResults.withValue;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.Succession.HeirLog;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.ObjectEraser;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.object.claim.Tombstones;
import dev.tenure.core.object.directory.OwnerSearch;
import dev.tenure.core.object.directory.TailResolver;
import dev.tenure.core.object.lifecycle.ObjectCommand.Done;
import dev.tenure.core.object.lifecycle.ObjectCommand.Failed;
import dev.tenure.core.object.lifecycle.ObjectCommand.Result;
import dev.tenure.core.storage.head.HeadChange.Amendment;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.head.HeadResult.Committed;
import dev.tenure.core.storage.head.HeadResult.Replaced;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadCheck;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.maintenance.HistoryCollector;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Deletes an object, with or without its owner, and erases what it has stored.
 *
 * <p>Thread: the object's shard.
 */
final class DeletionCommands<R extends ResidentObject> {
  private static final long HEIR_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final HostContext<R> host;
  private final Consumer<ObjectId> onLostHead;
  private final CommandRouter<R> router;
  private final Function<ObjectId, @Nullable ClaimedObject<R>> objectFinder;

  DeletionCommands(
      HostContext<R> host,
      CommandRouter<R> router,
      Function<ObjectId, @Nullable ClaimedObject<R>> objectFinder,
      Consumer<ObjectId> onLostHead) {
    this.onLostHead = onLostHead;
    this.host = host;
    this.router = router;
    this.objectFinder = objectFinder;
  }

  /** Deletes the object without its handler, or finishes its erasure. */
  void deleteByForce(
      ObjectId id, HeadStatus status, long deadlineNanos, Consumer<Result> callback) {
    new ForcedDeletion(id, deadlineNanos, callback).handleStatus(status);
  }

  /** Reports the result of a deletion that {@code object} runs itself. */
  void reportDeletion(ClaimedObject<R> object, Consumer<Result> callback) {
    object.awaitEnding(
        ending ->
            ending
                .lastHead()
                .filter(stored -> stored.head().isTombstone())
                .ifPresentOrElse(
                    tombstone -> eraseRemains(object.getId(), tombstone, callback),
                    () -> callback.accept(createUnknown(object.getId()))));
  }

  /** {@code stored} is the tombstone, or the head of a later object of the name. */
  void eraseRemains(ObjectId id, StoredHead stored, Consumer<Result> callback) {
    ObjectKey key = ObjectKey.of(id);
    Consumer<Head> erase =
        head ->
            ObjectEraser.eraseRemains(
                host,
                key,
                head,
                withValue(callback, _ -> callback.accept(new Done(Position.START))));
    if (stored.head().isTombstone()) {
      new HistoryCollector(host.urgentStore()).fenceUploads(key, stored, erase);
    } else {
      erase.accept(stored.head());
    }
  }

  private final class ForcedDeletion {
    private final ObjectId id;
    private final ObjectKey key;
    private final long deadlineNanos;
    private final Consumer<Result> callback;

    ForcedDeletion(ObjectId id, long deadlineNanos, Consumer<Result> callback) {
      this.id = id;
      this.key = ObjectKey.of(id);
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
    }

    private void readStatus(Consumer<HeadStatus> next) {
      new HeadCheck(host.urgentStore(), key).classifyHead(withValue(callback, next));
    }

    void handleStatus(HeadStatus status) {
      Head head = status.stored().head();
      IncarnationId owner = head.owner();
      if (router.isExpired(deadlineNanos)) {
        callback.accept(createUnknown(id));
      } else if (!isCurrent(status)) {
        searchOwner(status);
      } else if (head.isTombstone()) {
        eraseRemains(id, status.stored(), callback);
      } else if (owner == null) {
        deleteUnowned(status, 0);
      } else {
        resolveOwner(status);
      }
    }

    /** Whether the head names the object's owner, epoch and revision. */
    private static boolean isCurrent(HeadStatus status) {
      return status instanceof HeadStatus.Intact && status.stored().etag() != null;
    }

    private void searchOwner(HeadStatus status) {
      if (objectFinder.apply(id) != null) {
        deleteOnOwner();
        return;
      }
      onLostHead.accept(id);
      OwnerSearch.findOwnerOfLostHead(
          host,
          id,
          owner ->
              owner.ifPresentOrElse(
                  member ->
                      router.forward(
                          member, id, 2, new ObjectCommand.Delete(), deadlineNanos, callback),
                  () -> deleteIfStored(status)),
          silent -> callback.accept(new Failed(OwnerSearch.createSilenceError(id, silent))));
    }

    /** An interrupted creation leaves blobs without a head. */
    private void deleteIfStored(HeadStatus status) {
      host.node()
          .objectBucket()
          .listPage(
              HistoryKeys.getBlobPrefix(key),
              "",
              page -> {
                if (status instanceof HeadStatus.Intact && page.entries().isEmpty()) {
                  callback.accept(CommandResults.createNotFound(id));
                } else {
                  deleteUnowned(status, 0);
                }
              });
    }

    /** The head of an object that was idle when its owner crashed goes on naming that owner. */
    private void resolveOwner(HeadStatus status) {
      Head head = status.stored().head();
      // The result is empty if a log cannot be closed.
      var resolved = new Pending<Optional<TailResolver.Result>>();
      resolved.await(
          result -> {
            switch (result.orElse(null)) {
              case null -> deleteAfterHeir(status);
              case TailResolver.Owned _ -> deleteOnOwner();
              // The heir soon claims the head or finishes, also if it cannot run the object.
              case TailResolver.Inherited _ ->
                  host.scheduler().schedule(HEIR_POLL_NANOS, () -> readStatus(this::handleStatus));
              case TailResolver.Closed closed -> probeTails(status, closed.heirLog());
            }
          });
      Consumer<IncarnationId> probeRecovery =
          log ->
              new RecoveryProbe(
                      host, log, () -> resolved.isComplete() || router.isExpired(deadlineNanos))
                  .awaitBlockedRecovery(() -> resolved.complete(Optional.empty()));
      new TailResolver(host.cluster(), key, head, probeRecovery)
          .resolveTail(null, result -> resolved.complete(Optional.of(result)));
    }

    /** An activation deletes the object if there is a tail, and all of it can be read. */
    private void probeTails(HeadStatus status, @Nullable HeirLog heirLog) {
      Head head = status.stored().head();
      Consumer<TailProbe.Finding> decide =
          finding -> {
            if (finding == TailProbe.Finding.READABLE) {
              deleteOnOwner();
            } else {
              deleteAfterHeir(status);
            }
          };
      new TailProbe(host, Objects.requireNonNull(head.owner()))
          .probeTail(
              key,
              head.getTailStart(),
              first -> {
                if (heirLog == null) {
                  decide.accept(first);
                } else {
                  new TailProbe(host, heirLog.incarnation())
                      .probeTail(
                          key,
                          new Position(heirLog.epoch(), 0),
                          second -> decide.accept(Collections.max(List.of(first, second))));
                }
              });
    }

    /**
     * Deletes an object whose head names a log that can get no further heir. The tombstone covers
     * the epoch of that log's heir (R22).
     */
    private void deleteAfterHeir(HeadStatus status) {
      Head head = status.stored().head();
      host.cluster()
          .readSuccession(
              Objects.requireNonNull(head.owner()),
              succession -> {
                HeirLog heirLog = succession.findHeirLog(key, head.epoch());
                deleteUnowned(status, heirLog == null ? 0 : heirLog.epoch());
              });
    }

    /**
     * The activation of a damaged object fails, after it has moved the tail into an unowned head.
     */
    private void deleteOnOwner() {
      router.route(
          id,
          1,
          new ObjectCommand.Delete(),
          deadlineNanos,
          result -> {
            if (!(result instanceof Failed(HostError error)
                && error.hasCode(ErrorCode.CORRUPT_DATA))) {
              callback.accept(result);
              return;
            }
            readStatus(
                status -> {
                  if (status.stored().head().isLive() && status.stored().head().owner() == null) {
                    handleStatus(status);
                  } else {
                    callback.accept(result);
                  }
                });
          });
    }

    /** Needs no activation, so it also deletes an object that is damaged or of a retired type. */
    private void deleteUnowned(HeadStatus status, long heirEpoch) {
      Tombstones.buildTombstone(
          host,
          key,
          status.stored().head(),
          null,
          tombstone -> {
            if (router.isExpired(deadlineNanos)) {
              callback.accept(createUnknown(id));
            } else {
              writeTombstone(
                  status.stored(),
                  coverUnknownEpochs(tombstone.skipEpochsBelow(heirEpoch + 1), status));
            }
          });
    }

    /**
     * The current time exceeds the epoch and the revision of a lost head (R18). Only a deleted
     * epoch of this cluster tells a deletion from a lost head, once the name is reused.
     */
    private Head coverUnknownEpochs(Head tombstone, HeadStatus status) {
      Head covering = tombstone.skipEpochsBelow(host.node().identity().firstEpoch() + 1);
      long lastEpoch = Math.max(host.scheduler().getWallMillis(), status.witness().epoch());
      return isCurrent(status)
          ? covering
          : covering
              .skipEpochsBelow(lastEpoch + 1)
              .advancePast(lastEpoch)
              .raiseErasureLimit(status.witness().erasureLimit());
    }

    private void writeTombstone(StoredHead expected, Head tombstone) {
      new HeadCommitter(host.urgentStore(), key)
          .commit(
              new Amendment(expected, tombstone),
              result -> {
                switch (result) {
                  case Committed(StoredHead written) -> eraseRemains(id, written, callback);
                  case Replaced(Success<StoredHead>(StoredHead current))
                      when current.head().erasureLimit().includes(tombstone.erasureLimit()) ->
                      eraseRemains(id, current, callback);
                  default -> readStatus(this::handleStatus);
                }
              });
    }
  }
}
