package dev.tenure.core.cluster.placement;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.NodeContext;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.ObjectOrder;
import dev.tenure.core.model.Peer;
import dev.tenure.core.port.ExpiringMap;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the node for an object: the first in its {@link ObjectOrder} that accepts it and is not
 * overloaded. Nodes may disagree, since the head decides who owns an object.
 *
 * <p>Thread: the shard.
 */
public final class Placement {

  private final NodeContext context;
  private final LoadBalancer balancer;
  private final SocketCensus census;
  private final SocketMover socketMover;

  /** One of these that is a member again may be cut off, so it gets no object before it reports. */
  private final ExpiringMap<Peer, Boolean> revokedPeers;

  private List<Member> knownMembers = List.of();

  public Placement(
      NodeContext context, LoadBalancer balancer, SocketCensus census, SocketMover socketMover) {
    this.census = census;
    this.socketMover = socketMover;
    this.context = context;
    this.balancer = balancer;
    this.revokedPeers = new ExpiringMap<>(context.scheduler(), Duration.ofMinutes(10));
  }

  public void handleMembersChanged() {
    List<Member> previous = knownMembers;
    knownMembers = context.cluster().getMembers();
    Set<Member> current = new HashSet<>(knownMembers);
    previous.stream()
        .filter(member -> !current.contains(member))
        .forEach(member -> revokedPeers.put(member.peer(), true));
  }

  public HeirPredictor createHeirPredictor(String type) {
    return new HeirPredictor(context, socketMover.getRoutes(), member -> canHost(member, type, 0));
  }

  /** Returns the node that should activate an object, or null if no node can. */
  public @Nullable Member chooseTarget(
      ObjectKey objectKey, String type, int schemaVersion, Predicate<Member> isExcluded) {
    return chooseAmong(context.cluster().getMembers(), objectKey, type, schemaVersion, isExcluded);
  }

  private @Nullable Member chooseAmong(
      List<Member> members,
      ObjectKey objectKey,
      String type,
      int schemaVersion,
      Predicate<Member> isExcluded) {
    Predicate<Member> isEligible =
        member -> !isExcluded.test(member) && canHost(member, type, schemaVersion);
    Member target =
        ObjectOrder.chooseMember(
            objectKey, members, member -> isEligible.test(member) && !isOverloaded(member));
    return target != null ? target : ObjectOrder.chooseMember(objectKey, members, isEligible);
  }

  /**
   * Returns the node for an object that leaves this one: that with most of its sockets, or else its
   * successor, where its clients look for it, or else any.
   */
  public @Nullable Member chooseTarget(ObjectLoad object, Predicate<Member> isExcluded) {
    String type = object.id().type();
    List<Member> successors =
        socketMover.getRoutes().listSuccessors(context.cluster().getLocalPeer());
    ToIntFunction<Member> countSockets =
        member -> census.countSockets(object.id(), member.peer().processId());
    return context.cluster().getMembers().stream()
        .filter(member -> countSockets.applyAsInt(member) > 0)
        .filter(member -> !isExcluded.test(member) && canHost(member, type, object.schemaVersion()))
        .max(Comparator.comparingInt(countSockets))
        .or(
            () ->
                Optional.ofNullable(
                    chooseAmong(
                        successors, object.key(), type, object.schemaVersion(), isExcluded)))
        .orElseGet(() -> chooseTarget(object.key(), type, object.schemaVersion(), isExcluded));
  }

  public SocketCensus.Spread getSockets(ObjectId objectId) {
    return census.getSpread(objectId);
  }

  /** See {@link SocketMover#evacuateSockets}. */
  public void evacuateSockets(ObjectId objectId, Runnable onDone) {
    socketMover.evacuateSockets(objectId, onDone);
  }

  /** Whether another node accepts objects, and so could take this one's sockets. */
  public boolean hasAcceptingPeer() {
    return !balancer.getExchange().listCandidates().isEmpty();
  }

  /**
   * Returns the node after this one in the object's cyclic order, so that a request which each node
   * passes on visits all of them.
   */
  public @Nullable Member chooseSuccessor(
      ObjectKey objectKey, String type, int schemaVersion, Predicate<Member> isExcluded) {
    long localScore =
        ObjectOrder.computeScore(objectKey, context.cluster().getLocalPeer().diskId());
    Member next =
        chooseTarget(
            objectKey,
            type,
            schemaVersion,
            isExcluded.or(
                member ->
                    ObjectOrder.computeScore(objectKey, member.peer().diskId()) >= localScore));
    return next != null
        ? next
        : chooseTarget(objectKey, type, schemaVersion, isExcluded.or(this::isOnLocalDisk));
  }

  public boolean isLocallySaturated() {
    return balancer.isStarved()
        || context.cluster().getMembers().stream()
            .filter(this::isOnLocalDisk)
            .map(balancer.getExchange()::findReport)
            .anyMatch(report -> report != null && report.isSaturated());
  }

  /** Whether {@code member} runs on this node's disk: this incarnation, or an earlier one. */
  public boolean isOnLocalDisk(Member member) {
    return member.isOnDiskOf(context.cluster().getLocalPeer());
  }

  /**
   * Decides whether this node takes an object with {@code load} from another one.
   *
   * @param isForBalance whether to decline if the node would exceed the mean load
   */
  public void admitMove(
      ObjectId objectId, long load, boolean isForBalance, Consumer<Boolean> callback) {
    balancer
        .bindToLoop()
        .call(
            context.scheduler(),
            (target, reply) -> reply.accept(target.admitMove(objectId, load, isForBalance)),
            callback);
  }

  private boolean canHost(Member member, String type, int schemaVersion) {
    LoadReport report = balancer.getExchange().findReport(member);
    // The caller excludes this node from fresher facts than its last report.
    return isOnLocalDisk(member)
        || (report == null ? !mayBeCutOff(member) : report.canHost(type, schemaVersion));
  }

  /**
   * Whether {@code member} has joined after its revocation, and has reported nothing since, or that
   * it has withdrawn: it then neither accepts nor holds an object.
   */
  private boolean mayBeCutOff(Member member) {
    LoadReport report = balancer.getExchange().findReport(member);
    return revokedPeers.get(member.peer()) != null
        && (report == null || (!report.isAccepting() && report.load() == 0));
  }

  private boolean isOverloaded(Member member) {
    LoadReport report = balancer.getExchange().findReport(member);
    return (report != null && report.isOverloaded())
        || (balancer.isStarved() && isOnLocalDisk(member));
  }
}
