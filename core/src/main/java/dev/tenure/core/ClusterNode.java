package dev.tenure.core;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.ClusterListener;
import dev.tenure.core.cluster.ClusterServices;
import dev.tenure.core.cluster.OwnerQuery;
import dev.tenure.core.cluster.health.HealthMonitor;
import dev.tenure.core.cluster.health.Impairment;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.LeaseDirectory;
import dev.tenure.core.cluster.membership.FailureDetector;
import dev.tenure.core.cluster.membership.Membership;
import dev.tenure.core.cluster.membership.OwnershipPermit;
import dev.tenure.core.cluster.placement.LoadBalancer;
import dev.tenure.core.cluster.placement.PlacementConfig;
import dev.tenure.core.cluster.recovery.AbandonedDisks;
import dev.tenure.core.cluster.recovery.DamagedLogs;
import dev.tenure.core.cluster.recovery.DuplicateDiskGuard;
import dev.tenure.core.cluster.recovery.RecoveryBuffers;
import dev.tenure.core.cluster.recovery.RecoveryContext;
import dev.tenure.core.cluster.recovery.RecoveryCoordinator;
import dev.tenure.core.cluster.recovery.SegmentSweeper;
import dev.tenure.core.cluster.recovery.StartupWindow;
import dev.tenure.core.cluster.replication.Follower;
import dev.tenure.core.cluster.replication.OwnerLog;
import dev.tenure.core.cluster.search.OwnerPoller;
import dev.tenure.core.cluster.startup.FormatGate;
import dev.tenure.core.cluster.startup.StartPhase;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.TailPage;
import dev.tenure.core.log.journal.CopyStore;
import dev.tenure.core.log.journal.JournalLoader;
import dev.tenure.core.log.journal.LogCopy;
import dev.tenure.core.model.FormerMember;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.RandomIds;
import dev.tenure.core.model.Succession;
import dev.tenure.core.port.Disk;
import dev.tenure.core.port.PeerNetwork;
import dev.tenure.core.shard.ShardSet;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster layer of one process: it loads the journal, runs one incarnation after another, and
 * leaves the cluster cleanly. Its roles as a follower and a recoverer outlast each incarnation.
 *
 * <p>Thread: the log's loop.
 */
