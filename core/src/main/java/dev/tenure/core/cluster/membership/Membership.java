package dev.tenure.core.cluster.membership;

import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.BucketGuard;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.LeaseDirectory;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.PeerProfiles;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Cancellable;
import dev.tenure.wire.MalformedDataException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's view of {@code members/}: listed periodically, and when an unknown process connects.
 *
 * <p>Thread: the log's loop, except that any thread may call {@link #getActiveMembers}.
 */
public final class Membership {
  private static final long MIN_LIST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_WAITING_PEERS = 4096;

  /**
   * Beyond this many members the listing interval grows with the fleet, so that a node reads keys
   * at a constant rate. Joins and failures do not wait for it: connections and notices report them.
   */
  private static final int MEMBERS_PER_LIST_INTERVAL = 30;

  private record DiskHolder(Peer peer, long admittedNanos) {}

  private final ClusterContext context;
  private final LeaseDirectory leases;
  private final Runnable onChanged;
  private final ArrayDeque<Long> authorizationStartNanos = new ArrayDeque<>();
  private final Map<UUID, DiskHolder> diskHolders = new HashMap<>();
  private final PeerProfiles profiles = new PeerProfiles();
  private Map<String, Member> membersByKey = Map.of();
  private List<Member> listedOldestFirst = List.of();
  private List<Member> listedMembers = List.of();
  private volatile List<Member> activeMembers = List.of();
  private Set<Peer> listedPeers = Set.of();
  private @Nullable Member localMember;
  private @Nullable Member joiningMember;
  private List<Runnable> nextListingCallbacks = new ArrayList<>();
  private Cancellable timer = Cancellable.NONE;
  private boolean listing;
  private boolean refreshRequested;
  private long lastListStartNanos;

  /** When the listing started that the members are from. */
  private long listedNanos;

  /** When a member of another zone was last active or newly listed; null once that zone is gone. */
  private @Nullable Long otherZoneSeenNanos;

  public Membership(ClusterContext context, LeaseDirectory leases, Runnable onChanged) {
    this.context = context;
    this.leases = leases;
    this.onChanged = onChanged;
    this.lastListStartNanos = context.getNowNanos() - MIN_LIST_INTERVAL_NANOS;
    this.listedNanos = lastListStartNanos;
    leases.addStateListener(_ -> updateActiveMembers());
  }

  /**
   * Creates the key of this node's new incarnation, and runs {@code onJoined} after a listing. The
   * result of a write that completes after a later call is ignored.
   */
  public void join(Member member, Runnable onJoined) {
    joiningMember = member;
    new ConditionalWriter(context.leaseBucket())
        .write(
            MemberKeys.getKey(member),
            null,
            Json.encode(context.config().getSupportedVersions()),
            _ -> {
              if (!member.equals(joiningMember)) {
                return;
              }
              localMember = member;
              String leaseKey = Lease.getKey(member.incarnation());
              context
                  .bucketGuard()
                  .setOwnKeys(
                      new BucketGuard.OwnKeys(
                          MemberKeys.getKey(member), leaseKey, body -> isRevoked(leaseKey, body)));
              refresh(onJoined);
            });
  }

  /** Returns every incarnation that is not yet drained, in disk id order. */
  public List<Member> getListedMembers() {
    return listedMembers;
  }

  /** Returns the newest incarnation of each disk that is not known to be revoked, in disk order. */
  public List<Member> getActiveMembers() {
    return activeMembers;
  }

  /** Any thread may call it. */
  public PeerProfiles getProfiles() {
    return profiles;
  }

  /** Whether a log with records was revoked within {@code maxAge}, and is not drained yet. */
  public boolean hasUndrainedLog(Duration maxAge) {
    return listedMembers.stream()
        .flatMap(member -> Stream.ofNullable(leases.find(member.incarnation())))
        .anyMatch(
            known ->
                known.getLease().state() != Lease.State.ACTIVE
                    && known.getLease().state() != Lease.State.DRAINED
                    && known.getLease().uploaded().offset() > known.getLease().floor().offset()
                    && context.getNowNanos() - known.revocationSeenNanos() < maxAge.toNanos());
  }

  public boolean hasActiveMember(UUID diskId) {
    return activeMembers.stream().anyMatch(member -> member.peer().diskId().equals(diskId));
  }

  /** Returns when the last completed listing started. */
  public long getListedNanos() {
    return listedNanos;
  }

  /**
   * Whether a node may be running in another zone (R1). A revocation does not disprove it, because
   * a node that is only unreachable rejoins with a new key. It takes a listing that starts a lease
   * duration after the last evidence of such a node.
   */
  public boolean mayHaveOtherZone() {
    return otherZoneSeenNanos != null;
  }

  /** Whether the active members are all in one zone, which is not {@code zone}. */
  public boolean isSecondZone(String zone) {
    List<String> zones =
        activeMembers.stream().map(member -> member.peer().zone()).distinct().toList();
    return zones.size() == 1 && !zones.contains(zone);
  }

  /** Returns {@code members}, which are in disk id order, starting at this node's disk. */
  public List<Member> rotateToSuccessors(List<Member> members) {
    UUID diskId = context.localPeer().diskId();
    long precedingCount =
        members.stream().filter(member -> member.peer().diskId().compareTo(diskId) < 0).count();
    var rotated = new ArrayList<>(members);
    Collections.rotate(rotated, (int) -precedingCount);
    return rotated;
  }

  /** Returns the newest known process on the disk of {@code formerPeer}. */
  public Peer findCurrentProcess(Peer formerPeer) {
    if (formerPeer.diskId().equals(context.localPeer().diskId())) {
      return context.localPeer();
    }
    return activeMembers.stream()
        .map(Member::peer)
        .filter(peer -> peer.diskId().equals(formerPeer.diskId()))
        .findAny()
        .or(() -> findDiskHolder(formerPeer.diskId()))
        .orElse(formerPeer);
  }

