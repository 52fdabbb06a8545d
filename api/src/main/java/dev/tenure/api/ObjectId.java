package dev.tenure.api;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** Identifies an object: a type such as {@code board}, and a name of 1 to 256 UTF-8 bytes. */
public record ObjectId(String type, String name) {
  public static final int MAX_NAME_BYTES = 256;
  private static final Pattern TYPE_PATTERN = Pattern.compile("[a-z][a-z0-9-]{0,63}");

  public ObjectId {
    if (!TYPE_PATTERN.matcher(type).matches()) {
      throw new IllegalArgumentException("object type must match " + TYPE_PATTERN);
    }
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(name)) {
      throw new IllegalArgumentException("object name contains an unpaired surrogate");
    }
    int nameBytes = name.getBytes(StandardCharsets.UTF_8).length;
    if (nameBytes == 0 || nameBytes > MAX_NAME_BYTES) {
      throw new IllegalArgumentException(
          "object name must have 1 to %d UTF-8 bytes, got %d".formatted(MAX_NAME_BYTES, nameBytes));
    }
  }

  /** Parses {@code TYPE/NAME}; the name may contain further slashes. */
  public static ObjectId parse(String text) {
    int separatorIndex = text.indexOf('/');
    if (separatorIndex < 0) {
      throw new IllegalArgumentException("expected an object as TYPE/NAME, got: " + text);
    }
    return new ObjectId(text.substring(0, separatorIndex), text.substring(separatorIndex + 1));
  }

  @Override
  public String toString() {
    return type + "/" + name;
  }
}
