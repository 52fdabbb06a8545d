package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.StoredLease;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.wire.ByteReader;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Seals the ensemble of a revoked log, and gathers the entries that may not be in the bucket. The
 * transfers pause after each disk's first page until the recovery has its {@link TransferPermit},
 * and while a segment's worth is here, until the caller has uploaded it. The disks have the same
 * entries, so one at a time supplies them.
 *
 * <p>Invariant: a disk's vote counts only once all of its entries are here or in the bucket, so
 * that losing the disk afterwards loses nothing. Thread: the log's loop.
 */
final class CopyCollector {
  /** Applies to each page of a transfer, so it is a progress timeout. */
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A disk whose page takes longer no longer keeps the others, or the permit, waiting. */
  private static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private enum Vote {
    PENDING,
    COMPLETE,
    /** Intact, but in a file copy of its directory, which may be a rollback. */
    UNPROVEN,
    UNKNOWN
  }

  private final class Source {
    final Peer formerPeer;

    /** The processes with a call in flight. A hung one does not delay a later one on its disk. */
    final Set<Peer> calledPeers = new HashSet<>();

    Vote vote = Vote.PENDING;
    boolean failed;

    /** Whether the last reply was a page that further ones follow. */
    boolean hasMorePages;

    boolean isPageBehindGap;

    /** The process whose next page waits for the permit or for an upload. */
    @Nullable Peer pausedPeer;

    /** The process from which a page after the first is in flight. */
    @Nullable Peer pagePeer;

    long pageRequestNanos;
    boolean wasLastPageOverdue;

    Source(Peer formerPeer) {
      this.formerPeer = formerPeer;
    }

    boolean isOverdue() {
      return pagePeer != null && context.cluster().getNowNanos() - pageRequestNanos > OVERDUE_NANOS;
    }

    boolean isSupplying() {
      return pagePeer != null && !isPageBehindGap && !isOverdue();
    }

    boolean isRemote() {
      return !formerPeer.diskId().equals(context.cluster().localPeer().diskId());
    }

    void resumeTransfer() {
      Peer peer = Objects.requireNonNull(pausedPeer);
      pausedPeer = null;
      request(peer, uploaded.offset(), /* isFirstPage= */ false);
    }

    void requestIfPending() {
      // Another disk may have reported segments that leave nothing here to upload.
      if (vote != Vote.COMPLETE && (pausedPeer == null || !(continuesLog() || hasSupplier()))) {
        pausedPeer = null;
        Peer current = context.membership().findCurrentProcess(formerPeer);
        // The listing may be older or newer than the lease, so both processes are asked.
        for (Peer peer : List.of(current, formerPeer)) {
          if (!calledPeers.contains(peer)) {
            request(peer, 0, /* isFirstPage= */ true);
          }
        }
      }
    }

    private void request(Peer peer, long minOffset, boolean isFirstPage) {
      long fromOffset = entries.findGap(Math.max(minOffset, uploaded.offset()));
      calledPeers.add(peer);
      if (!isFirstPage) {
        pagePeer = peer;
        pageRequestNanos = context.cluster().getNowNanos();
      }
      context
          .cluster()
          .messenger()
          .call(
              peer,
              // The first reply is usually a few entries, and a BULK connection may need a
              // handshake.
              isFirstPage ? Lane.INTERACTIVE : Lane.BULK,
              Service.SEAL,
              SealService.encodeRequest(
                  revoked,
                  fromOffset,
                  isFirstPage ? buffers.getFirstPageBytes() : buffers.getPageBytes()),
              CALL_TIMEOUT_NANOS,
              reply -> handleReply(peer, reply));
    }

