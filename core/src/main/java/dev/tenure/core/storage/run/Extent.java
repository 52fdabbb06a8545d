package dev.tenure.core.storage.run;

import dev.tenure.wire.ByteReader;
import dev.tenure.wire.ByteWriter;
import dev.tenure.wire.MalformedDataException;

/**
 * Where a block is in its part. Each reference holds the CRC32C of the stored bytes, from the
 * {@link RunRef} down, so a reader also detects intact bytes of another blob or offset.
 */
record Extent(int offset, int storedBytes, int contentBytes, int entryCount, int checksum) {
  /** Above a part with the largest patch of the largest value. */
  static final int MAX_BYTES = 64 << 20;

  int getEnd() {
    return offset + storedBytes;
  }

  void write(ByteWriter writer) {
    writer.writeVarint(offset).writeVarint(storedBytes).writeVarint(contentBytes);
    writer.writeVarint(entryCount).writeInt(checksum);
  }

  static Extent read(ByteReader reader) {
    var extent =
        new Extent(
            readCount(reader),
            readCount(reader),
            readCount(reader),
            readCount(reader),
            reader.readInt());
    if (extent.entryCount > extent.contentBytes) {
      throw new MalformedDataException("more entries than bytes in " + extent);
    }
    return extent;
  }

  /** No offset is 0, because a part starts with its header. */
  static int readCount(ByteReader reader) {
    long count = reader.readVarint();
    if (count < 1 || count > MAX_BYTES) {
      throw new MalformedDataException(
          "expected a count from 1 to %d, got %d".formatted(MAX_BYTES, count));
    }
    return (int) count;
  }
}
