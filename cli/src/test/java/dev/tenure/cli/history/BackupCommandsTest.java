package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.HistoryKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class BackupCommandsTest extends BackupFixtureTest {
  @BeforeEach
  void createObjects() throws IOException {
    createCluster();
  }

  @Test
  void copiesOnlyWhatChangedAndRestoresTheHistoryDespiteBucketFaults() {
    emulator.setFaults(
        "{\"spurious412Rate\": 0.2, \"spurious409Rate\": 0.2, \"maxListKeys\": 7, \"seed\": 1}");

    JsonNode first = runBackup().parseJson();
    JsonNode unchanged = runBackup().parseJson();
    String firstHistory = readHistory("test", "board/large");
    appendValue("second");
    JsonNode changed = runBackup().parseJson();

    assertThat(
            Stream.of(first, unchanged, changed)
                .map(report -> report.path("copiedObjects").asInt()))
        .containsExactly(21, 0, 1);
    assertThat(changed.path("copiedBlobBytes").asLong()).isBetween(100_000L, 101_000L);
    assertThat(runOnPrefix("backup", "verify").output()).startsWith("21 objects verified");
    assertThat(runOnPrefix("backup", "list").output()).hasLineCount(21);
    checkSuccess(runRestore("restored"));
    checkSuccess(runOnPrefix("restored", "verify"));
    assertThat(readHistory("restored", "board/large"))
        .isEqualTo(readHistory("test", "board/large"));
    checkSuccess(runRestore("older", "--generation", "2"));
    assertThat(readHistory("older", "board/large")).isEqualTo(firstHistory);
  }

  @Test
  void readsAGenerationWithMoreObjectsThanOnePage() throws IOException {
    run("import", writeBoards("more.jsonl", 1100, "v").toString());

    checkSuccess(runBackup());

    assertThat(runOnPrefix("backup", "export").output().lines().distinct()).hasSize(1101);
  }

  @Test
  void failedRunChangesNoKeyOfAPublishedGeneration() throws IOException, InterruptedException {
    runBackup();
    String expected = readHistory("test", "board/large");
    List<Bucket.Entry> published = listEntries();
    appendValue("second");
    run("collect", "--retention", "1d", "board/large");
    deleteObject(ObjectKey.of(new ObjectId("board", "b2")));
    putObject(HistoryKeys.getHeadKey(ObjectKey.of(new ObjectId("board", "b1"))), new byte[9]);

    checkFailure(runBackup(KEEP_ONLY_LATEST), "1 objects could not be copied");

    assertThat(listEntries()).containsAll(published);
    assertThat(countRestored(runRestore("restored"))).isEqualTo(21);
    assertThat(readHistory("restored", "board/large")).isEqualTo(expected);
    assertThat(listKeys("restored", HistoryKeys.BLOB_PREFIX)).hasSize(1);
    checkSuccess(runBackup("--allow-incomplete"));
    assertThat(runOnPrefix("backup", "verify").errorOutput())
        .contains("1 objects could not be copied");
    assertThat(runOnPrefix("backup", "inspect", "board/b1").output()).contains("v1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"catalog/", "versions/", "blobs/"})
  void refusesABackupThatLacksAKey(String prefix) {
    runBackup();

    deleteKey("backup", listKeys("backup", prefix).getFirst());

    assertThat(runOnPrefix("backup", "verify").exitCode()).isEqualTo(1);
    assertThat(runOnPrefix("backup", "export").exitCode()).isEqualTo(1);
    assertThat(runRestore("restored").exitCode()).isEqualTo(1);
    assertThat(listKeys("restored", ClusterIdentity.KEY)).isEmpty();
  }

  @Test
  void incompleteRestoreLeavesNoBlobOfADamagedObject() {
    appendValue("second");
    appendValue("third");
    runBackup();
    deleteKey("backup", listKeys("backup", "blobs/").getLast());

    Result result = runRestore("restored", "--allow-incomplete");

    checkSuccess(result);
    assertThat(listKeys("restored", HistoryKeys.BLOB_PREFIX)).isEmpty();
    assertThat(result.errorOutput()).contains("board/large");
  }

  @Test
  void verifyFailsWithoutAnyOneKeyOfAnyGeneration() {
    try (BucketSession session = openSession("test")) {
      var incarnation = new IncarnationId(UUID.randomUUID());
      var loss =
          new LossRecord(incarnation, "n", 1, Verdict.POSSIBLE_LOSS, 1, List.of(), List.of());
      session.writeKey(
          LossRecord.PREFIX + incarnation + LossRecord.KEY_SUFFIX, null, Json.encode(loss));
    }
    runBackup();
    deleteObject(LARGE_KEY);
    runBackup();
    checkSuccess(runRestore("restored"));
    assertThat(listKeys("restored", LossRecord.PREFIX)).hasSize(1);

    try (BucketSession backup = openSession("backup")) {
      var keys = new ArrayList<>(backup.listKeys("catalog/"));
      keys.addAll(backup.listKeys("versions/" + LARGE_KEY));
      keys.addAll(backup.listKeys("blobs/"));
      assertThat(keys).hasSize(7);
      for (String key : keys) {
        byte[] body = backup.readKey(key).orElseThrow().body();
        backup.deleteKey(key);
        checkFailure(runOnPrefix("backup", "verify"), "is missing");
        backup.writeKey(key, null, body);
      }
    }
    checkSuccess(runOnPrefix("backup", "verify"));
  }

  @Test
  void refusesAVersionThatHoldsAnOlderOne() {
    runBackup();
    appendValue("second");
    runBackup();
    try (BucketSession backup = openSession("backup")) {
      List<String> keys = backup.listKeys("versions/" + LARGE_KEY);
      backup.deleteKey(keys.getLast());
      backup.writeKey(keys.getLast(), null, backup.readKey(keys.getFirst()).orElseThrow().body());
    }

    checkFailure(runOnPrefix("backup", "verify"), "holds the content of another key");
    assertThat(runRestore("restored").exitCode()).isEqualTo(1);
    checkSuccess(runBackup("--repair"));
    checkFailure(runRestore("restored", "--generation", "3"), "holds an unfinished restore");
    checkSuccess(runRestore("new"));
    assertThat(runOnPrefix("new", "inspect", "board/large").output()).contains("second");
  }

  @Test
  void resumesARestoreAfterALaterBackup() {
    runBackup();
    try (BucketSession backup = openSession("backup")) {
      String key = backup.listKeys("blobs/").getFirst();
      Bucket.Found blob = backup.readKey(key).orElseThrow();
      backup.writeKey(key, blob.etag(), new byte[9]);
      assertThat(countRestored(runRestore("restored"))).isEqualTo(20);

      backup.deleteKey(key);
      backup.writeKey(key, null, blob.body());
    }
    appendValue("second");
    runBackup();

    assertThat(countRestored(runRestore("restored"))).isEqualTo(21);
    assertThat(runOnPrefix("restored", "verify").output()).startsWith("21 objects verified");
    assertThat(runOnPrefix("restored", "inspect", "board/large").output()).doesNotContain("second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"catalog/", "versions/", "blobs/"})
  void repairsAMissingKey(String prefix) {
    runBackup();
    deleteKey("backup", listKeys("backup", prefix).getFirst());

    checkSuccess(runBackup("--repair", "--keep-generations", "1", "--grace-period", "0s"));

    checkSuccess(runOnPrefix("backup", "verify"));
  }

  @Test
  void erasesWhatRetentionAndDeletionRemovedOnlyAfterTheGracePeriod() {
    runBackup();
    List<String> originalBlobs = listKeys("backup", "blobs/");
    run("collect", "--retention", "1d", "board/large");

    runBackup("--keep-generations", "1");
    assertThat(listKeys("backup", "blobs/")).containsAll(originalBlobs);
    runBackup("--grace-period", "0s");
    assertThat(listKeys("backup", "blobs/")).containsAll(originalBlobs);
    runBackup("--grace-period", "0s");
    assertThat(listKeys("backup", "blobs/")).hasSize(1).doesNotContainAnyElementsOf(originalBlobs);
    assertThat(runOnPrefix("backup", "list", "--generations").output()).hasLineCount(3);
    checkFailure(runRestore("expired", "--generation", "1"), "holds generations 2 to 4, but not 1");
    checkSuccess(runOnPrefix("backup", "verify"));

    deleteObject(LARGE_KEY);
    checkSuccess(runBackup(KEEP_ONLY_LATEST));

    assertThat(listKeys("backup", "blobs/")).isEmpty();
    assertThat(listKeys("backup", "versions/")).hasSize(21);
    assertThat(listKeys("backup", "catalog/")).hasSize(1);
    assertThat(countRestored(runRestore("restored"))).isEqualTo(20);
  }

  @Test
  void erasesWhatOnlyAFailedRunUploaded() {
    emulator.setFaults("{\"keyPrefix\": \"backup/catalog/\", \"accessDenied\": true}");
    checkFailure(runBackup(), "keep failing");
    emulator.setFaults("{}");
    assertThat(listKeys("backup", "blobs/")).hasSize(1);
    deleteObject(LARGE_KEY);

    checkSuccess(runBackup());

    assertThat(listKeys("backup", "blobs/")).isEmpty();
    assertThat(listKeys("backup", "versions/")).hasSize(21);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishesNoGenerationThatSharesAMissingBlob(boolean isObjectChanged) {
    appendValue("second");
    runBackup();
    deleteKey("backup", listKeys("backup", "blobs/").getFirst());
    if (isObjectChanged) {
      appendValue("third");
    }

    checkFailure(runBackup(), "board/large: the backup's copy is damaged");

    assertThat(runOnPrefix("backup", "list", "--generations").output()).hasLineCount(1);
    checkSuccess(runBackup("--repair"));
    checkSuccess(runRestore("restored"));
  }

  @Test
  void erasesABlobThatAnOverlappingRunUploadedAfterTheErasureOfItsVersion() {
    runBackup();
    String blobKey = listKeys("backup", "blobs/").getFirst();
    deleteObject(LARGE_KEY);
    runBackup(KEEP_ONLY_LATEST);
    try (BucketSession backup = openSession("backup")) {
      backup.writeKey(blobKey, null, new byte[9]);
    }

    checkSuccess(runBackup(KEEP_ONLY_LATEST));

    assertThat(listKeys("backup", "blobs/")).isEmpty();
  }

  @Test
  void takesAPrefixWithOnlyADirectoryMarkerForEmpty() {
    for (String prefix : List.of("backup", "restored")) {
      try (BucketSession session = openSession(prefix)) {
        session.writeKey("", null, new byte[0]);
      }
    }

    checkSuccess(runBackup());
    checkSuccess(runRestore("restored"));
  }

  @Test
  void writesToNoPrefixThatHoldsSomethingElse() {
    runBackup();
    createClusterIdentity("other");

    checkFailure(
        run("backup", "--backup-bucket", "s3://tenure/other"), "neither empty nor a backup");
    checkFailure(
        runOnPrefix("other", "backup", "--backup-bucket", "s3://tenure/backup"),
        "holds a backup of cluster");
    checkFailure(runRestore("test"), "is not empty");
    checkFailure(runOnPrefix("backup", "collect", "--retention", "1s"), "holds a backup");
    assertThat(listKeys("other", "")).hasSize(1);
  }

  @Test
  void refusesPrefixesThatOverlap() {
    runBackup();
    List<String> clusterKeys = listKeys("test", "");
    String alias = "http://localhost:" + emulator.getEndpoint().getPort();

    for (String url : List.of("s3://tenure/test", "s3://tenure/test/inner", "s3://tenure")) {
      checkFailure(run("backup", "--backup-bucket", url), "overlap");
      checkFailure(run("backup", "--backup-bucket", url, "--backup-endpoint", alias), "overlap");
    }
    checkFailure(runRestore("backup/inner"), "overlap");
    checkFailure(runRestore("backup/inner", "--backup-endpoint", alias), "overlap");

    assertThat(listKeys("test", "")).isEqualTo(clusterKeys);
    assertThat(listKeys("backup/inner", "")).isEmpty();
    checkSuccess(run("backup", "--backup-bucket", "s3://tenure/test-backup"));
  }

  @Test
  void restoresABackupWhoseDescriptorIsLost() {
    checkSuccess(runBackup());
    checkSuccess(runBackup());
    deleteKey("backup", "backup.json");

    Result result = runRestore("restored");

    assertThat(result.exitCode()).as("the restore without backup.json: %s", result).isZero();
    assertThat(result.errorOutput()).contains("generation 2");
    checkSuccess(runOnPrefix("restored", "verify"));
    assertThat(listKeys("backup", "descriptors/")).hasSize(1);
    assertThat(runOnPrefix("backup", "verify").exitCode()).isEqualTo(1);
    assertThat(runOnPrefix("backup", "export").exitCode()).isEqualTo(1);
  }

  /** The previous release publishes generations without a copy of the descriptor. */
  @Test
  void restoresAnOutdatedCopyOfTheDescriptorOnlyByItsGeneration() {
    checkSuccess(runBackup());
    String copyKey = listKeys("backup", "descriptors/").getFirst();
    try (BucketSession backup = openSession("backup")) {
      byte[] outdatedCopy = backup.readKey(copyKey).orElseThrow().body();
      checkSuccess(runBackup());
      backup.listKeys("descriptors/").forEach(backup::deleteKey);
      backup.writeKey(copyKey, null, outdatedCopy);
    }
    deleteKey("backup", "backup.json");

    Result result = runRestore("restored");

    assertThat(result.exitCode()).as("the restore of an outdated copy: %s", result).isEqualTo(1);
    assertThat(result.errorOutput()).contains("keys of generation 2", "--generation 1");
    checkSuccess(runRestore("restored", "--generation", "1"));
  }

  private List<Bucket.Entry> listEntries() {
    try (BucketSession backup = openSession("backup")) {
      return backup.listEntries("");
    }
  }

  private static int countRestored(Result result) {
    return result.parseJson().required("restoredObjects").asInt();
  }
}
