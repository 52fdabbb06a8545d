package dev.tenure.core.log.journal;

import dev.tenure.core.log.EntryRun;

/**
 * Consecutive entries of one copy, and the range of a journal file whose frames hold them. Other
 * copies' entries lie between them.
 *
 * <p>Thread: the log's loop.
 */
final class Extent {
  /** The payload indexes of one or more whole frames. */
  record FileRange(JournalFile file, int startIndex, int endIndex) {}

  private static final int MAX_PART_OF_FILE = 16;

  final JournalFile file;
  final int startIndex;
  final long startOffset;
  int endIndex;
  long endOffset;
  long weight;

  /** It is known only for entries that are not in the heap. */
  long recordCount;

  Extent(FileRange range, EntryRun run) {
    this.file = range.file();
    this.startIndex = range.startIndex();
    this.startOffset = run.startOffset();
    addRun(range, run);
  }

  FileRange getRange() {
    return new FileRange(file, startIndex, endIndex);
  }

  /** Whether {@code run} continues this extent, and leaves it small enough for one read. */
  boolean canAdd(FileRange range, EntryRun run, int fileBytes) {
    return range.file().equals(file)
        && run.startOffset() == endOffset
        && range.endIndex() - startIndex <= fileBytes / MAX_PART_OF_FILE;
  }

  void addRun(FileRange range, EntryRun run) {
    endIndex = range.endIndex();
    endOffset = run.getEndOffset();
    weight += run.getWeight();
  }
}
