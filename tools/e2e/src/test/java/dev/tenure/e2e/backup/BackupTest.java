package dev.tenure.e2e.backup;

import static dev.tenure.e2e.backup.AccountLoad.ACCOUNT_COUNT;
import static dev.tenure.e2e.backup.AccountLoad.TIMEOUT;
import static dev.tenure.e2e.backup.AccountLoad.getAccountUri;
import static dev.tenure.e2e.backup.AccountLoad.getPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.LoopbackHttp;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.node.s3.S3Config;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Backs up a cluster under load and faults, and starts a second cluster from the backup beside it.
 */
@Timeout(400)
@Execution(ExecutionMode.CONCURRENT)
class BackupTest {
  private static final String BACKUP_URL = "s3://tenure/backup";
  private static final String RESTORED_URL = "s3://tenure/restored";

  @TempDir private Path directory;
  private LocalCluster cluster;
  private AccountLoad load;

  @BeforeEach
  void startClusterAndLoad() throws IOException {
    cluster = LocalCluster.start(AccountLoad.createClusterOptions(directory));
    load = new AccountLoad(cluster.getNodes().getFirst(), 0);
    load.waitForWrites(300);
  }

  @AfterEach
  void stopLoadAndCluster() {
    try {
      load.stop();
    } finally {
      cluster.close();
    }
  }

  @Test
  void restoredClusterHasEveryEarlierWriteAndReusesNoPosition() {
    load.repeatInBackground(() -> cluster.runBucketCommand("collect").requireSuccess());
    cluster
        .getEmulator()
        .setFaults(
            "{\"spurious412Rate\": 0.05, \"appliedThenFailedRate\": 0.02, \"latencyProfile\": \"s3\"}");
    runBackup();
    load.waitForWrites(300);
    Map<Integer, Position> before = load.getConfirmedPositions();
    cluster.getNodes().getLast().kill();
    runBackup();
    cluster.getEmulator().clearFaults();
    LocalNode original = cluster.getNodes().getFirst();
    Position laterWrite = writeToAccount(original, 0);
    Position writeOfNewAccount = writeToAccount(original, ACCOUNT_COUNT);

    runOnBucket(BACKUP_URL, "verify").requireSuccess();
    runOnBucket(RESTORED_URL, "restore-backup", "--backup-bucket", BACKUP_URL).requireSuccess();
    LocalNode restored = startNodeOn(RESTORED_URL);
    restored.waitUntilReady();

    Polling.waitUntil(
        "messages are delivered without a client",
        TIMEOUT,
        () -> !runOnBucket(RESTORED_URL, "export").requireSuccess().output().contains("outbox"));
    assertThat(
            IntStream.range(0, ACCOUNT_COUNT)
                .map(
                    index ->
                        Integer.parseInt(presentPosition(restored, index, Position.START).body()))
                .sum())
        .as("coins created")
        .isZero();
    before.forEach(
        (index, position) ->
            assertThat(presentPosition(restored, index, position).statusCode())
                .as("write %s of account %d", position, index)
                .isEqualTo(200));
    assertThat(getPosition(presentPosition(restored, 0, Position.START)).epoch())
        .isGreaterThan(laterWrite.epoch());
    writeToAccount(restored, ACCOUNT_COUNT);
    assertThat(presentPosition(restored, 0, laterWrite).body()).contains("history_diverged");
    assertThat(presentPosition(restored, ACCOUNT_COUNT, writeOfNewAccount).body())
        .contains("history_diverged");
    runOnBucket(RESTORED_URL, "verify").requireSuccess();
    assertThat(restored.readLog()).doesNotContain(original.getName());
    checkNodeRefuses(BACKUP_URL, "holds a backup");
    checkRecoversDeletedAccount(restored, before.get(0));
  }

