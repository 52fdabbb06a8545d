package dev.tenure.node.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UploadHeadersTest {
  @ParameterizedTest
  @CsvSource({"false, \"etag\"", "true, etag"})
  void sendsAChecksumAndTheEtag(boolean isUnquoted, String expectedEtag) throws IOException {
    var headers = new AtomicReference<Headers>();
    HttpHandler handler =
        exchange -> {
          headers.set(exchange.getRequestHeaders());
          exchange.close();
        };
    try (var stub = new StubStore(handler, isUnquoted)) {
      new BlockingBucket(stub.getStore(), "test", 1).put("key", "\"etag\"", new byte[] {'a'});
    }

    assertThat(headers.get().getFirst("If-Match")).isEqualTo(expectedEtag);
    assertThat(headers.get().getFirst("Content-MD5")).isEqualTo("DMF1ucDxtqgxw5niaXcmYQ==");
  }
}
