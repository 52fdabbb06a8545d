package dev.tenure.node.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import dev.tenure.core.port.Bucket;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Answers to a request for bytes 2 to 5. Other bytes must never pass for these. */
final class RangeResponseTest {
  @ParameterizedTest
  @CsvSource({
    "206, bytes 2-5/10, 2345, 2345",
    "206, bytes 2-5/*, 2345, 2345",
    "206, bytes 2-3/4, 23, 23",
    "200, '', 0123, 23",
    "200, '', 0123456789, failure",
    "206, bytes 0-3/10, 0123, failure",
    "206, bytes 2-3/10, 23, failure",
    "206, bytes 2-9/10, 23456789, failure",
    "206, '', 2345, failure"
  })
  void acceptsOnlyTheRequestedBytes(int status, String contentRange, String body, String expected)
      throws IOException {
    HttpHandler handler =
        exchange -> {
          exchange.getResponseHeaders().set("ETag", "\"1\"");
          if (!contentRange.isEmpty()) {
            exchange.getResponseHeaders().set("Content-Range", contentRange);
          }
          exchange.sendResponseHeaders(status, body.length());
          exchange.getResponseBody().write(body.getBytes(UTF_8));
          exchange.close();
        };
    try (var stub = new StubStore(handler, false)) {
      Bucket.GetResult result =
          new BlockingBucket(stub.getStore(), "test", 1).getRange("key", 2, 4);

      if (expected.equals("failure")) {
        assertThat(((Bucket.Failure) result).reason()).contains("has not answered the range");
      } else {
        assertThat(((Bucket.Found) result).body()).asString(UTF_8).isEqualTo(expected);
      }
    }
  }
}
