package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.OwnLease;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node is the one that its fleet has lost, from its successors in {@code
 * members/}. Peers that have all failed do not isolate it; peers that run without it do.
 *
 * <p>Thread: the log's loop.
 */
public final class IsolationDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(IsolationDetector.class);
  private static final int LIVE_SUCCESSOR_COUNT = 2;

  /** A node is cut off when neither a peer nor the bucket has answered for this long. */
  private static final int CUT_OFF_TICKS = 20;

  /** Time for a further successor or for the bucket to answer. */
  private static final int ANSWER_TICKS = 3;

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private Map<Member, PeerContact> contacts = new LinkedHashMap<>();
  private OptionalLong lastFencedNanos = OptionalLong.empty();
  private long peerlessTickCount;
  private boolean isExcluded;
  private boolean isCutOff;
  private boolean isProbingBucket;
  private boolean isAddressChecked;

  IsolationDetector(RecoveryContext context) {
    this.context = context;
    this.cluster = context.cluster();
  }

  public boolean isIsolated() {
    return isExcluded || isCutOff;
  }

  /** Whether a peer has connected to this process, or there was none that could have. */
  public boolean isAddressChecked() {
    return isAddressChecked;
  }

  /** Records that a peer has fenced this node's incarnation. */
  public void handleFenced() {
    lastFencedNanos = OptionalLong.of(cluster.getNowNanos());
  }

  /** {@code lease} is null while this node is not a member. */
  public void tick(@Nullable OwnLease lease) {
    Collection<PeerContact> peers = contacts.values();
    if (peers.stream().anyMatch(PeerContact::isReachable)) {
      peerlessTickCount = 0;
      isExcluded = false;
      isAddressChecked = true;
    } else {
      peerlessTickCount = peers.stream().anyMatch(PeerContact::isLost) ? peerlessTickCount + 1 : 0;
      long lostCount = peers.stream().filter(PeerContact::isLost).count();
      if (lostCount == peers.size()) {
        judgeLostPeers(peers);
        isAddressChecked |=
            lease != null && (winsTie() || peers.stream().allMatch(PeerContact::isSilent));
      } else if (!isExcluded
          && lostCount >= LIVE_SUCCESSOR_COUNT
          && peerlessTickCount >= ANSWER_TICKS) {
        // Waiting for the first timeout of every further member would take seconds for each step.
        judgeLostPeers(peers.stream().filter(PeerContact::isLost).toList());
      }
    }
    isCutOff = lease != null && peerlessTickCount > 0 && isBucketLost(lease);
  }

  /**
   * Without the bucket a node sees no renewal, but with no peer either it can serve nobody. If both
   * fell silent together, its own link has failed. If the bucket failed first, the outage is
   * probably everyone's, and clients have less to gain elsewhere.
   */
  private boolean isBucketLost(OwnLease lease) {
    long cutOffNanos = CUT_OFF_TICKS * ClusterContext.TICK_NANOS;
    if (peerlessTickCount == 1 && !lease.isWriteSlowerThan(cutOffNanos) && !isProbingBucket) {
      isProbingBucket = true;
      cluster.leaseBucket().get(ClusterIdentity.KEY, _ -> isProbingBucket = false);
    }
    return (isProbingBucket && peerlessTickCount > ANSWER_TICKS)
        || (peerlessTickCount >= CUT_OFF_TICKS && lease.isWriteSlowerThan(cutOffNanos));
  }

  /**
   * Walks the ring past lost members, twice as far for each, and returns the members on the way.
   */
  List<Member> probeSuccessors(@Nullable IncarnationId localIncarnation) {
    List<Member> members = context.membership().getListedMembers();
    UUID diskId = cluster.localPeer().diskId();
    int startIndex = 0;
    while (startIndex < members.size()
        && members.get(startIndex).peer().diskId().compareTo(diskId) < 0) {
      startIndex++;
    }
    Map<Member, PeerContact> previous = contacts;
    contacts = new LinkedHashMap<>();
    var successors = new ArrayList<Member>();
    int reachableCount = 0;
    int budget = LIVE_SUCCESSOR_COUNT;
    for (int step = 0;
        step < members.size() && budget > 0 && reachableCount < LIVE_SUCCESSOR_COUNT;
        step++) {
      Member member = members.get((startIndex + step) % members.size());
      if (member.incarnation().equals(localIncarnation)) {
        continue;
      }
      successors.add(member);
      if (member.peer().diskId().equals(diskId)
          || context.leases().isKnownRevoked(member.incarnation())) {
        budget++;
        continue;
      }
      PeerContact contact =
          Objects.requireNonNullElseGet(
              previous.remove(member), () -> new PeerContact(context, member));
      contacts.put(member, contact);
      contact.update();
      budget += contact.isLost() ? 1 : -1;
      reachableCount += contact.isReachable() ? 1 : 0;
    }
    previous.values().forEach(PeerContact::close);
    return successors;
  }

  private void judgeLostPeers(Collection<PeerContact> peers) {
    // A fence shows at once that a peer is alive, which its renewals show only seconds later.
    boolean isAnyAlive =
        peers.stream().anyMatch(PeerContact::hasRenewedWhileLost)
            || (peers.size() >= LIVE_SUCCESSOR_COUNT && isRecentlyFenced());
    boolean wasExcluded = isExcluded;
    isExcluded = isAnyAlive && !winsTie();
    if (isExcluded && !wasExcluded) {
      cluster.events().recordEvent("node_isolated");
      LOGGER.warn(
          "isolated: {}; check --peer-listen (loopback by default), --advertise and the firewall:"
              + " address={}, peerAddresses={}",
          peers.stream().allMatch(PeerContact::isSilent)
              ? "this node cannot connect to any peer"
              : "no peer can connect to this node",
          cluster.localPeer().address(),
          contacts.keySet().stream().map(member -> member.peer().address()).toList());
    }
  }

  /** Of two nodes that cannot reach each other, the one with the lower disk id keeps serving. */
  private boolean winsTie() {
    List<Member> members = context.membership().getActiveMembers();
    return members.size() == 2 && members.getFirst().peer().equals(cluster.localPeer());
  }

  private boolean isRecentlyFenced() {
    return lastFencedNanos.isPresent()
        && cluster.getNowNanos() - lastFencedNanos.getAsLong()
            < cluster.config().getRevocationNanos() / 2;
  }
}
