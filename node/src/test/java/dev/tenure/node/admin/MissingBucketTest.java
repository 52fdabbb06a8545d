package dev.tenure.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import dev.tenure.core.port.Bucket;
import dev.tenure.node.s3.S3Bucket;
import dev.tenure.node.s3.StubStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** S3 answers 404 both for a missing key and for a missing bucket. Only the latter is a failure. */
class MissingBucketTest {
  @ParameterizedTest
  @CsvSource({"NoSuchKey, false", "NoSuchBucket, true"})
  void judgesA404ByItsErrorCode(String errorCode, boolean isBucketMissing) throws IOException {
    var health = new BucketHealth(() -> 0);
    byte[] body =
        "<Error><Code>%s</Code></Error>".formatted(errorCode).getBytes(StandardCharsets.UTF_8);
    HttpHandler handler =
        exchange -> {
          exchange.sendResponseHeaders(404, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        };
    try (var stub = new StubStore(handler, false)) {
      S3Bucket bucket = stub.getStore().openBucket("test", 1, Runnable::run);
      bucket.setSampleListener(health::recordSample);
      for (int count = 0; count < 3; count++) {
        var result = new CompletableFuture<Bucket.GetResult>();
        bucket.get("key", result::complete);
        assertThat(result.join() instanceof Bucket.Failure failure && failure.isBucketMissing())
            .isEqualTo(isBucketMissing);
      }
    }

    assertThat(health.getStatus("s3://bucket").readFailure())
        .isEqualTo(isBucketMissing ? "HTTP status 404" : null);
  }
}
