package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.lease.StoredLease;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.log.journal.LogCopy;
import dev.tenure.core.model.TaskLimiter;
import dev.tenure.core.peer.Service;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Seals this disk's copies of a revoked log and reads from them, in one operation (R8). It writes
 * nothing, so a full disk can answer, and so can a failed one whose entries are in the heap.
 */
final class SealService {
  private static final int MAX_CONCURRENT_JOURNAL_READS = 2;

  /**
   * @param complete whether the copy that the lease names on this disk may vote
   * @param endOffset above every append that any copy on this disk has accepted
   * @param run the first entries at or after the requested offset
   * @param isUnproven the copy would be complete, but is in a file copy of its directory.
   */
  record Reply(
      boolean complete, long endOffset, LogPoint uploaded, EntryRun run, boolean isUnproven) {
    ByteWriter encode() {
      var writer = new ByteWriter(run.getWeight() + 64);
      uploaded.write(writer.writeBoolean(complete).writeVarint(endOffset));
      run.write(writer);
      return isUnproven ? writer.writeBoolean(true) : writer;
    }

    static Reply read(ByteReader reader) {
      return new Reply(
          reader.readBoolean(),
          reader.readVarint(),
          LogPoint.read(reader),
          EntryRun.read(reader),
          reader.hasRemaining() && reader.readBoolean());
    }
  }

  private final RecoveryContext context;
  private final TaskLimiter journalReads = new TaskLimiter(MAX_CONCURRENT_JOURNAL_READS);

  SealService(RecoveryContext context) {
    this.context = context;
  }

  void register() {
    context
        .cluster()
        .messenger()
        .registerCall(
            Service.SEAL,
            (_, request, reply) ->
                sealAndRead(
                    StoredLease.read(request),
                    request.readVarint(),
                    request.readVarint(),
                    result -> context.cluster().scheduler().runUrgently(result::encode, reply)));
  }

  static ByteWriter encodeRequest(StoredLease revoked, long fromOffset, int maxBytes) {
    return revoked.write(new ByteWriter()).writeVarint(fromOffset).writeVarint(maxBytes);
  }

  private void sealAndRead(
      StoredLease revoked, long fromOffset, long maxBytes, Consumer<Reply> callback) {
    Lease lease = revoked.lease();
    if (lease.state() == Lease.State.ACTIVE) {
      throw new MalformedDataException("seal of active lease " + lease.incarnation());
    }
    // This stops the owner first, if it is this process.
    context.leases().observeIfNewer(revoked);
    context.copies().seal(lease.incarnation());
    List<LogCopy> copies = context.copies().getCopies(lease.incarnation());
    LogPoint uploaded =
        copies.stream().map(LogCopy::getUploaded).reduce(lease.uploaded(), LogPoint::max);
    long startOffset = Math.max(fromOffset, uploaded.offset());
    Consumer<Runnable> read =
        onEnded ->
            context
                .copies()
                .getReader()
                .readRun(
                    copies,
                    startOffset,
                    (int) Math.min(maxBytes, context.buffers().getPageBytes()),
                    run -> {
                      callback.accept(createReply(lease, copies, uploaded, run));
                      onEnded.run();
                    });
    if (copies.stream().anyMatch(copy -> copy.hasEvictedEntries(startOffset))) {
      journalReads.submit(read);
    } else {
      read.accept(() -> {});
    }
  }

  /** Follows the read, which may have found a gap. A disk that could not be read has no vote. */
  private Reply createReply(
      Lease lease, List<LogCopy> copies, LogPoint uploaded, Optional<EntryRun> run) {
    boolean complete = false;
    boolean isUnproven = false;
    long endOffset = 0;
    for (LogCopy copy : copies) {
      endOffset = Math.max(endOffset, copy.getEndOffset());
      for (Lease.Copy member : lease.ensemble()) {
        if (member.copyId() == copy.getCopyId()
            && run.isPresent()
            && !copy.isDropped()
            && copy.isComplete(lease.uploaded().offset(), member.syncedEnd())) {
          isUnproven = context.copies().isUnproven(copy);
          complete = !isUnproven;
        }
      }
    }
    return new Reply(
        complete, endOffset, uploaded, run.orElse(new EntryRun(0, List.of())), isUnproven);
  }
}
