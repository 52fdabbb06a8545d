package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.StoredLease;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.model.Peer;
import dev.tenure.core.peer.Service;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.wire.ByteReader;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Seals the ensemble of a revoked log, and gathers the entries that may not be in the bucket. The
 * transfers pause while a segment's worth is here, until the caller has uploaded it.
 *
 * <p>Invariant: a disk's vote counts only once all of its entries are here or in the bucket, so
 * that losing the disk afterwards loses nothing. Thread: the log's loop.
 */
final class CopyCollector {
  /** Applies to each page of a transfer, so it is a progress timeout. */
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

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

    /** The process whose next page waits for an upload. */
    @Nullable Peer pausedPeer;

    Source(Peer formerPeer) {
      this.formerPeer = formerPeer;
    }

    void requestIfPending() {
      // Another disk may have reported segments that leave nothing here to upload.
      if (vote != Vote.COMPLETE && (pausedPeer == null || !needsUpload())) {
        pausedPeer = null;
        Peer current = context.membership().findCurrentProcess(formerPeer);
        // The listing may be older or newer than the lease, so both processes are asked.
        for (Peer peer : List.of(current, formerPeer)) {
          if (!calledPeers.contains(peer)) {
            request(peer, 0);
          }
        }
      }
    }

    private void request(Peer peer, long minOffset) {
      long fromOffset = entries.findGap(Math.max(minOffset, uploaded.offset()));
      calledPeers.add(peer);
      context
          .cluster()
          .messenger()
          .call(
              peer,
              // The first reply is usually a few entries, and a BULK connection may need a
              // handshake.
              minOffset == 0 ? Lane.INTERACTIVE : Lane.BULK,
              Service.SEAL,
              SealService.encodeRequest(revoked, fromOffset),
              CALL_TIMEOUT_NANOS,
              reply -> handleReply(peer, reply));
    }

    private void handleReply(Peer peer, Optional<ByteReader> encoded) {
      calledPeers.remove(peer);
      hasMorePages = false;
      if (encoded.isEmpty() || stopped) {
        failed = true;
        return;
      }
      SealService.Reply reply = SealService.Reply.read(encoded.get());
      uploaded = uploaded.max(reply.uploaded());
      boolean hasEntries = !reply.run().entries().isEmpty();
      if (hasEntries) {
        entries.merge(reply.run());
      }
      isPageBehindGap = entries.findGap(uploaded.offset()) < reply.run().startOffset();
      hasMorePages = hasEntries && reply.run().getEndOffset() < reply.endOffset();
      if (hasMorePages && entries.getWeight() < context.cluster().config().maxSegmentBytes()) {
        request(peer, reply.run().getEndOffset());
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
      onAnswer.run();
    }
  }

  private final RecoveryContext context;
  private final StoredLease revoked;
  private final Runnable onAnswer;
  private final List<Source> sources;
  private final EntryWindow entries;
  private LogPoint uploaded;
  private boolean stopped;

  CopyCollector(RecoveryContext context, StoredLease revoked, Runnable onAnswer) {
    Lease lease = revoked.lease();
    this.context = context;
    this.revoked = revoked;
    this.onAnswer = onAnswer;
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
    return sources.stream().anyMatch(source -> source.pausedPeer != null)
        && entries.findGap(uploaded.offset()) > uploaded.offset();
  }

  /** Whether a disk is supplying entries. Pages behind a gap do not count. */
  boolean isTransferring() {
    return needsUpload()
        || sources.stream().anyMatch(source -> source.hasMorePages && !source.isPageBehindGap);
  }

  /** Discards the entries that the segments below {@code end} hold, and resumes the transfers. */
  void handleUploaded(LogPoint end) {
    uploaded = uploaded.max(end);
    entries.trimBelow(uploaded.offset());
    for (Source source : sources) {
      Peer peer = source.pausedPeer;
      source.pausedPeer = null;
      if (peer != null && !stopped) {
        source.request(peer, uploaded.offset());
      }
    }
  }

  void stop() {
    stopped = true;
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
