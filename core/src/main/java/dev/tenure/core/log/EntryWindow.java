package dev.tenure.core.log;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one log from a start offset on, in memory. It may have gaps. A log has one writer,
 * so entries for one offset are equal wherever they come from.
 */
public final class EntryWindow {
  private final ArrayList<@Nullable LogEntry> entries = new ArrayList<>();
  private long startOffset;
  private long weight;

  public EntryWindow(long startOffset) {
    this.startOffset = startOffset;
  }

  public long getStartOffset() {
    return startOffset;
  }

  public long getEndOffset() {
    return startOffset + entries.size();
  }

  public long getWeight() {
    return weight;
  }

  public void append(LogEntry entry) {
    entries.add(entry);
    weight += entry.getWeight();
  }

  /** Adds the entries of {@code run} that are missing and not below the start. */
  public void merge(EntryRun run) {
    while (getEndOffset() < run.startOffset()) {
      entries.add(null);
    }
    for (long offset = Math.max(startOffset, run.startOffset());
        offset < run.getEndOffset();
        offset++) {
      LogEntry entry = run.entries().get((int) (offset - run.startOffset()));
      if (offset == getEndOffset()) {
        append(entry);
      } else if (get(offset) == null) {
        entries.set((int) (offset - startOffset), entry);
        weight += entry.getWeight();
      }
    }
  }

  public void merge(EntryWindow other) {
    other.getRuns(startOffset, Integer.MAX_VALUE).forEach(this::merge);
  }

  /** Discards all entries, and starts at {@code offset}, which may be below the current start. */
  public void reset(long offset) {
    entries.clear();
    weight = 0;
    startOffset = offset;
  }

  /** Discards the entries below {@code offset}, which may be beyond the end. */
  public void trimBelow(long offset) {
    if (offset <= startOffset) {
      return;
    }
    var trimmed = entries.subList(0, (int) Math.min(entries.size(), offset - startOffset));
    for (LogEntry entry : trimmed) {
      weight -= entry == null ? 0 : entry.getWeight();
    }
    trimmed.clear();
    startOffset = offset;
  }

  /** Returns the first offset from {@code fromOffset} on that has no entry. */
  public long findGap(long fromOffset) {
    long offset = fromOffset;
    while (get(offset) != null) {
      offset++;
    }
    return offset;
  }

  /** Returns the entries from {@code fromOffset} up to a gap: at most {@code maxWeight}, or one. */
  public EntryRun getRun(long fromOffset, int maxWeight) {
    var run = new ArrayList<LogEntry>();
    long runWeight = 0;
    for (LogEntry entry = get(fromOffset); entry != null; entry = get(fromOffset + run.size())) {
      runWeight += entry.getWeight();
      if (runWeight > maxWeight && !run.isEmpty()) {
        break;
      }
      run.add(entry);
    }
    return new EntryRun(fromOffset, run);
  }

  /** Returns the first run at or after {@code fromOffset}; it is empty if there is none. */
  public EntryRun getNextRun(long fromOffset, int maxWeight) {
    long offset = Math.max(fromOffset, startOffset);
    while (offset < getEndOffset() && get(offset) == null) {
      offset++;
    }
    return getRun(offset, maxWeight);
  }

  /** Returns all entries from {@code fromOffset} on. */
  public List<EntryRun> getRuns(long fromOffset, int maxRunWeight) {
    var runs = new ArrayList<EntryRun>();
    for (EntryRun run = getNextRun(fromOffset, maxRunWeight);
        !run.entries().isEmpty();
        run = getNextRun(run.getEndOffset(), maxRunWeight)) {
      runs.add(run);
    }
    return runs;
  }

  private @Nullable LogEntry get(long offset) {
    return offset >= startOffset && offset < getEndOffset()
        ? entries.get((int) (offset - startOffset))
        : null;
  }
}
