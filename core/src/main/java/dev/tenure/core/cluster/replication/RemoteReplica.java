package dev.tenure.core.cluster.replication;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.membership.FailureDetector;
import dev.tenure.core.cluster.membership.Membership;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.journal.LogCopy;
import dev.tenure.core.model.Peer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What an owner has sent to one follower, what the follower has synced, and whether it keeps up.
 *
 * <p>Invariant: the entries that are sent and not yet synced are bounded. Thread: the log's loop.
 */
final class RemoteReplica implements Replica {
  static final int MAX_APPEND_BYTES = 1 << 20;
  private static final long MAX_UNSYNCED_BYTES = 16 << 20;
  private static final long KEEPALIVE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Longer than the followers' timeout, so that an isolated owner is revoked before it shrinks. */
  private static final double LOST_TIMEOUT_COUNT = 2;

  private static final double STALLED_TIMEOUT_COUNT = 4;
  private static final double SLOW_TIMEOUT_COUNT = 10;

  /** A revoked follower that has the bucket rejoins in this time. */
  private static final long REJOIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  enum Health {
    HEALTHY,
    /** Always more than a tick behind; it is replaced if there is a spare. */
    SLOW,
    /** No member any more, for lack of the bucket; it stays only if commits need its disk. */
    UNLISTED,
    /** Dead, stalled, refusing or leaving; it is removed even without a spare. */
    FAILED
  }

  private record SentRun(long endOffset, int weight) {}

  private final ClusterContext context;
  private final FailureDetector detector;
  private final long copyId;
  private final Peer peer;
  private final FailureDetector.Watch watch;
  private final long startOffset;
  private final long catchUpOffset;
  private final ArrayDeque<SentRun> unsyncedRuns = new ArrayDeque<>();
  private long unsyncedBytes;
  private long nextOffset;
  private long syncedEnd;
  private long syncedCommitMark = AppendAck.UNREPORTED_COMMIT_MARK;
  private long requestedCommitMark;
  private long offeredMark;

  /** The highest commit mark that was sent with entries, which take it to the disk. */
  private long sentCommitMark;

  private long sentBarrier;
  private long confirmedBarrier;
  private long lastSendNanos;
  private long lastProgressNanos;
  private long lastCurrentNanos;
  private long lastMemberNanos;
  private long memoryBytes = Long.MAX_VALUE;
  private long lastRewindOffset = -1;
  private @Nullable EntryRun evictedRun;
  private boolean isReadingEvicted;
  private boolean opened;
  private boolean refusing;
  private boolean isLeaving;
  private boolean isUnlisted;
  private boolean probeDue = true;

  /** The copy starts at {@code startOffset}; everything below it is in the bucket. */
  RemoteReplica(
      ClusterContext context,
      FailureDetector detector,
      long copyId,
      Peer peer,
      long startOffset,
      long catchUpOffset) {
    this.context = context;
    this.detector = detector;
    this.copyId = copyId;
    this.peer = peer;
    this.watch = detector.watch(peer);
    this.startOffset = startOffset;
    this.nextOffset = startOffset;
    this.catchUpOffset = catchUpOffset;
    this.lastProgressNanos = context.getNowNanos();
    this.lastCurrentNanos = lastProgressNanos;
    this.lastMemberNanos = lastProgressNanos;
  }

  @Override
  public long getCopyId() {
    return copyId;
  }

  @Override
  public Peer getPeer() {
    return peer;
  }

  @Override
  public long getSyncedEnd() {
    return syncedEnd;
  }

  @Override
  public long getSyncedCommitMark() {
    return syncedCommitMark;
  }

  void requestCommitMarkSync(long commitMark) {
    probeDue |=
        commitMark > Math.max(requestedCommitMark, Math.max(sentCommitMark, syncedCommitMark));
    requestedCommitMark = commitMark;
  }

  /** A request still follows, because a follower of the previous release ignores an offer. */
  void offerCommitMark(long ownerSyncedEnd) {
    probeDue |= ownerSyncedEnd > Math.max(offeredMark, Math.max(sentCommitMark, syncedCommitMark));
    offeredMark = ownerSyncedEnd;
  }

  long getOfferedMark() {
    return offeredMark;
  }

  boolean needsCommitMarkSync() {
    return opened && requestedCommitMark > syncedCommitMark;
  }

  @Override
  public long getConfirmedBarrier() {
    return confirmedBarrier;
  }

  /** Returns how much of the log the follower can hold. */
  long getMemoryBytes() {
    return memoryBytes;
  }

  long getStartOffset() {
    return startOffset;
  }

  boolean isLeaving() {
    return isLeaving;
  }

  boolean isOpened() {
    return opened;
  }

  boolean hasCaughtUp() {
    return opened && syncedEnd >= catchUpOffset;
  }

  long getNextOffset() {
    return nextOffset;
  }

  /** Returns whether the caller must read the entries from {@link #getNextOffset} on. */
  boolean beginEvictedRead(LogCopy copy) {
    nextOffset = Math.max(nextOffset, copy.getTrimmedOffset());
    if (evictedRun != null && evictedRun.startOffset() != nextOffset) {
      evictedRun = null;
    }
    boolean isDue =
        nextOffset < copy.getEntries().getStartOffset() && evictedRun == null && !isReadingEvicted;
    isReadingEvicted |= isDue;
    return isDue;
  }

