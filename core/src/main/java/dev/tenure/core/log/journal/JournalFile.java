package dev.tenure.core.log.journal;

import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One file of the journal, and the count of the extents that keep it from being deleted. */
public final class JournalFile {
  private static final Pattern NAME_PATTERN = Pattern.compile("journal-([0-9]{12})-([0-9a-f]{16})");

  private final long number;
  private final long salt;
  private int extentCount;
  private boolean reusable;
  private boolean hasEvictedEntries;
  private boolean hasFailedWrite;

  /** {@code salt} is random and starts each frame, so that stored data cannot pass for a frame. */
  public JournalFile(long number, long salt) {
    this.number = number;
    this.salt = salt;
  }

  static Optional<JournalFile> parseName(String name) {
    Matcher matcher = NAME_PATTERN.matcher(name);
    return matcher.matches()
        ? Optional.of(
            new JournalFile(
                Long.parseLong(matcher.group(1)), HexFormat.fromHexDigitsToLong(matcher.group(2))))
        : Optional.empty();
  }

  String getName() {
    return String.format(Locale.ROOT, "journal-%012d-%016x", number, salt);
  }

  /** Whether this process allocated the file, with the standard size. */
  boolean isReusable() {
    return reusable;
  }

  void setReusable(boolean reusable) {
    this.reusable = reusable;
  }

  boolean hasEvictedEntries() {
    return hasEvictedEntries;
  }

  void recordEviction() {
    hasEvictedEntries = true;
  }

  /** Whether the file may hold a frame that no extent of this process describes. */
  boolean hasFailedWrite() {
    return hasFailedWrite;
  }

  void recordFailedWrite() {
    hasFailedWrite = true;
  }

  long getNumber() {
    return number;
  }

  long getSalt() {
    return salt;
  }

  void addExtent() {
    extentCount++;
  }

  void removeExtent() {
    extentCount--;
  }

  boolean isObsolete() {
    return extentCount == 0;
  }
}
