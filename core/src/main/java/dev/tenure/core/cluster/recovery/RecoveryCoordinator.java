package dev.tenure.core.cluster.recovery;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.ClusterServices.LogEvidence;
import dev.tenure.core.cluster.LogConsumer;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.LeaseDirectory.Observation;
import dev.tenure.core.cluster.lease.LeaseReport;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.TailPage;
import dev.tenure.core.log.journal.LogCopy;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Service;
import dev.tenure.wire.ByteWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the incarnations that this node looks after: those with a copy on its disk, those that
 * had its disk, its successors in {@code members/}, and those that a client waits for. That is a
 * constant number in steady state, and covers every dead log whatever set of nodes survives.
 *
 * <p>Thread: the log's loop.
 */
public final class RecoveryCoordinator {

  private static final long ACTIVE_CACHE_NANOS = ClusterContext.TICK_NANOS;
  private static final int LIVE_SUCCESSOR_COUNT = 2;

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final LogConsumer consumer;
  private final CopyIndexer indexer;
  private final TailService tails;
  private final HeirService heirs;
  private final RevokedLogSearch search;
  private final Map<IncarnationId, TrackedLog> logs = new LinkedHashMap<>();
  private @Nullable IncarnationId localIncarnation;
  private boolean leaving;

  /** {@code isAvailable} tells whether this node accepts objects. */
  public RecoveryCoordinator(
      RecoveryContext context, LogConsumer consumer, BooleanSupplier isAvailable) {
    this.context = context;
    this.cluster = context.cluster();
    this.consumer = consumer;
    var files = new IndexFiles(context);
    this.indexer = new CopyIndexer(context, files);
    this.tails = new TailService(context, indexer, files);
    this.heirs =
        new HeirService(
            context,
            consumer,
            isAvailable,
            log -> track(log).keepTracking(cluster.config().getRevocationNanos()));
    this.search = new RevokedLogSearch(context, this);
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
    context.leases().addReportListener(this::handleReport);
  }

  /** Names the one incarnation of this disk that is not revoked, or null for none. */
  public void setLocalIncarnation(@Nullable IncarnationId incarnation) {
    localIncarnation = incarnation;
  }

  public HeirService getHeirs() {
    return heirs;
  }

  public void beginLeaving() {
    leaving = true;
  }

  /** Revokes an incarnation that its own process has ended (R5). */
  public void handleResignation(Member member) {
    if (!context.leases().isKnownRevoked(member.incarnation())) {
      TrackedLog log = trackMember(member);
      log.keepTracking(10 * ClusterContext.TICK_NANOS);
      Optional.ofNullable(log.getRevoker()).ifPresent(Revoker::handleResignation);
      log.advance();
    }
  }

  /** Records that the owner's heartbeats arrive, but not its messages. */
  public void handleUnheardOwner(Member member) {
    TrackedLog log = trackMember(member);
    log.keepTracking(10 * ClusterContext.TICK_NANOS);
    log.handleUnheardOwner();
  }

  /** Whether a log other than this node's current one depends on its disk. */
  public boolean isDiskNeeded() {
    return listForeignCopies().stream().anyMatch(copy -> track(copy.getIncarnation()).needsDisk());
  }

  public boolean isRemoved(IncarnationId incarnation) {
    TrackedLog log = track(incarnation);
    log.keepTracking(2 * ClusterContext.TICK_NANOS);
    return log.isDrainDone();
  }

  public List<RecoveryStatus> getRecoveries() {
    return Stream.concat(
            getRunningRecoveries().stream().map(LogRecovery::getStatus),
            context.damagedLogs().listStatuses(cluster.getNowNanos()).stream())
        .toList();
  }

  public void resolveIncarnation(IncarnationId incarnation, Consumer<Cluster.Resolution> callback) {
    Observation known = context.leases().find(incarnation);
    if (known != null
        && (known.getLease().state() != Lease.State.ACTIVE
            || cluster.getNowNanos() - known.lastSeenNanos() < ACTIVE_CACHE_NANOS)) {
      resolveLease(known, callback);
    } else {
      context
          .leases()
          .read(
              incarnation,
              _ ->
                  resolveLease(
                      Objects.requireNonNull(context.leases().find(incarnation)), callback));
    }
  }

  public Optional<LogPoint> findUploadedEndIfExpired(IncarnationId incarnation) {
    Observation known = context.leases().find(incarnation);
    if (known == null
        || known.getLease().state() != Lease.State.REVOKED
        || !known.isExpiredForOwner(cluster.getNowNanos())) {
      return Optional.empty();
    }
    Lease lease = known.getLease();
    if (lease.succession() == null) {
      return Optional.of(lease.uploaded());
    }
    track(incarnation).forbidHeirs(known.stored());
    return Optional.empty();
  }

