package dev.tenure.core.storage.state;

import dev.tenure.wire.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A large or growing value, in arrays of at most {@link #EXTENT_BYTES}. A change copies only the
 * extents that it touches, and no array is large enough to fragment the heap.
 *
 * <p>Invariant: successive versions share {@code tail}, and each reads only the bytes within its
 * own {@code length}. Only the writer that {@code lineage} identifies writes beyond them, because
 * two states may start from one snapshot.
 */
@SuppressWarnings("ReferenceEquality") // Ownership is by identity.
final class ExtentValue extends StoredValue {
  static final int EXTENT_BYTES = 16 << 10;
  static final ExtentValue EMPTY = new ExtentValue(new byte[0][], new byte[0], 0, null);
  private static final int OBJECT_BYTES = 40;

  private final byte[][] fullExtents;
  private final byte[] tail;
  private final int length;
  private final @Nullable Object lineage;

  private ExtentValue(byte[][] fullExtents, byte[] tail, int length, @Nullable Object lineage) {
    this.fullExtents = fullExtents;
    this.tail = tail;
    this.length = length;
    this.lineage = lineage;
  }

  /** Returns a value without spare capacity. */
  static ExtentValue copyOf(byte[] source, int offset, int byteCount) {
    return EMPTY.append(source, offset, byteCount, null);
  }

  /** Converts a {@code byte[]}, and returns an {@link ExtentValue} unchanged. */
  static ExtentValue from(Object value) {
    return value instanceof byte[] bytes ? copyOf(bytes, 0, bytes.length) : (ExtentValue) value;
  }

  /** A run of appends by one {@code writerLineage} takes linear time. */
  ExtentValue append(byte[] source, int offset, int byteCount, @Nullable Object writerLineage) {
    if (byteCount == 0) {
      return this;
    }
    int newLength = Math.addExact(length, byteCount);
    int fullCount = (newLength - 1) / EXTENT_BYTES;
    byte[][] extents =
        fullCount == fullExtents.length ? fullExtents : Arrays.copyOf(fullExtents, fullCount);
    byte[] extent = tail;
    for (int index = fullExtents.length; ; index++) {
      int extentStart = index * EXTENT_BYTES;
      int start = Math.max(0, length - extentStart);
      int end = Math.min(EXTENT_BYTES, newLength - extentStart);
      if (end > extent.length || lineage != writerLineage) {
        extent = Arrays.copyOf(extent, Math.min(EXTENT_BYTES, end + start / 3));
      }
      System.arraycopy(source, offset + extentStart + start - length, extent, start, end - start);
      if (index == fullCount) {
        return new ExtentValue(extents, extent, newLength, writerLineage);
      }
      extents[index] = extent;
      extent = EMPTY.tail;
    }
  }

  /** Replaces the bytes from {@code offset} on, all of which are within the value. */
  ExtentValue overwrite(int offset, byte[] source) {
    byte[][] extents = fullExtents.length == 0 ? fullExtents : fullExtents.clone();
    byte[] newTail = tail;
    for (int copiedCount = 0; copiedCount < source.length; ) {
      int index = (offset + copiedCount) / EXTENT_BYTES;
      int start = (offset + copiedCount) % EXTENT_BYTES;
      int byteCount = Math.min(source.length - copiedCount, EXTENT_BYTES - start);
      byte[] extent = (index < extents.length ? extents[index] : tail).clone();
      System.arraycopy(source, copiedCount, extent, start, byteCount);
      if (index < extents.length) {
        extents[index] = extent;
      } else {
        newTail = extent;
      }
      copiedCount += byteCount;
    }
    return new ExtentValue(extents, newTail, length, lineage);
  }

  /**
   * Changes a result of {@link #overwrite} that no other version or reader has seen. Returns false
   * unless the range is within the value, and the value has one extent, which that call has copied.
   */
  boolean tryOverwriteInPlace(long offset, byte[] source) {
    boolean isPossible = fullExtents.length == 0 && offset >= 0 && offset <= length - source.length;
    if (isPossible) {
      System.arraycopy(source, 0, tail, (int) offset, source.length);
    }
    return isPossible;
  }

  @Override
  int getLength() {
    return length;
  }

  @Override
  long getHeapBytes() {
    long byteCount = OBJECT_BYTES + HeapSizes.getArrayBytes(tail.length, 1);
    return fullExtents.length == 0
        ? byteCount
        : byteCount
            + HeapSizes.getArrayBytes(fullExtents.length, HeapSizes.REFERENCE_BYTES)
            + fullExtents.length * HeapSizes.getArrayBytes(EXTENT_BYTES, 1);
  }

  @Override
  byte[] toBytes() {
    return writeRaw(new ByteWriter(length)).getBuffer();
  }

  ByteWriter writeRaw(ByteWriter writer) {
    for (byte[] extent : fullExtents) {
      writer.writeRaw(extent);
    }
    return writer.writeRaw(tail, 0, length - fullExtents.length * EXTENT_BYTES);
  }
}
