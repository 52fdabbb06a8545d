package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.Cluster;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.LogConsumer;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.LeaseDirectory.Observation;
import dev.tenure.core.cluster.lease.StoredLease;
import dev.tenure.core.cluster.recovery.WorkerElection.Delays;
import dev.tenure.core.log.journal.LogCopy;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Peer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's duties toward one other incarnation, by the state of its lease: revoke it, recover
 * it, drain it, and dispose of the copies. A {@link WorkerElection} decides when.
 *
 * <p>Invariant: a copy loses entries only if the lease lists them as uploaded, or after its salvage
 * (R11). Thread: the log's loop.
 */
final class TrackedLog {
  private static final long URGENT_POLL_NANOS = 2 * ClusterContext.TICK_NANOS;

  /**
   * A recovery that blocks the permit for this long pauses for twice as long. The timeout then
   * doubles, so that a slow transfer ends all the same.
   */
  private static final long FIRST_PERMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private enum Step {
    PENDING,
    RUNNING,
    DONE
  }

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final IncarnationId incarnation;
  private final TailService tails;
  private final HeirService heirs;
  private final LogConsumer consumer;
  private final List<Consumer<Cluster.Resolution>> waiters = new ArrayList<>();

  private final WorkerElection election;

  private @Nullable Revoker revoker;
  private @Nullable LogRecovery recovery;
  private @Nullable LogDrain drain;
  private boolean isDrainRecent;
  private boolean hasYieldedRecovery;
  private boolean hasYieldedDrain;
  private long permitTimeoutNanos = FIRST_PERMIT_TIMEOUT_NANOS;
  private Step salvage = Step.PENDING;
  private long salvagedOffset = Long.MAX_VALUE;
  private int skippedHeirCount = Integer.MAX_VALUE;
  private long pausedUntilNanos;
  private long lastOpenHeirNanos;
  private long trackedUntilNanos;
  private boolean isForbiddingHeirs;

  TrackedLog(
      RecoveryContext context,
      IncarnationId incarnation,
      TailService tails,
      HeirService heirs,
      LogConsumer consumer) {
    this.context = context;
    this.cluster = context.cluster();
    this.incarnation = incarnation;
    this.tails = tails;
    this.heirs = heirs;
    this.consumer = consumer;
    this.election = new WorkerElection(context);
    this.trackedUntilNanos = cluster.getNowNanos();
    this.pausedUntilNanos = trackedUntilNanos;
    this.lastOpenHeirNanos = trackedUntilNanos;
  }

  /** Starts the heartbeats without waiting for the lease, which an outage may withhold. */
  void watchOwner(Peer owner) {
    if (revoker == null && !context.leases().isKnownRevoked(incarnation)) {
      revoker = new Revoker(context, owner);
    }
  }

  void handleUnheardOwner() {
    election.recordUnheardOwner();
  }

  @Nullable Revoker getRevoker() {
    return revoker;
  }

  @Nullable LogRecovery getRecovery() {
    return recovery;
  }

  /** Whether the log's recovery cannot end until a disk or a segment returns. */
  boolean waitsForRepair() {
    Observation known = context.leases().find(incarnation);
    if (known == null
        || known.getLease().state() != Lease.State.REVOKED
        || election.isRecoveryReported()) {
      return false;
    } else if (recovery != null) {
      return recovery.getStatus().waitsForRepair();
    }
    // In a large fleet, this node's turn to try may be a minute away.
    return known.getLease().ensemble().stream()
            .filter(copy -> !context.membership().hasActiveMember(copy.peer().diskId()))
            .count()
        > 1;
  }

  void addWaiter(Lease revoked, Consumer<Cluster.Resolution> waiter) {
    if (waiters.isEmpty() && !hasCopy()) {
      tails.connectToServers(revoked);
    }
    waiters.add(waiter);
  }

  static Cluster.Closed describeClosure(Observation closed) {
    Lease lease = closed.getLease();
    return new Cluster.Closed(
        lease.getClosure().verdict(), lease.getSuccession(), closed.revocationSeenNanos());
  }

  /** A forced deletion may replace a head before the lease is closed, which no heir would see. */
  void forbidHeirs(StoredLease revoked) {
    if (!isForbiddingHeirs) {
      isForbiddingHeirs = true;
      Lease lease = revoked.lease();
      context
          .leases()
          .write(
              revoked,
              lease.transitionTo(Lease.State.REVOKED, lease.writerId(), null, null),
              _ -> {});
    }
  }

  void keepTracking(long durationNanos) {
    long untilNanos = cluster.getNowNanos() + durationNanos;
    if (untilNanos - trackedUntilNanos > 0) {
      trackedUntilNanos = untilNanos;
    }
  }

  /** Whether tracking can stop. A log that is no longer active is followed until it is drained. */
  boolean isIdle() {
    Observation known = context.leases().find(incarnation);
    Lease.State state = known == null ? Lease.State.ACTIVE : known.getLease().state();
    return cluster.getNowNanos() - trackedUntilNanos > 0
        && waiters.isEmpty()
        && (state == Lease.State.ACTIVE || state == Lease.State.DRAINED)
        && drain == null
        && salvage != Step.RUNNING;
  }

