package dev.tenure.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tenure.core.port.Bucket;
import dev.tenure.node.s3.BucketOptions;
import dev.tenure.node.s3.S3Bucket;
import dev.tenure.node.s3.S3Store;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** S3 answers 404 both for a missing key and for a missing bucket. Only the latter is a failure. */
class MissingBucketTest {
  @ParameterizedTest
  @CsvSource({"NoSuchKey, false", "NoSuchBucket, true"})
  void judgesA404ByItsErrorCode(String errorCode, boolean isBucketMissing) throws IOException {
    var health = new BucketHealth();
    HttpServer server = startServer("<Error><Code>%s</Code></Error>".formatted(errorCode));
    BucketOptions options =
        CommandLine.populateCommand(
            new BucketOptions(),
            "--bucket=s3://bucket",
            "--endpoint=http://127.0.0.1:" + server.getAddress().getPort(),
            "--region=us-east-1",
            "--access-key-id=id",
            "--secret-access-key=secret");
    try (var store =
        new S3Store(options.toConfig().withProgressTimeout(Duration.ofMinutes(1)), "test")) {
      S3Bucket bucket = store.openBucket("test", 1, Runnable::run);
      bucket.setSampleListener(health::recordSample);
      for (int count = 0; count < 3; count++) {
        var result = new CompletableFuture<Bucket.GetResult>();
        bucket.get("key", result::complete);
        assertThat(result.join() instanceof Bucket.Failure failure && failure.isBucketMissing())
            .isEqualTo(isBucketMissing);
      }
    } finally {
      server.stop(0);
    }

    assertThat(health.getStatus("s3://bucket").readFailure())
        .isEqualTo(isBucketMissing ? "HTTP status 404" : null);
  }

  private static HttpServer startServer(String errorBody) throws IOException {
    byte[] body = errorBody.getBytes(StandardCharsets.UTF_8);
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              exchange.sendResponseHeaders(404, body.length);
              exchange.getResponseBody().write(body);
              exchange.close();
            });
    server.start();
    return server;
  }
}
