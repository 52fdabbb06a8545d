package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.wire.SupportedVersions;
import java.io.IOException;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cases that change nothing. {@code bin/check-upgrade} enables a format. */
class EnableFormatCommandTest extends EmulatedBucketTest {
  private static final int MAX_FORMAT = SupportedVersions.LOCAL.maxFormat();

  @ParameterizedTest
  @CsvSource({
    "0,  0, 0, is already enabled",
    "0, -1, 1, its data may be stored already",
    "0,  1, 1, this release supports formats up to",
    "1,  1, 1, use a newer release"
  })
  void leavesTheClusterUnchanged(
      int enabledOffset, int requestedOffset, int expectedExitCode, String expectedMessage)
      throws IOException, InterruptedException {
    byte[] body =
        Json.encode(new ClusterIdentity(UUID.randomUUID(), 1), MAX_FORMAT + enabledOffset);
    putObject(ClusterIdentity.KEY, body);

    Result result = run("enable-format", String.valueOf(MAX_FORMAT + requestedOffset));

    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
    assertThat(result.output() + result.errorOutput()).contains(expectedMessage);
    try (BucketSession session = openSession("test")) {
      assertThat(session.readKey(ClusterIdentity.KEY).orElseThrow().body()).isEqualTo(body);
    }
  }
}
