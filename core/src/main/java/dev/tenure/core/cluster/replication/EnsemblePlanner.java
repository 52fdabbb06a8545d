package dev.tenure.core.cluster.replication;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.membership.FailureDetector;
import dev.tenure.core.cluster.membership.Membership;
import dev.tenure.core.cluster.replication.RemoteReplica.Health;
import dev.tenure.core.log.journal.LogCopy;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the ensemble changes, and to what: it adds missing followers, removes failed
 * followers, replaces slow ones, adds a missing zone at once, and moves to the preferred followers
 * once the membership is quiet. It recruits no node that is leaving.
 *
 * <p>Thread: the log's loop.
 */
final class EnsemblePlanner {
  static final long LOCAL_COPY_ID = LogCopy.OWNER_COPY_ID;
  private static final int FOLLOWER_COUNT = Lease.MAX_COPY_COUNT - 1;
  private static final long ZONE_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ClusterContext context;
  private final Membership membership;
  private final FailureDetector detector;
  private final Ensemble ensemble;
  private final Replica.Local local;
  private final Map<Peer, Long> excludedUntilNanos = new HashMap<>();

  /**
   * A slow node would pass as a recruit at once, so for a while only a lack of spares admits it.
   */
  private final Map<Peer, Long> slowUntilNanos = new HashMap<>();

  private long nextCopyId = LOCAL_COPY_ID + 1;
  private List<Member> rankedMembers = List.of();
  private List<Member> leavingMembers = List.of();
  private @Nullable List<Peer> ranking;
  private long rankedNanos;

  EnsemblePlanner(
      ClusterContext context,
      Membership membership,
      FailureDetector detector,
      Ensemble ensemble,
      Replica.Local local) {
    this.context = context;
    this.membership = membership;
    this.detector = detector;
    this.ensemble = ensemble;
    this.local = local;
  }

  /** Returns the highest copy id up to which every copy is in the lease or never will be. */
  long getSettledCopyId() {
    if (ensemble.getPhase() == Ensemble.Phase.SENT) {
      return nextCopyId - 1;
    }
    return ensemble.getRemotes().stream()
            .filter(remote -> !ensemble.getCurrent().contains(remote))
            .mapToLong(Replica::getCopyId)
            .min()
            .orElse(nextCopyId)
        - 1;
  }

  /**
   * New copies start at {@code uploadedEnd}, and join when they have reached {@code appendedEnd}.
   */
  void planChange(long uploadedEnd, long appendedEnd) {
    if (ensemble.getPhase() == Ensemble.Phase.STABLE
        && getRemotes(ensemble.getCurrent()).filter(RemoteReplica::isBrieflySilent).count()
            == FOLLOWER_COUNT) {
      // The fault is probably this node's. If it resigns, its followers fail over quickest.
      return;
    }
    long nowNanos = context.getNowNanos();
    excludeUnhealthyFollowers(nowNanos);
    Ensemble.Phase phase = ensemble.getPhase();
    if ((phase == Ensemble.Phase.RECRUITING || phase == Ensemble.Phase.JOINT)
        && getRemotes(ensemble.getTarget()).anyMatch(this::blocksChange)) {
      context.events().recordEvent("ensemble_change_abandoned");
      ensemble.abandonChange();
    }
    if (ensemble.getPhase() != Ensemble.Phase.STABLE) {
      return;
    }
    List<Peer> preferred = getRanking(nowNanos);
    boolean rebalance = nowNanos - rankedNanos > context.config().getRevocationNanos();
    var candidates = new ArrayList<Peer>();
    getRemotes(ensemble.getCurrent())
        .filter(remote -> remote.getHealth() == Health.HEALTHY)
        .filter(remote -> !rebalance || isPreferred(remote.getPeer(), preferred))
        .forEach(remote -> candidates.add(remote.getPeer()));
    preferred.stream().filter(this::isSpare).forEach(candidates::add);
    getRemotes(ensemble.getCurrent())
        .filter(remote -> remote.getHealth() == Health.HEALTHY || remote.getHealth() == Health.SLOW)
        .forEach(remote -> candidates.add(remote.getPeer()));
    listSlowSpares().stream().filter(this::isSpare).forEach(candidates::add);
    if (!canCommitOnDisks(selectFollowers(candidates))) {
      // Without them, a bucket outage that has reached them first would stop all commits.
      getRemotes(ensemble.getCurrent())
          .filter(remote -> remote.getHealth() == Health.UNLISTED)
          .forEach(remote -> candidates.add(remote.getPeer()));
    }
    var target = new ArrayList<Replica>();
    for (Peer peer : selectFollowers(candidates)) {
      target.add(
          findCurrent(peer)
              .orElseGet(
                  () ->
                      new RemoteReplica(
                          context, detector, nextCopyId++, peer, uploadedEnd, appendedEnd)));
    }
    if (local.copy().isMarkerSynced()) {
      target.addFirst(local);
    }
    if (target.size() != ensemble.getCurrent().size()
        || !ensemble.getCurrent().containsAll(target)) {
      ensemble.beginChange(List.copyOf(target));
    } else {
      // During a repair, recruits that fail slowly would otherwise take turns forever.
      removeExpired(excludedUntilNanos, nowNanos);
      if (getRemotes(target).noneMatch(remote -> isInOtherZone(remote.getPeer()))) {
        retryOtherZones(nowNanos);
      }
    }
  }

