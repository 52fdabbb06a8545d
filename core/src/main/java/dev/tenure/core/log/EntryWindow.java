package dev.tenure.core.log;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one log from a start offset on, in memory. It may have gaps. A log has one writer,
 * so entries for one offset are equal wherever they come from.
 */
public final class EntryWindow {
  private EntryPages entries;
  private long startOffset;
  private long endOffset;

  public EntryWindow(long startOffset) {
    this.entries = new EntryPages(startOffset);
    this.startOffset = startOffset;
    this.endOffset = startOffset;
  }

  public long getStartOffset() {
    return startOffset;
  }

  public long getEndOffset() {
    return endOffset;
  }

  public long getWeight() {
    return entries.getWeight();
  }

  /** Returns the number of records in the entries from {@code fromOffset} on. */
  public long countRecords(long fromOffset) {
    return entries.countRecords(Math.max(fromOffset, startOffset));
  }

  public void append(LogEntry entry) {
    entries.set(endOffset++, entry);
  }

  /** Adds the entries of {@code run} that are missing and not below the start. */
  public void merge(EntryRun run) {
    endOffset = Math.max(endOffset, run.getEndOffset());
    for (long offset = Math.max(startOffset, run.startOffset());
        offset < run.getEndOffset();
        offset++) {
      if (get(offset) == null) {
        entries.set(offset, run.entries().get((int) (offset - run.startOffset())));
      }
    }
  }

  public void merge(EntryWindow other) {
    if (other.getWeight() > 0) {
      entries.merge(other.entries, startOffset);
      endOffset = Math.max(endOffset, other.endOffset);
    }
  }

  /** Discards all entries, and starts at {@code offset}, which may be below the current start. */
  public void reset(long offset) {
    entries = new EntryPages(offset);
    startOffset = offset;
    endOffset = offset;
  }

  /** Discards the entries below {@code offset}, which may be beyond the end. */
  public void trimBelow(long offset) {
    if (offset <= startOffset) {
      return;
    }
    entries.trimBelow(offset);
    endOffset = Math.max(endOffset, offset);
    startOffset = offset;
  }

  /** Returns the first offset from {@code fromOffset} on that has no entry. */
  public long findGap(long fromOffset) {
    return fromOffset < startOffset ? fromOffset : entries.findGap(fromOffset);
  }

  /** Returns the entries from {@code fromOffset} up to a gap: at most {@code maxWeight}, or one. */
  public EntryRun getRun(long fromOffset, int maxWeight) {
    return new EntryRun(
        fromOffset, fromOffset < startOffset ? List.of() : entries.listRun(fromOffset, maxWeight));
  }

  /** Returns the entries from {@code fromOffset} up to {@code toOffset} or a gap. */
  public List<LogEntry> listEntries(long fromOffset, long toOffset) {
    var listed = new ArrayList<LogEntry>();
    for (LogEntry entry = get(fromOffset);
        entry != null && fromOffset + listed.size() < toOffset;
        entry = get(fromOffset + listed.size())) {
      listed.add(entry);
    }
    return listed;
  }

  /** Returns the first run at or after {@code fromOffset}; it is empty if there is none. */
  public EntryRun getNextRun(long fromOffset, int maxWeight) {
    long offset = Math.max(fromOffset, startOffset);
    while (offset < getEndOffset() && get(offset) == null) {
      offset++;
    }
    return getRun(offset, maxWeight);
  }

  private @Nullable LogEntry get(long offset) {
    return offset >= startOffset ? entries.get(offset) : null;
  }
}
