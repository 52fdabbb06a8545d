package dev.tenure.e2e.objectapi;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.e2e.objectapi.application.ProbeVersion1;
import dev.tenure.harness.cluster.CommandResult;
import dev.tenure.harness.cluster.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Retention, purges and deletion through the commands, with a backup that follows them. */
@Timeout(240)
class ErasureCommandsTest {
  @TempDir private Path directory;
  private ProbeCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new ProbeCluster(directory, ProbeVersion1.class, 2);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void purgesByApplicationAndOperatorReachTheBackupAndDeletionReachesTheApplication() {
    cluster.runCommand("board", "put comment first-secret");
    cluster.runCommand("board", "put title second-secret");
    assertThat(backUpAndListWrites()).contains("put comment", "put title");

    cluster.runCommand("board", "erase comment");
    Polling.waitUntil(
        "the purge is done",
        ProbeCluster.TIMEOUT,
        () -> cluster.postCommand("board", "list-writes").statusCode() == 404);
    cluster.runCommand("board", "put title final");
    assertThat(backUpAndListWrites()).doesNotContain("comment").containsOnlyOnce("put title");
    runOnOwner("purge", "probe/board", "--before", "now");
    assertThat(backUpAndListWrites()).doesNotContain("title");
    assertThat(cluster.readKey("board", "title")).isEqualTo("final");

    runOnOwner("delete", "probe/board");
    assertThat(cluster.readKey("deletions", "inbox")).isEqualTo("board;");

    cluster.runCommand("versioned", "put title secret");
    cluster.nodes.getEmulator().setFaults("{\"deleteMarkers\": true}");
    for (String command : List.of("purge --before now", "delete")) {
      var result = tryOnOwner((command + " probe/versioned").split(" ", -1));
      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.errorOutput()).contains("versions_kept", "has taken effect");
    }
    assertThat(cluster.readKey("deletions", "inbox")).isEqualTo("board;versioned;");
  }

  @Test
  void collectCutsASmallHistoryAndKeepsItsPin() {
    String draft = writeTitle("draft");
    String release = writeTitle("release");
    cluster.runCommand("board", "pin v1");
    writeTitle("later");

    Polling.waitUntil(
        "the released object is cut",
        ProbeCluster.TIMEOUT,
        () ->
            cluster
                    .nodes
                    .runBucketCommand("collect", "--retention", "1s", "--json")
                    .requireSuccess()
                    .parseJson()
                    .path("cutObjects")
                    .asInt()
                == 1);

    assertThat(cluster.postCommand("board", "read-at-position title " + draft).statusCode())
        .isEqualTo(404);
    assertThat(cluster.runCommand("board", "read-at-position title " + release))
        .isEqualTo("release");
    assertThat(cluster.readKey("board", "title")).isEqualTo("later");
    runOnOwner("restore", "probe/board", "--at", release);
    assertThat(cluster.readKey("board", "title")).isEqualTo("release");
    cluster.nodes.runBucketCommand("verify").requireSuccess();
  }

  private String writeTitle(String title) {
    return cluster
        .postCommand("board", "put title " + title)
        .headers()
        .firstValue("Tenure-Position")
        .orElseThrow();
  }

  private void runOnOwner(String... arguments) {
    tryOnOwner(arguments).requireSuccess();
  }

  private CommandResult tryOnOwner(String... arguments) {
    String adminUrl = cluster.nodes.getNodes().getFirst().getAdminUrl().toString();
    return cluster.nodes.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--admin-url", adminUrl))
            .toArray(String[]::new));
  }

  private String backUpAndListWrites() {
    String url = "s3://tenure/backup";
    cluster.nodes.runBucketCommand("backup", "--backup-bucket", url).requireSuccess();
    String endpoint = cluster.nodes.getEmulator().getEndpoint().toString();
    return cluster
        .nodes
        .runCommand("history", "probe/board", "--bucket", url, "--endpoint", endpoint)
        .requireSuccess()
        .output();
  }
}
