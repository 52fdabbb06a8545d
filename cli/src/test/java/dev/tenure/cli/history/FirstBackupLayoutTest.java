package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.emulator.Emulator;
import dev.tenure.node.probe.BucketOrigin;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads what commit 879ae66 wrote. {@code backup} is a backup of a running node with the boards
 * small, large (chunks, snapshots and a tail), purged and deleted. {@code torn} is that backup
 * after a run that failed, and that followed a write to small and its purge. {@code test} is the
 * cluster's bucket after that, and after a drain.
 */
class FirstBackupLayoutTest extends BackupFixtureTest {
  private static final byte[] ORIGIN =
      "s3://tenure/test 2020-01-01T00:00:00Z".getBytes(StandardCharsets.UTF_8);

  @BeforeEach
  void uploadFixture() throws IOException {
    uploadArchive("backup-layout-1.zip");
  }

  /**
   * The drained cluster of the fixture is the original, and the copies are stored long after it.
   */
  @Test
  void verifyRefusesATornCopyOfAStoppedCluster() {
    String smallKey = HistoryKeys.getHeadKey(ObjectKey.of(new ObjectId("board", "small")));
    copyCluster("whole", _ -> true);
    copyCluster("interrupted", key -> key.compareTo("leases/") < 0);
    copyCluster(
        "without-head", key -> !key.equals(smallKey) && !key.contains(smallKey.substring(6)));
    copyCluster("without-identity", key -> !key.equals(ClusterIdentity.KEY));
    copyCluster("stale", key -> !key.equals(smallKey) && !key.equals("cluster.anchor"));
    try (BucketSession backup = openSession("backup");
        BucketSession stale = openSession("stale")) {
      stale.writeKey(smallKey, null, backup.readKey(smallKey).orElseThrow().body());
    }

    assertThat(runOnPrefix("whole", "verify"))
        .extracting(Result::exitCode, Result::errorOutput)
        .containsExactly(0, "");
    checkFailure(runOnPrefix("interrupted", "verify"), "may lack confirmed writes of any age");
    checkFailure(runOnPrefix("without-head", "verify"), "the copy is torn");
    checkFailure(runOnPrefix("without-identity", "verify"), "is missing from this copy");
    checkFailure(runOnPrefix("stale", "verify"), "the copy is torn");
    checkFailure(runOnPrefix("stale", "verify", "board/small"), "the copy is torn");
    checkFailure(runOnPrefix("stale", "verify", "--allow-incomplete"), "the copy is torn");
  }

  @Test
  void verifyPassesACopyThatItCannotCompareOnlyOnRequest() {
    copyCluster("orphaned", _ -> true);
    copyCluster("without-origin", key -> !key.equals(BucketOrigin.ORIGIN_KEY));
    copyCluster(
        "without-markers",
        key -> !key.equals(BucketOrigin.ORIGIN_KEY) && !key.equals("cluster.anchor"));
    deleteKey("test", ClusterIdentity.KEY);

    for (String prefix : List.of("orphaned", "without-origin", "without-markers")) {
      checkFailure(runOnPrefix(prefix, "verify"), "cannot be compared");
      Result accepted = runOnPrefix(prefix, "verify", "--allow-incomplete");
      checkSuccess(accepted);
      assertThat(accepted.errorOutput()).contains("cannot be compared");
    }
  }

  @Test
  void verifyComparesACopyWithTheSameUrlOnAnotherStore() throws IOException, InterruptedException {
    try (Emulator originalStore = emulator) {
      directory = directory.resolve("second-store");
      startEmulator();
      uploadFixture();
      putObject(BucketOrigin.ORIGIN_KEY, ORIGIN);
      String[] verify = {"verify", "--original-endpoint", originalStore.getEndpoint().toString()};

      checkFailure(run("verify"), "--original-endpoint");
      checkSuccess(run(verify));
      assertThat(
              run(verify[0], verify[1], verify[2], "--json")
                  .parseJson()
                  .path("comparedWithOriginal")
                  .asBoolean())
          .isTrue();
      deleteKey("test", HistoryKeys.getHeadKey(ObjectKey.of(new ObjectId("board", "small"))));
      checkFailure(run(verify), "the copy is torn");
    }
  }

  @Test
  void nodeAdoptsACopyOnlyAfterVerifyHasComparedIt() {
    String smallKey = HistoryKeys.getHeadKey(ObjectKey.of(new ObjectId("board", "small")));
    copyCluster("whole", _ -> true);
    copyCluster("without-head", key -> !key.equals(smallKey));
    assertThat(adoptPrefix("whole")).get().asString().contains("run 'tenure verify'");

    checkSuccess(runOnPrefix("whole", "verify"));
    checkFailure(runOnPrefix("without-head", "verify"), "the copy is torn");

    assertThat(adoptPrefix("whole")).isEmpty();
    assertThat(adoptPrefix("without-head")).isPresent();
  }

