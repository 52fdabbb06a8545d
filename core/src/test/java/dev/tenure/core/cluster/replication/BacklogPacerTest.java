package dev.tenure.core.cluster.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BacklogPacerTest {
  private static final int MAX_BYTES = 32 << 20;
  private static final long BYTES_PER_SECOND = 800_000;

  private final BacklogPacer pacer = new BacklogPacer(MAX_BYTES, MAX_BYTES);
  private long unuploadedBytes;

  @Test
  void startsSmallAfterAnOutage() {
    uploadRepeatedly(Duration.ofSeconds(60));

    assertThat(pacer.getSegmentLimitBytes()).isEqualTo(MAX_BYTES / 32);
  }

  @Test
  void boundsTheBacklogIfEachUploadIsRepeated() {
    for (int count = 0; count < 100; count++) {
      uploadRepeatedly(Duration.ofSeconds(3));

      assertThat(unuploadedBytes).isLessThan(10 * BYTES_PER_SECOND);
    }
  }

  private void uploadRepeatedly(Duration duration) {
    long appendedBytes = duration.toSeconds() * BYTES_PER_SECOND;
    unuploadedBytes += appendedBytes - Math.min(unuploadedBytes, pacer.getSegmentLimitBytes());
    pacer.recordUpload(
        new BacklogPacer.Upload(duration.toNanos(), true, appendedBytes), 0, unuploadedBytes);
  }
}
