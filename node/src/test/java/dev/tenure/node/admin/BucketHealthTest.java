package dev.tenure.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.node.s3.S3Bucket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BucketHealthTest {
  private long nowNanos;
  private final BucketHealth health = new BucketHealth(() -> nowNanos);

  @Test
  void endsTheFailureOfDeletionsThatAreNotRepeated() {
    recordSamples("delete", 503, 3);
    nowNanos += TimeUnit.SECONDS.toNanos(29);
    assertThat(health.getStatus("s3://b/p").deleteFailure()).isNotNull();

    nowNanos += TimeUnit.SECONDS.toNanos(1);

    assertThat(health.getStatus("s3://b/p").deleteFailure()).isNull();
    recordSamples("delete", 503, 1);
    assertThat(health.getStatus("s3://b/p").deleteFailure()).isNotNull();
  }

  @Test
  void endsTheFailureOfDeletionsWithAnOutageOfWrites() {
    recordSamples("put", 503, 3);
    recordSamples("delete", 503, 3);

    recordSamples("put", 200, 1);

    assertThat(health.getStatus("s3://b/p").deleteFailure()).isNull();
  }

  @Test
  void reportsDeletionsThatFailWhileWritesSucceed() {
    recordSamples("delete", 403, 3);

    recordSamples("put", 200, 1);

    assertThat(health.getStatus("s3://b/p").deleteFailure()).isEqualTo("HTTP status 403");
  }

  private void recordSamples(String operation, int status, int sampleCount) {
    for (int index = 0; index < sampleCount; index++) {
      health.recordSample(new S3Bucket.Sample(operation, status, status != 200, 0, 0));
    }
  }
}
