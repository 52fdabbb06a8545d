package dev.tenure.node.common;

import java.net.URI;
import java.net.URISyntaxException;

/** Parses and quotes the URLs of options, which may contain a password or a token. */
public final class Urls {
  private Urls() {}

  public static URI parse(String text) {
    try {
      return new URI(text);
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(
          "'%s' is not a URL: %s at index %d"
              .formatted(hideCredentials(text), e.getReason(), e.getIndex()));
    }
  }

  /** Omits the user information and the query of {@code url}, which need not be valid. */
  public static String hideCredentials(String url) {
    return url.replaceFirst("(?s)^([a-z]+://)?.*@", "$1...@").replaceFirst("(?s)\\?.*", "?...");
  }
}
