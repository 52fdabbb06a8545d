package dev.tenure.node.gateway;

import dev.tenure.node.common.HostPort;
import dev.tenure.wire.ErrorCode;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides which web pages may reach objects. A browser sends cookies and reaches private addresses
 * on behalf of any page, so a request with an Origin header needs an origin that is configured, or
 * that belongs to this node. A page whose name was rebound to loopback sends its GETs without
 * Origin, so a node on loopback checks Host too. It is immutable.
 */
public final class OriginPolicy {
  private static final Pattern ORIGIN = Pattern.compile("[a-z][a-z0-9+.-]*://[^/\\s*]+");
  private static final Pattern HTTP_SCHEME = Pattern.compile("^https?://");
  private static final Pattern SCHEME_AND_PORT = Pattern.compile("^[^/]*://|:[0-9]+$");
  private static final String ANY_ORIGIN = "*";
  private static final int PREFLIGHT_MAX_AGE_SECONDS = 600;

  private final Set<String> allowedOrigins = new HashSet<>();
  private final Set<String> allowedHostNames = new HashSet<>();
  private final boolean isLoopback;

  OriginPolicy(List<String> origins, boolean isLoopback) {
    this.isLoopback = isLoopback;
    for (String origin : origins) {
      String normalized = origin.toLowerCase(Locale.ROOT);

      if (!isValidOrigin(origin)) {
        throw new IllegalArgumentException(
            "an allowed origin must be SCHEME://HOST[:PORT] without a path, or *; got " + origin);
      }
      allowedOrigins.add(normalized);
      allowedHostNames.add(getHostName(normalized));
    }
  }

  public static boolean isValidOrigin(String origin) {
    return origin.equals(ANY_ORIGIN) || ORIGIN.matcher(origin.toLowerCase(Locale.ROOT)).matches();
  }

  /** Returns the request's Host. */
  String checkHost(HttpHeaders headers) throws RequestRejectedException {
    String host = headers.get(HttpHeaderNames.HOST, "");
    if (isLoopback && !isAllowedOnLoopback(host.toLowerCase(Locale.ROOT))) {
      throw new RequestRejectedException(
          ErrorCode.FORBIDDEN,
          "Host %s is not a loopback address; behind a proxy, add its origin to --allow-origin"
              .formatted(host));
    }
    return host;
  }

  /** Returns the request's allowed origin, or null if it has none and so is not from a page. */
  @Nullable String checkOrigin(HttpHeaders headers) throws RequestRejectedException {
    String host = checkHost(headers);
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin == null || isAllowed(origin.toLowerCase(Locale.ROOT), host)) {
      return origin;
    }
    throw new RequestRejectedException(
        ErrorCode.FORBIDDEN, "origin " + origin + " is not allowed; see --allow-origin");
  }

  /** A request without Host is not from a browser. */
  private boolean isAllowedOnLoopback(String host) {
    return host.isEmpty()
        || HostPort.isLoopbackAuthority(host)
        || allowedHostNames.contains(getHostName(host))
        || allowedOrigins.contains(ANY_ORIGIN);
  }

  private static String getHostName(String originOrHost) {
    return SCHEME_AND_PORT.matcher(originOrHost).replaceAll("");
  }

  private boolean isAllowed(String origin, String host) {
    if (allowedOrigins.contains(origin) || allowedOrigins.contains(ANY_ORIGIN)) {
      return true;
    }
    // On loopback, a matching Host proves nothing: any site can point its name at 127.0.0.1.
    return isLoopback
        ? HostPort.isLoopbackAuthority(HTTP_SCHEME.matcher(origin).replaceFirst(""))
        : origin.equalsIgnoreCase("https://" + host) || origin.equalsIgnoreCase("http://" + host);
  }

  static boolean isPreflight(HttpRequest request) {
    return request.method().equals(HttpMethod.OPTIONS)
        && request.headers().contains(HttpHeaderNames.ORIGIN)
        && request.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD);
  }

  static HttpReply createPreflightReply(HttpHeaders requestHeaders) {
    HttpReply reply = HttpReply.create(HttpResponseStatus.NO_CONTENT, new byte[0]);
    reply
        .headers()
        .set(
            HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS,
            requestHeaders.get(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD))
        .set(
            HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
            requestHeaders.getAll(HttpHeaderNames.ACCESS_CONTROL_REQUEST_HEADERS))
        .setInt(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, PREFLIGHT_MAX_AGE_SECONDS);
    return reply;
  }

  /** Lets a page read an error that precedes {@link #checkOrigin}. */
  void addCorsHeadersIfAllowed(HttpHeaders responseHeaders, HttpHeaders requestHeaders) {
    String origin = requestHeaders.get(HttpHeaderNames.ORIGIN);
    String host = requestHeaders.get(HttpHeaderNames.HOST, "");
    if (origin != null && isAllowed(origin.toLowerCase(Locale.ROOT), host)) {
      addCorsHeaders(responseHeaders, origin);
    }
  }

  static void addCorsHeaders(HttpHeaders responseHeaders, String allowedOrigin) {
    responseHeaders
        .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, allowedOrigin)
        .set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "*")
        .add(HttpHeaderNames.VARY, HttpHeaderNames.ORIGIN);
  }
}
