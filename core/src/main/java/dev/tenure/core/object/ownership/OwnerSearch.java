package dev.tenure.core.object.ownership;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.Address;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Pending;
import dev.tenure.core.peer.IndirectCaller;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.core.storage.history.Fields;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Asks all peers who runs an object, when its head cannot be read or does not exist. Without it, a
 * bucket outage would cut new clients off from resident objects that are not on their placement
 * target, and a head that the bucket has lost would give its object a second owner (R18). An answer
 * is only a routing hint.
 *
 * <p>Thread: the event loop.
 */
public final class OwnerSearch {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** For the node. */
  private static final int MAX_CALLS_PER_SECOND = 2000;

  /** The longest that an unresponsive peer delays the creation of an object. */
  private static final long CREATION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final HostContext<?> host;
  private long windowStartNanos;
  private int callCount;

  OwnerSearch(HostContext<?> host) {
    this.host = host;
    this.windowStartNanos = host.scheduler().getMonotonicNanos();
  }

  /**
   * An owner that is told of an absent head writes its head at once. That restores it, or fences
   * the owner if the caller has stopped waiting and created one.
   */
  public static void registerHandler(
      HostContext<?> host,
      Function<ObjectId, @Nullable ClaimedObject<?>> findObject,
      Predicate<ObjectId> isAcquiring) {
    host.node()
        .messenger()
        .registerCall(
            Service.OWNER_SEARCH,
            (_, request, reply) -> {
              ObjectId objectId = Fields.readObjectId(request);
              ClaimedObject<?> object = findObject.apply(objectId);
              boolean isHeadAbsent = request.readBoolean();
              if (object != null && isHeadAbsent) {
                object.rewriteHead();
              }
              boolean isOwner =
                  isHeadAbsent
                      ? object != null || isAcquiring.test(objectId)
                      : object != null && object.isRunning();
              reply.accept(new ByteWriter(1).writeBoolean(isOwner));
            });
  }

  /** Runs {@code onFound} for each peer that answers that it runs the object, at a bounded rate. */
  void findOwner(ObjectId objectId, Consumer<Member> onFound) {
    long nowNanos = host.scheduler().getMonotonicNanos();
    if (nowNanos - windowStartNanos >= TimeUnit.SECONDS.toNanos(1)) {
      windowStartNanos = nowNanos;
      callCount = 0;
    }
    if (callCount < host.node().getShardShare(MAX_CALLS_PER_SECOND)) {
      callCount += host.cluster().getMembers().size() - 1;
      askPeers(host, objectId, false, onFound, () -> {});
    }
  }

  /** Reports the peer that runs an object whose head is absent, or empty if none has said so. */
  static void findOwnerWithoutHead(
      HostContext<?> host, ObjectId objectId, Consumer<Optional<Member>> callback) {
    var owner = new Pending<Optional<Member>>();
    owner.await(callback);
    askPeers(
        host,
        objectId,
        true,
        member -> owner.complete(Optional.of(member)),
        () -> owner.complete(Optional.empty()));
  }

  /**
   * Like {@link #findOwnerWithoutHead}, for a head that is known to be lost or rolled back. The
   * result is empty only if every peer has denied the object or is revoked.
   *
   * @param onSilent runs instead of {@code callback} if a member answers on no path
   */
  public static void findOwnerOfLostHead(
      HostContext<?> host,
      ObjectId objectId,
      Consumer<Optional<Member>> callback,
      Consumer<Member> onSilent) {
    var owner = new Pending<Optional<Member>>();
    owner.await(callback);
    List<Member> peers = listPeers(host);
    var denyingPeers = new HashSet<Member>();
    Countdown.runAll(
        peers,
        (member, onReplied) ->
            askOnAnyPath(
                host,
                objectId,
                member,
                peers,
                reply -> {
                  if (reply.isPresent() && reply.get().readBoolean()) {
                    host.recordEvent("owner_found_by_search");
                    owner.complete(Optional.of(member));
                  } else if (reply.isPresent()) {
                    denyingPeers.add(member);
                  }
                  onReplied.run();
                }),
        () -> {
          if (!owner.isComplete()) {
            listPeers(host).stream()
                .filter(member -> !denyingPeers.contains(member))
                .findFirst()
                .ifPresentOrElse(onSilent, () -> owner.complete(Optional.empty()));
          }
        });
  }

  public static HostError createSilenceError(ObjectId objectId, Member silent) {
    return HostError.of(
        ErrorCode.UNAVAILABLE,
        "the bucket lacks the latest head of %s, and node %s, which may run it, does not answer"
            .formatted(objectId, silent.peer().name()));
  }

  private static void askOnAnyPath(
      HostContext<?> host,
      ObjectId objectId,
      Member member,
      List<Member> peers,
      Consumer<Optional<ByteReader>> callback) {
    var caller = new IndirectCaller(host.node().messenger(), host.scheduler());
    caller.findPath(
        Address.ofObject(member.peer(), objectId),
        peers.stream().map(Member::peer).toList(),
        found ->
            found.ifPresentOrElse(
                path ->
                    caller.call(
                        path,
                        Service.OWNER_SEARCH,
                        encodeRequest(objectId, true),
                        TIMEOUT_NANOS,
                        callback),
                () -> callback.accept(Optional.empty())));
  }

  private static ByteWriter encodeRequest(ObjectId objectId, boolean isHeadAbsent) {
    var request = new ByteWriter();
    Fields.writeObjectId(objectId, request);
    return request.writeBoolean(isHeadAbsent);
  }

  static List<Member> listPeers(HostContext<?> host) {
    return host.cluster().getMembers().stream()
        .filter(member -> !host.placement().isOnLocalDisk(member))
        .toList();
  }

  private static void askPeers(
      HostContext<?> host,
      ObjectId objectId,
      boolean isHeadAbsent,
      Consumer<Member> onFound,
      Runnable onDone) {
    ByteWriter request = encodeRequest(objectId, isHeadAbsent);
    Countdown.runAll(
        listPeers(host),
        (member, onReplied) ->
            host.node()
                .messenger()
                .call(
                    Address.ofObject(member.peer(), objectId),
                    PeerNetwork.Lane.INTERACTIVE,
                    Service.OWNER_SEARCH,
                    request,
                    isHeadAbsent ? CREATION_TIMEOUT_NANOS : TIMEOUT_NANOS,
                    reply -> {
                      if (reply.isPresent() && reply.get().readBoolean()) {
                        host.recordEvent("owner_found_by_search");
                        onFound.accept(member);
                      }
                      onReplied.run();
                    }),
        onDone);
  }
}