    private void handleReply(Peer peer, Optional<ByteReader> encoded) {
      calledPeers.remove(peer);
      if (peer.equals(pagePeer)) {
        wasLastPageOverdue = isOverdue() || encoded.isEmpty();
        pagePeer = null;
      }
      hasMorePages = false;
      if (encoded.isEmpty() || stopped) {
        failed = true;
        return;
      }
      SealService.Reply reply = SealService.Reply.read(encoded.get());
      uploaded = uploaded.max(reply.uploaded());
      boolean hasEntries = !reply.run().entries().isEmpty();
      hasSurvivor |= peer.equals(formerPeer);
      if (hasEntries) {
        mergePage(reply.run());
      }
      isPageBehindGap = entries.findGap(uploaded.offset()) < reply.run().startOffset();
      hasMorePages = hasEntries && reply.run().getEndOffset() < reply.endOffset();
      if (hasMorePages && canRequestPage()) {
        request(peer, reply.run().getEndOffset(), /* isFirstPage= */ false);
        return;
      }

      if (hasMorePages) {
        pausedPeer = peer;
      }
      if (hasMorePages && (reply.complete() || reply.isUnproven())) {
        context.cluster().events().recordEvent("seal_transfer_paused");
      } else if (reply.complete()) {
        vote = Vote.COMPLETE;
      } else if (reply.isUnproven() && vote != Vote.COMPLETE) {
        vote = Vote.UNPROVEN;
      } else if (vote == Vote.PENDING) {
        context.cluster().events().recordEvent("seal_answer_unknown");
        vote = Vote.UNKNOWN;
      }
      if (canRequestPage() && !hasQuorum()) {
        resumeTransfers();
      }
      onAnswer.run();
    }
  }

  private final RecoveryContext context;
  private final RecoveryBuffers buffers;
  private final TransferPermit permit;

  /** For the entries that came in pages. The others are counted with the copies. */
  private final Reservation pageMemory;

  private final StoredLease revoked;
  private final Runnable onAnswer;
  private final List<Source> sources;
  private final EntryWindow entries;
  private LogPoint uploaded;
  private long lastPageNanos;
  private boolean hasSurvivor;
  private boolean stopped;

  CopyCollector(
      RecoveryContext context, StoredLease revoked, TransferPermit permit, Runnable onAnswer) {
    Lease lease = revoked.lease();
    this.context = context;
    this.buffers = context.buffers();
    this.permit = permit;
    this.pageMemory = buffers.createReservation();
    this.revoked = revoked;
    this.onAnswer = onAnswer;
    this.lastPageNanos = context.cluster().getNowNanos();
    this.uploaded = lease.uploaded();
    // Starting from the entries in this heap keeps the transfers short.
    this.entries =
        context.copies().getCopies(lease.incarnation()).stream()
                .anyMatch(copy -> copy.hasEvictedEntries(lease.uploaded().offset()))
            ? new EntryWindow(uploaded.offset())
            : context.copies().mergeEntries(lease.incarnation(), uploaded.offset());
    this.sources = lease.ensemble().stream().map(copy -> new Source(copy.peer())).toList();
  }

  /** Asks every disk that has not voted, at its current process. */
  void requestAnswers() {
    sources.forEach(Source::requestIfPending);
    if (sources.stream().anyMatch(source -> source.failed)) {
      context.membership().refreshIfOlderThan(10 * ClusterContext.TICK_NANOS);
    }
  }

  /** Whether a transfer waits for the upload of entries that continue the log. */
  boolean needsUpload() {
    return isPaused() && continuesLog() && !hasSupplier();
  }

  /** Whether a transfer can go on once the recovery has its permit. */
  boolean needsPermit() {
    return isPaused() && (continuesLog() || !isFull());
  }

  /** Whether more than first pages are here, and an upload would free them. */
  boolean holdsLargePages() {
    return continuesLog()
        && pageMemory.getByteCount() > (long) sources.size() * buffers.getFirstPageBytes();
  }

  /** Whether the transfers wait only for pages that are overdue. */
  boolean isSupplyOverdue() {
    return !hasSupplier() && sources.stream().anyMatch(Source::isOverdue);
  }

