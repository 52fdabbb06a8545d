package dev.tenure.node.admin;

import com.sun.net.httpserver.Headers;
import dev.tenure.node.common.HostPort;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Optional;

/**
 * Decides who may use the admin port. With a token, whoever presents it; {@code metricsToken} is
 * valid up to {@link Level#MONITORING}. Without a token, the port is on loopback, to which a proxy
 * can forward anyone, so {@link Level#OPERATOR} needs {@code allowsAnonymous}.
 */
public record AdminAccess(
    Optional<String> token, Optional<String> metricsToken, boolean allowsAnonymous) {
  enum Level {
    /** Reveals nothing about the cluster. */
    PUBLIC,
    /** Reads this node's counters. */
    MONITORING,
    /** Reads the bucket and other nodes, or changes state. */
    OPERATOR
  }

  record Refusal(int status, String reason) {}

  boolean isOperator(Headers headers) {
    return findRefusal(Level.OPERATOR, "GET", headers).isEmpty();
  }

  Optional<Refusal> findRefusal(Level level, String method, Headers headers) {
    if (level == Level.PUBLIC) {
      return Optional.empty();
    }
    if (!method.equals("GET") && headers.containsKey("Origin")) {
      return Optional.of(new Refusal(403, "browsers may only read from the admin port"));
    }
    if (isPresented(metricsToken, headers)) {
      return level == Level.MONITORING
          ? Optional.empty()
          : Optional.of(new Refusal(403, "this path needs the admin token, not the metrics token"));
    }
    if (token.isPresent()) {
      return isPresented(token, headers)
          ? Optional.empty()
          : Optional.of(new Refusal(401, "the admin token is missing or wrong"));
    }
    if (level == Level.OPERATOR && !allowsAnonymous) {
      return Optional.of(
          new Refusal(
              403, "start the node with --admin-token-file or --admin-token to use this path"));
    }
    return HostPort.isLoopbackAuthority(String.valueOf(headers.getFirst("Host")))
        ? Optional.empty()
        : Optional.of(new Refusal(403, "without an admin token, Host must be a loopback address"));
  }

  private static boolean isPresented(Optional<String> token, Headers headers) {
    return token.isPresent()
        && MessageDigest.isEqual(
            String.valueOf(headers.getFirst("Authorization")).getBytes(StandardCharsets.UTF_8),
            ("Bearer " + token.get()).getBytes(StandardCharsets.UTF_8));
  }
}
