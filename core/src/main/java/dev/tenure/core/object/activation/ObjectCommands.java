package dev.tenure.core.object.activation;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.model.Address;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.activation.ObjectCommand.Done;
import dev.tenure.core.object.activation.ObjectCommand.Failed;
import dev.tenure.core.object.activation.ObjectCommand.Result;
import dev.tenure.core.object.activation.ObjectDirectory.Hints;
import dev.tenure.core.object.model.PurgeRequest;
import dev.tenure.core.object.model.PurgeTime;
import dev.tenure.core.peer.IndirectCaller;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.ExpiringMap;
import dev.tenure.core.storage.history.Fields;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryCollector;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryReader;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.history.LostWrites;
import dev.tenure.core.storage.history.RestoredState;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes an {@link ObjectCommand} to the object's owner and runs it there. A command is sent once: a
 * lost reply gives the outcome "unknown", and so does the revocation of a node on its path.
 *
 * <p>Invariant: no node starts a command after its sender has reported a timeout. Its deadline is
 * on the monotonic clock of the node that holds it.
 *
 * <p>Thread: the event loop.
 */
final class ObjectCommands<R extends ResidentObject> {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** A command that waits for a reply through {@code members}. */
  private record Forwarded(List<Member> members, Pending<Optional<Result>> reply) {}

  private final HostContext<R> host;
  private final ObjectDirectory<R> directory;
  private final Function<ObjectId, @Nullable ClaimedObject<R>> objectFinder;

  /** Members that did not answer a command, which the next ones avoid as placement targets. */
  private final ExpiringMap<IncarnationId, IncarnationId> unreachable;

  private final Set<Forwarded> forwardedCommands = new LinkedHashSet<>();
  private final RunningEdits runningEdits = new RunningEdits();

  ObjectCommands(
      HostContext<R> host,
      ObjectDirectory<R> directory,
      Function<ObjectId, @Nullable ClaimedObject<R>> objectFinder) {
    this.host = host;
    this.directory = directory;
    this.objectFinder = objectFinder;
    this.unreachable = new ExpiringMap<>(host.scheduler(), Duration.ofSeconds(30));
  }

  void registerHandler() {
    host.node()
        .messenger()
        .registerCall(
            Service.OBJECT_COMMAND,
            (_, request, reply) ->
                route(
                    Fields.readObjectId(request),
                    Fields.readCount(request),
                    ObjectCommand.read(request),
                    request.hasRemaining() ? request.readLong() : createDeadline(),
                    result -> reply.accept(encodeResult(result))));
  }