  void completeEvictedRead(EntryRun run) {
    isReadingEvicted = false;
    evictedRun = run.entries().isEmpty() ? null : run;
  }

  /**
   * Returns the next run to send, which is empty for a probe or a barrier, or null for none. It
   * follows {@link #beginEvictedRead}.
   */
  @Nullable EntryRun takeNextRun(LogCopy copy, long commitMark, long barrier, long nowNanos) {
    EntryWindow entries = copy.getEntries();
    boolean hasEntries =
        evictedRun != null
            || (nextOffset >= entries.getStartOffset() && nextOffset < entries.getEndOffset());
    EntryRun run;
    if (opened && hasEntries && unsyncedBytes < MAX_UNSYNCED_BYTES) {
      run = evictedRun != null ? evictedRun : entries.getRun(nextOffset, MAX_APPEND_BYTES);
      evictedRun = null;
      nextOffset = run.getEndOffset();
      sentCommitMark = commitMark;
      unsyncedRuns.add(new SentRun(nextOffset, run.getWeight()));
      unsyncedBytes += unsyncedRuns.getLast().weight();
    } else if (probeDue || (opened && barrier > sentBarrier)) {
      run = new EntryRun(nextOffset, List.of());
    } else {
      return null;
    }
    probeDue = false;
    sentBarrier = barrier;
    lastSendNanos = nowNanos;
    return run;
  }

  void handleAck(AppendAck ack) {
    isLeaving |= ack.leaving();
    if (ack.status() == AppendAck.Status.REFUSED || ack.copyId() != copyId) {
      refusing |= ack.status() == AppendAck.Status.REFUSED && ack.copyId() == (opened ? 0 : copyId);
      return;
    }
    if (!opened || ack.syncedEnd() > syncedEnd) {
      lastProgressNanos = context.getNowNanos();
    }
    opened = true;
    memoryBytes = ack.memoryBytes();
    syncedEnd = Math.max(syncedEnd, ack.syncedEnd());
    if (ack.syncedCommitMark() != AppendAck.UNREPORTED_COMMIT_MARK) {
      syncedCommitMark = ack.syncedCommitMark();
    }
    confirmedBarrier = Math.max(confirmedBarrier, ack.barrier());
    while (!unsyncedRuns.isEmpty() && unsyncedRuns.getFirst().endOffset() <= syncedEnd) {
      unsyncedBytes -= unsyncedRuns.remove().weight();
    }
    // Every append behind a lost one reports the same gap; one rewind for each tick is enough.
    if (ack.status() == AppendAck.Status.GAP && ack.receivedEnd() != lastRewindOffset) {
      context.events().recordEvent("append_gap");
      lastRewindOffset = ack.receivedEnd();
      nextOffset = ack.receivedEnd();
      while (!unsyncedRuns.isEmpty() && unsyncedRuns.getLast().endOffset() > nextOffset) {
        unsyncedBytes -= unsyncedRuns.removeLast().weight();
      }
    }
  }

  /** {@code previousTickEnd} is the end that the log had one tick ago. */
  void tick(long previousTickEnd) {
    long nowNanos = context.getNowNanos();
    lastRewindOffset = -1;
    if (opened && syncedEnd >= previousTickEnd) {
      lastProgressNanos = nowNanos;
      lastCurrentNanos = nowNanos;
    }
    probeDue |=
        !opened
            || syncedEnd < previousTickEnd
            || confirmedBarrier < sentBarrier
            || needsCommitMarkSync()
            || nowNanos - lastSendNanos >= KEEPALIVE_NANOS;
  }

  /** A follower that is revoked and does not rejoin lacks the bucket (R6). */
  void checkMembership(Membership membership) {
    if (membership.hasActiveMember(peer.diskId())) {
      lastMemberNanos = context.getNowNanos();
      isUnlisted = false;
    } else if (membership.getListedNanos() - lastMemberNanos > REJOIN_TIMEOUT_NANOS) {
      isUnlisted = true;
    } else if (context.getNowNanos() - lastMemberNanos > REJOIN_TIMEOUT_NANOS) {
      membership.refreshIfOlderThan(REJOIN_TIMEOUT_NANOS / 2);
    }
  }

  /** Whether the follower may have lost this owner, and so may revoke its lease. */
  boolean isSilent() {
    return detector.isLost(watch, 0.6);
  }

  /** Whether the follower is silent, but not for as long as a stalled one is kept. */
  boolean isBrieflySilent() {
    return isSilent() && !detector.isLost(watch, STALLED_TIMEOUT_COUNT);
  }

  Health getHealth() {
    long nowNanos = context.getNowNanos();
    if (refusing
        || isLeaving
        || detector.isLost(watch, LOST_TIMEOUT_COUNT)
        || detector.hasTimedOut(nowNanos - lastProgressNanos, STALLED_TIMEOUT_COUNT)) {
      return Health.FAILED;
    } else if (isUnlisted) {
      return Health.UNLISTED;
    }
    return detector.hasTimedOut(nowNanos - lastCurrentNanos, SLOW_TIMEOUT_COUNT)
        ? Health.SLOW
        : Health.HEALTHY;
  }

  void close() {
    watch.cancel();
  }
}
