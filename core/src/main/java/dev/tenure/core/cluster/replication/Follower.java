package dev.tenure.core.cluster.replication;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.replication.AppendAck.Status;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.journal.CopyStore;
import dev.tenure.core.log.journal.LogCopy;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.wire.ByteWriter;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Stores other nodes' logs.
 *
 * <p>Invariants: it appends only to copies that this process opened (R7). Once a log is sealed it
 * acknowledges no entry and confirms no barrier of it (R8). Thread: the log's loop.
 */
public final class Follower {
  private static final class FollowedLog {
    final Peer owner;
    final LogCopy copy;
    long barrier;
    long requestedCommitMark;
    long offeredMark;
    long lastAppendNanos;

    FollowedLog(Peer owner, LogCopy copy) {
      this.owner = owner;
      this.copy = copy;
    }
  }

  private final ClusterContext context;
  private final CopyStore copies;
  private final Map<IncarnationId, FollowedLog> logs = new LinkedHashMap<>();
  private final ByteWriter ackWriter = new ByteWriter();
  private boolean leaving;
  private long activeLogCount = 1;

  public Follower(ClusterContext context, CopyStore copies) {
    this.context = context;
    this.copies = copies;
    context
        .messenger()
        .register(Service.APPEND, (sender, message) -> handleAppend(sender, Append.read(message)));
  }

  /** Asks every owner for a replacement, and opens no further copy. */
  public void leaveEnsembles() {
    leaving = true;
    logs.values().forEach(log -> sendAck(log, Status.ACCEPTED));
  }

  public void forgetDroppedCopies() {
    logs.values().removeIf(log -> log.copy.isDropped());
    long nowNanos = context.getNowNanos();
    activeLogCount =
        Math.max(
            1,
            logs.values().stream()
                .filter(
                    log ->
                        nowNanos - log.lastAppendNanos < context.config().getRevocationNanos() / 2)
                .count());
  }

  private void handleAppend(Peer owner, Append append) {
    if (copies.isSealed(append.incarnation())) {
      sendRejection(owner, append, Status.SEALED);
      return;
    }
    FollowedLog log = logs.get(append.incarnation());
    if (append.openCopyId() > (log == null ? 0 : log.copy.getCopyId())) {
      if (leaving || copies.isDiskFailing()) {
        sendRejection(owner, append, Status.REFUSED);
        return;
      }
      log = openLog(owner, append);
    }
    if (log == null || log.copy.isDropped()) {
      sendRejection(owner, append, Status.REFUSED);
    } else {
      storeEntries(log, append);
    }
  }

  private FollowedLog openLog(Peer owner, Append append) {
    var copy = new LogCopy(append.incarnation(), append.openCopyId(), append.run().startOffset());
    copies.openCopy(copy);
    var log = new FollowedLog(owner, copy);
    copy.setSyncListener(
        () -> {
          sendAck(log, Status.ACCEPTED);
          syncRequestedCommitMark(log);
        });
    logs.put(append.incarnation(), log);
    return log;
  }

  private void storeEntries(FollowedLog log, Append append) {
    EntryWindow entries = log.copy.getEntries();
    long previousEnd = entries.getEndOffset();
    log.lastAppendNanos = context.getNowNanos();
    log.copy.advanceCommitMark(append.commitMark());
    log.copy.advanceUploaded(append.uploaded());
    log.copy.trimBelow(append.floorOffset());
    boolean hasGap = append.run().startOffset() > entries.getEndOffset();
    if (!hasGap) {
      entries.merge(append.run());
    }
    boolean grew = entries.getEndOffset() > previousEnd;
    if (grew) {
      copies.syncCopy(log.copy);
    }
    if (append.syncsCommitMark()) {
      log.requestedCommitMark = log.copy.getCommitMark();
    }
    log.offeredMark = Math.max(log.offeredMark, append.offeredMark());
    syncRequestedCommitMark(log);
    boolean hasNewBarrier = append.barrier() > log.barrier;
    log.barrier = Math.max(log.barrier, append.barrier());
    if (hasGap || hasNewBarrier || !grew) {
      sendAck(log, hasGap ? Status.GAP : Status.ACCEPTED);
    }
  }

  private void syncRequestedCommitMark(FollowedLog log) {
    long sharedEnd = Math.min(log.offeredMark, log.copy.getSyncedEnd());
    log.copy.advanceCommitMark(sharedEnd);
    if (Math.max(log.requestedCommitMark, sharedEnd) > log.copy.getSyncedCommitMark()) {
      copies.syncCopy(log.copy);
    }
  }

  /** Returns how much of one log this node takes. Without disk space, that is its heap's share. */
  private long getCapacityBytes() {
    return copies.getSpareDiskBytes() > 0
        ? Long.MAX_VALUE
        : context.config().getFollowedLogBytes() / activeLogCount;
  }

  private void sendAck(FollowedLog log, Status status) {
    LogCopy copy = log.copy;
    if (copy.isMarkerSynced()) {
      send(
          log.owner,
          new AppendAck(
              copy.getIncarnation(),
              copy.getCopyId(),
              copies.isSealed(copy.getIncarnation()) ? Status.SEALED : status,
              leaving,
              copy.getEndOffset(),
              copy.getSyncedEnd(),
              log.barrier,
              getCapacityBytes(),
              copy.getSyncedCommitMark()));
    }
  }

  private void sendRejection(Peer owner, Append append, Status status) {
    send(
        owner,
        new AppendAck(
            append.incarnation(),
            append.openCopyId(),
            status,
            leaving,
            0,
            0,
            0,
            0,
            AppendAck.UNREPORTED_COMMIT_MARK));
  }

  private void send(Peer owner, AppendAck ack) {
    ackWriter.truncate(0);
    ack.write(ackWriter);
    context.messenger().send(owner, Lane.INTERACTIVE, Service.APPEND_ACK, ackWriter);
  }
}
