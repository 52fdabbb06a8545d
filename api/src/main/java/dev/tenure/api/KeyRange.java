package dev.tenure.api;

import org.jspecify.annotations.Nullable;

/**
 * A range of keys, in the order of Unicode code points, which is also that of UTF-8 bytes.
 *
 * @param start the first key, inclusive
 * @param end the last key, exclusive, or null for no upper bound
 */
public record KeyRange(String start, @Nullable String end) {
  public static final KeyRange ALL = new KeyRange("", null);

  /** Returns the range of the keys that start with {@code prefix}. */
  public static KeyRange withPrefix(String prefix) {
    int length = prefix.length();
    while (length > 0) {
      int last = prefix.codePointBefore(length);
      length -= Character.charCount(last);
      if (last != Character.MAX_CODE_POINT) {
        int next = last + 1 == Character.MIN_SURROGATE ? Character.MAX_SURROGATE + 1 : last + 1;
        return new KeyRange(prefix, prefix.substring(0, length) + Character.toString(next));
      }
    }
    return new KeyRange(prefix, null);
  }

  /** Returns the keys after {@code key} up to this range's end, to read the next page. */
  public KeyRange startAfter(String key) {
    return new KeyRange(key + '\0', end);
  }
}