  /** As in a replica, or after a repeated sync, the keys are older than the last renewal. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acceptsACopyWithOldKeysThatEqualsItsOriginal(boolean keepsTimes) {
    try (BucketSession session = openSession("test")) {
      String key = session.listKeys(Lease.PREFIX).getFirst();
      Bucket.Found found = session.readKey(key).orElseThrow();
      Lease renewed =
          MessageFixtureTest.renewLease(
              Lease.decode(key, found.body()), 1, MessageFixtureTest.LATER_MILLIS);
      copyCluster("stale-lease", _ -> true);
      session.writeKey(key, found.etag(), renewed.encode());
    }
    copyCluster("replica", _ -> true);
    if (keepsTimes) {
      try (BucketSession replica = openSession("replica")) {
        long anchorMillis = replica.listEntries("cluster.anchor").getFirst().modifiedMillis();
        String origin = "s3://tenure/test " + Instant.ofEpochSecond(anchorMillis / 1000);
        replica.deleteKey(BucketOrigin.ORIGIN_KEY);
        replica.writeKey(BucketOrigin.ORIGIN_KEY, null, origin.getBytes(StandardCharsets.UTF_8));
      }
    }
    assertThat(adoptPrefix("replica"))
        .get()
        .asString()
        .contains(keepsTimes ? "run 'tenure verify'" : "copied while its cluster was running");

    checkSuccess(runOnPrefix("replica", "verify"));

    assertThat(adoptPrefix("replica")).isEmpty();
    checkFailure(runOnPrefix("stale-lease", "verify"), "the copy is torn");
  }

  @Test
  void nodeStartsOnAPrefixWhoseKeysWereCopiedBackUnderARunningNode() {
    copyCluster("repaired", _ -> true);
    try (BucketSession session = openSession("repaired")) {
      var origin = new BucketOrigin(session.getBucketClient(), session.getConfig().url());
      session.runOperation(onDone -> origin.adoptAfterRepair(true, onDone));
      assertThat(adoptPrefix("repaired")).isPresent();

      session.runOperation(onDone -> origin.adoptAfterRepair(false, onDone));
    }

    assertThat(adoptPrefix("repaired")).isEmpty();
  }

  private Optional<String> adoptPrefix(String bucketPrefix) {
    try (BucketSession session = openSession(bucketPrefix)) {
      return session.await(
          new BucketOrigin(session.getBucketClient(), session.getConfig().url())::adoptPrefix);
    }
  }

  private void copyCluster(String bucketPrefix, Predicate<String> keyFilter) {
    try (BucketSession source = openSession("test");
        BucketSession target = openSession(bucketPrefix)) {
      for (String key : source.listKeys("").stream().filter(keyFilter).toList()) {
        // The fixture was written under another prefix.
        byte[] body =
            key.equals(BucketOrigin.ORIGIN_KEY) ? ORIGIN : source.readKey(key).orElseThrow().body();
        target.writeKey(key, null, body);
      }
    }
  }

  @Test
  void verifiesAndRestoresTheBackup() {
    assertThat(runOnPrefix("backup", "verify").output()).startsWith("3 objects verified");
    assertThat(runOnPrefix("backup", "export").output()).hasLineCount(3);

    checkSuccess(runRestore("restored"));

    checkSuccess(runOnPrefix("restored", "verify"));
    for (String object : List.of("board/large", "board/purged")) {
      assertThat(readHistory("restored", object)).isEqualTo(readHistory("test", object));
    }
    assertThat(runOnPrefix("restored", "inspect", "board/small").output())
        .contains("at 1.3: 3 keys");
  }

  @Test
  void addsGenerationsAndKeepsTheFirstUntilItExpires() {
    String firstHistory = readHistory("backup", "board/small");

    checkSuccess(runBackup());

    checkSuccess(runOnPrefix("backup", "verify"));
    assertThat(readHistory("backup", "board/small", "--generation", "1")).isEqualTo(firstHistory);
    assertThat(runOnPrefix("backup", "inspect", "board/small").output()).contains("later");
    checkSuccess(runBackup(KEEP_ONLY_LATEST));
    assertThat(listKeys("backup", "h")).isEmpty();
    assertThat(runOnPrefix("backup", "verify").output()).startsWith("3 objects verified");
  }

  @Test
  void keepsAndRecoversAnObjectThatOnlyTheFirstGenerationHolds() {
    String expected = readHistory("test", "board/large");
    deleteKey("test", HistoryKeys.getHeadKey(LARGE_KEY));

    checkFailure(runBackup(), "board/large is missing");
    checkSuccess(
        runBackup("--allow-incomplete", "--keep-generations", "1", "--grace-period", "0s"));
    enableFormat5();
    checkSuccess(runRestore("test", "board/large"));

    assertThat(readHistory("test", "board/large")).isEqualTo(expected);
    // The fixture was written under another prefix, and so counts as a copy.
    checkSuccess(run("verify", "board/large", "--allow-incomplete"));
  }

  @Test
  void refusesACutThatAFailedRunHasChanged() {
    String[] restore = {"restore-backup", "--backup-bucket", "s3://tenure/torn"};

    checkFailure(runOnPrefix("torn", "verify"), "has erased position 1.3");
    checkFailure(runOnPrefix("restored", restore), "has erased position 1.3");

    checkSuccess(runOnPrefix("restored", restore[0], restore[1], restore[2], "--allow-incomplete"));
    assertThat(runOnPrefix("restored", "verify").output()).startsWith("3 objects verified");
    checkSuccess(run("backup", "--backup-bucket", "s3://tenure/torn"));
  }
}
