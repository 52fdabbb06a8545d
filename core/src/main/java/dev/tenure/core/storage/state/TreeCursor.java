package dev.tenure.core.storage.state;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.storage.run.LayerCursor;
import dev.tenure.core.storage.run.RunEntry;
import dev.tenure.core.storage.run.RunEntry.Kind;
import dev.tenure.core.storage.run.RunSession;
import dev.tenure.core.storage.run.Slice;
import dev.tenure.core.storage.run.Step;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Presents one tree of a memtable as a layer. It never misses. */
final class TreeCursor implements LayerCursor {
  static final byte[] TOMBSTONE = {};
  static final byte[] RANGE_START = {1};
  static final byte[] RANGE_END = {};

  /** What the values of a tree are. */
  enum Content {
    VALUES,
    /** Patches, which are never empty, and {@link #TOMBSTONE}. */
    CHANGES,
    /** {@link #RANGE_START} and {@link #RANGE_END} in turn. */
    RANGE_BOUNDS
  }

  private final Tree tree;
  private final Content content;
  private final RunSession session;
  private final boolean isDescending;
  private byte[] bound = HostTable.NO_BYTES;
  private boolean isBoundInclusive;
  private @Nullable TreeScanner scanner;
  private boolean isLoaded;
  private @Nullable RunEntry entry;
  private long reservedBytes;

  TreeCursor(Tree tree, Content content, RunSession session, boolean isDescending) {
    this.tree = tree;
    this.content = content;
    this.session = session;
    this.isDescending = isDescending;
  }

  /** Returns the least key above {@code key}. */
  static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** Whether the last of the range bounds below {@code key} is a start. */
  static boolean isRangeOpenBelow(Tree bounds, byte[] key) {
    var earlier = new TreeScanner(bounds, HostTable.NO_BYTES, key, true);
    return earlier.advance() && earlier.getBytes().length == RANGE_START.length;
  }

  @Override
  public void seek(byte[] key, boolean isInclusive) {
    bound = key;
    isBoundInclusive = isInclusive;
    scanner = null;
    isLoaded = false;
  }

  @Override
  public void skipEntry() {
    bound = Objects.requireNonNull(entry).key();
    isBoundInclusive = false;
    isLoaded = false;
  }

  @Override
  public byte[] getReachedKey() {
    return isLoaded && entry != null ? entry.key() : bound;
  }

  @Override
  public Step loadEntry() {
    if (isLoaded) {
      return Step.DONE;
    }
    releaseEntry();
    if (scanner == null) {
      byte[] key = isBoundInclusive == isDescending ? getSuccessor(bound) : bound;
      scanner =
          isDescending
              ? new TreeScanner(tree, HostTable.NO_BYTES, key, true)
              : new TreeScanner(tree, key, null, false);
    }
    if (scanner.advance() && !tryCopyEntry(scanner)) {
      scanner = null;
      return Step.FAILED;
    }
    isLoaded = true;
    return Step.DONE;
  }

  @Override
  public Step findEntry(byte[] key) {
    releaseEntry();
    isLoaded = false;
    if (tree.getEntryCount() == 0) {
      return Step.DONE;
    }
    if (content == Content.RANGE_BOUNDS) {
      boolean isDeleted = isRangeOpenBelow(tree, getSuccessor(key));
      entry = isDeleted ? RunEntry.createMarker(key, Kind.DELETE, false) : null;
      return Step.DONE;
    }
    var single = new TreeScanner(tree, key, getSuccessor(key), false);
    return !single.advance() || tryCopyEntry(single) ? Step.DONE : Step.FAILED;
  }

  @Override
  public @Nullable RunEntry getEntry() {
    return entry;
  }

  @Override
  public void close() {
    releaseEntry();
  }

  private boolean tryCopyEntry(TreeScanner source) {
    long byteCount = MemoryBudget.getArrayBytes(source.getEntrySize());
    if (!session.tryReserve(byteCount)) {
      return false;
    }
    reservedBytes = byteCount;
    session.addWork(50 + byteCount / 8);
    byte[] key = source.getKey();
    byte[] value = source.getBytes();
    if (content == Content.RANGE_BOUNDS) {
      boolean isStart = value.length == RANGE_START.length;
      entry =
          RunEntry.createMarker(
              key, isStart ? Kind.DELETE : Kind.BOUNDARY, isStart == isDescending);
    } else {
      Kind changeKind = value.length == TOMBSTONE.length ? Kind.DELETE : Kind.PATCH;
      Kind kind = content == Content.VALUES ? Kind.PUT : changeKind;
      entry = new RunEntry(key, kind, source.getPosition(), Slice.wrap(value), false);
    }
    return true;
  }

  private void releaseEntry() {
    entry = null;
    session.release(reservedBytes);
    reservedBytes = 0;
  }
}
