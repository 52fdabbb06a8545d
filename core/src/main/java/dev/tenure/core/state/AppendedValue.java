package dev.tenure.core.state;

import java.util.Arrays;

/**
 * A value with spare capacity, so that a run of appends takes linear time.
 *
 * <p>Invariant: successive versions share {@code buffer}, and each reads only its first {@code
 * length} bytes. Only the state that {@code lineage} identifies writes beyond them, because two
 * states may start from one snapshot.
 */
@SuppressWarnings("ReferenceEquality") // Ownership is by identity.
final class AppendedValue extends StoredValue {
  private final byte[] buffer;
  private final int length;
  private final Object lineage;

  private AppendedValue(byte[] buffer, int length, Object lineage) {
    this.buffer = buffer;
    this.length = length;
    this.lineage = lineage;
  }

  static AppendedValue append(Object current, byte[] suffix, Object lineage) {
    int oldLength = StoredValue.getLength(current);
    int newLength = Math.addExact(oldLength, suffix.length);
    byte[] buffer = current instanceof AppendedValue value ? value.buffer : (byte[]) current;
    boolean isWritable = current instanceof AppendedValue value && value.lineage == lineage;
    if (!isWritable || newLength > buffer.length) {
      byte[] grown = new byte[Math.max(newLength, newLength + newLength / 2)];
      System.arraycopy(buffer, 0, grown, 0, oldLength);
      buffer = grown;
    }
    System.arraycopy(suffix, 0, buffer, oldLength, suffix.length);
    return new AppendedValue(buffer, newLength, lineage);
  }

  @Override
  int getLength() {
    return length;
  }

  @Override
  byte[] toBytes() {
    return Arrays.copyOf(buffer, length);
  }
}
