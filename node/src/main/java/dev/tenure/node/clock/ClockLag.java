package dev.tenure.node.clock;

import java.time.Duration;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An hour in which a node has stamped writes behind the store's clock. The key holds both values,
 * so nodes with the same error share it, and one listing reads all.
 *
 * @param hourMillis the start of that hour, by the stamps
 * @param lagMillis an upper bound of the store's time minus the stamps
 */
public record ClockLag(long hourMillis, long lagMillis) {
  public static final String PREFIX = "clocks/";
  private static final Pattern KEY_PATTERN = Pattern.compile(PREFIX + "(\\d{1,18})-(\\d{1,18})");
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final long MINUTE_MILLIS = Duration.ofMinutes(1).toMillis();

  /** Is empty if {@code stampMillis} is within the tolerance of {@code storeMillis}, or ahead. */
  static Optional<ClockLag> measureLag(long stampMillis, long storeMillis) {
    long lagMillis = storeMillis - stampMillis;
    return lagMillis <= StoreClock.TOLERANCE_MILLIS
        ? Optional.empty()
        : Optional.of(
            new ClockLag(
                stampMillis / HOUR_MILLIS * HOUR_MILLIS,
                Math.ceilDiv(lagMillis, MINUTE_MILLIS) * MINUTE_MILLIS));
  }

  public static Optional<ClockLag> parseKey(String key) {
    Matcher matcher = KEY_PATTERN.matcher(key);
    return matcher.matches()
        ? Optional.of(
            new ClockLag(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2))))
        : Optional.empty();
  }

  public String getKey() {
    return PREFIX + hourMillis + "-" + lagMillis;
  }

  /**
   * Lowers {@code cutMillis}, so that no earlier stamp of this hour was written at or after it by
   * the store's clock. The hour includes the minute before it, because a node measures late.
   */
  public long limitCutMillis(long cutMillis) {
    long stampMillis = cutMillis - lagMillis;
    return stampMillis >= hourMillis + HOUR_MILLIS
        ? cutMillis
        : Math.min(cutMillis, Math.max(stampMillis, hourMillis - MINUTE_MILLIS));
  }

  boolean includes(ClockLag other) {
    return hourMillis == other.hourMillis && lagMillis >= other.lagMillis;
  }
}
