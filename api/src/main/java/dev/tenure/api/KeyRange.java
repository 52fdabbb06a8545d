package dev.tenure.api;

import org.jspecify.annotations.Nullable;

/**
 * A range of keys, in the order of {@link String#compareTo}, which is also JavaScript's.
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
      if (last != Character.MAX_VALUE) {
        // In UTF-16 order the supplementary characters lie between U+D7FF and U+E000.
        int next =
            switch (last) {
              case Character.MIN_SURROGATE - 1 -> Character.MIN_SUPPLEMENTARY_CODE_POINT;
              case Character.MAX_CODE_POINT -> Character.MAX_SURROGATE + 1;
              default -> last + 1;
            };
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
