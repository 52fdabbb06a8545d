package dev.tenure.core.log.journal;

import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.model.IncarnationId;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One ensemble member's copy of a log. The journal holds its entries, and the heap caches the
 * latest of them. Earlier ones are evicted, and {@link CopyReader} reads them.
 *
 * <p>Invariants: only the process that opened a copy appends to it (R7). Every entry that it
 * retains up to {@link #getSyncedEnd} is in the journal, and only such an entry is evicted. Thread:
 * the log's loop.
 */
public final class LogCopy {
  /** The owner's own copy. It joins the ensemble whenever its marker is synced. */
  public static final long OWNER_COPY_ID = 1;

  private final IncarnationId incarnation;
  private final long copyId;
  private final ExtentIndex extents = new ExtentIndex();
  private final EntryWindow entries;
  private long trimmedOffset;
  private long syncedEnd;
  private long commitMark;
  private long syncedCommitMark;
  private long previousTickCommitMark;
  private LogPoint uploaded = LogPoint.START;
  private Runnable syncListener = () -> {};
  private boolean markerSynced;
  private boolean damaged;
  private boolean dropped;

  public LogCopy(IncarnationId incarnation, long copyId, long startOffset) {
    this.incarnation = incarnation;
    this.copyId = copyId;
    this.entries = new EntryWindow(startOffset);
    this.syncedEnd = startOffset;
  }

  public IncarnationId getIncarnation() {
    return incarnation;
  }

  public long getCopyId() {
    return copyId;
  }

  /** Returns the entries that are in the heap. */
  public EntryWindow getEntries() {
    return entries;
  }

  /** Returns the highest offset that was passed to {@link #trimBelow}, or 0. */
  public long getTrimmedOffset() {
    return trimmedOffset;
  }

  /** Discards the entries below {@code offset}, which may be beyond the end, also on disk. */
  public void trimBelow(long offset) {
    if (offset > trimmedOffset) {
      trimmedOffset = offset;
      entries.trimBelow(offset);
      extents.removeExtents(extent -> extent.endOffset <= offset);
    }
  }

  /** Evicts the earliest extents while the heap holds over {@code maxWeight}. */
  public void evictEntries(long maxWeight) {
    if (entries.getWeight() > maxWeight) {
      evictExtents(_ -> entries.getWeight() > maxWeight);
    }
  }

  /** Evicts the extents that end at or below {@code offset}. */
  public void evictEntriesBelow(long offset) {
    evictExtents(extent -> extent.endOffset <= offset);
  }

  private void evictExtents(Predicate<Extent> condition) {
    extents.closeExtent();
    extents
        .streamExtents()
        .filter(extent -> extent.endOffset > entries.getStartOffset())
        .takeWhile(condition)
        .forEachOrdered(
            extent -> {
              updateRecordCount(extent);
              extent.file.recordEviction();
              entries.trimBelow(extent.endOffset);
            });
  }

  /** Counts the records of {@code extent}, if the heap has any and no segment has them all. */
  void updateRecordCount(Extent extent) {
    long startOffset = Math.max(extent.startOffset, entries.getStartOffset());
    if (Math.max(startOffset, uploaded.offset()) < extent.endOffset) {
      extent.recordCount =
          new EntryRun(startOffset, entries.listEntries(startOffset, extent.endOffset))
              .countRecords();
    }
  }

  public boolean hasEvictedEntries() {
    return hasEvictedEntries(0);
  }

  public boolean hasEvictedEntries(long fromOffset) {
    return findEvictedExtents(fromOffset).findAny().isPresent();
  }

  /** Whether the entry at {@code offset} is only in the journal. */
  public boolean isEvicted(long offset) {
    return offset >= trimmedOffset
        && findEvictedExtents(offset)
            .findFirst()
            .filter(extent -> extent.startOffset <= offset)
            .isPresent();
  }

  public boolean isEmpty() {
    return entries.getWeight() == 0 && !hasEvictedEntries();
  }

  /** Returns the number of records from {@code fromOffset} on. An evicted extent counts whole. */
  public long countRecords(long fromOffset) {
    return entries.countRecords(fromOffset)
        + findEvictedExtents(fromOffset).mapToLong(extent -> extent.recordCount).sum();
  }

  /** Returns the size of all retained entries. An evicted extent counts whole. */
  long getWeight() {
    return entries.getWeight() + findEvictedExtents(0).mapToLong(extent -> extent.weight).sum();
  }

  /** Returns the extents with retained entries from {@code fromOffset} on that the heap lacks. */
  Stream<Extent> findEvictedExtents(long fromOffset) {
    long offset = Math.max(fromOffset, trimmedOffset);
    return extents
        .streamExtents()
        .takeWhile(extent -> Math.max(offset, extent.startOffset) < entries.getStartOffset())
        .filter(extent -> extent.endOffset > offset);
  }

  ExtentIndex getExtents() {
    return extents;
  }

  public long getSyncedEnd() {
    return syncedEnd;
  }

  /**
   * Returns an offset above every append that this copy has ever accepted, unless it is damaged.
   */
  public long getEndOffset() {
    return Math.max(syncedEnd, entries.getEndOffset());
  }

  /** Whether the open marker is on disk, so that a lease may name this copy (R8). */
  public boolean isMarkerSynced() {
    return markerSynced;
  }

  public long getSyncedCommitMark() {
    return syncedCommitMark;
  }

  /** Returns the highest end that this node knows to be on two disks or in the bucket. */
  public long getCommitMark() {
    return commitMark;
  }

  public void advanceCommitMark(long committedEnd) {
    commitMark = Math.max(commitMark, committedEnd);
  }

  /** Returns the end of the segments that the owner has reported. It is not stored. */
  public LogPoint getUploaded() {
    return uploaded;
  }

  public void advanceUploaded(LogPoint point) {
    uploaded = uploaded.max(point);
  }

  public void setSyncListener(Runnable listener) {
    syncListener = listener;
  }

  /**
   * Whether this copy may vote (R8): it is intact, reaches {@code expectedEnd}, and lacks nothing
   * from {@code fromOffset} on.
   */
  public boolean isComplete(long fromOffset, long expectedEnd) {
    return !damaged
        && getEndOffset() >= expectedEnd
        && entries.findGap(fromOffset < trimmedOffset ? fromOffset : extents.findGap(fromOffset))
            >= getEndOffset();
  }

  public boolean isDropped() {
    return dropped;
  }

  boolean isDamaged() {
    return damaged;
  }

  void setDamaged(boolean damaged) {
    this.damaged = damaged;
  }

  void recordSyncedCommitMark(long mark) {
    syncedCommitMark = Math.max(syncedCommitMark, mark);
  }

  /** Whether the last call saw a commit mark that is still neither on disk nor in the bucket. */
  boolean pollUnsyncedCommitMark() {
    boolean isUnsynced = previousTickCommitMark > Math.max(syncedCommitMark, uploaded.offset());
    previousTickCommitMark = commitMark;
    return isUnsynced;
  }

  void markDropped() {
    entries.reset(entries.getEndOffset());
    extents.removeExtents(_ -> true);
    syncListener = () -> {};
    dropped = true;
  }

  void recordSync(long endOffset) {
    markerSynced = true;
    syncedEnd = Math.max(syncedEnd, endOffset);
    syncListener.run();
  }
}
