package dev.tenure.wire;

import dev.tenure.api.Position;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.UUID;

/**
 * Decodes what {@link ByteWriter} encodes. Invalid input throws {@link MalformedDataException}, and
 * no allocation is larger than the input.
 */
public final class ByteReader {
  static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] buffer;
  private final int limit;
  private final int formatVersion;
  private int index;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int offset, int length) {
    this(buffer, offset, length, FormatVersion.BASELINE);
  }

  /** Reads bytes that were stored in {@code formatVersion}. */
  public ByteReader(byte[] buffer, int offset, int length, int formatVersion) {
    this.formatVersion = formatVersion;
    this.buffer = buffer;
    this.index = Objects.checkFromIndexSize(offset, length, buffer.length);
    this.limit = offset + length;
  }

  /** Returns the format version of the input, which tells a decoder what fields it has. */
  public int getFormatVersion() {
    return formatVersion;
  }

  /** Returns an unsigned byte. */
  public int readByte() {
    return buffer[skip(1)] & 0xff;
  }

  public boolean readBoolean() {
    int value = readByte();
    if (value > 1) {
      throw new MalformedDataException("expected a boolean as 0 or 1, got " + value);
    }
    return value == 1;
  }

  public int readInt() {
    return (int) INT_VIEW.get(buffer, skip(Integer.BYTES));
  }

  public long readLong() {
    return (long) LONG_VIEW.get(buffer, skip(Long.BYTES));
  }

  /** Returns a value in the range 0 to 2^63 - 1. */
  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < 63; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("varint is longer than 9 bytes at index " + index);
  }

  /** Reads a byte length, or a count of items that take at least one byte each. */
  public int readLength() {
    long length = readVarint();
    if (length > getRemaining()) {
      throw new MalformedDataException(
          "length %d exceeds the %d remaining bytes".formatted(length, getRemaining()));
    }
    return (int) length;
  }

  /** Reads a varint that fits in 31 bits. */
  public int readCount() {
    long count = readVarint();
    if (count > Integer.MAX_VALUE) {
      throw new MalformedDataException("count " + count + " does not fit in 31 bits");
    }
    return (int) count;
  }

  public byte[] readRaw(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(buffer, start, start + length);
  }

  public byte[] readBytes() {
    return readRaw(readLength());
  }

  /** Returns a reader over the next {@code length} bytes, without copying them. */
  public ByteReader readSlice(int length) {
    return new ByteReader(buffer, skip(length), length, formatVersion);
  }

  public String readString() {
    int length = readLength();
    int start = skip(length);
    String text = new String(buffer, start, length, StandardCharsets.UTF_8);
    // The constructor substitutes U+FFFD for invalid input, which would silently alter a key.
    if (text.indexOf(0xfffd) >= 0) {
      byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
      if (!Arrays.equals(encoded, 0, encoded.length, buffer, start, start + length)) {
        throw new MalformedDataException("string at index " + start + " is not valid UTF-8");
      }
    }
    return text;
  }

  public UUID readUuid() {
    return new UUID(readLong(), readLong());
  }

  public Position readPosition() {
    return new Position(readVarint(), readVarint());
  }

  /** Reads an enum constant that was written as its ordinal in one byte. */
  public <T extends Enum<T>> T readEnum(T[] constants) {
    int ordinal = readByte();
    if (ordinal >= constants.length) {
      throw new MalformedDataException(
          "expected a tag below %d, got %d".formatted(constants.length, ordinal));
    }
    return constants[ordinal];
  }

  /** Advances by {@code length} bytes and returns the index of the first in the backing array. */
  public int skip(int length) {
    if (length < 0 || length > limit - index) {
      throw new MalformedDataException(
          "expected %d bytes at index %d, but %d remain".formatted(length, index, limit - index));
    }
    index += length;
    return index - length;
  }

  public void expectEnd() {
    if (hasRemaining()) {
      throw new MalformedDataException(getRemaining() + " unexpected bytes at index " + index);
    }
  }

  public boolean hasRemaining() {
    return index < limit;
  }

  public int getRemaining() {
    return limit - index;
  }

  public int getIndex() {
    return index;
  }

  public byte[] getBuffer() {
    return buffer;
  }
}
