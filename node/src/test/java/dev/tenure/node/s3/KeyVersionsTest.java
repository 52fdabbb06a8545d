package dev.tenure.node.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import dev.tenure.core.port.Bucket;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The deletion of a key from a versioned bucket that does not list its versions. */
class KeyVersionsTest {
  @ParameterizedTest
  @CsvSource({
    "400, ExpiredToken",
    "400, TokenRefreshRequired",
    "400, RequestTimeout",
    "400, UndocumentedCode",
    "403, RequestTimeTooSkewed",
    "403, InvalidAccessKeyId",
    "503, SlowDown"
  })
  void failsAfterAnErrorThatMayBeTransient(int status, String code) throws IOException {
    assertThat(deleteKey(status, code)).isEqualTo(new Bucket.Failure(status, code + ": injected"));
  }

  @ParameterizedTest
  @CsvSource({
    "400, InvalidRequest",
    "400, NotImplemented",
    "403, AccessDenied",
    "403, Forbidden",
    "501, NotImplemented"
  })
  void reportsKeptVersionsAfterARefusal(int status, String code) throws IOException {
    assertThat(deleteKey(status, code)).isEqualTo(new Bucket.Deleted(true));
  }

  private static Bucket.DeleteResult deleteKey(int listStatus, String listCode) throws IOException {
    try (var stub =
        new StubStore(exchange -> answerRequest(exchange, listStatus, listCode), false)) {
      return new BlockingBucket(stub.getStore(), "test", 1).delete("key");
    }
  }

  private static void answerRequest(HttpExchange exchange, int listStatus, String listCode)
      throws IOException {
    try (exchange) {
      if (exchange.getRequestMethod().equals("DELETE")) {
        exchange.getResponseHeaders().add("x-amz-delete-marker", "true");
        exchange.sendResponseHeaders(204, -1);
        return;
      }
      byte[] body =
          "<Error><Code>%s</Code><Message>injected</Message></Error>"
              .formatted(listCode)
              .getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(listStatus, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
