package dev.tenure.core.storage.run;

import dev.tenure.core.storage.run.BlockSource.Range;

/**
 * Decides what a scan fetches beyond the block that it needs. The amount grows with what the scan
 * has read, so a short scan costs one small request, and a long one has whole parts in flight.
 */
final class ReadAhead {
  private static final int MIN_BYTES = 256 << 10;
  private static final int GROWTH_FACTOR = 4;

  /** The cursors of a session share it by the size of their runs. A whole part may exceed it. */
  private static final int MAX_SESSION_BYTES = 32 << 20;

  private final RunSession session;
  private final BlockLoader loader;
  private final ScanRange range;
  private final long runBytes;
  private final int direction;
  private long consumedBytes;

  ReadAhead(RunSession session, BlockLoader loader, ScanRange range, long runBytes) {
    this.session = session;
    this.loader = loader;
    this.range = range;
    this.runBytes = runBytes;
    this.direction = range.isDescending() ? -1 : 1;
  }

  /** Returns the stored size of the blocks that the scan has read. */
  long getConsumedBytes() {
    return consumedBytes;
  }

  /** Returns the block at {@code blockIndex}, and later ones of its part that the scan may need. */
  Range selectWindow(int partIndex, Block index, int blockIndex) {
    Extent first = index.getSpan(blockIndex).extent();
    int start = first.offset();
    int end = first.getEnd();
    long maxBytes = getTargetBytes();
    for (int next = blockIndex + direction;
        isNeeded(index, next) && end - start < maxBytes;
        next += direction) {
      Extent extent = index.getSpan(next).extent();
      start = Math.min(start, extent.offset());
      end = Math.max(end, extent.getEnd());
    }
    return loader.createRange(partIndex, start, end);
  }

  /**
   * Counts a block that the scan has reached. If it was fetched, keeps the next fetch in flight.
   */
  void recordBlock(Block directory, int partIndex, Block index, int blockIndex, Extent extent) {
    consumedBytes += extent.storedBytes();
    Fetch last = null;
    long aheadBytes = 0;
    for (Fetch fetch : loader.listFetchesFrom(partIndex, extent)) {
      aheadBytes += last == null ? countBytesPast(fetch, extent) : fetch.range.length();
      last = fetch;
    }
    if (last == null || aheadBytes >= getTargetBytes() / 2) {
      return;
    }
    if (last.partIndex == partIndex) {
      int next = findBlockPast(last, index, blockIndex);
      if (isNeeded(index, next)) {
        loader.startReadAhead(partIndex, selectWindow(partIndex, index, next));
        return;
      }
    }
    int nextPart = last.partIndex + direction;
    if (isNeeded(directory, nextPart)) {
      int partBytes = directory.getSpan(nextPart).extent().getEnd();
      if (partBytes <= GROWTH_FACTOR * getTargetBytes()) {
        loader.startReadAhead(nextPart, loader.createRange(nextPart, 0, partBytes));
      }
    }
  }

  /** Searches by bisection, because it may run for each block of a part's last fetch. */
  private int findBlockPast(Fetch fetch, Block index, int fetchedIndex) {
    int inside = fetchedIndex;
    int outside = direction > 0 ? index.getEntryCount() : -1;
    while (Math.abs(outside - inside) > 1) {
      int middle = (inside + outside) / 2;
      if (countBytesPast(fetch, index.getSpan(middle).extent()) >= 0) {
        inside = middle;
      } else {
        outside = middle;
      }
    }
    return outside;
  }

  /** Returns a negative count if {@code extent} follows {@code fetch}. */
  private int countBytesPast(Fetch fetch, Extent extent) {
    return direction > 0
        ? fetch.getEnd() - extent.getEnd()
        : extent.offset() - fetch.range.offset();
  }

  private boolean isNeeded(Block spans, int spanIndex) {
    if (spanIndex < 0 || spanIndex >= spans.getEntryCount()) {
      return false;
    }
    Span span = spans.getSpan(spanIndex);
    return !range.endsBefore(direction > 0 ? span.firstKey() : span.lastKey());
  }

  private long getTargetBytes() {
    double share = (double) runBytes / (double) Math.max(1, session.openRunBytes);
    long maxBytes =
        Math.min((long) (share * MAX_SESSION_BYTES), MIN_BYTES + GROWTH_FACTOR * consumedBytes);
    return Math.max(MIN_BYTES, maxBytes);
  }
}
