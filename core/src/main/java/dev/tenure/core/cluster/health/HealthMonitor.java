package dev.tenure.core.cluster.health;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.LeaseDirectory;
import dev.tenure.core.cluster.membership.FailureDetector;
import dev.tenure.core.cluster.membership.Membership;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node withdraws: it then reports not ready, closes its sockets and holds no
 * object. Commits, forwarding, uploads and activations need the peers and the bucket, so it
 * compares its access to both with that of the other nodes.
 *
 * <p>Invariant: an incarnation resigns only on evidence that at least half of the members serve and
 * can write to the bucket, or that a process has joined its only node. A fault that all nodes share
 * therefore moves nothing. Times are counted in ticks, so that a stall of this process does not
 * advance them.
 *
 * <p>Thread: the log's loop.
 */
public final class HealthMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);

  /** Outlasts the reports that peers have sent during a pause of this process. */
  private static final int MINORITY_TICKS = 10;

  /** For a process that no peer has reached yet, which may still be compiling its code. */
  private static final int FIRST_MINORITY_TICKS = 50;

  /** Time for a further peer or for the bucket to answer. */
  private static final int ANSWER_TICKS = 3;

  /** The first process of a fleet that starts finds no peer, and a busy bucket. */
  private static final int FIRST_ANSWER_TICKS = 20;

  /** If the bucket failed first, the outage is probably everyone's. */
  private static final int DISCONNECTED_IN_OUTAGE_TICKS = 20;

  /** Covers a majority's listing of a member that has rejoined, and its first timeout. */
  private static final int EVIDENCE_LIFETIME_TICKS = 150;

  private static final int MIN_PROBATION_TICKS = 10;
  private static final int MAX_PROBATION_TICKS = 3000;
  private static final int PROBATION_FACTOR = 4;

  /** Links that lose packets are on time for some seconds by chance, but not for this long. */
  private static final int JITTER_PROBATION_TICKS = 300;

  /** A node that has served this long starts again with the shortest probation. */
  private static final int RELAPSE_TICKS = 3000;

  /** A node that has withdrawn, by its own report. */
  public record WithdrawnPeer(String name, Impairment impairment) {}

  private final ClusterContext context;
  private final LeaseDirectory leases;
  private final PeerProbe peers;
  private final BucketFaultLocator bucket;
  private final MajorityBeacon beacon;
  private final Consumer<Member> onPeerResigned;
  private final Consumer<Member> onPeerUnheard;
  private @Nullable Impairment impairment;
  private @Nullable IncarnationId resigned;
  private long tickCount;
  private long reportSequence;
  private long minorityTicks;
  private long disconnectedTicks;
  private long fencedTick = -EVIDENCE_LIFETIME_TICKS;
  private long majoritySeenTick = -EVIDENCE_LIFETIME_TICKS;
  private long returnTick = -RELAPSE_TICKS;
  private long probationTicks;
  private long healthyTicks;

  /** The body size of the stall that made this node withdraw, or 0. */
  private int repairBytes;

  private boolean isAddressChecked;
  private boolean hasReachedPeer;
  private boolean isReportUrgent;

  /**
   * {@code onPeerResigned} gets, repeatedly, each incarnation whose owner asks for revocation, and
   * {@code onPeerUnheard} one whose owner runs but could not ask.
   */
  public HealthMonitor(
      ClusterContext context,
      Membership membership,
      LeaseDirectory leases,
      FailureDetector detector,
      Consumer<Member> onPeerResigned,
      Consumer<Member> onPeerUnheard) {
    this.context = context;
    this.leases = leases;
    this.onPeerResigned = onPeerResigned;
    this.onPeerUnheard = onPeerUnheard;
    this.peers =
        new PeerProbe(context, membership, detector, this::createReport, this::handleReport);
    this.bucket = new BucketFaultLocator(context);
    this.beacon = new MajorityBeacon(context, () -> majoritySeenTick = tickCount);
  }

  /** Returns null unless this node has withdrawn. */
  public @Nullable Impairment getImpairment() {
    return impairment;
  }

  /**
   * Whether other nodes can take over this node's objects, and should. A node that knows no peer
   * has no follower that could revoke it, and may still be able to renew its lease.
   */
  public boolean shouldResign() {
    return impairment == Impairment.PEERS
        || impairment == Impairment.BUCKET
        || (impairment == Impairment.PEERS_AND_BUCKET && peers.getSample().isEmpty());
  }

  /** Whether a peer has connected to this process, or there was none that could have. */
  public boolean isAddressChecked() {
    return isAddressChecked;
  }

  public List<WithdrawnPeer> listWithdrawnPeers() {
    var withdrawn = new ArrayList<WithdrawnPeer>();
    peers
        .getReports()
        .forEach(
            (peer, report) -> {
              if (report.impairment() != null) {
                withdrawn.add(new WithdrawnPeer(peer.name(), report.impairment()));
              }
            });
    return withdrawn;
  }

  /** Records that a peer has fenced this node, which shows a majority sooner than the beacon. */
  public void handleFenced() {
    fencedTick = tickCount;
  }

  /** Asks the peers to revoke {@code ended}, which this node may be unable to do. */
  public void announceResignation(IncarnationId ended) {
    resigned = ended;
    isReportUrgent = true;
  }

  /** Whether some peer will hear of a resignation at once. */
  public boolean canReportToPeer() {
    return peers.canReportToPeer();
  }

  /** {@code isMember} is whether the current incarnation has joined the cluster. */
  public void tick(boolean isMember) {
    tickCount++;
    bucket.tick(findRequestedProbeBytes(), repairBytes);
    peers.tick(isReportUrgent || bucket.hasJustStalled());
    isReportUrgent = false;
    peers
        .findUnheardMember()
        .ifPresent(
            member -> {
              onPeerUnheard.accept(member);
              leases.readIfOlderThan(member.incarnation(), 2 * ClusterContext.TICK_NANOS);
            });
    minorityTicks = peers.isInMinority() ? minorityTicks + 1 : 0;
    disconnectedTicks = peers.isDisconnected() ? disconnectedTicks + 1 : 0;
    beacon.tick(selectBeaconRole());
    hasReachedPeer |= peers.isAnyUp();
    isAddressChecked |=
        peers.isAnyUp()
            || (isMember && (peers.areAllSilent() || (peers.areAllDown() && minorityTicks == 0)));
    Impairment found = findImpairment();
    if (found != null) {
      withdraw(found);
    } else if (impairment != null) {
      healthyTicks = isRepaired() ? healthyTicks + 1 : 0;
      if (hasPassedProbation() || isNeededByPeer() || (isMember && !canOthersServe())) {
        resumeService();
      }
    }
  }

  private MajorityBeacon.Role selectBeaconRole() {
    if (minorityTicks > 0 || (disconnectedTicks > 0 && !peers.reachesMajority())) {
      return MajorityBeacon.Role.WATCHER;
    }
    return impairment == null && peers.hasImpairedLink() && peers.isInServingMajority()
        ? MajorityBeacon.Role.WRITER
        : MajorityBeacon.Role.NONE;
  }

  private @Nullable Impairment findImpairment() {
    if (isExcludedByMajority()) {
      return Impairment.PEERS;
    } else if (peers.isHalfServing(bucket::isOutperformedBy)) {
      return Impairment.BUCKET;
    }
    return isCutOff() ? Impairment.PEERS_AND_BUCKET : null;
  }

  private boolean isExcludedByMajority() {
    boolean isDisconnected = disconnectedTicks >= ANSWER_TICKS && !peers.reachesMajority();
    // An older fence says nothing about this fault.
    if (isDisconnected
        && tickCount - fencedTick <= disconnectedTicks + MINORITY_TICKS
        && isRecent(fencedTick)) {
      majoritySeenTick = Math.max(majoritySeenTick, fencedTick);
      return true;
    }
    long requiredTicks =
        impairment != null ? 1 : isAddressChecked ? MINORITY_TICKS : FIRST_MINORITY_TICKS;
    return minorityTicks >= requiredTicks
        && isRecent(majoritySeenTick)
        && (impairment != null || tickCount - majoritySeenTick <= minorityTicks);
  }

  private boolean isCutOff() {
    long silenceNanos =
        context.getBucketAvailability().reads.getSilenceNanos(context.getNowNanos());
    long beaconTicks =
        Math.min(beacon.getReadingTicks(), Math.ceilDiv(silenceNanos, ClusterContext.TICK_NANOS));
    long bucketTicks = Math.max(beaconTicks, bucket.getStalledTicks());
    if (bucketTicks - disconnectedTicks >= DISCONNECTED_IN_OUTAGE_TICKS) {
      return disconnectedTicks >= DISCONNECTED_IN_OUTAGE_TICKS;
    }
    return disconnectedTicks > ANSWER_TICKS
        && bucketTicks >= (hasReachedPeer ? ANSWER_TICKS : FIRST_ANSWER_TICKS);
  }

  private boolean isRecent(long evidenceTick) {
    return tickCount - evidenceTick < EVIDENCE_LIFETIME_TICKS;
  }

  private boolean isRepaired() {
    return peers.isInMajority() && bucket.hasPassed(repairBytes);
  }

  private boolean hasPassedProbation() {
    return healthyTicks >= probationTicks
        && (impairment != Impairment.PEERS
            || healthyTicks >= JITTER_PROBATION_TICKS
            || peers.isInMajorityWithoutJitter());
  }

  /** An impaired node serves better than none. */
  private boolean canOthersServe() {
    return isRecent(majoritySeenTick) || peers.isHalfServing(_ -> true);
  }

  /** Whether a peer without the bucket cannot withdraw until this repaired node serves. */
  private boolean isNeededByPeer() {
    return healthyTicks >= MIN_PROBATION_TICKS
        && bucket.isPassing()
        && peers.isHalfServing(_ -> true)
        && !peers.isHalfServing(peer -> !isStalled(peer));
  }

  private boolean isStalled(Peer peer) {
    HealthReport report = peers.findReport(peer);
    return report != null && report.requestedProbeBytes() > 0;
  }

  private void withdraw(Impairment cause) {
    healthyTicks = 0;
    if (cause == impairment) {
      return;
    }
    if (impairment == null) {
      probationTicks =
          tickCount - returnTick < RELAPSE_TICKS
              ? Math.min(MAX_PROBATION_TICKS, PROBATION_FACTOR * probationTicks)
              : MIN_PROBATION_TICKS;
      context.events().recordEvent("node_withdrawn");
    }
    impairment = cause;
    repairBytes = cause == Impairment.BUCKET ? bucket.getStalledBytes() : 0;
    LOGGER.warn(
        "withdrawn, and sending clients to other nodes: {}: address={}, peerAddresses={}",
        describeCause(cause),
        context.localPeer().address(),
        peers.getSample().stream().map(Peer::address).toList());
  }

  private String describeCause(Impairment cause) {
    return switch (cause) {
      case PEERS ->
          (peers.areAllSilent()
                  ? "this node cannot connect to any peer"
                  : "most peers cannot connect to this node, or their frames are lost or late")
              + "; check the CPU, the MTU, --peer-listen (loopback by default), --advertise and"
              + " the firewall";
      case BUCKET ->
          "bucket requests of %d bytes fail or stall on this node, and succeed on its peers"
              .formatted(bucket.getStalledBytes());
      case PEERS_AND_BUCKET -> "neither the peers nor the bucket answer";
    };
  }

  private void resumeService() {
    LOGGER.info("serving again: formerImpairment={}", impairment);
    if (impairment == Impairment.PEERS_AND_BUCKET && healthyTicks < probationTicks) {
      // No half of the members served either, so this withdrawal does not count as a relapse.
      probationTicks /= PROBATION_FACTOR;
    } else {
      returnTick = tickCount;
    }
    impairment = null;
    repairBytes = 0;
    resigned = null;
  }

  private long findRequestedProbeBytes() {
    return peers.getReports().values().stream()
        .mapToLong(HealthReport::requestedProbeBytes)
        .max()
        .orElse(0);
  }

  private HealthReport createReport(boolean isLinkImpaired, boolean isSuspected) {
    return new HealthReport(
        reportSequence++,
        isLinkImpaired,
        isSuspected,
        impairment,
        resigned,
        impairment == Impairment.BUCKET ? 0 : bucket.getStalledBytes(),
        bucket.getPassedCount(),
        bucket.getPassedBytes());
  }

  private void handleReport(Peer sender, HealthReport report) {
    bucket.handleReport(sender, report);
    if (report.resigned() != null) {
      onPeerResigned.accept(new Member(report.resigned(), sender));
    }
  }
}
