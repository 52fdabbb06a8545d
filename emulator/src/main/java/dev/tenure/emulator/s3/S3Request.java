package dev.tenure.emulator.s3;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/**
 * A path-style request. {@code key} and the parameters have one character per byte of their UTF-8
 * encoding; {@code key} is empty in a request for the bucket itself.
 */
public record S3Request(
    HttpMethod method,
    String uri,
    HttpHeaders headers,
    byte[] body,
    String bucket,
    String key,
    Map<String, List<String>> parameters) {

  /**
   * Splits {@code uri}.
   *
   * @throws IllegalArgumentException if its percent-encoding is malformed
   */
  public static S3Request parse(HttpMethod method, String uri, HttpHeaders headers, byte[] body) {
    var decoder = new QueryStringDecoder(uri, StandardCharsets.ISO_8859_1, true, 100, true);
    List<String> segments = List.of(decoder.path().split("/", 3));
    return new S3Request(
        method,
        uri,
        headers,
        body,
        segments.size() > 1 ? segments.get(1) : "",
        segments.size() > 2 ? segments.get(2) : "",
        decoder.parameters());
  }

  /** Converts between Unicode text and the representation of keys. */
  public static String encodeKey(String text) {
    return new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.ISO_8859_1);
  }

  public static String decodeKey(String key) {
    return new String(key.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8);
  }

  /** Returns the first value of a query parameter, or an empty string. */
  public String getParameter(String name) {
    List<String> values = parameters.get(name);
    return values == null ? "" : values.getFirst();
  }

  /** Returns LIST for a listing, and otherwise the HTTP method. */
  public String getOperation() {
    return isListing() ? "LIST" : method.name();
  }

  /** Returns the key, or the prefix of a listing. */
  public String getKeyOrPrefix() {
    return isListing() ? getParameter("prefix") : key;
  }

  public boolean isListing() {
    return key.isEmpty() && method.equals(HttpMethod.GET);
  }

  public boolean isWrite() {
    return !method.equals(HttpMethod.GET) && !method.equals(HttpMethod.HEAD);
  }

  public boolean isConditional() {
    return headers.contains(HttpHeaderNames.IF_MATCH)
        || headers.contains(HttpHeaderNames.IF_NONE_MATCH);
  }
}
