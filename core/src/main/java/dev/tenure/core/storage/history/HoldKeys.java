package dev.tenure.core.storage.history;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The bucket keys of holds, of held heads and of {@link LateRequests}. */
public final class HoldKeys {
  public static final String PREFIX = "holds/";
  public static final String HOLD_PREFIX = PREFIX + "open/";
  private static final String HEAD_PREFIX = PREFIX + "heads/";
  private static final String ID_GROUP = "([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})";
  private static final Pattern HOLD_PATTERN = Pattern.compile(HOLD_PREFIX + ID_GROUP);
  private static final Pattern HEAD_PATTERN =
      Pattern.compile(HEAD_PREFIX + ID_GROUP + "/([0-9a-f]{32})");

  private static final String REQUEST_PREFIX = PREFIX + "requests/";
  private static final Pattern REQUEST_PATTERN = Pattern.compile(REQUEST_PREFIX + ID_GROUP + "/.+");

  public record HeadKey(UUID holdId, ObjectKey objectKey) {
    public static Optional<HeadKey> parse(String key) {
      Matcher matcher = HEAD_PATTERN.matcher(key);
      return matcher.matches()
          ? Optional.of(
              new HeadKey(UUID.fromString(matcher.group(1)), ObjectKey.parse(matcher.group(2))))
          : Optional.empty();
    }

    @Override
    public String toString() {
      return HEAD_PREFIX + holdId + "/" + objectKey;
    }
  }

  private HoldKeys() {}

  static String getHoldKey(UUID holdId) {
    return HOLD_PREFIX + holdId;
  }

  public static String getRequestKey(UUID holdId, ObjectKey objectKey, Position position) {
    return REQUEST_PREFIX + holdId + "/" + objectKey + "-" + position;
  }

  public static Optional<UUID> parseHoldKey(String key) {
    return parseHoldId(HOLD_PATTERN, key);
  }

  /** Returns the id of the hold. */
  public static Optional<UUID> parseRequestKey(String key) {
    return parseHoldId(REQUEST_PATTERN, key);
  }

  private static Optional<UUID> parseHoldId(Pattern pattern, String key) {
    Matcher matcher = pattern.matcher(key);
    return matcher.matches() ? Optional.of(UUID.fromString(matcher.group(1))) : Optional.empty();
  }
}