  /** Reads the head first, so that a command never creates an object. */
  void execute(ObjectId id, ObjectCommand command, Consumer<Result> callback) {
    long deadlineNanos = createDeadline();
    var outcome = new Pending<Result>();
    Cancellable timeout =
        host.scheduler().schedule(TIMEOUT_NANOS, () -> outcome.complete(createUnknown(id)));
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
                deleteWithoutHead(id, deadlineNanos, outcome::complete);
              } else {
                handleHead(id, command, deadlineNanos, result, outcome::complete);
              }
            });
  }

  /** A node that fails silently closes no connection, so its calls would wait for their timeout. */
  void handleMembersChanged() {
    for (Forwarded forwarded : List.copyOf(forwardedCommands)) {
      if (!host.cluster().getMembers().containsAll(forwarded.members())) {
        forwarded.reply().complete(Optional.empty());
      }
    }
  }

  private void handleHead(
      ObjectId id,
      ObjectCommand command,
      long deadlineNanos,
      HistoryResult<StoredHead> result,
      Consumer<Result> callback) {
    if (isExpired(deadlineNanos)) {
      callback.accept(createUnknown(id));
      return;
    }

    switch (result) {
      case Failure<StoredHead> failure -> callback.accept(toResult(failure));
      case Success<StoredHead>(StoredHead stored)
          when command instanceof ObjectCommand.RequestDeletion && stored.head().id() == null ->
          handleHead(id, new ObjectCommand.Delete(), deadlineNanos, result, callback);
      case Success<StoredHead>(StoredHead stored)
          when command instanceof ObjectCommand.Delete
              && stored.head().id() == null
              && stored.etag() != null ->
          new HistoryCollector(host.urgentStore())
              .fenceUploads(ObjectKey.of(id), stored, _ -> eraseRemains(id, callback));
      case Success<StoredHead>(StoredHead stored) when stored.head().id() == null ->
          callback.accept(
              new Failed(HostError.of(ErrorCode.NOT_FOUND, "object " + id + " does not exist")));
      case Success<StoredHead>(StoredHead stored) when command instanceof ObjectCommand.Delete ->
          deleteByForce(id, stored, deadlineNanos, callback);
      case Success<StoredHead> _ -> route(id, 1, command, deadlineNanos, callback);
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
    new RecoveryProbe(host, owner, () -> resolved.isComplete() || isExpired(deadlineNanos))
        .awaitBlockedRecovery(() -> resolved.complete(Optional.empty()));
    host.cluster()
        .resolveIncarnation(owner, resolution -> resolved.complete(Optional.of(resolution)));
  }

  /** The activation of a damaged object fails, after it has moved the tail into an unowned head. */
  private void deleteOnOwner(ObjectId id, long deadlineNanos, Consumer<Result> callback) {
    var command = new ObjectCommand.Delete();
    route(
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
                      handleHead(id, command, deadlineNanos, current, callback);
                    } else {
                      callback.accept(result);
                    }
                  });
        });
  }

  private void deleteWithoutHead(ObjectId id, long deadlineNanos, Consumer<Result> callback) {
    var command = new ObjectCommand.Delete();
    if (objectFinder.apply(id) != null) {
      route(id, 1, command, deadlineNanos, callback);
      return;
    }
    OwnerSearch.findOwnerOfLostHead(
        host,
        id,
        owner ->
            owner.ifPresentOrElse(
                member -> forward(member, id, 2, command, deadlineNanos, callback),
                () ->
                    new HeadlessDeletion(host, ObjectKey.of(id))
                        .writeTombstone(
                            result -> handleHead(id, command, deadlineNanos, result, callback))),
        silent -> callback.accept(new Failed(OwnerSearch.createSilenceError(id, silent))));
  }

  /** Needs no activation, so it also deletes an object that is damaged or of a retired type. */
  private void deleteUnowned(
      ObjectId id,
      StoredHead stored,
      long deadlineNanos,
      Head tombstone,
      Consumer<Result> callback) {
    if (isExpired(deadlineNanos)) {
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
                handleHead(id, new ObjectCommand.Delete(), deadlineNanos, current, callback);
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
        && stored.head().claim().deletedEpoch() >= earlier.epoch();
  }

  private void route(
      ObjectId id,
      int hopCount,
      ObjectCommand command,
      long deadlineNanos,
      Consumer<Result> callback) {
    directory.locate(
        id,
        new Hints(hopCount, unreachable.streamValues().toList(), false),
        location -> {
          if (isExpired(deadlineNanos)) {
            callback.accept(createUnknown(id));
            return;
          }

          switch (location) {
            case ObjectDirectory.Local<R> _ -> {
              ClaimedObject<R> object = requireNonNull(objectFinder.apply(id));
              Runnable unregister = object.registerCommand(deadlineNanos);
              run(object, command, deadlineNanos, callback.andThen(_ -> unregister.run()));
            }
            case ObjectDirectory.Failed<R>(HostError error) -> callback.accept(new Failed(error));
            case ObjectDirectory.Remote<R> _ when hopCount >= Locator.MAX_HOP ->
                callback.accept(createMoved(id));
            case ObjectDirectory.Remote<R> remote ->
                forward(remote.member(), id, hopCount + 1, command, deadlineNanos, callback);
          }
        });
  }

  private void forward(
      Member member,
      ObjectId id,
      int hopCount,
      ObjectCommand command,
      long deadlineNanos,
      Consumer<Result> callback) {
    var request = new ByteWriter();
    Fields.writeObjectId(id, request);
    command.write(request.writeVarint(hopCount));
    var caller = new IndirectCaller(host.node().messenger(), host.scheduler());
    List<Member> members = host.cluster().getMembers();
    List<Peer> otherPeers =
        members.stream()
            .filter(other -> !host.placement().isOnLocalDisk(other))
            .map(Member::peer)
            .toList();
    Consumer<Optional<Result>> onReply =
        reply -> {
          if (reply.isEmpty()) {
            reportUnreachable(member);
          }
          callback.accept(reply.orElseGet(() -> createUnknown(id)));
        };
    caller.findPath(
        Address.ofObject(member.peer(), id),
        otherPeers,
        path -> {
          if (path.isPresent()) {
            Long offsetNanos = path.get().clockOffsetNanos();
            if (offsetNanos != null) {
              request.writeLong(deadlineNanos + offsetNanos);
            }
            List<Member> pathMembers =
                members.stream()
                    .filter(
                        other ->
                            other.equals(member) || other.peer().equals(path.get().intermediary()))
                    .toList();
            var forwarded = new Forwarded(pathMembers, new Pending<>());
            forwardedCommands.add(forwarded);
            forwarded
                .reply()
                .await(
                    reply -> {
                      forwardedCommands.remove(forwarded);
                      onReply.accept(reply);
                    });
            caller.call(
                path.get(),
                Service.OBJECT_COMMAND,
                request,
                TIMEOUT_NANOS,
                reply -> forwarded.reply().complete(reply.map(ObjectCommands::decodeResult)));
          } else {
            reportUnreachable(member);
            String message =
                "node %s, which should run %s, does not answer on any path"
                    .formatted(member.peer(), id);
            callback.accept(new Failed(HostError.of(ErrorCode.UNAVAILABLE, message)));
          }
        });
  }

  private long createDeadline() {
    return host.scheduler().getMonotonicNanos() + TIMEOUT_NANOS;
  }

  private boolean isExpired(long deadlineNanos) {
    return host.scheduler().getMonotonicNanos() - deadlineNanos >= 0;
  }

  private void reportUnreachable(Member member) {
    unreachable.put(member.incarnation(), member.incarnation());
    host.cluster().reportUnreachable(member);
  }

  private void run(
      ClaimedObject<R> object,
      ObjectCommand command,
      long deadlineNanos,
      Consumer<Result> callback) {
    switch (command) {
      case ObjectCommand.Restore(HistoryPoint point) ->
          runningEdits.startOrJoin(
              createEditKey(object, command),
              deadlineNanos,
              callback,
              (deadline, onResult) -> startRestore(object, point, deadline, onResult));
      case ObjectCommand.Delete _ -> {
        object.delete();
        reportDeletion(object, callback);
      }
      case ObjectCommand.RequestDeletion _ -> {
        var outcome = new Pending<Result>();
        outcome.await(callback);
        reportDeletion(object, outcome::complete);
        object.getResident().requestDeletion(error -> outcome.complete(new Failed(error)));
      }
      case ObjectCommand.Purge(HistoryPoint point) ->
          object.findPurgeSequence(
              point,
              withValue(
                  callback,
                  sequence -> purgeThrough(object, point, sequence, deadlineNanos, callback)));
      case ObjectCommand.ApplySalvage(boolean isForced) ->
          runningEdits.startOrJoin(
              createEditKey(object, command),
              deadlineNanos,
              callback,
              (deadline, onResult) -> startSalvage(object, isForced, deadline, onResult));
      case ObjectCommand.DeliverSalvage(List<byte[]> records) ->
          host.urgentStore()
              .compute(
                  () -> records.stream().map(WriteRecord::decode).toList(),
                  withValue(callback, decoded -> deliverSalvage(object, decoded, callback)));
    }
  }

  private static RunningEdits.Key createEditKey(ClaimedObject<?> object, ObjectCommand command) {
    long startSequence = object.getHead().manifest().getStart().sequence();
    return new RunningEdits.Key(object.getKey(), object.getEpoch(), startSequence, command);
  }

  private void startRestore(
      ClaimedObject<R> object,
      HistoryPoint point,
      LongSupplier deadline,
      Consumer<Result> callback) {
    object.readState(
        point,
        result -> {
          if (result instanceof Failure<RestoredState> failure
              && !object.canRetryWithoutState(failure)) {
            callback.accept(toResult(failure));
          } else {
            prepareStop(
                object, deadline, () -> finishRestore(object, point, result, deadline, callback));
          }
        });
  }

  /**
   * A stop cannot be undone (R14), so it waits until the bucket accepts a write. {@code next} also
   * runs if the claim ends first, and at once after the deadline.
   */
  private void prepareStop(ClaimedObject<R> object, LongSupplier deadline, Runnable next) {
    if (isExpired(deadline.getAsLong())) {
      next.run();
      return;
    }
    var prepared = new Pending<Boolean>();
    prepared.await(_ -> next.run());
    object.awaitEnding(_ -> prepared.complete(false));
    object.prepareRelease(() -> prepared.complete(true));
  }

  private void finishRestore(
      ClaimedObject<R> object,
      HistoryPoint point,
      HistoryResult<RestoredState> result,
      LongSupplier deadline,
      Consumer<Result> callback) {
    boolean isLate = isExpired(deadline.getAsLong());
    switch (result) {
      case Success<RestoredState>(RestoredState old) when isLate -> {
        old.reservation().release();
        callback.accept(createUnknown(object.getId()));
      }
      case Success<RestoredState>(RestoredState old) -> restore(object, old, callback);
      case Failure<RestoredState> failure when !isLate && object.canRetryWithoutState(failure) -> {
        var outcome = new Pending<Result>();
        outcome.await(callback);
        object.restoreWithoutState(point, next -> outcome.complete(toResult(next)));
        reportEnding(object, outcome::complete);
      }
      case Failure<RestoredState> failure -> callback.accept(toResult(failure));
    }
  }

  private void restore(ClaimedObject<R> object, RestoredState old, Consumer<Result> callback) {
    if (object.isRunning() && object.isHibernating()) {
      // The current state may not fit beside the earlier one.
      var outcome = new Pending<Result>();
      outcome.await(callback);
      object.restoreWithoutState(old, failure -> outcome.complete(toResult(failure)));
      reportEnding(object, outcome::complete);
      return;
    }

    edit(
        object,
        StateEdit.createRestore(old.state().snapshot()),
        result -> {
          old.reservation().release();
          callback.accept(result);
        });
  }

  private void edit(ClaimedObject<R> object, StateEdit edit, Consumer<Result> callback) {
    if (object.isRunning()) {
      var outcome = new Pending<Result>();
      outcome.await(callback);
      object.releaseWithEdit(edit, failure -> outcome.complete(toResult(failure)));
      reportEnding(object, outcome::complete);
    } else {
      callback.accept(createMoved(object.getId()));
    }
  }

  private void deliverSalvage(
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

  /** A purge of the whole history also covers the lost writes that follow its last record. */
  private void purgeThrough(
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
    if (isExpired(deadlineNanos)) {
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

  private void reportDeletion(ClaimedObject<R> object, Consumer<Result> callback) {
    object.awaitEnding(
        ending -> {
          if (ending.lastHead().filter(stored -> stored.head().id() == null).isPresent()) {
            eraseRemains(object.getId(), callback);
          } else {
            callback.accept(createUnknown(object.getId()));
          }
        });
  }

  private void reportEnding(ClaimedObject<R> object, Consumer<Result> callback) {
    object.awaitEnding(
        ending ->
            callback.accept(
                ending
                    .lastHead()
                    .<Result>map(stored -> new Done(stored.head().getLastPosition()))
                    .orElseGet(() -> createUnknown(object.getId()))));
  }

  private void startSalvage(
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
          // An empty delivery activates the object, so that its outbox does not wait for the
          // wake-up.
          execute(object.getId(), new ObjectCommand.DeliverSalvage(List.of()), _ -> {});
          callback.accept(edit.getRefusal().<Result>map(Failed::new).orElse(result));
        };
    Runnable applyEdit =
        () -> {
          if (isExpired(deadline.getAsLong())) {
            callback.accept(createUnknown(object.getId()));
          } else {
            edit(object, edit, onReleased);
          }
        };
    // Most of the history is read while the object still runs.
    edit.readHistory(object, withValue(callback, _ -> prepareStop(object, deadline, applyEdit)));
  }

  /** Drops the records that are in the history after all, or are from before a deletion. */
  private static List<WriteRecord> selectLost(ClaimedObject<?> object, List<WriteRecord> records) {
    History history = object.getHistory();
    return records.stream()
        .filter(record -> record.position().epoch() > object.getClaim().deletedEpoch())
        .filter(record -> !history.isKnownToContain(record.position()))
        .toList();
  }

  private static <T> Consumer<HistoryResult<T>> withValue(
      Consumer<Result> onFailure, Consumer<T> next) {
    return result -> {
      switch (result) {
        case Success<T>(T value) -> next.accept(value);
        case Failure<T> failure -> onFailure.accept(toResult(failure));
      }
    };
  }

  private static Result toResult(Failure<?> failure) {
    return new Failed(failure.toError());
  }

  private static Result createMoved(ObjectId id) {
    return new Failed(
        HostError.of(ErrorCode.UNAVAILABLE, "object " + id + " is changing its owner"));
  }

  private static Result createUnknown(ObjectId id) {
    return new Failed(
        HostError.of(
            ErrorCode.OUTCOME_UNKNOWN, "the owner of " + id + " did not confirm the command"));
  }

  private static ByteWriter encodeResult(Result result) {
    var writer = new ByteWriter().writeBoolean(result instanceof Done);
    switch (result) {
      case Done(Position position) -> writer.writePosition(position);
      case Failed(HostError error) -> error.writeTo(writer);
    }
    return writer;
  }

  private static Result decodeResult(ByteReader reader) {
    return reader.readBoolean()
        ? new Done(reader.readPosition())
        : new Failed(HostError.readFrom(reader));
  }
}
