package dev.tenure.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdminAccessTest {
  @ParameterizedTest
  @CsvSource({
    // token, method, Host, Authorization, Origin, expected status
    "      , GET,  127.0.0.1:7012,    ,              ,                    200",
    "      , POST, localhost:7012,    ,              ,                    200",
    "      , GET,  [::1]:7012,        ,              ,                    200",
    "      , GET,  127.0.0.1.example, ,              ,                    403",
    "      , GET,  ,                  ,              ,                    403",
    "      , POST, 127.0.0.1:7012,    ,              https://app.example, 403",
    "secret, GET,  node.example,      Bearer secret, ,                    200",
    "secret, GET,  127.0.0.1:7012,    ,              ,                    401",
    "secret, POST, node.example,      Bearer secre,  ,                    401",
    "secret, POST, node.example,      Bearer metrics,,                    403",
    "secret, GET,  node.example,      Bearer metrics,,                    403",
  })
  void decidesOnARequest(
      String token, String method, String host, String authorization, String origin, int expected) {
    var headers = new Headers();
    Optional.ofNullable(host).ifPresent(value -> headers.set("Host", value));
    Optional.ofNullable(authorization).ifPresent(value -> headers.set("Authorization", value));
    Optional.ofNullable(origin).ifPresent(value -> headers.set("Origin", value));

    var refusal =
        new AdminAccess(
                Optional.ofNullable(token), Optional.ofNullable(token).map(_ -> "metrics"), true)
            .findRefusal(AdminAccess.Level.OPERATOR, method, headers);

    assertThat(refusal.map(AdminAccess.Refusal::status).orElse(200)).isEqualTo(expected);
  }
}
