package dev.tenure.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UrlHostsTest {
  @ParameterizedTest
  @CsvSource({
    "http://app_store:7000/a_b,      app_store,       7000",
    "wss://user:secret@node_1.local, node_1.local,    -1",
    "http://store.example:80,        store.example,   80",
    "http://[::1]:7010,              [::1],           7010",
  })
  void readsTheHostAndThePort(URI url, String expectedHost, int expectedPort) {
    assertThat(UrlHosts.getHost(url)).isEqualTo(expectedHost);
    assertThat(UrlHosts.getPort(url)).isEqualTo(expectedPort);
  }

  @ParameterizedTest
  @ValueSource(strings = {"store:7000", "http:///a_b", "http://a_b:port", "http://1.2.3.456"})
  void findsNoHostInAnInvalidUrl(URI url) {
    assertThat(UrlHosts.hasHost(url)).isFalse();
  }
}
