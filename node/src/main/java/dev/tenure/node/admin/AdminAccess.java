package dev.tenure.node.admin;

import com.sun.net.httpserver.Headers;
import dev.tenure.node.common.HostPort;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Optional;

/**
 * Decides who may use the admin port. With a token, whoever presents it. Without one, the port is
 * on loopback, and what remains to exclude is another site's page in a local browser.
 */
record AdminAccess(Optional<String> token) {
  record Refusal(int status, String reason) {}

  Optional<Refusal> findRefusal(String method, Headers headers) {
    if (!method.equals("GET") && headers.containsKey("Origin")) {
      return Optional.of(new Refusal(403, "browsers may only read from the admin port"));
    }
    if (token.isPresent()) {
      byte[] expected = ("Bearer " + token.get()).getBytes(StandardCharsets.UTF_8);
      byte[] presented =
          String.valueOf(headers.getFirst("Authorization")).getBytes(StandardCharsets.UTF_8);
      return MessageDigest.isEqual(presented, expected)
          ? Optional.empty()
          : Optional.of(new Refusal(401, "the admin token is missing or wrong"));
    }
    return HostPort.isLoopbackAuthority(String.valueOf(headers.getFirst("Host")))
        ? Optional.empty()
        : Optional.of(new Refusal(403, "without an admin token, Host must be a loopback address"));
  }
}
