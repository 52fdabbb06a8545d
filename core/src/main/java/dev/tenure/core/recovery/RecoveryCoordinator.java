package dev.tenure.core.recovery;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.LogConsumer;
import dev.tenure.core.lease.Lease;
import dev.tenure.core.lease.LeaseDirectory.Observation;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Service;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the incarnations that this node looks after: those with a copy on its disk, those that
 * had its disk, its successors in {@code members/}, and those that a client waits for. That is a
 * constant number in steady state, and covers every dead log whatever set of nodes survives.
 *
 * <p>Thread: the loop.
 */
public final class RecoveryCoordinator {
  private static final int LIVE_SUCCESSOR_COUNT = 2;
  private static final long ACTIVE_CACHE_NANOS = ClusterContext.TICK_NANOS;

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final LogConsumer consumer;
  private final TailService tails;
  private final Map<IncarnationId, TrackedLog> logs = new LinkedHashMap<>();
  private @Nullable IncarnationId localIncarnation;
  private boolean leaving;
  private boolean isolated;
  private long peerlessTickCount;
  private OptionalLong lastFencedNanos = OptionalLong.empty();

  public RecoveryCoordinator(RecoveryContext context, LogConsumer consumer) {
    this.context = context;
    this.cluster = context.cluster();
    this.consumer = consumer;
    this.tails = new TailService(context);
    new SealService(context).register();
    cluster
        .messenger()
        .registerCall(
            Service.SUSPICION,
            (_, request, reply) ->
                reply.accept(
                    new ByteWriter()
                        .writeBoolean(confirmLoss(new IncarnationId(request.readUuid())))));
    context.leases().addStateListener(this::handleLeaseState);
  }

  /** Names the one incarnation of this disk that is not revoked, or null for none. */
  public void setLocalIncarnation(@Nullable IncarnationId incarnation) {
    localIncarnation = incarnation;
  }

  /** Records that a peer has fenced this node's incarnation. */
  public void handleFenced() {
    lastFencedNanos = OptionalLong.of(cluster.getNowNanos());
  }

  public void beginLeaving() {
    leaving = true;
  }

  public boolean isIsolated() {
    return isolated;
  }

  /** Returns for how many ticks some watched member has been lost, and none has answered. */
  public long getPeerlessTickCount() {
    return peerlessTickCount;
  }

  /** Whether a log other than this node's current one depends on its disk. */
  public boolean isDiskNeeded() {
    return context.copies().getCopies().stream()
        .filter(copy -> !copy.getIncarnation().equals(localIncarnation))
        .anyMatch(copy -> track(copy.getIncarnation()).needsDisk());
  }

  public boolean isRemoved(IncarnationId incarnation) {
    TrackedLog log = track(incarnation);
    log.keepTracking(2 * ClusterContext.TICK_NANOS);
    return log.isDrainDone();
  }

  public List<RecoveryStatus> getRecoveries() {
    return getRunningRecoveries().stream().map(LogRecovery::getStatus).toList();
  }

  public void resolveIncarnation(IncarnationId incarnation, Consumer<Cluster.Resolution> callback) {
    Observation known = context.leases().find(incarnation);
    if (known != null
        && (known.getLease().state() != Lease.State.ACTIVE
            || cluster.getNowNanos() - known.lastSeenNanos() < ACTIVE_CACHE_NANOS)) {
      resolveLease(known.getLease(), callback);
    } else {
      context.leases().read(incarnation, stored -> resolveLease(stored.lease(), callback));
    }
  }

  public void fetchTail(
      IncarnationId incarnation, ObjectKey key, Position after, Consumer<List<byte[]>> callback) {
    // A log that is loaded here is freed when its lease is seen DRAINED, which tracking polls for.
    track(incarnation);
    tails.fetchTail(incarnation, key, after, callback);
  }

  public void reportUnreachable(Member member) {
    if (!member.incarnation().equals(localIncarnation)) {
      trackMember(member).keepTracking(2 * cluster.config().getLeaseNanos());
    }
  }

  public void handleConnectionRefused(Peer peer) {
    for (TrackedLog log : List.copyOf(logs.values())) {
      Revoker revoker = log.getRevoker();
      if (revoker != null && revoker.getOwner().equals(peer)) {
        log.advance();
      }
    }
  }

  public void tick() {
    context.copies().getCopies().stream()
        .filter(copy -> !copy.getIncarnation().equals(localIncarnation))
        .forEach(copy -> track(copy.getIncarnation()).keepTracking(ClusterContext.TICK_NANOS));
    List<Member> successors = trackSuccessors();
    updateIsolation(successors);
    peerlessTickCount = isPeerless(successors) ? peerlessTickCount + 1 : 0;
    for (var entry : List.copyOf(logs.entrySet())) {
      TrackedLog log = entry.getValue();
      if (log.isIdle()) {
        log.close();
        logs.remove(entry.getKey());
      } else {
        log.pollLease(leaving);
        log.advance();
      }
    }
    getRunningRecoveries().forEach(LogRecovery::tick);
  }

