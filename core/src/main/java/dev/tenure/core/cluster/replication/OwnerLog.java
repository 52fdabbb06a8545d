package dev.tenure.core.cluster.replication;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.LeaseDirectory;
import dev.tenure.core.cluster.lease.OwnLease;
import dev.tenure.core.cluster.lease.StoredLease;
import dev.tenure.core.cluster.membership.FailureDetector;
import dev.tenure.core.cluster.membership.Membership;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.journal.CopyStore;
import dev.tenure.core.log.journal.LogCopy;
import dev.tenure.core.model.Address;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The writer of one incarnation's log. It sends entries to the journal, the followers and the
 * bucket, and decides commits (R1) and barriers (R2).
 *
 * <p>Invariant: after {@link #stop}, which precedes any seal of its own copy, nothing commits and
 * no barrier completes. Thread: the log's loop.
 */
public final class OwnerLog implements OwnLease.Holder, SegmentUploader.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(OwnerLog.class);

  /** A commit waits for the third disk for two syncs, within these bounds, and then marks two. */
  private static final long MIN_THIRD_DISK_TIMEOUT_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

  private static final long MAX_THIRD_DISK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A slow store times out an attempt and its hedge, until the timeout has adapted. */
  private static final int MIN_FAILURE_COUNT = 3;

  public interface Listener {
    void handleLeaseCreated();

    void handleLogProgress();

    /** The lease has been revoked; {@code cause} says how that was learned. */
    void handleFenced(String cause);
  }

  private enum Phase {
    OPEN,
    /** The last object is released, so uploads and renewals do not wait. */
    EMPTYING,
    STOPPED
  }

  private final ClusterContext context;
  private final IncarnationId incarnation;
  private final CopyStore copies;
  private final LeaseDirectory leases;
  private final Membership membership;
  private final Listener listener;
  private final LogCopy localCopy;
  private final EntryWindow entries;
  private final OwnLease lease;
  private final SegmentUploader uploader;
  private final LogCapacity capacity;
  private final Ensemble ensemble = new Ensemble();
  private final EnsemblePlanner planner;

  private final ByteWriter message = new ByteWriter(4096);
  private final Runnable deferredFlush = this::flush;

  /** When each uncommitted entry was appended. */
  private final LongArrayQueue appendNanos = new LongArrayQueue();

  private long committedEnd;
  private long requestedCommitMark;
  private long checkpointedEnd;
  private long checkpointTarget;
  private long requestedBarrier;
  private long startedBarrier;
  private long completedBarrier;
  private long tickAppendedBytes;
  private long previousTickEnd;
  private long previousTickBarrier;
  private long lastLeaseFailureNanos;
  private boolean isBucketFailing;
  private boolean wasUploadStalled;
  private boolean quorumStalled;
  private boolean barrierStalled;
  private boolean readingLease;
  private boolean flushDeferred;
  private boolean wasThirdDiskLate;
  private boolean isTimingThirdDisk;
  private boolean reportedPaused;
  private Phase phase = Phase.OPEN;

  public OwnerLog(
      ClusterContext context,
      IncarnationId incarnation,
      CopyStore copies,
      LeaseDirectory leases,
      Membership membership,
      FailureDetector detector,
      Listener listener) {
    this.context = context;
    this.incarnation = incarnation;
    this.copies = copies;
    this.leases = leases;
    this.membership = membership;
    this.listener = listener;
    this.lastLeaseFailureNanos = context.getNowNanos();
    this.localCopy = new LogCopy(incarnation, EnsemblePlanner.LOCAL_COPY_ID, 0);
    this.entries = localCopy.getEntries();
    this.lease = new OwnLease(context, incarnation, this);
    this.uploader = new SegmentUploader(context, localCopy, this::readEntries, this);
    this.capacity = new LogCapacity(context.config(), uploader);
    var local = new Replica.Local(context.localPeer(), localCopy);
    this.planner = new EnsemblePlanner(context, membership, detector, ensemble, local);
  }

  public void start() {
    localCopy.setSyncListener(this::updateProgress);
    context.messenger().register(Service.APPEND_ACK, this::handleAck);
    lease.renew();
  }

  public void stop() {
    phase = Phase.STOPPED;
    lease.stop();
    uploader.stop();
    ensemble.close();
  }

  public IncarnationId getIncarnation() {
    return incarnation;
  }

  /** Appends an entry to a log that has not stopped, and returns its offset. */
  public long append(LogEntry entry) {
    entries.append(entry);
    appendNanos.addLong(context.getNowNanos());
    uploader.recordAppend(entry.getWeight());
    copies.syncCopy(localCopy);
    deferFlush();
    return entries.getEndOffset() - 1;
  }

  /** Every offset below the result is committed (R1). */
  public long getCommittedEnd() {
    return committedEnd;
  }

  /** Returns the id of a read barrier that starts after this call (R2). */
  public long startBarrier() {
    requestedBarrier = startedBarrier + 1;
    deferFlush();
    return requestedBarrier;
  }

  public long getCompletedBarrier() {
    return completedBarrier;
  }

  public boolean isPaused() {
    return phase == Phase.STOPPED || lease.isExpired();
  }

  /** Entries that the journal has not synced cannot leave the heap. */
  public boolean hasCapacity() {
    return entries.getWeight() < context.config().heapLogBytes() && capacity.hasCapacity();
  }

  /**
   * Returns how much the objects may keep in the heap of their records that no head holds, or the
   * maximum long while the log is short enough to bound them.
   */
  public long getRecordHeapBytes() {
    return capacity.isOverdue() ? context.config().heapLogBytes() / 4 : Long.MAX_VALUE;
  }

  /** Ends the incarnation, so that a recovery takes the log from the other disks. */
  public void abandonLog(String cause) {
    if (phase != Phase.STOPPED) {
      listener.handleFenced(cause);
    }
  }

  public long getUploadedEnd() {
    return uploader.getUploaded().offset();
  }

  /** Returns the size of all entries at the last tick, so that an append wakes no other shard. */
  public long getAppendedBytes() {
    return tickAppendedBytes;
  }

  public long getMinTargetBytes() {
    return capacity.getMinTargetBytes();
  }

  public long getMaxTargetBytes() {
    return capacity.getMaxTargetBytes();
  }

  public long getCheckpointTarget() {
    return checkpointTarget;
  }

  /** Reports that every record below {@code offset} is in a head whose CAS is confirmed. */
  public void advanceFloor(long offset) {
    checkpointedEnd = Math.max(checkpointedEnd, Math.min(offset, entries.getEndOffset()));
  }

  public OwnLease getLease() {
    return lease;
  }

  /** Hurries the floor to the end, after the last object has been released. */
  public void emptyLog() {
    if (phase == Phase.OPEN) {
      phase = Phase.EMPTYING;
    }
  }

  public boolean isEmpty() {
    return localCopy.getTrimmedOffset() == entries.getEndOffset();
  }

  public LogStatus getStatus() {
    return new LogStatus(
        incarnation,
        // A log without its first lease is starting.
        lease.isCreated() && isPaused(),
        lease.getRemainingNanos() / 1_000_000,
        ensemble.getCurrent().stream().map(replica -> replica.getPeer().name()).toList(),
        localCopy.getTrimmedOffset(),
        uploader.getUploaded().offset(),
        committedEnd,
        entries.getEndOffset(),
        capacity.getRetainedBytes(),
        uploader.getUnuploadedBytes(),
        localCopy.countRecords(uploader.getUploaded().offset()),
        isBucketFailing,
        copies.getDiskStatus());
  }

  public void tick() {
    updateZoneRequirement();
    quorumStalled = Math.min(ensemble.getQuorumEnd(), ensemble.getProvenEnd()) < previousTickEnd;
    barrierStalled = ensemble.getQuorumBarrier() < previousTickBarrier;
    for (RemoteReplica remote : ensemble.getRemotes()) {
      remote.tick(previousTickEnd);
      remote.checkMembership(membership);
    }
    previousTickEnd = entries.getEndOffset();
    previousTickBarrier = startedBarrier;
    boolean isLeaseSlow = lease.isWriteSlowerThan(10 * ClusterContext.TICK_NANOS);
    boolean isLeaseFailing = isLeaseSlow && isFailing(context.ownLeaseBucket());
    if (isLeaseFailing) {
      lastLeaseFailureNanos = context.getNowNanos();
    }
    isBucketFailing =
        context.getBucketAvailability().writes.hasOutage()
            || isLeaseFailing
            || (isUploadStalled() && isFailing(context.segmentBucket()));
    capacity.updateLimits(
        ensemble.getRemotes().stream()
            .mapToLong(RemoteReplica::getMemoryBytes)
            .min()
            .orElse(Long.MAX_VALUE),
        isLeaseSlow || isUploadStalled() || isBucketFailing,
        copies.getSpareDiskBytes() > 0);
    if (capacity.isNearlyFull() || phase == Phase.EMPTYING) {
      context.cleanupBucket().expediteBackground();
    }
    tickAppendedBytes = uploader.getAppendedBytes();
    localCopy.evictEntries(getHeapLimitBytes());
    // The floor moves by whole segments, so objects that pace themselves may still fill the log.
    long sizeTarget = uploader.updateCheckpointTarget(capacity.getMaxTargetBytes() * 5 / 4);
    // While no follower's copy reaches down to the floor, a failover would read the log from
    // segments.
    boolean lacksCompleteFollower = checkpointedEnd < planner.getFollowersStartOffset();
    checkpointTarget =
        Math.max(
            checkpointTarget, lacksCompleteFollower ? uploader.getUploaded().offset() : sizeTarget);
    if (capacity.needsUploadsPublished()) {
      lease.renewIfOlderThan(context.config().getRenewalIntervalNanos() / 3);
    }
    // Publishing a floor early frees memory; stores limit a key to about one write a second.
    boolean needsSpace = phase == Phase.EMPTYING || capacity.getExcessBytes() > 0;
    if (needsSpace
        && uploader.updateFloor(checkpointedEnd).offset() > localCopy.getTrimmedOffset()) {
      lease.renewIfOlderThan(
          phase == Phase.EMPTYING ? 0 : context.config().getRenewalIntervalNanos() / 3);
    }
    // An owner that uploads back to back would otherwise keep its recoverer from taking a slot.
    if (planner.areFollowersSilent() && !leases.isReading(incarnation)) {
      leases.read(incarnation, _ -> {});
    }
    planEnsemble();
    reportPauseChange();
  }

  /** Without followers, the entries stay until this node has had time to index them. */
  private long getHeapLimitBytes() {
    long latestBytes = context.config().getLatestLogBytes();
    if (capacity.hasBacklog()) {
      return latestBytes / 2;
    }
    return ensemble.getRemotes().isEmpty() ? latestBytes * 3 / 2 : latestBytes;
  }

  /** A bucket outage is no exception, because it looks like the isolation of this zone (R1). */
  private void updateZoneRequirement() {
    ensemble.setRequiresTwoZones(membership.mayHaveOtherZone());
  }

  /** Returns the state at the last tick, so that a commit reads no clock for it. */
  public boolean isBucketFailing() {
    return isBucketFailing;
  }

  /** A write that is in no segment is lost with its disks, so segments precede checkpoints. */
  public boolean defersCheckpoints() {
    return context.getBucketAvailability().writes.hasOutage()
        || (uploader.hasBacklog() && !isUploadStalled() && !capacity.isNearlyFull());
  }

  private static boolean isFailing(BucketClient client) {
    return client.getConsecutiveFailureCount() >= MIN_FAILURE_COUNT;
  }

  private boolean isUploadStalled() {
    return uploader.isUploadSlowerThan(2 * context.config().getRenewalIntervalNanos());
  }

  /**
   * Reconsiders the followers. No change starts that an unavailable bucket could not complete, and
   * none while a backlog ships from the disk, which a recruit would have to copy.
   */
  private void planEnsemble() {
    boolean isShippingBacklog =
        uploader.getUploaded().offset() < entries.getStartOffset() && !isUploadStalled();
    if (phase != Phase.STOPPED
        && lease.isCreated()
        && (ensemble.getPhase() != Ensemble.Phase.STABLE
            || !(isShippingBacklog || lease.isWriteSlowerThan(10 * ClusterContext.TICK_NANOS)))) {
      planner.planChange(uploader.getUploaded().offset(), entries.getEndOffset());
    }
    updateProgress();
  }

  @Override
  public OwnLease.Content createContent() {
    LogPoint floor = uploader.updateFloor(checkpointedEnd);
    capacity.handlePublishing();
    // At the end of an outage, a renewal may just overtake the segment.
    wasUploadStalled =
        isUploadStalled()
            && context.getNowNanos() - lastLeaseFailureNanos
                > context.config().getRenewalIntervalNanos();
    return new OwnLease.Content(
        ensemble.createLeaseEnsemble(),
        planner.getSettledCopyId(),
        floor,
        uploader.getUploaded(),
        uploader.getUploadedThroughMillis(),
        checkpointedEnd > uploader.getUploaded().offset() ? checkpointedEnd : 0);
  }

  @Override
  public void handlePublished(StoredLease stored) {
    leases.observe(stored);
    if (phase == Phase.STOPPED) {
      return;
    }
    leases.announce(stored, ensemble.getRemotes().stream().map(Replica::getPeer).toList());
    if (ensemble.handleLeasePublished()) {
      context.events().recordEvent("ensemble_changed");
      LOGGER.info(
          "ensemble changed: incarnation={}, members={}", incarnation, getStatus().ensemble());
    }
    capacity.handlePublished();
    // The bucket has taken a later write than the segment, so heads may bring the records there.
    if (wasUploadStalled && stored.lease().uploaded().equals(uploader.getUploaded())) {
      checkpointTarget = Math.max(checkpointTarget, committedEnd);
    }
    localCopy.trimBelow(stored.lease().floor().offset());
    uploader.deleteSegmentsBelow(stored.lease().floor());
    if (stored.lease().counter() == 1) {
      copies.openCopy(localCopy);
      listener.handleLeaseCreated();
    }
    updateProgress();
    reportPauseChange();
    listener.handleLogProgress();
  }

  @Override
  public void handleSuperseded() {
    listener.handleFenced("another node wrote the lease");
  }

  @Override
  public void handleUploaded() {
    localCopy.advanceUploaded(uploader.getUploaded());
    if (uploader.getUploaded().offset() > committedEnd) {
      context.events().recordEvent("committed_by_bucket");
    }
    updateProgress();
  }

  @Override
  public void handleFenced() {
    listener.handleFenced("a recoverer's segment is in the next slot");
  }

  private void deferFlush() {
    if (!flushDeferred) {
      flushDeferred = true;
      context.scheduler().defer(deferredFlush);
    }
  }

  private void flush() {
    flushDeferred = false;
    startedBarrier = requestedBarrier;
    updateProgress();
  }

  private void handleAck(Peer sender, ByteReader reader) {
    AppendAck ack = AppendAck.read(reader);
    if (phase == Phase.STOPPED || !ack.incarnation().equals(incarnation)) {
      return;
    }
    if (Math.max(ack.receivedEnd(), ack.syncedEnd()) > entries.getEndOffset()
        || ack.barrier() > startedBarrier) {
      throw new MalformedDataException("it acknowledges what was never sent: " + ack);
    }
    if (ack.status() == AppendAck.Status.SEALED) {
      listener.handleFenced("the copy on " + sender + " is sealed");
      return;
    }
    for (RemoteReplica remote : ensemble.getRemotes()) {
      if (remote.getPeer().processId().equals(sender.processId())) {
        remote.handleAck(ack);
      }
    }
    updateProgress();
  }

  /** Applies every rule that a new entry, sync, acknowledgement or upload can trigger. */
  private void updateProgress() {
    if (phase == Phase.STOPPED) {
      return;
    }
    long uploadedEnd = uploader.getUploaded().offset();
    localCopy.advanceCommitMark(Math.max(uploadedEnd, ensemble.getQuorumEnd()));
    long commitMark = localCopy.getCommitMark();
    long provenEnd = getProvenEnd();
    long newCommittedEnd = Math.max(committedEnd, Math.min(commitMark, provenEnd));
    long newBarrier =
        Math.max(completedBarrier, Math.min(startedBarrier, ensemble.getQuorumBarrier()));
    boolean progressed = newCommittedEnd > committedEnd || newBarrier > completedBarrier;
    for (; committedEnd < newCommittedEnd; committedEnd++) {
      context.events().recordCommitLatency(context.getNowNanos() - appendNanos.pollLong());
    }
    completedBarrier = newBarrier;
    if (provenEnd < commitMark) {
      planCommitMarkSync(commitMark);
    }
    if (wasThirdDiskLate) {
      ensemble.offerCommitMark();
    }
    if (requestedCommitMark > localCopy.getSyncedCommitMark()) {
      copies.syncCopy(localCopy);
    }
    if (ensemble.advanceChange(committedEnd, commitMark, uploadedEnd)) {
      context.events().recordEvent("joint_ensemble");
      lease.renew();
    }
    sendAppends();
    boolean needsBucket = !ensemble.hasQuorumSize();
    uploader.uploadIfDue(needsBucket || quorumStalled || phase == Phase.EMPTYING);
    if (completedBarrier < startedBarrier && (needsBucket || barrierStalled)) {
      confirmBarrierByLease();
    }
    if (progressed) {
      listener.handleLogProgress();
    }
  }

  private long getProvenEnd() {
    return Math.max(uploader.getUploaded().offset(), ensemble.getProvenEnd());
  }

  /**
   * Waits for the third disk only if it met its last timeout. The timer runs in both cases, so that
   * a disk that is fast again saves the extra syncs.
   */
  private void planCommitMarkSync(long commitMark) {
    if (!isTimingThirdDisk && commitMark > requestedCommitMark) {
      isTimingThirdDisk = true;
      long timeoutNanos =
          Math.clamp(
              2 * copies.getMeanSyncNanos(),
              MIN_THIRD_DISK_TIMEOUT_NANOS,
              MAX_THIRD_DISK_TIMEOUT_NANOS);
      context.scheduler().schedule(timeoutNanos, () -> handleThirdDiskTimeout(commitMark));
    }
    if (wasThirdDiskLate) {
      requestCommitMarkSync(commitMark);
    }
  }

  private void handleThirdDiskTimeout(long commitMark) {
    isTimingThirdDisk = false;
    wasThirdDiskLate = !ensemble.isOnThreeDisks(commitMark);
    if (getProvenEnd() < commitMark) {
      requestCommitMarkSync(commitMark);
    }
    updateProgress();
  }

  private void requestCommitMarkSync(long commitMark) {
    requestedCommitMark = Math.max(requestedCommitMark, commitMark);
    ensemble.getRemotes().forEach(remote -> remote.requestCommitMarkSync(requestedCommitMark));
  }

  /** Followers that are equally far, which is the usual case, share one frame. */
  private void sendAppends() {
    long nowNanos = context.getNowNanos();
    Append previous = null;
    byte[] frame = null;
    for (RemoteReplica remote : ensemble.getRemotes()) {
      if (remote.beginEvictedRead(localCopy)) {
        readEntries(
            remote.getNextOffset(),
            RemoteReplica.MAX_APPEND_BYTES,
            evicted -> {
              remote.completeEvictedRead(evicted);
              deferFlush();
            });
      }

      EntryRun run;
      while ((run =
              remote.takeNextRun(localCopy, localCopy.getCommitMark(), startedBarrier, nowNanos))
          != null) {
        var append =
            new Append(
                incarnation,
                remote.isOpened() ? 0 : remote.getCopyId(),
                localCopy.getCommitMark(),
                localCopy.getTrimmedOffset(),
                uploader.getUploaded(),
                startedBarrier,
                run,
                run.entries().isEmpty() && remote.needsCommitMarkSync(),
                remote.getOfferedMark());
        if (frame == null || !append.equals(previous)) {
          previous = append;
          append.write(message);
          frame = context.messenger().encodeMessage(Service.APPEND, message);
          message.truncateAndShrink(0);
        }
        context.messenger().sendFrame(Address.ofLog(remote.getPeer()), Lane.INTERACTIVE, frame);
      }
    }
  }

  /**
   * Reads from {@code fromOffset}, or from the floor if that passes it. It may do so in the call.
   */
  private void readEntries(long fromOffset, int maxWeight, Consumer<EntryRun> callback) {
    copies
        .getReader()
        .readRun(
            List.of(localCopy),
            fromOffset,
            maxWeight,
            result -> {
              if (result.isPresent()
                  && (fromOffset < localCopy.getTrimmedOffset()
                      || (result.get().startOffset() == fromOffset
                          && !result.get().entries().isEmpty()))) {
                callback.accept(result.get());
              } else {
                abandonLog("the journal cannot supply offset " + fromOffset);
              }
            });
  }

  private void confirmBarrierByLease() {
    if (readingLease) {
      return;
    }
    readingLease = true;
    long barrier = startedBarrier;
    leases.readAgain(
        incarnation,
        stored -> {
          readingLease = false;
          if (phase != Phase.STOPPED && stored.lease().state() == Lease.State.ACTIVE) {
            context.events().recordEvent("barrier_by_lease");
            completedBarrier = Math.max(completedBarrier, barrier);
            updateProgress();
            listener.handleLogProgress();
          }
        });
  }

  private void reportPauseChange() {
    if (phase == Phase.STOPPED || !lease.isCreated() || isPaused() == reportedPaused) {
      return;
    }
    reportedPaused = !reportedPaused;
    context.events().recordEvent(reportedPaused ? "lease_expired" : "lease_resumed");
    LOGGER.warn(
        reportedPaused
            ? "paused: incarnation={}, cause=no renewal succeeded within the lease duration"
            : "resumed with the same epochs: incarnation={}",
        incarnation);
    listener.handleLogProgress();
  }
}
