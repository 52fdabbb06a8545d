package dev.tenure.core.object.directory;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.OwnerQuery;
import dev.tenure.core.cluster.OwnerQuery.Reason;
import dev.tenure.core.cluster.search.OwnerProtocol;
import dev.tenure.core.model.Member;
import dev.tenure.core.object.claim.ClaimedObject;
import dev.tenure.core.object.claim.HostContext;
import dev.tenure.core.port.ExpiringMap;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks all peers who runs an object, when its head cannot be read or does not exist. Without it, a
 * bucket outage would cut new clients off from resident objects that are not on their placement
 * target, and a head that the bucket has lost would give its object a second owner (R18). The log's
 * loop sends the questions of all shards in batches.
 *
 * <p>Thread: the event loop.
 */
public final class OwnerSearch {
  /** For the node: the searches of {@link #findOwner}, times the peers. */
  private static final int MAX_QUESTIONS_PER_SECOND = 20_000;

  /**
   * The result of {@link #findOwnerWithoutWitness}.
   *
   * @param silent the peers that may run the object, and answer on no path
   * @param isDelayed whether a peer was slow, and a drain may have raised the witness meanwhile.
   *     What a running owner stores in that time includes the head, and so fails the claim.
   * @param askSilent continues the search with the silent peers, and keeps the others' denials
   */
  public record Finding(
      Optional<Member> owner,
      List<Member> silent,
      boolean isDelayed,
      Consumer<Consumer<Finding>> askSilent) {}

  private final HostContext<?> host;
  private final ExpiringMap<ObjectId, Boolean> refusedObjects;
  private long windowStartNanos;
  private int questionCount;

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
    OwnerProtocol.registerShard(
        host.node().messenger(),
        (question, processId) -> {
          ClaimedObject<?> object = findObject.apply(question.objectId());
          if (!question.isHeadAbsent()) {
            return object != null && object.isRunning();
          } else if (object != null) {
            object.rewriteHead();
            return true;
          }
          onLostHead.accept(question.objectId(), processId);
          return isAcquiring.test(question.objectId(), processId);
        });
  }

  /**
   * Reports the peer that runs the object as a routing hint, or empty if none has said so. Above a
   * rate limit it only returns false.
   */
  public boolean findOwner(ObjectId objectId, Consumer<Optional<Member>> callback) {
    long nowNanos = host.scheduler().getMonotonicNanos();
    if (nowNanos - windowStartNanos >= TimeUnit.SECONDS.toNanos(1)) {
      windowStartNanos = nowNanos;
      questionCount = 0;
    }
    if (questionCount >= host.node().getShardShare(MAX_QUESTIONS_PER_SECOND)) {
      return false;
    }
    questionCount += host.cluster().getMembers().size() - 1;
    host.recordEvent("owner_hint_requested");
    host.cluster()
        .findOwner(
            new OwnerQuery(objectId, Reason.HEAD_UNREADABLE, _ -> true),
            result -> callback.accept(result.owner()));
    return true;
  }

  /** Asks the peers whose process id {@code isAsked} for an object that is probably new. */
  void findOwnerWithoutWitness(
      ObjectId objectId, Predicate<UUID> isAsked, Consumer<Finding> callback) {
    List<Member> members = host.cluster().getMembers();
    askPeers(
        objectId,
        isAsked,
        host.cluster().getFormerMembers().isEmpty() ? members : List.of(),
        false,
        callback);
  }

  /** No log can have been drained during the search if the members are {@code stableMembers}. */
  private void askPeers(
      ObjectId objectId,
      Predicate<UUID> isAsked,
      List<Member> stableMembers,
      boolean wasDelayed,
      Consumer<Finding> callback) {
    Consumer<OwnerQuery.Result> onResult =
        result -> {
          Set<UUID> silentIds =
              result.silent().stream()
                  .map(member -> member.peer().processId())
                  .collect(Collectors.toSet());
          callback.accept(
              new Finding(
                  result.owner(),
                  result.silent(),
                  (wasDelayed || result.isDelayed())
                      && !stableMembers.equals(host.cluster().getMembers()),
                  next -> askPeers(objectId, silentIds::contains, stableMembers, true, next)));
        };
    host.cluster().findOwner(new OwnerQuery(objectId, Reason.WITNESS_ABSENT, isAsked), onResult);
  }

  /**
   * Finds the peer that runs an object whose head is known to be lost or rolled back. The result is
   * empty only if every peer has denied the object or is revoked.
   *
   * @param onSilent runs instead of {@code callback} if a member has not answered
   */
  public static void findOwnerOfLostHead(
      HostContext<?> host,
      ObjectId objectId,
      Consumer<Optional<Member>> callback,
      Consumer<Member> onSilent) {
    Set<Member> asked = Set.copyOf(host.cluster().getMembers());
    Consumer<OwnerQuery.Result> onResult =
        result ->
            host.cluster().getMembers().stream()
                .filter(member -> result.owner().isEmpty())
                .filter(member -> !host.placement().isOnLocalDisk(member))
                .filter(member -> result.silent().contains(member) || !asked.contains(member))
                .findFirst()
                .ifPresentOrElse(onSilent, () -> callback.accept(result.owner()));
    host.cluster().findOwner(new OwnerQuery(objectId, Reason.HEAD_DAMAGED, _ -> true), onResult);
  }

  public static HostError createSilenceError(ObjectId objectId, Member silent) {
    return HostError.of(
        ErrorCode.UNAVAILABLE,
        "the bucket lacks the latest head of %s, and node %s, which may run it, does not answer"
            .formatted(objectId, silent.peer().name()));
  }
}