  @Test
  void exportFailsWhileConfirmedWritesCannotReachTheBucket() {
    Path file = directory.resolve("export.jsonl");
    cluster.getEmulator().setFaults("{\"outage\": \"writes\"}");

    CommandResult result = cluster.runBucketCommand("export", "--output", file.toString());
    cluster.getEmulator().clearFaults();

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.errorOutput()).contains("the export is incomplete");
    assertThat(file).doesNotExist();
  }

  @Test
  void refusesAMirrorOfARunningClusterAndAcceptsOneOfAStoppedCluster() {
    Predicate<String> isHead = key -> key.startsWith("heads/");
    Predicate<String> precedesBlobs = key -> key.compareTo(HistoryKeys.BLOB_PREFIX) < 0;
    copyKeys("s3://tenure/ascending", precedesBlobs);
    copyKeys("s3://tenure/leases-first", precedesBlobs.negate());
    copyKeys("s3://tenure/heads-first", isHead);
    long thresholdMillis = System.currentTimeMillis() + 2000;
    Polling.waitUntil(
        "a lease is newer than the copied keys by the clock tolerance",
        TIMEOUT,
        () -> readLastLeaseMillis() > thresholdMillis);
    copyKeys("s3://tenure/ascending", precedesBlobs.negate());
    copyKeys("s3://tenure/leases-first", precedesBlobs);
    load.stop();
    cluster.getNodes().forEach(LocalNode::terminate);
    copyKeys("s3://tenure/heads-first", isHead.negate());
    copyKeys("s3://tenure/whole", _ -> true);

    for (String prefix : List.of("ascending", "leases-first", "heads-first")) {
      String url = "s3://tenure/" + prefix;
      var result = runOnBucket(url, "verify");
      assertThat(result.exitCode()).as("exit code of verify on %s", url).isEqualTo(1);
      assertThat(result.errorOutput()).contains("copied while its cluster was running");
      checkNodeRefuses(url, "copied while its cluster was running");
    }
    checkNodeRefuses("s3://tenure/whole", "has not been compared with its original");
    runOnBucket("s3://tenure/whole", "verify").requireSuccess();
    LocalNode moved = startNodeOn("s3://tenure/whole");
    moved.waitUntilReady();
    assertThat(presentPosition(moved, 0, load.getConfirmedPositions().get(0)).statusCode())
        .isEqualTo(200);
    runOnBucket("s3://tenure/whole", "verify").requireSuccess();
  }

  private void checkRecoversDeletedAccount(LocalNode node, Position backedUp) {
    String backupUrl = "s3://tenure/second-backup";
    runOnBucket(RESTORED_URL, "backup", "--backup-bucket", backupUrl).requireSuccess();
    String balance = presentPosition(node, 0, backedUp).body();
    cluster
        .runCommand("delete", "account/0", "--admin-url", node.getAdminUrl().toString())
        .requireSuccess();

    runOnBucket(RESTORED_URL, "restore-backup", "account/0", "--backup-bucket", backupUrl)
        .requireSuccess();

    assertThat(presentPosition(node, 0, backedUp).body()).isEqualTo(balance);
    writeToAccount(node, 0);
    runOnBucket(RESTORED_URL, "backup", "--backup-bucket", backupUrl).requireSuccess();
    runOnBucket(RESTORED_URL, "verify").requireSuccess();
  }

  private void copyKeys(String targetUrl, Predicate<String> keyFilter) {
    try (BucketSession source = openSession(LocalCluster.BUCKET_URL);
        BucketSession target = openSession(targetUrl)) {
      Consumer<String> copyKey =
          key -> source.readKey(key).ifPresent(found -> target.writeKey(key, null, found.body()));
      source.listKeys("").stream().filter(keyFilter).forEach(copyKey);
    }
  }

  private long readLastLeaseMillis() {
    try (BucketSession session = openSession(LocalCluster.BUCKET_URL)) {
      return session.readOpenLeases().stream()
          .mapToLong(Lease::uploadedThroughMillis)
          .max()
          .orElseThrow();
    }
  }

  private BucketSession openSession(String url) {
    return BucketSession.openPossiblyEmpty(
        S3Config.createWithKey(url, cluster.getEmulator().getEndpoint(), "test", "test"));
  }

  private void checkNodeRefuses(String url, String expectedMessage) {
    LocalNode node = startNodeOn(url);
    assertThat(node.waitForExit()).isEqualTo(1);
    assertThat(node.readLog()).contains(expectedMessage);
  }

  private LocalNode startNodeOn(String url) {
    LocalNode node = cluster.createNode();
    node.setExtraArguments("--bucket", url);
    node.start();
    return node;
  }

  private void runBackup() {
    cluster.runBucketCommand("backup", "--backup-bucket", BACKUP_URL).requireSuccess();
  }

  private CommandResult runOnBucket(String url, String... arguments) {
    return cluster.runCommand(
        Stream.concat(
                Stream.of(arguments),
                Stream.of(
                    "--bucket", url, "--endpoint", cluster.getEmulator().getEndpoint().toString()))
            .toArray(String[]::new));
  }

  private static Position writeToAccount(LocalNode node, int index) {
    return getPosition(LoopbackHttp.send("POST", getAccountUri(node, index), "0"));
  }

  private static HttpResponse<String> presentPosition(
      LocalNode node, int index, Position position) {
    return LoopbackHttp.send(
        "GET", getAccountUri(node, index), "", "Tenure-Last-Position", position.toString());
  }
}
