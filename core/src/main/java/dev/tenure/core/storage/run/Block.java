package dev.tenure.core.storage.run;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;
import java.util.Arrays;

/**
 * Decoded entries in ascending order: data, a part's index, or a run's directory. An entry is its
 * key, a byte of flags, its position and its value. Keys are whole, because zstd removes their
 * common prefixes.
 *
 * <p>Thread: any; it is immutable.
 */
final class Block {
  /** The most that an entry takes beyond its key and its value. */
  static final int MAX_ENTRY_OVERHEAD_BYTES = 29;

  private static final int OBJECT_BYTES = 160;
  private static final int DELETED_GAP_FLAG = 4;
  private static final RunEntry.Kind[] KINDS = RunEntry.Kind.values();

  private final byte[] content;
  private final int[] offsets;

  /** Throws {@link MalformedDataException} unless {@code content} is that many sorted entries. */
  Block(byte[] content, int entryCount) {
    this.content = content;
    this.offsets = new int[entryCount];
    var reader = new ByteReader(content);
    int previousStart = 0;
    int previousEnd = 0;
    for (int index = 0; index < entryCount; index++) {
      offsets[index] = reader.getIndex();
      int start = reader.skip(reader.readLength());
      int end = reader.getIndex();
      if (index > 0
          && Arrays.compareUnsigned(content, previousStart, previousEnd, content, start, end)
              >= 0) {
        throw new MalformedDataException("the key of entry " + index + " is out of order");
      }
      previousStart = start;
      previousEnd = end;
      int flags = reader.readByte();
      if (flags >= 2 * DELETED_GAP_FLAG) {
        throw new MalformedDataException("entry %d has the flags %d".formatted(index, flags));
      }
      reader.readPosition();
      reader.skip(reader.readLength());
    }
    reader.expectEnd();
  }

  @SuppressWarnings("EnumOrdinal")
  static void writeEntry(ByteWriter writer, RunEntry entry) {
    Slice value = entry.value();
    writer.writeBytes(entry.key());
    writer.writeByte(entry.kind().ordinal() | (entry.followsDeletedGap() ? DELETED_GAP_FLAG : 0));
    writer.writePosition(entry.position()).writeVarint(value.length());
    writer.writeRaw(value.array(), value.offset(), value.length());
  }

  static long getHeapBytes(Extent extent) {
    return OBJECT_BYTES
        + MemoryBudget.getArrayBytes(extent.contentBytes())
        + (long) Integer.BYTES * extent.entryCount();
  }

  int getEntryCount() {
    return offsets.length;
  }

  RunEntry getEntry(int index) {
    ByteReader reader = openEntry(index);
    byte[] key = reader.readBytes();
    int flags = reader.readByte();
    return new RunEntry(
        key,
        KINDS[flags % DELETED_GAP_FLAG],
        reader.readPosition(),
        readValue(reader),
        flags >= DELETED_GAP_FLAG);
  }

  Span getSpan(int index) {
    return Span.decodeEntry(getEntry(index));
  }

  boolean followsDeletedGap(int index) {
    ByteReader reader = openEntry(index);
    reader.skip(reader.readLength());
    return reader.readByte() >= DELETED_GAP_FLAG;
  }

  /**
   * Returns the index of the last entry below {@code key}, or at it if {@code isInclusive}; or -1.
   */
  int findFloor(byte[] key, boolean isInclusive) {
    int low = 0;
    int high = offsets.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      int order = compareKey(middle, key);
      if (order < 0 || (order == 0 && isInclusive)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }

  int compareKey(int index, byte[] key) {
    ByteReader reader = openEntry(index);
    int start = reader.skip(reader.readLength());
    return Arrays.compareUnsigned(content, start, reader.getIndex(), key, 0, key.length);
  }

  private Slice readValue(ByteReader reader) {
    int length = reader.readLength();
    return new Slice(content, reader.getIndex(), length);
  }

  private ByteReader openEntry(int index) {
    return new ByteReader(content, offsets[index], content.length - offsets[index]);
  }
}
