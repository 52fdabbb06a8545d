package dev.tenure.node.app;

import java.net.URLConnection;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A file that a node serves from memory. Callers do not modify {@code body}.
 *
 * @param headers with lower-case names
 */
public record StaticPage(List<Map.Entry<String, String>> headers, byte[] body) {
  private static final Map<String, String> CONTENT_TYPES =
      Map.of("mjs", "text/javascript", "map", "application/json", "woff2", "font/woff2");

  static StaticPage of(String fileName, byte[] body) {
    String extension = fileName.substring(fileName.lastIndexOf('.') + 1);
    String contentType =
        CONTENT_TYPES.getOrDefault(
            extension,
            Objects.requireNonNullElse(
                URLConnection.guessContentTypeFromName(fileName), "application/octet-stream"));
    String charset = contentType.startsWith("text/") ? "; charset=utf-8" : "";
    return new StaticPage(
        List.of(
            Map.entry("content-type", contentType + charset),
            Map.entry("cache-control", "no-cache")),
        body);
  }
}
