package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.membership.MemberKeys;
import dev.tenure.core.model.Verdict;
import dev.tenure.wire.SupportedVersions;
import java.io.IOException;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The cases that need no node. {@code bin/check-upgrade} enables a format in a fleet. */
class EnableFormatCommandTest extends EmulatedBucketTest {
  private static final int MAX_FORMAT = SupportedVersions.LOCAL.maxFormat();

  @ParameterizedTest
  @CsvSource({
    "0,  0, 0, is already enabled",
    "0, -1, 1, its data may be stored already",
    "0,  1, 1, this release writes formats 5 to",
    "1,  1, 1, use a newer release",
    "-3, -2, 1, this release writes formats 5 to"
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

  @Test
  void enablesTheFormatOfAClusterWhoseEarlierReleaseHasStopped()
      throws IOException, InterruptedException {
    putObject(ClusterIdentity.KEY, Json.encode(new ClusterIdentity(UUID.randomUUID(), 1), 4));
    try (BucketSession session = openSession("test")) {
      BackupFixtureTest.writeLog(
          session,
          BackupFixtureTest.LARGE_KEY,
          new Position(1, 1),
          new Lease.Closure(1, 1, 1, Verdict.COMPLETE));
    }
    putObject(
        listKeys(MemberKeys.PREFIX).findFirst().orElseThrow(),
        Json.encode(new SupportedVersions(3, 4, 4)));
    assertThat(run("repair", "--all").errorOutput()).contains("'tenure enable-format 5'");
    assertThat(readEnabledFormat()).isEqualTo(4);

    assertThat(run("enable-format", "5").errorOutput()).isEmpty();

    assertThat(readEnabledFormat()).isEqualTo(5);
  }

  @Test
  void keepsThePreviousFormatInAnImportAndARepair() throws IOException, InterruptedException {
    putObject(ClusterIdentity.KEY, Json.encode(new ClusterIdentity(UUID.randomUUID(), 1), 5));

    assertThat(run("import", writeBoards("boards.jsonl", 1, "v").toString()).exitCode()).isZero();
    assertThat(run("repair", "--all").exitCode()).isZero();

    assertThat(readEnabledFormat()).isEqualTo(5);
  }

  @Test
  void enablesTheFormatOfAnImportIntoAnEmptyPrefix() throws IOException {
    assertThat(run("import", writeBoards("boards.jsonl", 1, "v").toString()).exitCode()).isZero();

    assertThat(readEnabledFormat()).isEqualTo(MAX_FORMAT);
  }

  private int readEnabledFormat() {
    try (BucketSession session = openSession("test")) {
      return session.readRequiredKey(ClusterIdentity.KEY, Json::findFormatVersion).orElseThrow();
    }
  }
}
