package dev.tenure.node.s3;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProxyVariablesTest {
  @ParameterizedTest
  @CsvSource({
    "https://s3.store.example, '',                 secure",
    "http://s3.store.example,  '',                 plain",
    "https://s3.store.example, ore.example,        secure",
    "https://s3.store.example, 'a, store.example', ",
    "https://s3.store.example, .Store.example,     ",
    "https://s3.store.example, *,                  ",
    "http://127.0.0.1:7000,    '',                 ",
  })
  void selectsTheProxyByTheTarget(URI target, String exclusions, String expectedHost) {
    var variables =
        new ProxyVariables(
            Map.of(
                "HTTPS_PROXY",
                "http://secure:1/",
                "http_proxy",
                "plain:2",
                "no_proxy",
                exclusions));

    assertThat(variables.createConfiguration(target).host()).isEqualTo(expectedHost);
  }

  @Test
  void readsTheProxysOwnSchemeAndCredentials() {
    var variables = new ProxyVariables(Map.of("https_proxy", "http://user:p%40ss@proxy:3128"));

    var proxy = variables.createConfiguration(URI.create("https://store.example"));

    assertThat(proxy.scheme()).isEqualTo("http");
    assertThat(proxy.port()).isEqualTo(3128);
    assertThat(proxy.username() + " " + proxy.password()).isEqualTo("user p@ss");
  }

  @Test
  void excludesTheHostOfTheBucket() {
    var variables =
        new ProxyVariables(
            Map.of(
                "https_proxy", "proxy.test:3128", "no_proxy", "boards.s3.eu-west-1.amazonaws.com"));
    var selectProxy = variables.createSelector(URI.create("https://s3.eu-west-1.amazonaws.com"));

    assertThat(selectProxy.apply(URI.create("https://boards.s3.eu-west-1.amazonaws.com")).host())
        .isNull();
    assertThat(selectProxy.apply(URI.create("https://other.s3.eu-west-1.amazonaws.com")).host())
        .isEqualTo("proxy.test");
  }
}
