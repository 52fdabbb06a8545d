package dev.tenure.wire;

import dev.tenure.api.Position;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;

/**
 * Encodes values into a growing array. Fixed-width integers are big-endian, varints are unsigned
 * LEB128, and byte strings and UTF-8 strings have a varint length prefix.
 */
public final class ByteWriter {
  /** An array of 1 MiB would take a page of 2 MiB in a small heap. */
  private static final int MAX_KEPT_CAPACITY = 1_000_000;

  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  /** Returns a writer whose content is {@code bytes}, without a copy. */
  public static ByteWriter wrap(byte[] bytes) {
    var writer = new ByteWriter(0);
    writer.buffer = bytes;
    writer.size = bytes.length;
    return writer;
  }

  public ByteWriter writeByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  /** Writes the ordinal in one byte, so the constants of such an enum are only ever appended. */
  @SuppressWarnings("EnumOrdinal")
  public ByteWriter writeEnum(Enum<?> constant) {
    return writeByte(constant.ordinal());
  }

  public ByteWriter writeInt(int value) {
    reserve(Integer.BYTES);
    setInt(size, value);
    size += Integer.BYTES;
    return this;
  }

  /** Overwrites four bytes that were written earlier, such as a length or a checksum. */
  public void setInt(int index, int value) {
    ByteReader.INT_VIEW.set(buffer, index, value);
  }

  public ByteWriter writeLong(long value) {
    reserve(Long.BYTES);
    ByteReader.LONG_VIEW.set(buffer, size, value);
    size += Long.BYTES;
    return this;
  }

  public ByteWriter writeVarint(long value) {
    if (value < 0) {
      throw new IllegalArgumentException("varint must be >= 0: value=" + value);
    }
    reserve(getVarintSize(value));
    size = putVarint(buffer, size, value);
    return this;
  }

  /** Stores {@code value}, which is not negative, at {@code start}, and returns the next index. */
  public static int putVarint(byte[] target, int start, long value) {
    int index = start;
    long remaining = value;
    while (remaining >= 0x80) {
      target[index++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    target[index] = (byte) remaining;
    return index + 1;
  }

  public static int getVarintSize(long value) {
    return (70 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  /** Writes {@code bytes} without a length prefix. */
  public ByteWriter writeRaw(byte[] bytes) {
    return writeRaw(bytes, 0, bytes.length);
  }

  public ByteWriter writeRaw(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
    return this;
  }

  public ByteWriter writeBytes(byte[] bytes) {
    return writeVarint(bytes.length).writeRaw(bytes);
  }

  public ByteWriter writeBytes(ByteWriter source) {
    return writeVarint(source.size).writeRaw(source.buffer, 0, source.size);
  }

  public ByteWriter writeString(String text) {
    return writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  public ByteWriter writeUuid(UUID id) {
    return writeLong(id.getMostSignificantBits()).writeLong(id.getLeastSignificantBits());
  }

  public ByteWriter writePosition(Position position) {
    return writeVarint(position.epoch()).writeVarint(position.sequence());
  }

  public int size() {
    return size;
  }

  /** Discards the bytes from index {@code newSize} on, and keeps the capacity. */
  public void truncate(int newSize) {
    size = newSize;
  }

  /**
   * Like {@link #truncate}, for a long-lived writer: it frees a large array that was little used,
   * and a very large one always.
   */
  public void truncateAndShrink(int newSize) {
    if (buffer.length > (size < MAX_KEPT_CAPACITY / 4 ? 2 : 4) * MAX_KEPT_CAPACITY) {
      buffer = Arrays.copyOf(buffer, MAX_KEPT_CAPACITY);
    }
    size = newSize;
  }

  /** Returns the backing array, valid for {@link #size} bytes until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  /**
   * Grows the array to exactly {@code capacity} if it is smaller, in place of several doublings.
   */
  public void ensureCapacity(int capacity) {
    if (capacity > buffer.length) {
      buffer = Arrays.copyOf(buffer, capacity);
    }
  }

  private void reserve(int byteCount) {
    if (byteCount > buffer.length - size) {
      int doubled = (int) Math.min(Integer.MAX_VALUE - 8, buffer.length * 2L);
      // Without slack, the small field that follows a large one would double the buffer again.
      int needed = Math.addExact(size, Math.addExact(byteCount, Math.min(byteCount / 16, 1024)));
      buffer = Arrays.copyOf(buffer, Math.max(needed, doubled));
    }
  }
}
