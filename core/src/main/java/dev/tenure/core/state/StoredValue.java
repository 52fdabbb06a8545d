package dev.tenure.core.state;

/**
 * A tree value that is not a plain {@code byte[]}. It is immutable as far as a reader can tell.
 *
 * <p>Plain values have no wrapper, so that an entry costs one heap object.
 */
abstract sealed class StoredValue permits AppendedValue, ClientWindow {
  /** Returns the byte count that the value adds to the state's size. */
  abstract int getLength();

  abstract byte[] toBytes();

  static int getLength(Object value) {
    return value instanceof byte[] bytes ? bytes.length : ((StoredValue) value).getLength();
  }

  static byte[] toBytes(Object value) {
    return value instanceof byte[] bytes ? bytes : ((StoredValue) value).toBytes();
  }
}
