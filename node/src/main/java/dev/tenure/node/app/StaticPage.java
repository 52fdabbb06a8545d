package dev.tenure.node.app;

import java.net.URLConnection;
import java.util.Map;
import java.util.Objects;

/** A file of an application's {@code public/} directory. Callers do not modify {@code body}. */
public record StaticPage(String contentType, byte[] body) {
  private static final Map<String, String> CONTENT_TYPES =
      Map.of("mjs", "text/javascript", "map", "application/json", "woff2", "font/woff2");

  static StaticPage of(String fileName, byte[] body) {
    String extension = fileName.substring(fileName.lastIndexOf('.') + 1);
    String contentType =
        CONTENT_TYPES.getOrDefault(
            extension,
            Objects.requireNonNullElse(
                URLConnection.guessContentTypeFromName(fileName), "application/octet-stream"));
    return new StaticPage(
        contentType.startsWith("text/") ? contentType + "; charset=utf-8" : contentType, body);
  }
}
