package dev.tenure.core.storage.history;

import dev.tenure.core.model.ObjectKey;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The bucket keys of holds and of held heads. */
public final class HoldKeys {
  public static final String PREFIX = "holds/";
  public static final String HOLD_PREFIX = PREFIX + "open/";
  private static final String HEAD_PREFIX = PREFIX + "heads/";
  private static final String ID_GROUP = "([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})";
  private static final Pattern HOLD_PATTERN = Pattern.compile(HOLD_PREFIX + ID_GROUP);
  private static final Pattern HEAD_PATTERN =
      Pattern.compile(HEAD_PREFIX + ID_GROUP + "/([0-9a-f]{32})");

  record HeadKey(UUID holdId, ObjectKey objectKey) {
    static Optional<HeadKey> parse(String key) {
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

  static Optional<UUID> parseHoldKey(String key) {
    Matcher matcher = HOLD_PATTERN.matcher(key);
    return matcher.matches() ? Optional.of(UUID.fromString(matcher.group(1))) : Optional.empty();
  }
}