  /**
   * Without a follower in another zone, only the bucket confirms writes (R1), and none can be
   * recruited during an outage. So a node that has recovered or rejoined must be found early.
   */
  private void retryOtherZones(long nowNanos) {
    long latestEndNanos = nowNanos - ZONE_RETRY_NANOS + getExclusionNanos();
    if (excludedUntilNanos
        .entrySet()
        .removeIf(
            entry -> isInOtherZone(entry.getKey()) && latestEndNanos - entry.getValue() > 0)) {
      ranking = null;
    }
    if (membership.mayHaveOtherZone()
        && rankedMembers.stream().noneMatch(member -> isInOtherZone(member.peer()))) {
      membership.refreshIfOlderThan(ZONE_RETRY_NANOS);
    }
  }

  private boolean canCommitOnDisks(List<Peer> followers) {
    return followers.stream()
        .anyMatch(peer -> isInOtherZone(peer) || !membership.mayHaveOtherZone());
  }

  private boolean isInOtherZone(Peer peer) {
    return !peer.zone().equals(context.localPeer().zone());
  }

  private long getExclusionNanos() {
    return context.config().getRevocationNanos() / 4;
  }

  /** Returns the first offset that any follower of the lease holds, or 0 if there is none. */
  long getFollowersStartOffset() {
    return getRemotes(ensemble.getCurrent())
        .mapToLong(RemoteReplica::getStartOffset)
        .min()
        .orElse(0);
  }

  /** Whether the lease names followers and all are silent, which lasts until they are removed. */
  boolean areFollowersSilent() {
    List<RemoteReplica> followers = getRemotes(ensemble.getCurrent()).toList();
    return !followers.isEmpty() && followers.stream().allMatch(RemoteReplica::isSilent);
  }

  /** Takes the first {@code candidates} that add a zone, and then the first of the others. */
  private List<Peer> selectFollowers(List<Peer> candidates) {
    var followers = new ArrayList<Peer>();
    var zones = new HashSet<>(List.of(context.localPeer().zone()));
    for (Peer peer : candidates) {
      if (canJoin(followers, peer) && zones.add(peer.zone())) {
        followers.add(peer);
      }
    }
    for (Peer peer : candidates) {
      if (canJoin(followers, peer)) {
        followers.add(peer);
      }
    }
    return followers;
  }

  private List<Peer> listSlowSpares() {
    return rankedMembers.stream()
        .map(Member::peer)
        .filter(peer -> slowUntilNanos.containsKey(peer) && mayRecruit(peer))
        .toList();
  }

  private boolean blocksChange(RemoteReplica remote) {
    Health health = remote.getHealth();
    return health == Health.FAILED
        || (health != Health.HEALTHY && !ensemble.getCurrent().contains(remote));
  }

  private void excludeUnhealthyFollowers(long nowNanos) {
    removeExpired(slowUntilNanos, nowNanos);
    long revocationNanos = context.config().getRevocationNanos();
    for (RemoteReplica remote : ensemble.getRemotes()) {
      Health health = remote.getHealth();
      if (remote.isLeaving()) {
        // A peer of protocol 4 says so only in its acknowledgements.
        membership.getProfiles().markLeaving(remote.getPeer(), nowNanos);
      }
      if (health == Health.SLOW) {
        slowUntilNanos.put(remote.getPeer(), nowNanos + 10 * revocationNanos);
      }
      if (health != Health.HEALTHY
          && excludedUntilNanos.put(remote.getPeer(), nowNanos + getExclusionNanos()) == null) {
        ranking = null;
      }
    }
  }

  private void removeExpired(Map<Peer, Long> untilNanosByPeer, long nowNanos) {
    if (untilNanosByPeer.values().removeIf(untilNanos -> nowNanos - untilNanos > 0)) {
      ranking = null;
    }
  }

  private List<Peer> getRanking(long nowNanos) {
    List<Member> members = membership.getActiveMembers();
    List<Member> leaving = members.stream().filter(member -> isLeaving(member.peer())).toList();
    if (ranking == null || !members.equals(rankedMembers) || !leaving.equals(leavingMembers)) {
      rankedMembers = members;
      leavingMembers = leaving;
      rankedNanos = nowNanos;
      ranking =
          FollowerSelector.rankFollowers(
              context.localPeer(),
              members.stream().map(Member::peer).toList(),
              peer -> mayRecruit(peer) && !slowUntilNanos.containsKey(peer));
    }
    return ranking;
  }

  private boolean mayRecruit(Peer peer) {
    return !excludedUntilNanos.containsKey(peer) && !isLeaving(peer);
  }

  private boolean isLeaving(Peer peer) {
    return membership.getProfiles().isLeaving(peer);
  }

  private static boolean isPreferred(Peer peer, List<Peer> ranking) {
    return ranking.subList(0, Math.min(FOLLOWER_COUNT, ranking.size())).contains(peer);
  }

  /** A process has one open copy of a log, so it is recruited again only after its removal. */
  private boolean isSpare(Peer peer) {
    return findCurrent(peer).isEmpty();
  }

  private Optional<Replica> findCurrent(Peer peer) {
    return ensemble.getCurrent().stream()
        .filter(replica -> replica.getPeer().equals(peer))
        .findFirst();
  }

  private static boolean canJoin(List<Peer> followers, Peer peer) {
    return followers.size() < FOLLOWER_COUNT
        && followers.stream().noneMatch(follower -> follower.diskId().equals(peer.diskId()));
  }

  private static Stream<RemoteReplica> getRemotes(List<Replica> replicas) {
    return replicas.stream().filter(RemoteReplica.class::isInstance).map(RemoteReplica.class::cast);
  }
}
