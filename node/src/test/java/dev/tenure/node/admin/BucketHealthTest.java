package dev.tenure.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.node.s3.S3Bucket;
import org.junit.jupiter.api.Test;

class BucketHealthTest {
  private final BucketHealth health = new BucketHealth();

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
