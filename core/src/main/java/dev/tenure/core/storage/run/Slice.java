package dev.tenure.core.storage.run;

import java.util.Arrays;

/** A part of an array that nobody modifies. */
public record Slice(byte[] array, int offset, int length) {
  public static final Slice EMPTY = wrap(new byte[0]);

  public static Slice wrap(byte[] array) {
    return new Slice(array, 0, array.length);
  }

  public byte[] copyBytes() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  Slice selectRange(int start, int end) {
    return new Slice(array, offset + start, end - start);
  }

  void copyTo(byte[] target, int targetOffset) {
    System.arraycopy(array, offset, target, targetOffset, length);
  }
}