  public void fetchTail(
      IncarnationId incarnation,
      ObjectKey key,
      Position after,
      long maxBytes,
      Consumer<TailPage> callback) {
    // A log that is loaded here is freed when its lease is seen DRAINED, which tracking polls for.
    track(incarnation);
    tails.fetchTail(incarnation, key, after, maxBytes, callback);
  }

  public void searchRevokedLogs(ObjectKey key, Consumer<LogEvidence> callback) {
    search.searchLogs(key, callback);
  }

  /** Whether the log is known to lack a quorum of disks, or to have a damaged segment. */
  boolean isUnreadable(IncarnationId incarnation) {
    TrackedLog log = logs.get(incarnation);
    return tails.isDamaged(incarnation) || (log != null && log.waitsForRepair());
  }

  public void reportUnreachable(Member member) {
    if (!member.incarnation().equals(localIncarnation)) {
      trackMember(member).keepTracking(2 * cluster.config().getRevocationNanos());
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
    context.startupWindow().recordMembers(context.membership().getActiveMembers());
    listForeignCopies()
        .forEach(copy -> track(copy.getIncarnation()).keepTracking(ClusterContext.TICK_NANOS));
    trackSuccessors();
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
    // After the logs have trimmed their copies, because an index retains entries too.
    context.copies().evictEntries();
    indexer.indexCopies(hasFollowers() ? listForeignCopies() : context.copies().getCopies());
    getRunningRecoveries().forEach(LogRecovery::tick);
  }

  /** Whether other disks index this node's log, also for its own restart. */
  private boolean hasFollowers() {
    Observation own = localIncarnation == null ? null : context.leases().find(localIncarnation);
    return own != null && own.getLease().ensemble().size() > 1;
  }

  /** Walks the ring past lost members, twice as far for each. */
  private void trackSuccessors() {
    int budget = LIVE_SUCCESSOR_COUNT;
    for (Member member :
        context.membership().rotateToSuccessors(context.membership().getListedMembers())) {
      if (budget > 0 && !member.incarnation().equals(localIncarnation)) {
        TrackedLog log = trackMember(member);
        log.keepTracking(ClusterContext.TICK_NANOS);
        Revoker revoker = log.getRevoker();
        budget += revoker == null || revoker.isOwnerLost() ? 1 : -1;
      }
    }
  }

  private List<LogCopy> listForeignCopies() {
    return context.copies().getCopies().stream()
        .filter(copy -> !copy.getIncarnation().equals(localIncarnation))
        .toList();
  }

  private List<LogRecovery> getRunningRecoveries() {
    return logs.values().stream().map(TrackedLog::getRecovery).filter(Objects::nonNull).toList();
  }

  private void resolveLease(Observation known, Consumer<Cluster.Resolution> callback) {
    Lease lease = known.getLease();
    switch (lease.state()) {
      case ACTIVE -> callback.accept(new Cluster.Active(lease.getMember()));
      case REVOKED -> track(lease.incarnation()).addWaiter(lease, callback);
      case CLOSED, DRAINED -> callback.accept(TrackedLog.describeClosure(known));
    }
  }

  private boolean confirmLoss(IncarnationId incarnation) {
    TrackedLog log = logs.get(incarnation);
    Revoker revoker = log == null ? null : log.getRevoker();
    if (revoker == null && !incarnation.equals(localIncarnation)) {
      track(incarnation).keepTracking(cluster.config().getRevocationNanos());
    }
    return revoker != null && revoker.confirmsLoss();
  }

  private void handleLeaseState(Lease lease) {
    IncarnationId incarnation = lease.incarnation();
    if (!context.copies().getCopies(incarnation).isEmpty()) {
      context.copies().seal(incarnation);
      track(incarnation);
    }
    if (!lease.getSuccession().listUnfinishedHeirs().isEmpty()) {
      // Requests follow the heirs until this node has seen them finish.
      track(incarnation);
    }
    if (lease.state() == Lease.State.DRAINED) {
      context.damagedLogs().handleDrained(incarnation);
      tails.handleDrained(incarnation);
    }
    TrackedLog log = logs.get(incarnation);
    if (log != null) {
      // The writer of the lease announces it first.
      cluster.scheduler().defer(log::advance);
    }
  }

  private void handleReport(Peer sender, Lease lease, LeaseReport report) {
    TrackedLog log = logs.get(lease.incarnation());
    if (log != null && report instanceof LeaseReport.Progress) {
      log.handleProgress(sender, lease);
    }
  }

  private TrackedLog trackMember(Member member) {
    TrackedLog log = track(member.incarnation());
    log.watchOwner(member.peer());
    return log;
  }

  private TrackedLog track(IncarnationId incarnation) {
    return logs.computeIfAbsent(
        incarnation, _ -> new TrackedLog(context, incarnation, tails, heirs, consumer));
  }
}
