package dev.tenure.node.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TrustedProxiesTest {
  private final TrustedProxies proxies =
      new TrustedProxies(List.of("10.0.0.0/24", "192.0.2.1", "fd00::/8"));

  /** A semicolon separates the lines of the header. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          192.0.2.2 | 198.51.100.7                   | 192.0.2.2    | false
          192.0.2.1 | 198.51.100.7                   | 198.51.100.7 | true
          10.0.0.9  | 203.0.113.1, 198.51.100.7      | 198.51.100.7 | true
          10.0.0.9  | 203.0.113.1;198.51.100.7       | 198.51.100.7 | true
          10.0.0.9  | 10.0.0.1,198.51.100.7,10.0.0.8 | 198.51.100.7 | true
          10.0.0.9  | 10.0.0.7, 10.0.0.8             | 10.0.0.7     | true
          10.0.0.9  | 198.51.100.7, localhost        | 10.0.0.9     | true
          10.0.0.9  | 198.51.100.7,                  | 10.0.0.9     | true
          10.0.0.9  | 198.51.100.7:4711              | 198.51.100.7 | true
          fd00::1   | [2001:DB8:0::1]:4711           | 2001:db8::1  | true
          fd00::1   | 2001:db8::1, ::ffff:10.0.0.8   | 2001:db8::1  | true
          """)
  void believesOnlyWhatATrustedProxyHasAdded(
      String peer, String forwardedFor, String expectedAddress, boolean isTlsExpected) {
    var headers =
        new DefaultHttpHeaders()
            .add("X-Forwarded-For", List.of(forwardedFor.split(";")))
            .add("X-Forwarded-Proto", "https");

    assertEquals(
        new TrustedProxies.Client(expectedAddress, isTlsExpected),
        proxies.identifyClient(InetAddress.ofLiteral(peer), false, headers));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "*", "localhost", "10", "10.0.0.0/", "10.0.0.0/33", "::1/129"})
  void refusesAnInvalidNetwork(String text) {
    assertFalse(TrustedProxies.isValidNetwork(text));
  }
}
