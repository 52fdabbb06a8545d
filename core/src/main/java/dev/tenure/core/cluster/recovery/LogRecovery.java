package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.LeaseDirectory;
import dev.tenure.core.cluster.lease.StoredLease;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.model.Member;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Succession;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.port.Cancellable;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to take a log from REVOKED to CLOSED: seal, fence the slots, close. Any number may
 * run at once; the first final segment decides for all.
 *
 * <p>Invariant: without a quorum of disks it closes only under R10, with verdict POSSIBLE_LOSS and
 * after writing a loss record. Thread: the log's loop.
 */
final class LogRecovery implements Cancellable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

  /** A full segment at a node's share of a busy bucket takes a few seconds. */
  private static final long TRANSFER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** An outage paces reads, so the first one may succeed this long after the revocation's write. */
  private static final long READ_OUTAGE_GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final StoredLease revoked;
  private final Lease lease;
  private final CopyCollector collector;
  private final MissingDiskSearch diskSearch;
  private final SlotFence fence;
  private final TransferPermit permit;

  /** Selected beside the upload of the final segment. */
  private @Nullable HeirSelection selection;

  private final long startNanos;
  private final LeaseDirectory.Observation observation;
  private long graceUsedNanos;
  private long lastTickNanos;
  private int tickCount;
  private boolean isUploadingPart;
  private long lastStepNanos;
  private List<Member> askedMembers;
  private boolean collecting = true;
  private boolean cancelled;
  private boolean readingAbandonedDisks;

  LogRecovery(RecoveryContext context, LeaseDirectory.Observation observation) {
    this.context = context;
    this.cluster = context.cluster();
    this.revoked = observation.stored();
    this.observation = observation;
    this.lease = revoked.lease();
    this.permit = context.buffers().createPermit();
    this.collector = new CopyCollector(context, revoked, permit, this::advanceFence);
    this.diskSearch = new MissingDiskSearch(context);
    this.fence =
        new SlotFence(
            context,
            lease.incarnation(),
            collector.getEntries(),
            permit,
            this::handlePassed,
            this::handleFenced);
    this.startNanos = cluster.getNowNanos();
    this.lastTickNanos = startNanos;
    this.lastStepNanos = startNanos;
    this.askedMembers = context.membership().getActiveMembers();
  }

  void start() {
    cluster.events().recordEvent("recovery_started");
    collector.requestAnswers();
    advanceFence();
  }

  @Override
  public void cancel() {
    cancelled = true;
    collecting = false;
    collector.close();
    diskSearch.cancel();
    fence.cancel();
    if (selection != null) {
      selection.cancel();
    }
  }

  /** Whether a standby would only repeat this attempt's work. */
  boolean isAdvancing() {
    long timeoutNanos =
        permit.isHeld() || cluster.recoveryBucket().isCongested()
            ? TRANSFER_TIMEOUT_NANOS
            : cluster.config().suspicionTimeout().toNanos() / 2;
    return (!context.isInOutage() || mayOutageHaveEnded())
        && !isWaitingForDisks()
        && !permit.isAwaited()
        && fence.getDamage() == null
        && (getStallNanos() < timeoutNanos || (selection != null && !selection.isComplete()));
  }

  /** A standby that repeats a backlog's uploads would overload a store that has just returned. */
  private boolean mayOutageHaveEnded() {
    return hasBacklog()
        && !cluster.getBucketAvailability().writes.hasOutage()
        && cluster.getNowNanos() - startNanos < READ_OUTAGE_GRACE_NANOS;
  }

  /** Whether the entries need more than the final segment. */
  boolean hasBacklog() {
    return isUploadingPart
        || collector.isTransferring()
        || collector.getEntries().getWeight() > cluster.getSegmentLimitBytes();
  }

  /** Whether another recovery waits for the permit, and this one has not advanced for so long. */
  boolean isBlockingPermit(long timeoutNanos) {
    return permit.isContended() && getStallNanos() > timeoutNanos;
  }

  private long getStallNanos() {
    long nowNanos = cluster.getNowNanos();
    return Math.min(nowNanos - lastStepNanos, nowNanos - collector.getLastPageNanos());
  }

  private void handlePassed(LogPoint end) {
    lastStepNanos = cluster.getNowNanos();
    collector.handleUploaded(end);
  }

  RecoveryStatus getStatus() {
    return new RecoveryStatus(
        lease.incarnation(),
        lease.owner().name(),
        (cluster.getNowNanos() - startNanos) / 1_000_000,
        isWaitingForDisks() ? collector.getMissingDisks() : List.of(),
        fence.getDamage());
  }

  void tick() {
    long nowNanos = cluster.getNowNanos();
    if (permit.isAwaited() || context.isInOutage()) {
      lastStepNanos = nowNanos;
    }
    if (collecting && !isUploadingPart && permit.isHeld() && collector.isSupplyOverdue()) {
      releaseBuffers();
    }
    advanceFence();
    if (!collecting) {
      return;
    }
    if (!diskSearch.isAuthorizationPending()) {
      graceUsedNanos +=
          Math.min(nowNanos - lastTickNanos, context.bucketWorkingNanos().getAsLong());
    }
    lastTickNanos = nowNanos;
    List<Member> members = context.membership().getActiveMembers();
    if (++tickCount % 3 == 0 || !members.equals(askedMembers)) {
      askedMembers = members;
      collector.requestAnswers();
    }
    if (!isWaitingForDisks()) {
      return;
    }
    if (tickCount % 20 == 10) {
      diskSearch.searchDisks(collector.getMissingDisks());
    }
    if (collector.holdsLargePages()) {
      permit.acquire(this::uploadPart);
      return;
    }
    if (!collector.needsPermit()) {
      permit.release();
    }
    if (tickCount % 300 == 30) {
      cluster.events().recordEvent("recovery_waiting");
      LOGGER.warn("recovery waits for disks: {}", getStatus());
    }
    if (!observation.isExpiredForOwner(nowNanos)) {
      return;
    }
    if (graceUsedNanos >= cluster.config().recoveryGrace().toNanos()) {
      declarePossibleLoss();
    } else if (tickCount % 10 == 0) {
      checkAbandonedDisks();
    }
  }

  /** Nothing is remembered between reads, because a disk that returns withdraws its statement. */
  private void checkAbandonedDisks() {
    if (readingAbandonedDisks || context.bucketWorkingNanos().getAsLong() == 0) {
      return;
    }
    readingAbandonedDisks = true;
    AbandonedDisks.findAbandoned(
        cluster.leaseBucket(),
        collector.getMissingDisks().stream().map(Peer::diskId).toList(),
        diskIds -> {
          readingAbandonedDisks = false;
          if (isWaitingForDisks() && collector.isQuorumAbandoned(diskIds)) {
            declarePossibleLoss();
          }
        });
  }

  private void releaseBuffers() {
    if (collector.holdsLargePages()) {
      uploadPart();
    } else {
      permit.release();
    }
  }

  private void declarePossibleLoss() {
    fenceSlots(Verdict.POSSIBLE_LOSS);
  }

  private boolean isWaitingForDisks() {
    return collecting && !isUploadingPart && !collector.isTransferring();
  }

  private void advanceFence() {
    if (!collecting || isUploadingPart) {
      return;
    }
    if (collector.hasQuorum()) {
      fenceSlots(Verdict.COMPLETE);
    } else if (permit.isHeld() && collector.needsUpload()) {
      uploadPart();
    } else if (!permit.isHeld() && collector.needsPermit()) {
      permit.acquire(collector::resumeTransfers);
    }
  }

  private void uploadPart() {
    isUploadingPart = true;
    fence.uploadPart(
        collector.getUploaded(),
        () -> {
          isUploadingPart = false;
          advanceFence();
        });
  }

  private void stopCollecting() {
    collecting = false;
    collector.stop();
    diskSearch.cancel();
  }

  private void fenceSlots(Verdict verdict) {
    stopCollecting();
    if (verdict == Verdict.COMPLETE) {
      selection = selectHeirs();
    }
    fence.endLog(collector.getUploaded(), verdict);
  }

  /** If no process of the ensemble has survived, the owner's machine is probably starting too. */
  private HeirSelection selectHeirs() {
    return new HeirSelection(
            context, lease, () -> context.startupWindow().isOpen() && !collector.hasSurvivor())
        .start();
  }

  private void handleFenced(Lease.Closure closure) {
    stopCollecting();
    if (closure.verdict() == Verdict.COMPLETE) {
      if (selection == null || selection.isStale()) {
        selection = selectHeirs();
      }
      selection.await(selected -> closeLease(revoked, closure, selected));
      return;
    }
    // A late recoverer can fill a slot that a drain has emptied. Only a lease that is still REVOKED
    // proves that this final segment is the real one.
    context
        .leases()
        .readAgain(
            lease.incarnation(),
            current -> {
              if (!cancelled && current.lease().state() == Lease.State.REVOKED) {
                recordLoss(closure);
              }
            });
  }

  private void recordLoss(Lease.Closure closure) {
    LOGGER.error(
        "closing a log without a quorum, acknowledged writes may be lost: incarnation={}, owner={},"
            + " missingDisks={}",
        lease.incarnation(),
        lease.owner(),
        collector.getMissingDisks());
    cluster.events().recordEvent("loss_declared");
    LossRecord.create(lease, closure, cluster, collector.getMissingDisks(), List.of())
        .store(cluster.recoveryBucket(), () -> closeLease(revoked, closure, Succession.NONE));
  }

  private void closeLease(StoredLease expected, Lease.Closure closure, Succession selected) {
    if (cancelled) {
      return;
    }
    lastStepNanos = cluster.getNowNanos();
    Lease closed =
        expected
            .lease()
            .transitionTo(
                Lease.State.CLOSED,
                cluster.localPeer().processId(),
                closure,
                expected.lease().succession() == null ? null : selected);
    context
        .leases()
        .write(
            expected,
            closed,
            current -> {
              if (current.lease().equals(closed)) {
                LOGGER.info(
                    "log closed: incarnation={}, owner={}, verdict={}, durationMillis={}",
                    lease.incarnation(),
                    lease.owner(),
                    closure.verdict(),
                    getStatus().waitedMillis());
                cluster.events().recordEvent("log_closed");
                context.announceLease(current);
              } else if (current.lease().state() == Lease.State.REVOKED) {
                // A forced deletion has forbidden heirs.
                closeLease(current, closure, Succession.NONE);
              } else {
                cluster.events().recordEvent("recovery_raced");
              }
            });
  }
}
