package dev.tenure.api;

import java.net.URLDecoder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * An HTTP request to an object.
 *
 * @param path what follows {@code /objects/TYPE/NAME}, from its slash, still percent-encoded
 * @param query what follows the question mark, still percent-encoded, or the empty string
 * @param headers by lower-case name; repeated headers are joined with a comma
 */
public record Request(
    String method, String path, String query, Map<String, String> headers, byte[] body) {

  private static final byte[] STREAMED_BODY = new byte[0];

  /** Creates a request whose body only {@link ObjectContext#getRequestBody} provides. */
  public static Request withStreamedBody(
      String method, String path, String query, Map<String, String> headers) {
    return new Request(method, path, query, headers, STREAMED_BODY);
  }

  /**
   * Returns the body. For one of over 4 MiB it throws a {@link RefusedException} with status 413;
   * {@link ObjectContext#getRequestBody} reads any.
   */
  @Override
  @SuppressWarnings("ReferenceEquality")
  public byte[] body() {
    if (body == STREAMED_BODY) {
      throw new RefusedException(413, "too_large", "the body is over the limit of 4194304 bytes");
    }
    return body;
  }

  /** Creates a request without headers from a target such as {@code /shapes?limit=10}. */
  public static Request of(String method, String target, byte[] body) {
    String[] parts = target.split("[?]", 2);
    return new Request(method, parts[0], parts.length > 1 ? parts[1] : "", Map.of(), body);
  }

  /** Returns the decoded segments: {@code /shapes/a%2Fb} gives {@code [shapes, a/b]}. */
  public List<String> getPathSegments() {
    if (path.length() <= 1) {
      return List.of();
    }
    return Arrays.stream(path.substring(1).split("/", -1))
        .map(segment -> decodeComponent(segment.replace("+", "%2B")))
        .toList();
  }

  /** Returns the first decoded value of a query parameter. */
  public Optional<String> getQueryParameter(String name) {
    for (String parameter : query.split("&", -1)) {
      String[] parts = parameter.split("=", 2);
      if (decodeComponent(parts[0]).equals(name)) {
        return Optional.of(parts.length > 1 ? decodeComponent(parts[1]) : "");
      }
    }
    return Optional.empty();
  }

  public Optional<String> getHeader(String name) {
    return Optional.ofNullable(headers.get(name.toLowerCase(Locale.ROOT)));
  }

  private static String decodeComponent(String component) {
    // Latin-1 maps each escape to one character, so that invalid UTF-8 is detected, not replaced.
    try {
      String escaped = new String(Codec.STRING.encode(component), StandardCharsets.ISO_8859_1);
      String octets = URLDecoder.decode(escaped, StandardCharsets.ISO_8859_1);
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(StandardCharsets.ISO_8859_1.encode(octets))
          .toString();
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw new RefusedException("bad_request", "the URL is not percent-encoded UTF-8");
    }
  }
}