  boolean isDrainDone() {
    Observation known = context.leases().find(incarnation);
    return known != null && known.getLease().state() == Lease.State.DRAINED && drain == null;
  }

  /** Whether discarding this disk could lose a write of the log, or delay its recovery. */
  boolean needsDisk() {
    Observation known = context.leases().find(incarnation);
    return context.copies().getCopies(incarnation).stream()
        .anyMatch(
            copy ->
                known == null
                    || (known.getLease().isClosed() && salvage != Step.DONE)
                    || (known.getLease().needsDisks()
                        && known.getLease().dependsOn(copy.getCopyId())));
  }

  void close() {
    if (revoker != null) {
      revoker.cancelRevocation();
      revoker.close();
    }
  }

  /** Reads the lease if the last sight of it is too old for what depends on it. */
  void pollLease(boolean leaving) {
    Observation known = context.leases().find(incarnation);
    long intervalNanos = cluster.config().getRevocationNanos() / 3;
    boolean isClosed = known != null && known.getLease().isClosed();
    // A recoverer that reports its progress also announces the close.
    if ((!waiters.isEmpty() && !election.isRecoveryReported()) || (leaving && needsDisk())) {
      // A recovery that waits for a disk may take minutes.
      long waitedNanos = known == null ? 0 : cluster.getNowNanos() - known.firstSeenNanos();
      intervalNanos = Math.min(intervalNanos / 3, Math.max(URGENT_POLL_NANOS, waitedNanos / 4));
    } else if (isClosed) {
      intervalNanos = getClosedPollNanos();
    } else if (revoker == null || revoker.isOwnerLost()) {
      intervalNanos = cluster.config().getRenewalIntervalNanos();
    }
    context.leases().readIfOlderThan(incarnation, intervalNanos);
  }

  /** After a restart of all nodes, each tracks all logs. Notices tell it what its lookups need. */
  private long getClosedPollNanos() {
    return hasCopy() || drain != null
        ? cluster.config().getRenewalIntervalNanos()
        : cluster.config().getRevocationNanos() / 2;
  }

  void advance() {
    Observation known = context.leases().find(incarnation);
    if (known == null) {
      return;
    }
    if (known.getLease().state() == Lease.State.ACTIVE) {
      advanceActive(known);
      return;
    }
    if (revoker != null) {
      revoker.close();
      revoker = null;
    }
    if (known.getLease().isClosed()) {
      advanceClosed(known);
    } else {
      advanceRevoked(known);
    }
  }

  /** Handles a report that the work of {@code sender} on its version of the lease advances. */
  void handleProgress(Peer sender, Lease reported) {
    Observation known = context.leases().find(incarnation);
    if (known == null || known.getLease().isClosed() != reported.isClosed()) {
      return;
    }
    election.recordProgress(reported);
    // Work that is stuck costs nothing, and a restart would repeat its reads. Each step yields
    // once, because a node that keeps failing also reports after each of its starts.
    if (election.isOutrankedBy(sender, known.getLease())) {
      if (recovery != null
          && !hasYieldedRecovery
          && recovery.hasBacklog()
          && recovery.isAdvancing()) {
        hasYieldedRecovery = true;
        cluster.events().recordEvent("recovery_yielded");
        cancelRecovery();
      } else if (drain != null && !hasYieldedDrain && drain.isAdvancing()) {
        hasYieldedDrain = true;
        cluster.events().recordEvent("drain_yielded");
        cancelDrain();
      }
    }
  }

  private void advanceRevoked(Observation known) {
    if (recovery != null && recovery.isBlockingPermit(permitTimeoutNanos)) {
      cluster.events().recordEvent("recovery_restarted");
      permitTimeoutNanos *= 2;
      pausedUntilNanos = cluster.getNowNanos() + permitTimeoutNanos;
      cancelRecovery();
    }
    if (recovery == null) {
      if (cluster.getNowNanos() - pausedUntilNanos >= 0
          && election.isTurnDue(known.getLease(), known.firstSeenNanos(), getRecoveryDelays())) {
        recovery = new LogRecovery(context, known);
        recovery.start();
      }
    } else if (recovery.isAdvancing()) {
      election.reportProgress(known);
    }
  }

  private void cancelRecovery() {
    if (recovery != null) {
      recovery.cancel();
      recovery = null;
    }
  }

  private void cancelDrain() {
    if (drain != null) {
      drain.cancel();
      drain = null;
      skippedHeirCount = Integer.MAX_VALUE;
    }
  }

  private void advanceActive(Observation known) {
    Lease lease = known.getLease();
    watchOwner(lease.owner());
    if (revoker != null) {
      revoker.update(known);
    }
    for (LogCopy copy : context.copies().getCopies(incarnation)) {
      long floorOffset = lease.floor().offset();
      copy.trimBelow(Math.min(floorOffset, copy.getEntries().getEndOffset()));
      if (!lease.dependsOn(copy.getCopyId()) && copy.isEmpty()) {
        context.copies().dropCopy(copy);
      }
    }
  }

