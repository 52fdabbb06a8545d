package dev.tenure.core.storage.run;

import dev.tenure.core.storage.run.RunEntry.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits several layers as one. It skips what a newer layer's deleted gap hides without reading it,
 * and starts the fetches of all layers together.
 */
public final class MergingScanner implements AutoCloseable {
  private static final int NANOS_PER_ENTRY = 60;
  private static final int NANOS_PER_LAYER = 15;

  private final RunSession session;
  private final ScanRange range;
  private final boolean includesOldest;
  private final LayerCursor[] cursors;
  private final EntryFolder folder;

  /** The cursors at the last visited key. They move late, because the entry uses their memory. */
  private final boolean[] isConsumed;

  private @Nullable RunEntry entry;
  private byte[] firstSkippedKey = {};
  private byte[] lastSkippedKey = {};
  private int skippedCount;

  /**
   * Starts at the beginning of {@code range}.
   *
   * @param layers adjacent ones, the newest first
   * @param includesOldest whether the state has no older layer. The scanner then gives only PUTs,
   *     and otherwise all the entries of a layer that can replace {@code layers}.
   */
  public MergingScanner(
      RunSession session, List<? extends Layer> layers, ScanRange range, boolean includesOldest) {
    this.session = session;
    this.range = range;
    this.includesOldest = includesOldest;
    this.cursors = openCursors(session, layers, range);
    this.folder = new EntryFolder(session);
    this.isConsumed = new boolean[cursors.length];
    rewind();
  }

  static LayerCursor[] openCursors(
      RunSession session, List<? extends Layer> layers, ScanRange range) {
    var cursors = new ArrayList<LayerCursor>();
    for (Layer layer : layers) {
      cursors.addAll(layer.openCursors(session, range));
    }
    return cursors.toArray(new LayerCursor[0]);
  }

  /** Continues at the start of the range. The cursors keep their blocks. */
  public void rewind() {
    seek(range.isDescending() ? range.endKey() : range.startKey(), !range.isDescending());
  }

  /** Continues at {@code key}, which is within the range. A change of a layer requires it. */
  public void seek(byte[] key, boolean isInclusive) {
    skippedCount = 0;
    Arrays.fill(isConsumed, false);
    for (LayerCursor cursor : cursors) {
      cursor.seek(key, isInclusive);
    }
  }

  /** After DONE, {@link #getEntry} is the next entry, or null at the end. */
  public Step advance() {
    skippedCount = entry == null ? skippedCount : 0;
    entry = null;
    while (true) {
      folder.clear();
      if (session.shouldYield()) {
        return Step.YIELD;
      }
      session.addWork(NANOS_PER_ENTRY + (long) NANOS_PER_LAYER * cursors.length);
      Step step = loadCursors();
      byte[] key = step == Step.DONE ? findNextKey() : null;
      if (key == null || range.endsBefore(key)) {
        return step;
      }
      if (!mergeEntries(key)) {
        return Step.FAILED;
      }
      if (entry != null) {
        return Step.DONE;
      }
      firstSkippedKey = skippedCount++ == 0 ? key : firstSkippedKey;
      lastSkippedKey = key;
    }
  }

  /**
   * Returns a range without a live key that the scan has passed since its previous entry, if that
   * took at least {@code minKeyCount} deleted keys; otherwise null.
   */
  public @Nullable ScanRange findSkippedRange(int minKeyCount) {
    if (skippedCount < minKeyCount) {
      return null;
    }
    byte[] lowestKey = range.isDescending() ? lastSkippedKey : firstSkippedKey;
    byte[] highestKey = range.isDescending() ? firstSkippedKey : lastSkippedKey;
    return new ScanRange(lowestKey, Arrays.copyOf(highestKey, highestKey.length + 1), false);
  }

  /** The entry's memory is reserved until the next {@link #advance}. */
  public @Nullable RunEntry getEntry() {
    return entry;
  }

  @Override
  public void close() {
    folder.clear();
    for (LayerCursor cursor : cursors) {
      cursor.close();
    }
  }

  private Step loadCursors() {
    for (int index = 0; index < cursors.length; index++) {
      if (isConsumed[index]) {
        isConsumed[index] = false;
        cursors[index].skipEntry();
      }
    }
    Step result = Step.DONE;
    byte[] gapEnd = null;
    for (LayerCursor cursor : cursors) {
      Step step = gapEnd == null ? cursor.loadEntry() : loadPastGap(cursor, gapEnd);
      if (step == Step.MISS) {
        result = step;
        continue;
      }
      if (step != Step.DONE) {
        // The gap of a layer that has missed may hide a failed block.
        return step == Step.FAILED && result == Step.MISS ? result : step;
      }
      RunEntry next = cursor.getEntry();
      if (next != null && next.followsDeletedGap()) {
        gapEnd = next.key();
      }
    }
    return result;
  }

  private Step loadPastGap(LayerCursor cursor, byte[] gapEnd) {
    if (range.compareKeys(cursor.getReachedKey(), gapEnd) < 0) {
      cursor.seek(gapEnd, true);
    }
    return cursor.loadEntry();
  }

  private byte @Nullable [] findNextKey() {
    byte[] nextKey = null;
    for (LayerCursor cursor : cursors) {
      RunEntry next = cursor.getEntry();
      if (next != null && (nextKey == null || range.compareKeys(next.key(), nextKey) < 0)) {
        nextKey = next.key();
      }
    }
    return nextKey;
  }

  /** Sets {@link #entry}, unless the key needs none. Returns false if the session has failed. */
  private boolean mergeEntries(byte[] key) {
    boolean followsDeletedGap = false;
    boolean isInsideGap = false;
    for (int index = 0; index < cursors.length; index++) {
      RunEntry next = cursors[index].getEntry();
      if (next == null) {
        continue;
      }
      followsDeletedGap |= next.followsDeletedGap();
      isConsumed[index] = Arrays.equals(next.key(), key);
      if (isConsumed[index] && !isInsideGap && !folder.addOlder(next)) {
        return false;
      }
      isInsideGap |= !isConsumed[index] && next.followsDeletedGap();
    }
    if ((includesOldest || isInsideGap) && !folder.addAbsence()) {
      return false;
    }
    RunEntry folded = folder.getResult();
    if (folded != null && (folded.kind() == Kind.PUT || !(includesOldest || isInsideGap))) {
      boolean hasGap = followsDeletedGap && !includesOldest;
      entry =
          folded.followsDeletedGap() == hasGap
              ? folded
              : new RunEntry(key, folded.kind(), folded.position(), folded.value(), hasGap);
    } else if (!includesOldest && !isInsideGap) {
      entry = RunEntry.createMarker(key, Kind.BOUNDARY, followsDeletedGap);
    }
    return true;
  }
}
