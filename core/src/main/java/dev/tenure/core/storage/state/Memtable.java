package dev.tenure.core.storage.state;

import dev.tenure.api.Position;
import dev.tenure.core.storage.run.Layer;
import dev.tenure.core.storage.run.LayerCursor;
import dev.tenure.core.storage.run.Patch;
import dev.tenure.core.storage.run.RunSession;
import dev.tenure.core.storage.run.ScanRange;
import dev.tenure.core.storage.run.Slice;
import dev.tenure.core.storage.state.TreeCursor.Content;
import dev.tenure.wire.Limits;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes since a state's older layers, which it never reads. Its three trees shadow each other
 * in the order of their declaration, so a put touches only the first. Without older layers, the
 * other two stay empty.
 *
 * <p>Thread: that of a {@link Tree}.
 */
final class Memtable implements Layer {
  static final int TREE_COUNT = 3;

  /** By this much, the logical size of an entry in a tree exceeds its size in a run. */
  private static final int TREE_OVERHEAD_BYTES = 35;

  private final Tree values;
  private final Tree changes;
  private final Tree deletedRanges;
  private final boolean hasOlderLayers;
  private final Object lineage = new Object();

  Memtable(boolean hasOlderLayers) {
    this(new Tree(), new Tree(), new Tree(), hasOlderLayers);
  }

  private Memtable(Tree values, Tree changes, Tree deletedRanges, boolean hasOlderLayers) {
    this.values = values;
    this.changes = changes;
    this.deletedRanges = deletedRanges;
    this.hasOlderLayers = hasOlderLayers;
  }

  /** Returns the only layer of a state that has {@code values}, which nobody modifies. */
  static Memtable wrapValues(Tree values) {
    return new Memtable(values, new Tree(), new Tree(), false);
  }

  Memtable fork() {
    return new Memtable(values.fork(), changes.fork(), deletedRanges.fork(), hasOlderLayers);
  }

  boolean isEmpty() {
    return countEntries() == 0;
  }

  long getHeapBytes() {
    return values.getHeapBytes() + changes.getHeapBytes() + deletedRanges.getHeapBytes();
  }

  @Override
  public long contentBytes() {
    long treeBytes = values.getByteSize() + changes.getByteSize() + deletedRanges.getByteSize();
    return treeBytes - TREE_OVERHEAD_BYTES * countEntries();
  }

  @Override
  public List<LayerCursor> openCursors(RunSession session, ScanRange range) {
    return List.of(
        new TreeCursor(values, Content.VALUES, session, range.isDescending()),
        new TreeCursor(changes, Content.CHANGES, session, range.isDescending()),
        new TreeCursor(deletedRanges, Content.RANGE_BOUNDS, session, range.isDescending()));
  }

  void putValue(byte[] key, byte[] value, Position position) {
    values.put(key, value, 0, value.length, position);
  }

  void appendValue(byte[] key, byte[] suffix, Position position) {
    Object current = values.get(key);
    Object change = current == null ? changes.get(key) : null;
    if (current != null || !hasOlderLayers || isTombstone(change)) {
      ValueEdits.appendValue(values, key, current, suffix, position, lineage);
    } else {
      byte[] bytes = change == null ? Patch.encodeAppend(suffix) : suffix;
      ValueEdits.appendValue(changes, key, change, bytes, position, lineage);
    }
  }

  void overwriteValue(byte[] key, Operation.Overwrite overwrite, Position position) {
    Object current = values.get(key);
    Object change = current == null ? changes.get(key) : null;
    if (current != null || !hasOlderLayers || isTombstone(change)) {
      ValueEdits.overwriteValue(values, key, current, overwrite, position);
      return;
    }
    ValueEdits.checkOverwrite(overwrite, Limits.MAX_VALUE_BYTES);
    Slice patch = Slice.wrap(Patch.encodeOverwrite((int) overwrite.offset(), overwrite.bytes()));
    if (change != null) {
      patch = Patch.combine(Slice.wrap(StoredValue.toBytes(change)), patch);
    }
    changes.put(key, patch.array(), patch.offset(), patch.length(), position);
  }

  void deleteKey(byte[] key) {
    values.remove(key);
    if (hasOlderLayers) {
      changes.put(key, TreeCursor.TOMBSTONE, Position.START);
    }
  }

  /** Joins the range with those that it overlaps or touches. */
  void deleteRange(byte[] startKey, byte[] endKey) {
    if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
      return;
    }
    values.removeRange(startKey, endKey);
    if (!hasOlderLayers) {
      return;
    }
    changes.removeRange(startKey, endKey);
    byte[] afterEnd = TreeCursor.getSuccessor(endKey);
    boolean extendsEarlier = TreeCursor.isRangeOpenBelow(deletedRanges, startKey);
    boolean extendsLater = TreeCursor.isRangeOpenBelow(deletedRanges, afterEnd);
    deletedRanges.removeRange(startKey, afterEnd);
    if (!extendsEarlier) {
      deletedRanges.put(startKey, TreeCursor.RANGE_START, Position.START);
    }
    if (!extendsLater) {
      deletedRanges.put(endKey, TreeCursor.RANGE_END, Position.START);
    }
  }

  void startUndoLog() {
    values.startUndoLog();
    if (hasOlderLayers) {
      changes.startUndoLog();
      deletedRanges.startUndoLog();
    }
  }

  void endUndoLog(boolean shouldRevert) {
    values.endUndoLog(shouldRevert);
    if (hasOlderLayers) {
      changes.endUndoLog(shouldRevert);
      deletedRanges.endUndoLog(shouldRevert);
    }
  }

  private long countEntries() {
    return (long) values.getEntryCount() + changes.getEntryCount() + deletedRanges.getEntryCount();
  }

  private static boolean isTombstone(@Nullable Object change) {
    return change != null && StoredValue.getLength(change) == 0;
  }
}