  private void advanceClosed(Observation known) {
    Lease lease = known.getLease();
    cancelRecovery();
    boolean drained = lease.state() == Lease.State.DRAINED;
    if (salvage != Step.RUNNING && lease.getClosure().endOffset() < salvagedOffset) {
      salvagedOffset = lease.getClosure().endOffset();
      salvage = Step.RUNNING;
      Salvage.start(context, lease, consumer, () -> salvage = Step.DONE);
    }
    if (drained && salvage == Step.DONE) {
      context.copies().getCopies(incarnation).forEach(context.copies()::dropCopy);
    }
    List<Consumer<Cluster.Resolution>> callbacks = List.copyOf(waiters);
    waiters.clear();
    callbacks.forEach(waiter -> waiter.accept(describeClosure(known)));
    List<IncarnationId> openHeirs =
        drained ? List.of() : heirs.advanceSuccession(lease, getClosedPollNanos());
    if (!openHeirs.isEmpty()) {
      lastOpenHeirNanos = cluster.getNowNanos();
    }
    // The objects of a failed heir need this log's tails as soon as its own log is closed.
    if (hasCopy()
        && openHeirs.stream().anyMatch(context.leases()::isKnownRevoked)
        && election.isFirst(lease)) {
      tails.preloadFromJournal(lease);
    }
    if (drained && drain != null && !drain.isLeaseWritten()) {
      cancelDrain();
    }
    if (drain == null && !isDrainRecent) {
      if (openHeirs.isEmpty()) {
        startDrainIfDue(known);
      } else {
        drainBesideHeirs(known, openHeirs);
      }
    }
    // A standby would repeat a drain beside the same heirs.
    if (drain != null
        ? drain.isAdvancing()
        : !openHeirs.isEmpty() && openHeirs.size() >= skippedHeirCount) {
      election.reportProgress(known);
    }
  }

  private void startDrainIfDue(Observation known) {
    Lease lease = known.getLease();
    long readyNanos =
        known.firstSeenNanos() - lastOpenHeirNanos > 0 ? known.firstSeenNanos() : lastOpenHeirNanos;
    if ((lease.state() != Lease.State.DRAINED
            || context.membership().getListedMembers().contains(lease.getMember()))
        && election.isTurnDue(lease, readyNanos, getDrainDelays(lease))) {
      createDrain(known, this::handleDrainDone).start();
    }
  }

  private Delays getDrainDelays(Lease lease) {
    long revocationNanos = cluster.config().getRevocationNanos();
    long silenceNanos = revocationNanos / 2;
    if (lease.state() == Lease.State.DRAINED
        || lease.getClosure().endOffset() == lease.floor().offset()) {
      return new Delays(0, silenceNanos, silenceNanos);
    }
    // Waiting clients activate their objects before the drain competes with them.
    long firstNanos =
        lease.getSuccession().heirs().isEmpty()
            ? 2 * cluster.config().suspicionTimeout().toNanos()
            : 0;
    long reportNanos = cluster.config().getRenewalIntervalNanos();
    if (tails.getCoverage(lease) != Coverage.PARTIAL) {
      return new Delays(firstNanos, reportNanos, silenceNanos);
    }
    // A read of the whole log leaves the turn to a complete copy, and the bucket to the clients.
    firstNanos += cluster.cleanupBucket().isCongested() ? 2 * revocationNanos : 3 * reportNanos;
    return hasCopy()
        ? new Delays(firstNanos, silenceNanos, silenceNanos)
        : new Delays(firstNanos, 3 * silenceNanos, 3 * silenceNanos);
  }

  /**
   * The recovery of an heir may wait minutes for a disk. Only a drain writes the wake-up entries of
   * the other objects' tails.
   */
  private void drainBesideHeirs(Observation known, List<IncarnationId> openHeirs) {
    long delayNanos = cluster.config().getRevocationNanos() / 4;
    if (openHeirs.size()
            < Math.min(skippedHeirCount, known.getLease().getSuccession().heirs().size())
        && election.isTurnDue(
            known.getLease(),
            known.firstSeenNanos(),
            new Delays(delayNanos, hasCopy() ? delayNanos / 2 : 2 * delayNanos, delayNanos))) {
      skippedHeirCount = openHeirs.size();
      cluster.events().recordEvent("log_drained_beside_heir");
      createDrain(known, () -> drain = null).drainBeside(openHeirs);
    }
  }

  private LogDrain createDrain(Observation known, Runnable onDone) {
    drain = new LogDrain(context, known.stored(), tails, consumer, onDone);
    return drain;
  }

  /** A write that lands late can create the member key again, so a later listing is checked. */
  private void handleDrainDone() {
    drain = null;
    isDrainRecent = true;
    cluster
        .scheduler()
        .schedule(cluster.config().getRevocationNanos(), () -> isDrainRecent = false);
  }

  private Delays getRecoveryDelays() {
    long timeoutNanos = cluster.config().suspicionTimeout().toNanos();
    long delayNanos = hasCopy() ? timeoutNanos / 2 : 3 * timeoutNanos;
    return new Delays(0, delayNanos, delayNanos);
  }

  private boolean hasCopy() {
    return !context.copies().getCopies(incarnation).isEmpty();
  }
}
