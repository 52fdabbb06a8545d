package dev.tenure.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tenure.api.AccessRule;
import dev.tenure.api.DurableObject;
import dev.tenure.api.ObjectId;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.model.ObjectDefinition;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules that differ once a node listens beyond loopback, checked without such a listener. */
final class PublicListenerTest {
  private static Authorizer.Result authorize(AccessRule rule, boolean allowsAnonymous) {
    Map.Entry<String, String> header = Map.entry("host", "127.0.0.1:7010");
    var definition = new ObjectDefinition("note", 1, _ -> new DurableObject() {}, rule, null);
    var request =
        new ObjectRequest(
            new ObjectId("note", "a"), null, 0, "GET", "", "", List.of(header), null, null);
    var result = new AtomicReference<Authorizer.Result>();
    try (var authorizer = new Authorizer(Application.of(definition), allowsAnonymous)) {
      authorizer.authorize(
          request, "", Authorizer.Purpose.HTTP_REQUEST, new EmbeddedChannel(), result::set);
    }
    return result.get();
  }

  private static boolean isAllowed(String origin, boolean isLoopback) {
    String host = isLoopback ? "localhost:7010" : "node.example:7010";
    var headers = new DefaultHttpHeaders().add("Origin", origin).add("Host", host);
    try {
      return origin.equals(new OriginPolicy(List.of(), isLoopback).checkOrigin(headers));
    } catch (RequestRejectedException _) {
      return false;
    }
  }

  @Test
  void servesATypeWithoutAnAccessRuleOnlyIfAnonymousAccessIsAllowed() {
    assertThat(authorize(null, true)).isInstanceOf(Authorizer.Admitted.class);
    assertThat(authorize(new AccessRule.Public(), false)).isInstanceOf(Authorizer.Admitted.class);
    assertThat(((Authorizer.Rejected) authorize(null, false)).error().message())
        .contains("type note has no access rule");
  }

  @Test
  void trustsItsOwnHostNameOnlyBeyondLoopback() {
    assertThat(isAllowed("https://node.example:7010", false)).isTrue();
    assertThat(isAllowed("https://node.example:7010", true)).isFalse();
    assertThat(isAllowed("http://localhost:3000", true)).isTrue();
    assertThat(isAllowed("http://localhost:3000", false)).isFalse();
    assertThat(isAllowed("http://localhost.other.example", true)).isFalse();
  }

  @Test
  void rejectsAnAllowedOriginThatCouldNeverMatch() {
    assertThatThrownBy(() -> new OriginPolicy(List.of("https://app.example/"), false))
        .hasMessageContaining("without a path");
  }

  @ParameterizedTest
  @CsvSource({
    // Host, allowed origin, expected
    "127.0.0.1:7010,         https://app.example, true",
    "LocalHost,              https://app.example, true",
    "[::1]:7010,             https://app.example, true",
    "App.Example:443,        https://app.example, true",
    "rebound.example:7010,   *,                   true",
    "rebound.example:7010,   https://app.example, false",
    "127.0.0.1.example,      https://app.example, false",
    "app.example.example:80, https://app.example, false",
  })
  void checksHostOnLoopbackEvenWithoutOrigin(String host, String allowedOrigin, boolean expected) {
    var headers = new DefaultHttpHeaders().add("Host", host);
    List<String> origins = List.of(allowedOrigin);

    Throwable onLoopback =
        catchThrowable(() -> new OriginPolicy(origins, true).checkOrigin(headers));

    assertThat(onLoopback == null).isEqualTo(expected);
    assertThat(catchThrowable(() -> new OriginPolicy(origins, false).checkOrigin(headers)))
        .isNull();
  }
}
