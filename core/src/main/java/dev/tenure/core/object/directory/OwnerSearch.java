package dev.tenure.core.object.directory;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.membership.OwnershipPermit;
import dev.tenure.core.model.Address;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Pending;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.peer.IndirectCaller;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.ExpiringMap;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.core.storage.history.Fields;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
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
  private static final int MAX_CALLS_PER_SECOND = 20_000;

  /** A peer that does not answer in this time is asked through other nodes. */
  private static final long DIRECT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_DETOUR_COUNT = 3;

  private static final long REVOCATION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * The result of {@link #findOwnerWithoutWitness}.
   *
   * @param silent a peer that may run the object, and answers on no path
   * @param isDelayed whether a peer was slow, and a drain may have raised the witness meanwhile.
   *     What a running owner stores in that time includes the head, and so fails the claim.
   */
  public record Finding(Optional<Member> owner, Optional<Member> silent, boolean isDelayed) {}

  private enum Answer {
    OWNER,
    /** The peer has denied the object, is revoked, or holds no object. */
    NOT_OWNER,
    SILENT
  }

  private final HostContext<?> host;

  private final Set<Member> permittedPeers = new HashSet<>();
  private final Map<Member, Pending<OwnershipPermit.State>> permitReads = new HashMap<>();
  private final ExpiringMap<ObjectId, Boolean> refusedObjects;
  private long windowStartNanos;
  private int callCount;

  public OwnerSearch(HostContext<?> host) {
    this.host = host;
    this.refusedObjects = new ExpiringMap<>(host.scheduler(), Duration.ofSeconds(1));
    this.windowStartNanos = host.scheduler().getMonotonicNanos();
  }

  HostContext<?> getHost() {
    return host;
  }

  /** Returns the damaged objects that all peers have just denied. */
  ExpiringMap<ObjectId, Boolean> getRefusedObjects() {
    return refusedObjects;
  }

  /**
   * An owner that is told of an absent head writes its head at once. That restores it.
   *
   * @param onLostHead gets an object that this node does not hold, and the asking process's id
   */
  public static void registerHandler(
      HostContext<?> host,
      Function<ObjectId, @Nullable ClaimedObject<?>> findObject,
      BiConsumer<ObjectId, UUID> onLostHead,
      BiPredicate<ObjectId, UUID> isAcquiring) {
    host.node()
        .messenger()
        .registerCall(
            Service.OWNER_SEARCH,
            (_, request, reply) -> {
              ObjectId objectId = Fields.readObjectId(request);
              ClaimedObject<?> object = findObject.apply(objectId);
              boolean isHeadAbsent = request.readBoolean();
              // The sender may be an intermediary.
              UUID processId = request.readUuid();
              if (object != null && isHeadAbsent) {
                object.rewriteHead();
              } else if (isHeadAbsent) {
                onLostHead.accept(objectId, processId);
              }
              boolean isOwner =
                  isHeadAbsent
                      ? object != null || isAcquiring.test(objectId, processId)
                      : object != null && object.isRunning();
              reply.accept(new ByteWriter(1).writeBoolean(isOwner));
            });
  }

  /**
   * Reports the peer that runs the object, or empty if none has said so. Above a rate limit it only
   * returns false.
   */
  public boolean findOwner(ObjectId objectId, Consumer<Optional<Member>> callback) {
    long nowNanos = host.scheduler().getMonotonicNanos();
    if (nowNanos - windowStartNanos >= TimeUnit.SECONDS.toNanos(1)) {
      windowStartNanos = nowNanos;
      callCount = 0;
    }
    if (callCount >= host.node().getShardShare(MAX_CALLS_PER_SECOND)) {
      return false;
    }

    callCount += host.cluster().getMembers().size() - 1;
    var owner = new Pending<Optional<Member>>();
    owner.await(callback);
    Countdown.runAll(
        listPeers(host),
        (member, onReplied) ->
            askWithDetour(
                objectId,
                member,
                answer -> {
                  if (answer == Answer.OWNER) {
                    owner.complete(Optional.of(member));
                  }
                  onReplied.run();
                }),
        () -> owner.complete(Optional.empty()));
    return true;
  }

  /**
   * Finds the peer that runs an object which is probably new. It waits until each peer has answered
   * or is revoked, apart from those whose permit shows that they hold no object.
   */
  void findOwnerWithoutWitness(ObjectId objectId, Consumer<Finding> callback) {
    findOwnerAmong(objectId, _ -> true, callback);
  }

  /** Like {@link #findOwnerWithoutWitness}, for the peers whose process id {@code isAsked}. */
  void findOwnerAmong(ObjectId objectId, Predicate<UUID> isAsked, Consumer<Finding> callback) {
    var finding = new Pending<Finding>();
    finding.await(callback);
    var slowPeers = new HashSet<Member>();
    var silentPeers = new ArrayList<Member>();
    List<Member> initialMembers = host.cluster().getMembers();
    boolean hadFormerMembers = !host.cluster().getFormerMembers().isEmpty();
    Countdown.runAll(
        listPeers(host).stream().filter(member -> isAsked.test(member.peer().processId())).toList(),
        (member, onReplied) ->
            askPossibleOwner(
                objectId,
                member,
                () -> slowPeers.add(member),
                answer -> {
                  if (answer == Answer.OWNER) {
                    finding.complete(new Finding(Optional.of(member), Optional.empty(), false));
                  } else if (answer == Answer.SILENT) {
                    silentPeers.add(member);
                  }
                  onReplied.run();
                }),
        () -> {
          boolean isStable =
              !hadFormerMembers
                  && initialMembers.equals(host.cluster().getMembers())
                  && permittedPeers.containsAll(slowPeers);
          finding.complete(
              new Finding(
                  Optional.empty(),
                  silentPeers.stream().findFirst(),
                  !slowPeers.isEmpty() && !isStable));
        });
  }

  /**
   * Finds the peer that runs an object whose head is known to be lost or rolled back. The result is
   * empty only if every peer has denied the object or is revoked.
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
    var denyingPeers = new HashSet<Member>();
    Countdown.runAll(
        listPeers(host),
        (member, onReplied) ->
            askOnAnyPath(
                host,
                objectId,
                member,
                answer -> {
                  if (answer == Answer.OWNER) {
                    owner.complete(Optional.of(member));
                  } else if (answer == Answer.NOT_OWNER) {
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

  /** Asks through other peers too if the direct answer is late. The question has no effect. */
  private void askWithDetour(ObjectId objectId, Member member, Consumer<Answer> callback) {
    var answer = new Pending<Answer>();
    var isDirectEnded = new Pending<Boolean>();
    Consumer<Answer> onReply =
        reply -> {
          if (reply != Answer.SILENT) {
            answer.complete(reply);
          }
        };
    Cancellable detourTimer =
        host.scheduler()
            .schedule(
                DIRECT_TIMEOUT_NANOS,
                () ->
                    askThroughPeers(
                        objectId,
                        member,
                        onReply,
                        () -> isDirectEnded.await(_ -> answer.complete(Answer.SILENT))));
    answer.await(
        result -> {
          detourTimer.cancel();
          callback.accept(result);
        });
    askDirectly(objectId, member, false, onReply.andThen(_ -> isDirectEnded.complete(true)));
  }

  private void askThroughPeers(
      ObjectId objectId, Member member, Consumer<Answer> onReply, Runnable onDone) {
    var intermediaries = new ArrayList<>(listPeers(host));
    intermediaries.remove(member);
    Collections.shuffle(intermediaries, host.node().random());
    int detourCount = Math.min(MAX_DETOUR_COUNT, intermediaries.size());
    callCount += detourCount;
    var caller = new IndirectCaller(host.node().messenger(), host.scheduler());
    Countdown.runAll(
        intermediaries.subList(0, detourCount),
        (intermediary, onReplied) ->
            caller.call(
                new IndirectCaller.Path(
                    Address.ofObject(member.peer(), objectId), intermediary.peer()),
                Service.OWNER_SEARCH,
                encodeRequest(host, objectId, false),
                TIMEOUT_NANOS - DIRECT_TIMEOUT_NANOS,
                reply -> {
                  onReply.accept(decodeAnswer(host, reply));
                  onReplied.run();
                }),
        onDone);
  }

  private void askPossibleOwner(
      ObjectId objectId, Member member, Runnable onSlow, Consumer<Answer> callback) {
    Consumer<OwnershipPermit.State> onPermit =
        permit -> {
          onSlow.run();
          switch (permit) {
            case WITHHELD -> callback.accept(Answer.NOT_OWNER);
            case GRANTED -> {
              permittedPeers.retainAll(host.cluster().getMembers());
              permittedPeers.add(member);
              askOnAnyPath(host, objectId, member, callback);
            }
            case ABSENT -> askOnAnyPath(host, objectId, member, callback);
          }
        };
    askDirectly(
        objectId,
        member,
        true,
        answer -> {
          if (answer != Answer.SILENT) {
            callback.accept(answer);
          } else if (permittedPeers.contains(member)) {
            onSlow.run();
            askOnAnyPath(host, objectId, member, callback);
          } else {
            readPermit(member, onPermit);
          }
        });
  }

  /** Searches share a read only if it finds the permit granted, which is final. */
  private void readPermit(Member member, Consumer<OwnershipPermit.State> callback) {
    Consumer<Consumer<OwnershipPermit.State>> read =
        onState -> OwnershipPermit.read(host.node().objectBucket(), member.incarnation(), onState);
    Pending<OwnershipPermit.State> running = permitReads.get(member);
    if (running != null) {
      running.await(
          state -> {
            if (state == OwnershipPermit.State.GRANTED) {
              callback.accept(state);
            } else {
              read.accept(callback);
            }
          });
      return;
    }
    var started = new Pending<OwnershipPermit.State>();
    started.await(_ -> permitReads.remove(member));
    started.await(callback);
    permitReads.put(member, started);
    read.accept(started::complete);
  }

  private static void askOnAnyPath(
      HostContext<?> host, ObjectId objectId, Member member, Consumer<Answer> callback) {
    var answer = new Pending<Answer>();
    answer.await(callback);
    pollRevocation(host, member, answer);
    var caller = new IndirectCaller(host.node().messenger(), host.scheduler());
    caller.findPath(
        Address.ofObject(member.peer(), objectId),
        listPeers(host).stream().map(Member::peer).toList(),
        found ->
            found.ifPresentOrElse(
                path ->
                    caller.call(
                        path,
                        Service.OWNER_SEARCH,
                        encodeRequest(host, objectId, true),
                        TIMEOUT_NANOS,
                        reply -> answer.complete(decodeAnswer(host, reply))),
                () -> answer.complete(Answer.SILENT)));
  }

  private static void pollRevocation(HostContext<?> host, Member member, Pending<Answer> answer) {
    if (!host.cluster().getMembers().contains(member)) {
      answer.complete(Answer.NOT_OWNER);
    } else if (!answer.isComplete()) {
      host.scheduler().schedule(REVOCATION_POLL_NANOS, () -> pollRevocation(host, member, answer));
    }
  }

  private static Answer decodeAnswer(HostContext<?> host, Optional<ByteReader> reply) {
    if (reply.isEmpty()) {
      return Answer.SILENT;
    }
    if (!reply.get().readBoolean()) {
      return Answer.NOT_OWNER;
    }
    host.recordEvent("owner_found_by_search");
    return Answer.OWNER;
  }

  private static ByteWriter encodeRequest(
      HostContext<?> host, ObjectId objectId, boolean isHeadAbsent) {
    var request = new ByteWriter();
    Fields.writeObjectId(objectId, request);
    return request.writeBoolean(isHeadAbsent).writeUuid(host.cluster().getLocalPeer().processId());
  }

  private static List<Member> listPeers(HostContext<?> host) {
    return host.cluster().getMembers().stream()
        .filter(member -> !host.placement().isOnLocalDisk(member))
        .toList();
  }

  private void askDirectly(
      ObjectId objectId, Member member, boolean isHeadAbsent, Consumer<Answer> callback) {
    host.node()
        .messenger()
        .call(
            Address.ofObject(member.peer(), objectId),
            PeerNetwork.Lane.INTERACTIVE,
            Service.OWNER_SEARCH,
            encodeRequest(host, objectId, isHeadAbsent),
            isHeadAbsent ? DIRECT_TIMEOUT_NANOS : TIMEOUT_NANOS,
            reply -> callback.accept(decodeAnswer(host, reply)));
  }
}
