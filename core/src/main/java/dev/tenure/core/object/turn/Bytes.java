package dev.tenure.core.object.turn;

import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.Limits;

/** Size checks for the arrays and strings that an application passes to the host. */
final class Bytes {
  static final byte[] EMPTY = {};

  private Bytes() {}

  /** Returns a private copy of {@code bytes}, or refuses more than {@code maxBytes}. */
  static byte[] copyWithin(String subject, byte[] bytes, int maxBytes) {
    checkSize(subject, bytes.length, maxBytes);
    return bytes.clone();
  }

  /**
   * Returns a private copy of a response body or a task result. One that exceeds the largest value
   * is the host's by contract, because a copy could need hundreds of unreserved megabytes.
   */
  static byte[] takeResult(byte[] bytes) {
    return bytes.length <= Limits.MAX_VALUE_BYTES ? bytes.clone() : bytes;
  }

  static void checkSize(String subject, long byteCount, long maxBytes) {
    if (byteCount > maxBytes) {
      throw new HostRefusedException(
          ErrorCode.TOO_LARGE,
          "%s has %d bytes; the limit is %d".formatted(subject, byteCount, maxBytes));
    }
  }

  /** Returns the length of {@code Codec.STRING.encode(text)} without allocating it. */
  static long countUtf8Bytes(String text) {
    long byteCount = text.length();
    for (int index = 0; index < text.length(); index++) {
      char unit = text.charAt(index);
      // A surrogate pair takes four bytes, and an unpaired surrogate becomes a question mark.
      if (unit >= 0x80 && (!Character.isSurrogate(unit) || text.codePointAt(index) > 0xFFFF)) {
        byteCount += unit < 0x800 ? 1 : 2;
      }
    }
    return byteCount;
  }

  /** Returns the UTF-8 size of a key or name, and refuses one that is too long or has none. */
  static int checkKey(String subject, String key) {
    int byteCount = 0;
    for (int index = 0; index < key.length(); index++) {
      char unit = key.charAt(index);
      if (!Character.isSurrogate(unit)) {
        byteCount += unit < 0x80 ? 1 : unit < 0x800 ? 2 : 3;
      } else if (Character.isSupplementaryCodePoint(key.codePointAt(index))) {
        byteCount += 4;
        index++;
      } else {
        throw new HostRefusedException(
            ErrorCode.BAD_REQUEST, subject + " contains an unpaired surrogate");
      }
    }
    checkSize(subject, byteCount, Limits.MAX_KEY_BYTES);
    return byteCount;
  }
}