  /** Returns when a page last had new entries. */
  long getLastPageNanos() {
    return lastPageNanos;
  }

  /** Whether a process that the lease names has answered, rather than a later one on its disk. */
  boolean hasSurvivor() {
    return hasSurvivor;
  }

  private boolean hasSupplier() {
    return sources.stream().anyMatch(Source::isSupplying);
  }

  private boolean canRequestPage() {
    return permit.isHeld() && !isFull() && !hasSupplier();
  }

  private boolean isPaused() {
    return sources.stream().anyMatch(source -> source.pausedPeer != null);
  }

  private boolean continuesLog() {
    return entries.findGap(uploaded.offset()) > uploaded.offset();
  }

  /** Whether a further page could exceed one segment. */
  private boolean isFull() {
    return entries.getWeight() + buffers.getPageBytes() > context.cluster().getSegmentLimitBytes();
  }

  private void mergePage(EntryRun page) {
    long previousWeight = entries.getWeight();
    entries.merge(page);
    if (entries.getWeight() > previousWeight) {
      lastPageNanos = context.cluster().getNowNanos();
    }
    pageMemory.resizeTo(pageMemory.getByteCount() + entries.getWeight() - previousWeight);
  }

  /** Whether a disk is supplying entries. Pages behind a gap do not count. */
  boolean isTransferring() {
    return needsUpload()
        || sources.stream().anyMatch(source -> source.hasMorePages && !source.isPageBehindGap);
  }

  /** Discards the entries that the segments below {@code end} hold. */
  void handleUploaded(LogPoint end) {
    uploaded = uploaded.max(end);
    entries.trimBelow(end.offset());
    pageMemory.resizeTo(Math.min(pageMemory.getByteCount(), entries.getWeight()));
  }

  /**
   * Requests at least one more page, which a segment's repair relies on: from the best paused disk
   * that continues the log, or else from all paused ones.
   */
  void resumeTransfers() {
    List<Source> paused = sources.stream().filter(source -> source.pausedPeer != null).toList();
    if (!hasSupplier()) {
      paused.stream()
          .filter(source -> !source.isPageBehindGap)
          .min(
              Comparator.comparing((Source source) -> source.wasLastPageOverdue)
                  .thenComparing(Source::isRemote))
          .ifPresentOrElse(Source::resumeTransfer, () -> paused.forEach(Source::resumeTransfer));
    }
  }

  void stop() {
    stopped = true;
  }

  void close() {
    stop();
    pageMemory.release();
  }

  /**
   * Whether all but one of the ensemble's disks have given a complete answer, or all an intact one,
   * of which the fault budget allows one to be rolled back (R8).
   */
  boolean hasQuorum() {
    return getMissingDisks().size() <= 1
        || sources.stream()
            .allMatch(source -> source.vote == Vote.COMPLETE || source.vote == Vote.UNPROVEN);
  }

  /** Whether the disks that may still answer are too few, once {@code abandonedDiskIds} are not. */
  boolean isQuorumAbandoned(Set<UUID> abandonedDiskIds) {
    long lostCount =
        sources.stream()
            .filter(
                source ->
                    source.vote == Vote.UNKNOWN
                        || (source.vote == Vote.PENDING
                            && abandonedDiskIds.contains(source.formerPeer.diskId())))
            .count();
    boolean needsAll = sources.stream().anyMatch(source -> source.vote == Vote.UNPROVEN);
    return !abandonedDiskIds.isEmpty() && lostCount > (needsAll ? 0 : 1);
  }

  List<Peer> getMissingDisks() {
    return sources.stream()
        .filter(source -> source.vote != Vote.COMPLETE)
        .map(source -> source.formerPeer)
        .toList();
  }

  EntryWindow getEntries() {
    return entries;
  }

  /** Returns the end of the slots that are known to be filled. */
  LogPoint getUploaded() {
    return uploaded;
  }
}
