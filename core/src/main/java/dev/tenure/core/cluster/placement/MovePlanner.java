package dev.tenure.core.cluster.placement;

import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * Plans one interval's moves of this node's objects: to their sockets, or else for balance.
 *
 * <p>Invariant: an object follows the sockets that have moved on request. Every other move lowers
 * the sum of the nodes' squared loads, with forwarding counted at both ends, and leaves its target
 * below the load at which that would move objects away. A steady load therefore cannot oscillate.
 * No object with a plain WebSocket or a streamed body moves, because a change of owner ends that.
 *
 * <p>Thread: any, for one call of {@link #planMoves}.
 */
public final class MovePlanner {
  /** {@code isFollowing} is true if the object's sockets have moved there on request. */
  public record Move(ObjectLoad object, Member target, boolean isFollowing) {}

  /** Another node that accepts objects. */
  record Candidate(Member member, LoadReport report) {}

  /**
   * This node's state.
   *
   * @param hasIdlePeer whether a node has stayed far below the mean load
   * @param maxMoveCount bounds the moves that do not follow sockets
   * @param maxFollowingCount bounds those that do
   */
  record Situation(
      LoadReport report,
      String zone,
      boolean hasIdlePeer,
      int maxMoveCount,
      int maxFollowingCount) {}

  private static final class Target {
    final Member member;
    final LoadReport report;
    double load;

    Target(Candidate candidate) {
      member = candidate.member();
      report = candidate.report();
      load = report.load();
    }
  }

  private static final Comparator<PlacedObject> BY_LOAD =
      Comparator.comparingDouble(PlacedObject::getLoad);

  private final PlacementConfig config;
  private final Situation local;
  private final Map<UUID, Target> targets = new LinkedHashMap<>();
  private final List<Move> moves = new ArrayList<>();
  private final double meanLoad;
  private double localLoad;

  MovePlanner(PlacementConfig config, Situation local, List<Candidate> candidates) {
    this.config = config;
    this.local = local;
    localLoad = local.report().load();
    double peerLoad = candidates.stream().mapToLong(each -> each.report().load()).sum();
    meanLoad = (localLoad + peerLoad) / (candidates.size() + 1);
    candidates.stream()
        .filter(each -> !each.report().isCongested())
        .filter(each -> !each.report().hasOlderCodeThan(local.report()))
        .forEach(each -> targets.put(each.member().peer().processId(), new Target(each)));
  }

  List<Move> planMoves(List<PlacedObject> objects) {
    List<PlacedObject> misplaced =
        objects.stream().filter(object -> object.sockets().betterGatewayId() != null).toList();
    misplaced.forEach(this::followSockets);
    // A move stalls its object, which is not worth it while the node forwards little.
    if (!local.report().isCongested()
        && misplaced.stream().mapToDouble(each -> each.object().getLoad()).sum()
            >= config.loadSlack()) {
      misplaced.forEach(this::approachSockets);
    }
    boolean isOverloaded = local.report().isOverloaded();
    if (moves.isEmpty()
        && !targets.isEmpty()
        && (isOverloaded || (local.hasIdlePeer() && !local.report().isCongested()))) {
      listMovable(objects, isOverloaded).forEach(this::balance);
    }
    return moves;
  }

  private void followSockets(PlacedObject object) {
    Target target = targets.get(object.sockets().betterGatewayId());
    if (moves.size() < local.maxFollowingCount()
        && object.sockets().hasMovedOnRequest()
        && target != null
        && canHost(target, object)) {
      addMove(object, target, true);
    }
  }

  private void approachSockets(PlacedObject object) {
    Target target = targets.get(object.sockets().betterGatewayId());
    if (!object.sockets().hasMovedOnRequest()
        && object.sockets().stableNanos() >= config.minResidency().toNanos() / 3
        && isSettled(object)
        && target != null
        && hasGain(object, target, meanLoad + config.getTolerance(meanLoad) / 2)) {
      addMove(object, target, false);
    }
  }

  /** The heaviest object stays, so that a hot object's neighbours leave instead. */
  private List<PlacedObject> listMovable(List<PlacedObject> objects, boolean isOverloaded) {
    // An idle peer gets the objects that rendezvous hashing most probably assigns to it. They are a
    // fair sample, and new requests for them need no second hop.
    Target lightest =
        targets.values().stream().min(Comparator.comparingDouble(each -> each.load)).orElseThrow();
    UUID diskId = lightest.member.peer().diskId();
    Comparator<PlacedObject> order =
        isOverloaded
            ? BY_LOAD
            : Comparator.comparingLong(
                each -> ObjectOrder.computeScore(each.object().key(), diskId));
    return objects.stream()
        .sorted(BY_LOAD.reversed())
        .skip(1)
        .filter(this::isSettled)
        .filter(each -> each.sockets().plainCount() == 0 && !each.hasStreams())
        .sorted(
            Comparator.comparing((PlacedObject each) -> each.sockets().localCount() > 0)
                .thenComparing(order.reversed()))
        .toList();
  }

  /** Only a saturated node separates an object from its sockets. */
  private void balance(PlacedObject object) {
    // Half of the object's load suffices, or an excess below one object would stay on every node.
    if (moves.size() >= local.maxMoveCount()
        || object.getLoad() / 2 > localLoad - meanLoad
        || (!local.report().isSaturated() && object.sockets().localCount() > 0)) {
      return;
    }
    // One idle node is no reason to level all the others.
    double maxTargetLoad =
        local.report().isOverloaded() ? meanLoad : meanLoad - config.getTolerance(meanLoad) / 4;
    // Moving within a zone keeps the state transfer off the links between zones.
    Predicate<Target> isInOtherZone = each -> !each.member.peer().zone().equals(local.zone());
    targets.values().stream()
        .filter(target -> target.load < maxTargetLoad && hasGain(object, target, meanLoad))
        .min(Comparator.comparing(isInOtherZone::test).thenComparingDouble(each -> each.load))
        .ifPresent(target -> addMove(object, target, false));
  }

  private boolean isSettled(PlacedObject object) {
    return object.object().residentNanos() >= config.minResidency().toNanos();
  }

  private boolean hasGain(PlacedObject object, Target target, double maxTargetLoad) {
    double relief = object.getRelief();
    double cost = object.getCost(target.member);
    return moves.size() < local.maxMoveCount()
        && canHost(target, object)
        && target.load + cost <= maxTargetLoad
        && relief * (2 * localLoad - relief) > cost * (2 * target.load + cost);
  }

  private static boolean canHost(Target target, PlacedObject object) {
    return !target.report.isSaturated()
        && target.report.canHost(object.object().id().type(), object.object().schemaVersion());
  }

  private void addMove(PlacedObject object, Target target, boolean isFollowing) {
    localLoad -= object.getLoad();
    target.load += object.getCost(target.member);
    moves.add(new Move(object.object(), target.member, isFollowing));
  }
}
