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
    final @Nullable LogEntry[] entries = new LogEntry[PAGE_SIZE];
    long weight;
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

  /** Fills an empty slot. */
  void set(long offset, LogEntry entry) {
    int pageIndex = Math.toIntExact((offset - baseOffset) / PAGE_SIZE);
    while (pages.size() <= pageIndex) {
      pages.add(new Page());
    }
    Page page = pages.get(pageIndex);
    page.entries[getSlot(offset)] = entry;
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
