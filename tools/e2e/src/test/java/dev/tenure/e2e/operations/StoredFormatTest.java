package dev.tenure.e2e.operations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.harness.cluster.ClusterOptions;
import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.LocalCluster;
import dev.tenure.harness.cluster.LocalNode;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens a bucket and two disks that format version 1 left after a crash in a bucket outage. A
 * failure means that an upgrade cannot read its users' data. bin/write-format-fixture wrote them.
 */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StoredFormatTest {
  private static final String OBJECT_DIRECTORY = "objects/";

  @TempDir private Path directory;

  private final HttpClient httpClient = HttpClient.newHttpClient();
  private LocalCluster cluster;

  @BeforeEach
  void unpackFixture() throws IOException, InterruptedException {
    cluster = LocalCluster.start(new ClusterOptions(directory).setNodeCount(0));
    try (var archive = new ZipInputStream(getClass().getResourceAsStream("format-1.zip"))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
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

  @Test
  void recoversEveryWrite() {
    cluster.runBucketCommand("verify").requireSuccess();
    assertThat(cluster.runBucketCommand("export", "--allow-incomplete").requireSuccess().output())
        .contains("shape/segment")
        .doesNotContain("shape/journal");
    cluster.createNode();
    cluster.createNode();
    cluster.startStoppedNodes();

    assertThat(sendRequest("GET", "small", "/shapes")).isEqualTo("{\"a\":\"Zmlyc3Q=\"}");
    assertThat(sendRequest("POST", "small", "/counters/votes", "Idempotency-Key", "again"))
        .isEqualTo("2");
    assertThat(sendRequest("GET", "large", "/shapes/c")).isEqualTo("x".repeat(600_000));
    assertThat(sendRequest("GET", "tail", "/shapes/segment")).isEqualTo("uploaded");
    assertThat(sendRequest("GET", "tail", "/shapes/journal")).isEqualTo("synced");
    assertThat(cluster.runBucketCommand("losses", "--json").requireSuccess().parseJson()).isEmpty();
  }

  @Test
  void backsUpRestoresAndPurgesWhatTheBucketHolds() {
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
    putObject("cluster.json", "{\"formatVersion\": 3}".getBytes(StandardCharsets.UTF_8));
    LocalNode node = cluster.createNode();
    node.start();

    assertThat(node.waitForExit()).isEqualTo(1);
    assertThat(node.readLog()).contains("cluster.json", "format version is 3");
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
