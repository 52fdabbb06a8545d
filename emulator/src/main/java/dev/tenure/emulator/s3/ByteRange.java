package dev.tenure.emulator.s3;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The part of a body that a Range header selects. {@code length} is 0 if it selects nothing. */
record ByteRange(int offset, int length) {
  private static final Pattern SYNTAX = Pattern.compile("bytes=(\\d{1,18})?-(\\d{1,18})?");

  /** Returns null for an absent or malformed header, which S3 answers with the whole body. */
  static @Nullable ByteRange parse(@Nullable String header, int size) {
    Matcher matcher = SYNTAX.matcher(header == null ? "" : header);
    if (!matcher.matches() || (matcher.group(1) == null && matcher.group(2) == null)) {
      return null;
    }
    long second = matcher.group(2) == null ? Long.MAX_VALUE - 1 : Long.parseLong(matcher.group(2));
    if (matcher.group(1) == null) {
      int suffixLength = (int) Math.min(second, size);
      return new ByteRange(size - suffixLength, suffixLength);
    }
    long first = Long.parseLong(matcher.group(1));
    if (second < first) {
      return null;
    }
    int offset = (int) Math.min(first, size);
    return new ByteRange(offset, (int) Math.min(second + 1, size) - offset);
  }
}
