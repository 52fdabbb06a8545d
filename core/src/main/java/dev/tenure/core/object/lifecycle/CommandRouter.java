package dev.tenure.core.object.lifecycle;

import static dev.tenure.core.object.lifecycle.CommandResults.createMoved;
import static dev.tenure.core.object.lifecycle.CommandResults.createUnknown;
import static java.util.Objects.requireNonNull;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.Address;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectIdCodec;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.core.object.directory.PlacementSelector;
import dev.tenure.core.object.lifecycle.ObjectCommand.Failed;
import dev.tenure.core.object.lifecycle.ObjectCommand.Result;
import dev.tenure.core.peer.IndirectCaller;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.ExpiringMap;
import dev.tenure.core.session.endpoint.ObjectDirectory;
import dev.tenure.core.session.endpoint.ObjectDirectory.Hints;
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
import org.jspecify.annotations.Nullable;

/**
 * Takes an {@link ObjectCommand} to the object's owner. A command is sent once: a lost reply gives
 * the outcome "unknown", and so does the revocation of a node on its path.
 *
 * <p>Invariant: no node starts a command after its sender has reported a timeout. Its deadline is
 * on the monotonic clock of the node that holds it.
 *
 * <p>Thread: the object's shard.
 */
final class CommandRouter<R extends ResidentObject> {
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Runs a command on an object that this node owns. */
  interface LocalExecutor<R extends ResidentObject> {
    void runCommand(
        ClaimedObject<R> object,
        ObjectCommand command,
        long deadlineNanos,
        Consumer<Result> callback);
  }

  /** A command that waits for a reply through {@code members}. */
  private record Forwarded(List<Member> members, Pending<Optional<Result>> reply) {}

  /** Members that did not answer a command, which the next ones avoid as placement targets. */
  private final ExpiringMap<IncarnationId, IncarnationId> unreachable;

  private final Set<Forwarded> forwardedCommands = new LinkedHashSet<>();
  private final HostContext<R> host;
  private final ObjectDirectory<R> directory;
  private final Function<ObjectId, @Nullable ClaimedObject<R>> objectFinder;
  private final LocalExecutor<R> executor;

  CommandRouter(
      HostContext<R> host,
      ObjectDirectory<R> directory,
      Function<ObjectId, @Nullable ClaimedObject<R>> objectFinder,
      LocalExecutor<R> executor) {
    this.host = host;
    this.directory = directory;
    this.objectFinder = objectFinder;
    this.executor = executor;
    this.unreachable = new ExpiringMap<>(host.scheduler(), Duration.ofSeconds(30));
  }

  void registerHandler() {
    host.node()
        .messenger()
        .registerCall(
            Service.OBJECT_COMMAND,
            (_, request, reply) ->
                route(
                    ObjectIdCodec.readObjectId(request),
                    request.readCount(),
                    ObjectCommand.read(request),
                    request.readLong(),
                    result -> reply.accept(CommandResults.encodeResult(result))));
  }

  /** A node that fails silently closes no connection, so its calls would wait for their timeout. */
  void handleMembersChanged() {
    for (Forwarded forwarded : List.copyOf(forwardedCommands)) {
      if (!host.cluster().getMembers().containsAll(forwarded.members())) {
        forwarded.reply().complete(Optional.empty());
      }
    }
  }

  void route(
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
              executor.runCommand(
                  object, command, deadlineNanos, callback.andThen(_ -> unregister.run()));
            }
            case ObjectDirectory.Failed<R>(HostError error) -> callback.accept(new Failed(error));
            case ObjectDirectory.Remote<R> _ when hopCount >= PlacementSelector.MAX_HOP ->
                callback.accept(createMoved(id));
            case ObjectDirectory.Remote<R> remote ->
                forward(
                    remote.member(),
                    id,
                    hopCount + 1,
                    command,
                    deadlineNanos,
                    callback,
                    refusal -> {
                      if (host.cluster().getMembers().contains(remote.member())) {
                        callback.accept(refusal);
                      } else {
                        route(id, hopCount + 1, command, deadlineNanos, callback);
                      }
                    });
          }
        });
  }

  void forward(
      Member member,
      ObjectId id,
      int hopCount,
      ObjectCommand command,
      long deadlineNanos,
      Consumer<Result> callback) {
    forward(member, id, hopCount, command, deadlineNanos, callback, callback);
  }

  /** {@code onUnsent} runs in place of {@code callback} if no path reaches {@code member}. */
  private void forward(
      Member member,
      ObjectId id,
      int hopCount,
      ObjectCommand command,
      long deadlineNanos,
      Consumer<Result> callback,
      Consumer<Result> onUnsent) {
    var request = new ByteWriter();
    ObjectIdCodec.writeObjectId(id, request);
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
            request.writeLong(deadlineNanos + path.get().clockOffsetNanos());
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
                reply -> forwarded.reply().complete(reply.map(CommandResults::decodeResult)));
          } else {
            reportUnreachable(member);
            String message =
                "node %s, which should run %s, does not answer on any path"
                    .formatted(member.peer(), id);
            onUnsent.accept(new Failed(HostError.of(ErrorCode.UNAVAILABLE, message)));
          }
        });
  }

  long createDeadline() {
    return host.scheduler().getMonotonicNanos() + TIMEOUT_NANOS;
  }

  boolean isExpired(long deadlineNanos) {
    return host.scheduler().getMonotonicNanos() - deadlineNanos >= 0;
  }

  private void reportUnreachable(Member member) {
    unreachable.put(member.incarnation(), member.incarnation());
    host.cluster().reportUnreachable(member);
  }
}