  /**
   * Finds and authorizes {@code peer} without a member key, for a revocation timeout. The caller
   * has read it from the claim of a disk that a recovery needs.
   */
  public void admitDiskHolder(Peer peer) {
    diskHolders.values().removeIf(this::isExpired);
    diskHolders.put(peer.diskId(), new DiskHolder(peer, context.getNowNanos()));
  }

  /** Accepts a process only if the bucket publishes its descriptor, fingerprint included. */
  public void authorizePeer(Peer peer, Consumer<Boolean> onDecision) {
    if (isPublished(peer) || nextListingCallbacks.size() >= MAX_WAITING_PEERS) {
      onDecision.accept(isPublished(peer));
    } else {
      authorizationStartNanos.add(context.getNowNanos());
      refresh(
          () -> {
            authorizationStartNanos.removeFirst();
            onDecision.accept(isPublished(peer));
          });
    }
  }

  /** Whether an unknown process has waited for longer than {@code duration} for its listing. */
  public boolean isAuthorizationOlderThan(Duration duration) {
    return !authorizationStartNanos.isEmpty()
        && context.getNowNanos() - authorizationStartNanos.getFirst() > duration.toNanos();
  }

  /** Lists again unless the last listing started less than {@code maxAgeNanos} ago. */
  public void refreshIfOlderThan(long maxAgeNanos) {
    if (!listing && context.getNowNanos() - lastListStartNanos >= maxAgeNanos) {
      listMembers();
    }
  }

  /** Runs {@code onListed} after a listing that starts after this call. */
  public void refresh(Runnable onListed) {
    nextListingCallbacks.add(onListed);
    refreshRequested = true;
    if (!listing) {
      scheduleListing();
    }
  }

  private boolean isPublished(Peer peer) {
    return listedPeers.contains(peer) || findDiskHolder(peer.diskId()).equals(Optional.of(peer));
  }

  private Optional<Peer> findDiskHolder(UUID diskId) {
    return Optional.ofNullable(diskHolders.get(diskId))
        .filter(holder -> !isExpired(holder))
        .map(DiskHolder::peer);
  }

  private boolean isExpired(DiskHolder holder) {
    return context.getNowNanos() - holder.admittedNanos() > context.config().getRevocationNanos();
  }

  private static boolean isRevoked(String leaseKey, byte[] stored) {
    try {
      return Lease.decode(leaseKey, stored).state() != Lease.State.ACTIVE;
    } catch (MalformedDataException _) {
      return false;
    }
  }

  private void scheduleListing() {
    int intervalCount = Math.max(1, activeMembers.size() / MEMBERS_PER_LIST_INTERVAL);
    long intervalNanos =
        refreshRequested
            ? MIN_LIST_INTERVAL_NANOS
            : intervalCount * context.config().getRevocationNanos() / 6;
    long delayNanos = Math.max(0, lastListStartNanos + intervalNanos - context.getNowNanos());
    timer.cancel();
    timer = context.scheduler().schedule(delayNanos, this::listMembers);
  }

  private void listMembers() {
    timer.cancel();
    listing = true;
    refreshRequested = false;
    long startNanos = context.getNowNanos();
    lastListStartNanos = startNanos;
    List<Runnable> callbacks = nextListingCallbacks;
    nextListingCallbacks = new ArrayList<>();
    context
        .leaseBucket()
        .listAll(
            MemberKeys.PREFIX,
            entries -> {
              listing = false;
              scheduleListing();
              applyListing(entries, startNanos);
              callbacks.forEach(Runnable::run);
            });
  }

  private void applyListing(List<Bucket.Entry> entries, long startNanos) {
    var parsed = new HashMap<String, Member>();
    var members = new ArrayList<Member>();
    for (Bucket.Entry entry :
        entries.stream().sorted(Comparator.comparingLong(Bucket.Entry::modifiedMillis)).toList()) {
      Member member = membersByKey.get(entry.key());
      if (member == null) {
        member = MemberKeys.parseKey(entry.key()).orElse(null);
        if (member != null) {
          recordZone(member);
        }
      }
      if (member != null) {
        parsed.put(entry.key(), member);
        members.add(member);
      }
    }
    membersByKey = parsed;
    listedNanos = startNanos;
    if (!members.equals(listedOldestFirst)) {
      listedOldestFirst = members;
      listedMembers =
          members.stream().sorted(Comparator.comparing(member -> member.peer().diskId())).toList();
      listedPeers = members.stream().map(Member::peer).collect(Collectors.toSet());
    }
    updateActiveMembers();
    if (otherZoneSeenNanos != null
        && startNanos - otherZoneSeenNanos > context.config().getRevocationNanos()) {
      otherZoneSeenNanos = null;
    }
  }

  private void recordZone(Member member) {
    if (!member.peer().zone().equals(context.localPeer().zone())) {
      otherZoneSeenNanos = context.getNowNanos();
    }
  }

  private void updateActiveMembers() {
    activeMembers.forEach(this::recordZone);
    var membersByDisk = new TreeMap<UUID, Member>();
    for (Member member : listedOldestFirst) {
      boolean formerLocalMember =
          member.peer().diskId().equals(context.localPeer().diskId())
              && !member.equals(localMember);
      if (!formerLocalMember && !leases.isKnownRevoked(member.incarnation())) {
        membersByDisk.put(member.peer().diskId(), member);
      }
    }
    List<Member> members = List.copyOf(membersByDisk.values());
    if (!members.equals(activeMembers)) {
      activeMembers = members;
      onChanged.run();
    }
  }
}