final class ClusterNode implements ClusterServices, PeerNetwork.Listener, OwnerLog.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterNode.class);

  /** Rerouting a revoked node's clients occupies the loop, so it starts after the seals. */
  private static final long SEAL_PRIORITY_NANOS = ClusterContext.TICK_NANOS / 10;

  private static final int TICKS_PER_GARBAGE_COLLECTION = 10;

  /** The parts that need the journal's content. */
  private record Roles(
      CopyStore copies,
      Follower follower,
      RecoveryCoordinator recovery,
      HealthMonitor health,
      DuplicateDiskGuard guard,
      FormatGate formatGate) {}

  private final ClusterContext context;
  private final LeaseDirectory leases;
  private final Membership membership;
  private final FailureDetector detector;
  private final ShardSet shards;
  private final LoadBalancer balancer;
  private final OwnerPoller ownerPoller;

  private final Set<StartPhase> endedPhases = EnumSet.noneOf(StartPhase.class);

  private @Nullable Roles roles;
  private @Nullable OwnerLog log;
  private @Nullable IncarnationId lastIncarnation;
  private @Nullable Runnable onLeft;
  private @Nullable OwnershipPermit permit;
  private Pending<Boolean> diskReclaimed = new Pending<>();
  private Pending<Boolean> permitStored = new Pending<>();
  private Consumer<StartPhase> startListener = _ -> {};
  private boolean serving;
  private boolean leaving;
  private long tickCount;

  ClusterNode(
      ClusterContext context,
      PeerNetwork network,
      ShardSet shards,
      PlacementConfig placement,
      Map<String, Integer> schemaVersions) {
    this.shards = shards;
    this.context = context;
    this.leases = new LeaseDirectory(context);
    this.detector = new FailureDetector(context, network);
    this.membership = new Membership(context, leases, this::handleMembersChanged);
    this.balancer = new LoadBalancer(context, membership, placement, schemaVersions);
    this.ownerPoller = new OwnerPoller(context, membership, balancer::isAccepting);
    leases.addStateListener(this::handleLeaseState);
  }

  void start(
      Disk journalDisk, JournalLoader journal, PeerNetwork network, Consumer<String> onRefused) {
    var guard = new DuplicateDiskGuard(context, network, journalDisk.isFileCopy(), onRefused);
    guard.listPredecessors();
    CopyStore.load(
        context.createJournalContext(),
        journal,
        () -> shards.notifyListeners(ClusterListener::handleDiskFull),
        copies -> {
          network.setListener(this);
          endPhase(StartPhase.JOURNAL);
          IncarnationId first = createIncarnationId();
          guard.claimDisk(
              new Member(first, context.localPeer()),
              () -> startRoles(copies, guard, new FormatGate(context, onRefused), first));
        });
  }

  void setStartListener(Consumer<StartPhase> listener) {
    startListener = listener;
  }

  private void endPhase(StartPhase phase) {
    if (endedPhases.add(phase)) {
      startListener.accept(phase);
    }
  }

  private void startRoles(
      CopyStore copies, DuplicateDiskGuard guard, FormatGate formatGate, IncarnationId first) {
    endPhase(StartPhase.DISK_CLAIM);
    var recoveryContext =
        new RecoveryContext(
            context,
            leases,
            membership,
            detector,
            copies,
            new DamagedLogs(),
            new RecoveryBuffers(context),
            new StartupWindow(context),
            () -> log == null ? 0 : log.getLease().getBucketWorkingNanos());
    var recovery =
        new RecoveryCoordinator(
            recoveryContext,
            shards,
            () -> !leaving && getImpairment() == null && (!serving || mayOwnObjects()));
    roles =
        new Roles(
            copies,
            new Follower(context, copies),
            recovery,
            new HealthMonitor(
                context,
                membership,
                leases,
                detector,
                recovery::handleResignation,
                recovery::handleUnheardOwner),
            guard,
            formatGate);
    formatGate.schedulePoll();
    scheduleDiskReclaim();
    new SegmentSweeper(context, membership).schedulePass();
    startIncarnation(first);
    tick();
  }

  /** Starts to leave the ensembles of other nodes. This node's own log continues. */
  void beginLeaving() {
    leaving = true;
    if (roles != null) {
      roles.follower().leaveEnsembles();
      roles.recovery().beginLeaving();
    }
  }

  /** Closes and drains the own log, which holds no object any more, once no log needs this disk. */
  void completeLeaving(Runnable onDone) {
    onLeft = onDone;
  }

  Readiness getReadiness() {
    if (leaving) {
      return Readiness.LEAVING;
    } else if (context.bucketGuard().isLost()) {
      return Readiness.BUCKET_LOST;
    } else if (roles == null) {
      return endedPhases.contains(StartPhase.JOURNAL)
          ? Readiness.WAITING_FOR_LEASE
          : Readiness.LOADING_JOURNAL;
    } else if (getImpairment() != null) {
      return Readiness.ofImpairment(getImpairment());
    } else if (!serving) {
      return Readiness.WAITING_FOR_LEASE;
    }
    return roles.health().isAddressChecked() ? Readiness.READY : Readiness.UNREACHED;
  }

  ClusterStatus getStatus() {
    return new ClusterStatus(
        log == null ? null : log.getStatus(),
        getMembers().size(),
        roles == null ? 0 : roles.copies().getCopies().size(),
        roles == null ? List.of() : listFollowedLogs(roles.copies()),
        roles == null ? List.of() : roles.recovery().getRecoveries(),
        getImpairment() != null,
        getImpairment(),
        roles == null ? List.of() : roles.health().listWithdrawnPeers(),
        context.bucketGuard().isLost(),
        leaving,
        roles != null && roles.copies().isDiskFailing(),
        roles != null && log == null && !roles.recovery().isDiskNeeded());
  }

  private List<ClusterStatus.FollowedLog> listFollowedLogs(CopyStore copies) {
    var followedLogs = new ArrayList<ClusterStatus.FollowedLog>();
    for (LogCopy copy : copies.getCopies()) {
      LeaseDirectory.Observation known = leases.find(copy.getIncarnation());
      Lease lease = known == null ? null : known.getLease();
      if (lease != null
          && !lease.isClosed()
          && lease.dependsOn(copy.getCopyId())
          && !lease.owner().equals(context.localPeer())) {
        long uploadedEnd = lease.uploaded().max(copy.getUploaded()).offset();
        followedLogs.add(
            new ClusterStatus.FollowedLog(
                lease.incarnation(), lease.owner().diskId(), copy.countRecords(uploadedEnd)));
      }
    }
    return followedLogs;
  }

  LoadBalancer getBalancer() {
    return balancer;
  }

  List<Member> getMembers() {
    return membership.getActiveMembers();
  }

  List<Member> getLiveMembers() {
    return getMembers().stream().filter(member -> !detector.isLost(member.peer())).toList();
  }

  FleetSize getFleetSize() {
    return new FleetSize(
        membership.getListedMembers().stream()
            .map(member -> member.peer().diskId())
            .distinct()
            .count(),
        balancer.countAcceptingPeers() + 1);
  }

  private @Nullable Impairment getImpairment() {
    return roles == null ? null : roles.health().getImpairment();
  }

  @Override
  public void resolveIncarnation(IncarnationId incarnation, Consumer<Cluster.Resolution> callback) {
    if (roles == null) {
      context
          .scheduler()
          .schedule(ClusterContext.TICK_NANOS, () -> resolveIncarnation(incarnation, callback));
    } else {
      roles.recovery().resolveIncarnation(incarnation, callback);
    }
  }

  @Override
  public void findUploadedEndIfExpired(
      IncarnationId incarnation, Consumer<Optional<LogPoint>> callback) {
    callback.accept(
        roles == null ? Optional.empty() : roles.recovery().findUploadedEndIfExpired(incarnation));
  }

  @Override
  public void readSuccession(IncarnationId incarnation, Consumer<Succession> callback) {
    leases.readUnlessClosed(incarnation, lease -> callback.accept(lease.getSuccession()));
  }

  @Override
  public void searchRevokedLogs(ObjectKey objectKey, Consumer<LogEvidence> callback) {
    getRoles().recovery().searchRevokedLogs(objectKey, callback);
  }

  @Override
  public void findOwner(OwnerQuery query, Consumer<OwnerQuery.Result> callback) {
    ownerPoller.findOwner(query, callback);
  }

  @Override
  public void reportUnreachable(Member member) {
    if (roles != null) {
      roles.recovery().reportUnreachable(member);
    }
  }

  @Override
  public void fetchTail(
      IncarnationId incarnation,
      ObjectKey key,
      Position after,
      long maxBytes,
      Consumer<TailPage> callback) {
    getRoles().recovery().fetchTail(incarnation, key, after, maxBytes, callback);
  }

  @Override
  public void authorizePeer(Peer peer, Consumer<Boolean> onDecision) {
    if (sharesEnsembleWith(peer)) {
      onDecision.accept(true);
    } else {
      membership.authorizePeer(peer, onDecision);
    }
  }

  /**
   * An owner sends its lease to its followers. So those with and without the bucket know each other
   * although {@code members/} does not show it to one of them (R6).
   */
  private boolean sharesEnsembleWith(Peer peer) {
    return roles != null
        && roles.copies().getCopies().stream()
            .map(copy -> leases.find(copy.getIncarnation()))
            .filter(Objects::nonNull)
            .flatMap(known -> known.getLease().ensemble().stream())
            .anyMatch(copy -> copy.peer().equals(peer));
  }

  @Override
  public void handleConnectionRefused(Peer peer) {
    if (roles != null) {
      roles.recovery().handleConnectionRefused(peer);
    }
  }

  @Override
  public void handleLeaseCreated() {
    OwnerLog created = Objects.requireNonNull(log);
    endPhase(StartPhase.LEASE);
    // Only a member holds writes, so no log depends on a disk that is still given up (R10).
    Pending<Boolean> stored = permitStored;
    diskReclaimed.await(_ -> stored.await(_ -> joinAfterListing(created)));
  }

  /** A node that cannot list the members could authorize no recoverer, so it is none (R6). */
  private void joinAfterListing(OwnerLog created) {
    if (getImpairment() == Impairment.BUCKET) {
      membership.refresh(() -> joinCluster(created));
    } else {
      joinCluster(created);
    }
  }

  private void joinCluster(OwnerLog created) {
    if (!created.equals(log)) {
      return;
    }
    membership.join(
        new Member(created.getIncarnation(), context.localPeer()),
        () -> getRoles().formatGate().admitIncarnation(() -> startServing(created)));
  }

  private void startServing(OwnerLog created) {
    if (created.equals(log)) {
      LOGGER.info("incarnation started: incarnation={}", created.getIncarnation());
      serving = true;
      created.getLease().permitHeirs();
      shards.setMayOwnObjects(mayOwnObjects());
      shards.startIncarnation(created);
      getRoles().recovery().getHeirs().startIncarnation(created.getIncarnation());
      balancer.startIncarnation(created.getIncarnation());
      endPhase(StartPhase.MEMBERSHIP);
    }
  }

  private boolean mayOwnObjects() {
    return serving && Objects.requireNonNull(permit).isGranted();
  }

  @Override
  public void handleLogProgress() {
    shards.reportProgress();
  }

  @Override
  public void handleFenced(String cause) {
    if (log == null) {
      return;
    }
    LOGGER.warn("fenced: incarnation={}, cause={}", log.getIncarnation(), cause);
    context.events().recordEvent("incarnation_fenced");
    getRoles().health().handleFenced();
    endIncarnation(log);
    // Also while leaving: peers find this disk, and accept this process, only by a member key.
    startIncarnation(createIncarnationId());
  }

  private Roles getRoles() {
    return Objects.requireNonNull(roles, "the journal is not loaded");
  }

  private IncarnationId createIncarnationId() {
    return new IncarnationId(RandomIds.createId(context.random()));
  }

  private void startIncarnation(IncarnationId incarnation) {
    getRoles().recovery().setLocalIncarnation(incarnation);
    var reclaimed = new Pending<Boolean>();
    diskReclaimed = reclaimed;
    getRoles()
        .guard()
        .checkClaim(
            () ->
                AbandonedDisks.reclaimDisk(
                    context.leaseBucket(),
                    context.localPeer().diskId(),
                    () -> reclaimed.complete(true)));
    var stored = new Pending<Boolean>();
    permitStored = stored;
    permit = new OwnershipPermit(context.leaseBucket(), incarnation);
    permit.write(getImpairment() == null, () -> stored.complete(true));
    log =
        new OwnerLog(context, incarnation, getRoles().copies(), leases, membership, detector, this);
    log.start();
  }

  /**
   * A statement can arrive after the start, as when this node was cut off from the bucket (R10).
   */
  private void scheduleDiskReclaim() {
    context
        .scheduler()
        .schedule(
            context.config().getRevocationNanos(),
            () ->
                AbandonedDisks.reclaimDisk(
                    context.leaseBucket(),
                    context.localPeer().diskId(),
                    this::scheduleDiskReclaim));
  }

  private void endIncarnation(OwnerLog ended) {
    ended.stop();
    if (serving) {
      serving = false;
      shards.endIncarnation();
      getRoles().recovery().getHeirs().endIncarnation();
      balancer.endIncarnation();
    }
    log = null;
    lastIncarnation = ended.getIncarnation();
    getRoles().copies().seal(ended.getIncarnation());
    getRoles().recovery().setLocalIncarnation(null);
  }

  private void handleLeaseState(Lease lease) {
    if (log != null && log.getIncarnation().equals(lease.incarnation())) {
      handleFenced("the lease is " + lease.state());
    }
    shards.setFormerMembers(listFormerMembers());
    Runnable notifyListeners =
        () -> shards.notifyListeners(listener -> listener.handleLeaseRevoked(lease.incarnation()));
    if (lease.state() == Lease.State.REVOKED) {
      context.scheduler().schedule(SEAL_PRIORITY_NANOS, notifyListeners);
    } else {
      notifyListeners.run();
    }
  }

  private void handleMembersChanged() {
    detector.handleMembersChanged(getMembers());
    shards.setFormerMembers(listFormerMembers());
    shards.setMembers(getMembers());
    ownerPoller.handleMembersChanged();
  }

  private List<FormerMember> listFormerMembers() {
    if (membership.getListedMembers().size() == getMembers().size()) {
      return List.of();
    }
    Set<Member> activeMembers = new HashSet<>(getMembers());
    var formerMembers = new ArrayList<FormerMember>();
    for (Member member : membership.getListedMembers()) {
      if (activeMembers.contains(member)) {
        continue;
      }
      LeaseDirectory.Observation known = leases.find(member.incarnation());
      if (known == null || !known.getLease().isClosed()) {
        formerMembers.add(new FormerMember(member, null));
      } else if (known.getLease().state() != Lease.State.DRAINED) {
        formerMembers.add(new FormerMember(member, known.getLease().getSuccession()));
      }
    }
    return List.copyOf(formerMembers);
  }

  private void tick() {
    context.scheduler().schedule(ClusterContext.TICK_NANOS, this::tick);
    Roles loaded = getRoles();
    detector.tick();
    if (log != null) {
      log.tick();
    }
    loaded.recovery().tick();
    updateHealth(loaded.health());
    if (getReadiness() == Readiness.READY) {
      endPhase(StartPhase.PEER_CHECK);
    }
    if (leaving) {
      // Each move and release waits for a witness, which is background work.
      context.cleanupBucket().expediteBackground();
    }
    balancer.tick();
    loaded.copies().tick();
    shards.reportProgress();
    shards.setFormerMembers(listFormerMembers());
    shards.setWithdrawn(getImpairment() != null);
    if (++tickCount % TICKS_PER_GARBAGE_COLLECTION == 0) {
      loaded.copies().collectGarbage();
      loaded.follower().forgetDroppedCopies();
    }
    if (onLeft != null) {
      advanceLeaving(loaded, onLeft);
    }
  }

  /** A failover needs nothing from this node, and is quicker than a release of each object. */
  private void updateHealth(HealthMonitor health) {
    health.tick(serving);
    if (serving && health.getImpairment() == null) {
      Objects.requireNonNull(permit).write(true, () -> shards.setMayOwnObjects(mayOwnObjects()));
    }
    // Peers wait for an incarnation with a permit, also if it has not been able to serve yet.
    if (log != null
        && log.getLease().isCreated()
        && Objects.requireNonNull(permit).isGranted()
        && health.shouldResign()) {
      context.events().recordEvent("incarnation_resigned");
      health.announceResignation(log.getIncarnation());
      var resigned = new Member(log.getIncarnation(), context.localPeer());
      endIncarnation(log);
      if (health.canReportToPeer()) {
        getRoles().recovery().handleResignation(resigned);
      }
      startIncarnation(createIncarnationId());
    }
  }

  private void advanceLeaving(Roles loaded, Runnable onDone) {
    beginLeaving();
    if (log != null) {
      log.emptyLog();
      if (log.isEmpty() && serving && !loaded.recovery().isDiskNeeded()) {
        endIncarnation(log);
      }
    } else if (!loaded.recovery().isDiskNeeded()
        && (lastIncarnation == null || loaded.recovery().isRemoved(lastIncarnation))) {
      onLeft = null;
      onDone.run();
    }
  }
}
