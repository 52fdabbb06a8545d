package dev.tenure.core.log.journal;

import dev.tenure.core.log.EntryRun;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;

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

  /** It is known only for entries that are neither in the heap nor uploaded. */
  long recordCount;

  Extent(FileRange range, EntryRun run) {
    this(range.file(), range.startIndex(), run.startOffset());
    addRun(range, run);
  }

  private Extent(JournalFile file, int startIndex, long startOffset) {
    this.file = file;
    this.startIndex = startIndex;
    this.startOffset = startOffset;
  }

  static Extent read(JournalFile file, ByteReader reader) {
    var extent = new Extent(file, reader.readInt(), reader.readVarint());
    extent.endIndex = reader.readInt();
    extent.endOffset = reader.readVarint();
    extent.weight = reader.readVarint();
    extent.recordCount = reader.readVarint();
    return extent;
  }

  void write(ByteWriter writer) {
    writer.writeInt(startIndex).writeVarint(startOffset).writeInt(endIndex).writeVarint(endOffset);
    writer.writeVarint(weight).writeVarint(recordCount);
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
