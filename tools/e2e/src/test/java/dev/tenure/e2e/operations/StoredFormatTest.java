package dev.tenure.e2e.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import dev.tenure.harness.cluster.Polling;
import dev.tenure.wire.FormatVersion;
import dev.tenure.wire.SupportedVersions;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens a bucket and two disks that an earlier format version left after a crash in a bucket
 * outage. A failure means that an upgrade cannot read its users' data. bin/write-format-fixture
 * wrote them.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Execution(ExecutionMode.CONCURRENT)
class StoredFormatTest {
  private static final String OBJECT_DIRECTORY = "objects/";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** With these, the unpacked bucket would be refused as a copy of a crashed cluster. */
  private static final Set<String> SKIPPED_ENTRIES =
      Set.of("objects/cluster.anchor", "objects/cluster.origin");

  @TempDir private Path directory;

  private final HttpClient httpClient = HttpClient.newHttpClient();
  private LocalCluster cluster;

  @BeforeEach
  void startEmulator() {
    cluster = LocalCluster.start(new ClusterOptions(directory).setNodeCount(0));
  }

  private void unpackFixture(int formatVersion) throws IOException, InterruptedException {
    try (var archive =
        new ZipInputStream(getClass().getResourceAsStream("format-" + formatVersion + ".zip"))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        if (SKIPPED_ENTRIES.contains(entry.getName())) {
          continue;
        }
        if (entry.isDirectory()) {
          Files.createDirectories(directory.resolve(entry.getName()));
        } else if (entry.getName().startsWith(OBJECT_DIRECTORY)) {
          putObject(entry.getName().substring(OBJECT_DIRECTORY.length()), archive.readAllBytes());
        } else {
          Files.copy(archive, directory.resolve(entry.getName()));
        }
      }
    }
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
    httpClient.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 5})
  void recoversEveryWriteAndErasesReplies(int formatVersion)
      throws IOException, InterruptedException {
    checkRecovery(formatVersion);
    checkReplyErasure(formatVersion);
  }

  @Test
  void recoversEveryWriteOfFormat3AndEnablesFormat6() throws IOException, InterruptedException {
    checkRecovery(3);

    Polling.waitUntil(
        "the earlier release's logs are drained",
        TIMEOUT,
        () -> cluster.runBucketCommand("enable-format", "6").exitCode() == 0);

    assertThat(sendRequest("POST", "small", "/counters/votes", "Idempotency-Key", "once"))
        .isEqualTo("1");
    assertThat(sendRequest("GET", "small", "/counters/votes")).isEqualTo("2");
    cluster.runBucketCommand("verify").requireSuccess();
  }

  private void checkRecovery(int formatVersion) throws IOException, InterruptedException {
    unpackFixture(formatVersion);
    // The unpacked bucket is a copy without an original.
    cluster.runBucketCommand("verify", "--allow-incomplete").requireSuccess();
    assertThat(cluster.runBucketCommand("export", "--allow-incomplete").requireSuccess().output())
        .contains("shape/segment")
        .doesNotContain("shape/journal");
    LocalNode first = cluster.createNode();
    cluster.createNode();
    if (formatVersion < FormatVersion.MIN_ENABLED) {
      first.start();
      assertThat(first.waitForExit()).isEqualTo(1);
      assertThat(first.readLog()).contains("'tenure enable-format 5'");
      cluster.runBucketCommand("enable-format", "5").requireSuccess();
    }
    cluster.startStoppedNodes();

    assertThat(sendRequest("GET", "small", "/shapes")).isEqualTo("{\"a\":\"Zmlyc3Q=\"}");
    assertThat(sendRequest("POST", "small", "/counters/votes", "Idempotency-Key", "again"))
        .isEqualTo("2");
    assertThat(sendRequest("GET", "large", "/shapes/c")).isEqualTo("x".repeat(600_000));
    assertThat(sendRequest("GET", "tail", "/shapes/segment")).isEqualTo("uploaded");
    assertThat(sendRequest("GET", "tail", "/shapes/journal")).isEqualTo("synced");
    assertThat(cluster.runBucketCommand("losses", "--json").requireSuccess().parseJson()).isEmpty();
  }

  private void checkReplyErasure(int formatVersion) {
    String adminUrl = cluster.getNodes().getFirst().getAdminUrl().toString();
    String[] purge = {"purge", "board/small", "--before", "now", "--admin-url", adminUrl};
    Supplier<String> repeat =
        () -> sendRequest("POST", "small", "/counters/votes", "Idempotency-Key", "once");

    assertThat(repeat.get()).isEqualTo("1");

    Polling.waitUntil(
        "the earlier release's logs are drained",
        TIMEOUT,
        () -> cluster.runCommand(purge).exitCode() == 0);

    assertThat(cluster.runCommand("status", "--admin-url", adminUrl).output())
        .contains("A rollback is possible");
    assertThat(repeat.get()).contains(formatVersion < 4 ? "deduplication_expired" : "reply_erased");
    assertThat(sendRequest("GET", "small", "/counters/votes")).isEqualTo("2");
    cluster.runBucketCommand("verify").requireSuccess();
  }

  @Test
  void backsUpRestoresAndPurgesWhatTheBucketHolds() throws IOException, InterruptedException {
    unpackFixture(1);
    String backupUrl = "s3://tenure/backup";
    String restoredUrl = "s3://tenure/restored";
    CompletableFuture<CommandResult> refused =
        CompletableFuture.supplyAsync(
            () -> cluster.runBucketCommand("backup", "--backup-bucket", backupUrl + "-refused"));
    cluster
        .runBucketCommand("backup", "--backup-bucket", backupUrl, "--allow-incomplete")
        .requireSuccess();
    assertThat(refused.join().exitCode())
        .as("exit code with logs that are not recovered")
        .isEqualTo(1);
    String endpoint = cluster.getEmulator().getEndpoint().toString();
    cluster
        .runCommand(
            "restore-backup",
            "--backup-bucket",
            backupUrl,
            "--bucket",
            restoredUrl,
            "--endpoint",
            endpoint)
        .requireSuccess();
    LocalNode node = cluster.createNode();
    node.setDataDirectory(directory.resolve("restored"));
    node.setExtraArguments("--bucket", restoredUrl);
    cluster.startStoppedNodes();

    cluster
        .runCommand(
            "purge", "board/large", "--before", "now", "--admin-url", node.getAdminUrl().toString())
        .requireSuccess();
    node.terminate();
    cluster.startStoppedNodes();

    assertThat(sendRequest("GET", "large", "/shapes/c")).isEqualTo("x".repeat(600_000));
    assertThat(sendRequest("GET", "tail", "/shapes/segment")).isEqualTo("uploaded");
  }

  @Test
  void refusesABucketOfANewerFormat() throws IOException, InterruptedException {
    int version = SupportedVersions.LOCAL.maxFormat() + 1;
    unpackFixture(1);
    putObject(
        "cluster.json", ("{\"formatVersion\": " + version + "}").getBytes(StandardCharsets.UTF_8));
    LocalNode node = cluster.createNode();
    node.start();

    assertThat(node.waitForExit()).isEqualTo(1);
    assertThat(node.readLog()).contains("cluster.json", "format version is " + version);
  }

  private String sendRequest(String method, String name, String path, String... headers) {
    return cluster.sendRequest(method, new ObjectId("board", name), path, "", headers).body();
  }

  private void putObject(String key, byte[] body) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(
                cluster
                    .getEmulator()
                    .getEndpoint()
                    .resolve("/tenure/" + LocalCluster.KEY_PREFIX + key))
            .version(HttpClient.Version.HTTP_1_1)
            .PUT(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    assertThat(httpClient.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
        .isEqualTo(200);
  }
}
