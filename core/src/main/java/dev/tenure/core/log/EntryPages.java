package dev.tenure.core.log;

import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A sparse array of entries by offset, with their total weight. It has pages because a log holds up
 * to a million entries, and copying or scanning that many stalls the loop for tens of milliseconds.
 */
final class EntryPages {
  static final int PAGE_SIZE = 512;

  private static final class Page {
    final @Nullable LogEntry[] entries;
    long weight;
    int entryCount;

    Page() {
      entries = new LogEntry[PAGE_SIZE];
    }

    Page(Page source) {
      entries = source.entries.clone();
      weight = source.weight;
      entryCount = source.entryCount;
    }
  }

  private final ArrayList<Page> pages = new ArrayList<>();

  /** The offset of the first slot of the first page. */
  private long baseOffset;

  private long weight;

  EntryPages(long startOffset) {
    baseOffset = startOffset;
  }

  long getWeight() {
    return weight;
  }

  /** {@code offset} is not below the start, here and in {@link #set}. */
  @Nullable LogEntry get(long offset) {
    long pageIndex = (offset - baseOffset) / PAGE_SIZE;
    return pageIndex < pages.size() ? pages.get((int) pageIndex).entries[getSlot(offset)] : null;
  }

  /** Returns the first offset from {@code fromOffset} on that has no entry. */
  long findGap(long fromOffset) {
    long offset = fromOffset;
    while (get(offset) != null) {
      boolean isPageFull =
          pages.get((int) ((offset - baseOffset) / PAGE_SIZE)).entryCount == PAGE_SIZE;
      offset += isPageFull ? PAGE_SIZE - getSlot(offset) : 1;
    }
    return offset;
  }

  /** Returns a copy that starts at {@code startOffset}, which may be below this array's start. */
  EntryPages copyFrom(long startOffset) {
    long firstIndex = Math.floorDiv(startOffset - baseOffset, PAGE_SIZE);
    var copy = new EntryPages(baseOffset + firstIndex * PAGE_SIZE);
    for (long index = firstIndex; index < pages.size(); index++) {
      Page page = index < 0 ? new Page() : new Page(pages.get((int) index));
      copy.pages.add(page);
      copy.weight += page.weight;
    }
    copy.trimBelow(startOffset);
    return copy;
  }

  /** Fills an empty slot. */
  void set(long offset, LogEntry entry) {
    int pageIndex = Math.toIntExact((offset - baseOffset) / PAGE_SIZE);
    while (pages.size() <= pageIndex) {
      pages.add(new Page());
    }
    Page page = pages.get(pageIndex);
    page.entries[getSlot(offset)] = entry;
    page.entryCount++;
    addWeight(page, entry.getWeight());
  }

  /** Moves the start up to {@code offset}, and discards the entries below it. */
  void trimBelow(long offset) {
    long pageCount = (offset - baseOffset) / PAGE_SIZE;
    var trimmed = pages.subList(0, (int) Math.min(pages.size(), pageCount));
    for (Page page : trimmed) {
      weight -= page.weight;
    }
    trimmed.clear();
    baseOffset += pageCount * PAGE_SIZE;
    for (int slot = 0; slot < getSlot(offset) && !pages.isEmpty(); slot++) {
      Page page = pages.getFirst();
      LogEntry entry = page.entries[slot];
      if (entry != null) {
        page.entries[slot] = null;
        page.entryCount--;
        addWeight(page, -entry.getWeight());
      }
    }
  }

  private int getSlot(long offset) {
    return (int) ((offset - baseOffset) % PAGE_SIZE);
  }

  private void addWeight(Page page, long difference) {
    page.weight += difference;
    weight += difference;
  }
}