  private List<LogRecovery> getRunningRecoveries() {
    return logs.values().stream().map(TrackedLog::getRecovery).filter(Objects::nonNull).toList();
  }

  /**
   * Walks the ring past lost members, twice as far for each, and returns the members on the way.
   */
  private List<Member> trackSuccessors() {
    List<Member> members = context.membership().getListedMembers();
    UUID diskId = cluster.localPeer().diskId();
    int startIndex = 0;
    while (startIndex < members.size()
        && members.get(startIndex).peer().diskId().compareTo(diskId) < 0) {
      startIndex++;
    }
    var successors = new ArrayList<Member>();
    int reachableCount = 0;
    int budget = LIVE_SUCCESSOR_COUNT;
    for (int step = 0; step < members.size() && budget > 0; step++) {
      Member member = members.get((startIndex + step) % members.size());
      if (member.incarnation().equals(localIncarnation)) {
        continue;
      }
      TrackedLog log = trackMember(member);
      log.keepTracking(ClusterContext.TICK_NANOS);
      successors.add(member);
      Revoker revoker = log.getRevoker();
      budget += revoker == null || revoker.isOwnerLost() ? 1 : -1;
      if (revoker != null
          && revoker.isOwnerReachable()
          && ++reachableCount == LIVE_SUCCESSOR_COUNT) {
        break;
      }
    }
    return successors;
  }

  private void updateIsolation(List<Member> successors) {
    boolean seesRenewal = false;
    int lostCount = 0;
    for (Member member : successors) {
      Revoker revoker = track(member.incarnation()).getRevoker();
      Observation known = context.leases().find(member.incarnation());
      if (revoker != null && !revoker.isOwnerLost()) {
        // A new watch has not failed yet, and is no reason to leave isolation.
        isolated &= !revoker.isOwnerReachable();
        return;
      }
      seesRenewal |= revoker != null && known != null && revoker.hasRenewedWhileLost(known);
      lostCount += revoker != null ? 1 : 0;
    }
    // A fence shows at once that a peer is alive, which two of its renewals show only seconds
    // later.
    seesRenewal |= lostCount >= LIVE_SUCCESSOR_COUNT && isRecentlyFenced();
    // Of two nodes that cannot reach each other, the one with the lower disk id keeps serving.
    List<Member> members = context.membership().getActiveMembers();
    boolean winsTie = members.size() == 2 && members.getFirst().peer().equals(cluster.localPeer());
    if (seesRenewal && !winsTie && !isolated) {
      cluster.events().recordEvent("node_isolated");
    }
    isolated = seesRenewal && !winsTie;
  }

  private boolean isPeerless(List<Member> successors) {
    boolean isAnyLost = false;
    for (Member member : successors) {
      Revoker revoker = track(member.incarnation()).getRevoker();
      if (revoker != null && revoker.isOwnerReachable()) {
        return false;
      }
      isAnyLost |= revoker != null && revoker.isOwnerLost();
    }
    return isAnyLost;
  }

  private boolean isRecentlyFenced() {
    return lastFencedNanos.isPresent()
        && cluster.getNowNanos() - lastFencedNanos.getAsLong()
            < cluster.config().getLeaseNanos() / 2;
  }

  private void resolveLease(Lease lease, Consumer<Cluster.Resolution> callback) {
    switch (lease.state()) {
      case ACTIVE -> callback.accept(new Cluster.Active(lease.getMember()));
      case REVOKED -> track(lease.incarnation()).addWaiter(callback);
      case CLOSED, DRAINED -> callback.accept(new Cluster.Closed(lease.getClosure().verdict()));
    }
  }

  private boolean confirmLoss(IncarnationId incarnation) {
    TrackedLog log = logs.get(incarnation);
    Revoker revoker = log == null ? null : log.getRevoker();
    if (revoker == null && !incarnation.equals(localIncarnation)) {
      track(incarnation).keepTracking(cluster.config().getLeaseNanos());
    }
    return revoker != null && revoker.confirmsLoss();
  }

  private void handleLeaseState(Lease lease) {
    IncarnationId incarnation = lease.incarnation();
    if (!context.copies().getCopies(incarnation).isEmpty()) {
      context.copies().seal(incarnation);
      track(incarnation);
      if (lease.state() == Lease.State.REVOKED) {
        var _ = tails.indexLocalEntries(lease);
      }
    }
    if (lease.state() == Lease.State.DRAINED) {
      tails.handleDrained(incarnation);
    }
    TrackedLog log = logs.get(incarnation);
    if (log != null) {
      // The writer of the lease announces it first.
      cluster.scheduler().defer(log::advance);
    }
  }

  private TrackedLog trackMember(Member member) {
    TrackedLog log = track(member.incarnation());
    log.watchOwner(member.peer());
    return log;
  }

  private TrackedLog track(IncarnationId incarnation) {
    return logs.computeIfAbsent(
        incarnation, _ -> new TrackedLog(context, incarnation, tails, consumer));
  }
}
