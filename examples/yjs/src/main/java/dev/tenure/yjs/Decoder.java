package dev.tenure.yjs;

import dev.tenure.api.RefusedException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads the primitives of lib0, the encoding under Yjs. Malformed input is refused. */
final class Decoder {
  /** JavaScript numbers are exact up to 53 bits, which take 8 groups of 7. */
  private static final int MAX_VARINT_BITS = 56;

  private final byte[] bytes;
  private int index;

  Decoder(byte[] bytes) {
    this.bytes = bytes;
  }

  static RefusedException createMalformedException(String detail) {
    return new RefusedException("bad_request", "malformed Yjs message: " + detail);
  }

  int getIndex() {
    return index;
  }

  int readByte() {
    skip(1);
    return Byte.toUnsignedInt(bytes[index - 1]);
  }

  long readVarint() {
    long value = 0;
    for (int shift = 0; shift < MAX_VARINT_BITS; shift += 7) {
      int group = readByte();
      value |= (long) (group & 0x7f) << shift;
      if (group < 0x80) {
        return value;
      }
    }
    throw createMalformedException("varint is too long at index " + index);
  }

  byte[] readBytes() {
    long length = readVarint();
    int startIndex = index;
    skip(length);
    return copyRange(startIndex, index);
  }

  String readString() {
    return new String(readBytes(), StandardCharsets.UTF_8);
  }

  void skipBytes() {
    skip(readVarint());
  }

  void skip(long byteCount) {
    if (byteCount > bytes.length - index) {
      throw createMalformedException(
          "expected %d more bytes at index %d of %d".formatted(byteCount, index, bytes.length));
    }
    index += (int) byteCount;
  }

  byte[] copyRange(int startIndex, int endIndex) {
    return Arrays.copyOfRange(bytes, startIndex, endIndex);
  }
}
