package dev.tenure.core.log.journal;

import dev.tenure.core.log.EntryRun;
import java.util.Set;

/**
 * Writes one copy's entries to the journal again, so that older files no longer hold it. Without
 * this, the few entries of a quiet log would retain every file that a busy log has filled, on disk
 * and in the memory of the next start.
 *
 * <p>Invariant: the old files are released only after every entry that they hold above the copy's
 * floor is synced in a later file. Thread: the log's loop.
 */
final class Relocation {
  /** Small, because each run delays the sync of the new entries in its frame. */
  private static final int MAX_RUN_BYTES = 128 << 10;

  private final LogCopy copy;
  private final Set<JournalFile> oldFiles;
  private final long endOffset;
  private long nextOffset;

  Relocation(LogCopy copy, Set<JournalFile> oldFiles) {
    this.copy = copy;
    this.oldFiles = oldFiles;
    this.endOffset = copy.getSyncedEnd();
  }

  LogCopy getCopy() {
    return copy;
  }

  /** Returns the entries to write next. The run is empty when none are left. */
  EntryRun getNextRun() {
    EntryRun run = copy.getEntries().getNextRun(nextOffset, MAX_RUN_BYTES);
    long count = copy.isDropped() ? 0 : endOffset - run.startOffset();
    return new EntryRun(
        run.startOffset(), run.entries().subList(0, Math.clamp(count, 0, run.entries().size())));
  }

  /** Records that {@code run}, a result of {@link #getNextRun}, is synced. */
  void completeRun(EntryRun run) {
    nextOffset = run.getEndOffset();
  }

  /**
   * Returns whether no entry is left to write. The old files are then released, unless an eviction
   * has made this skip entries.
   */
  boolean releaseFilesIfComplete() {
    boolean complete = getNextRun().entries().isEmpty();
    if (complete && !copy.hasEvictedEntries()) {
      copy.getExtents().removeExtents(extent -> oldFiles.contains(extent.file));
    }
    return complete;
  }
}
