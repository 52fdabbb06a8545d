package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster deletes or loses one object, and the backup has to keep it and give it back. */
class ObjectRecoveryTest extends BackupFixtureTest {
  private static final String HEAD_KEY = HistoryKeys.getHeadKey(LARGE_KEY);

  private String expectedHistory;

  @BeforeEach
  void createBackup() throws IOException {
    createCluster();
    appendValue("second");
    checkSuccess(runBackup());
    expectedHistory = readHistory("test", "board/large");
  }

  /** With 2 writes or more, the new history reaches the old one's position, time and revision. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 5})
  void keepsAnObjectWhoseHeadWasLostAndWrittenAgain(int writeCount) {
    deleteKey("test", HEAD_KEY);
    IntStream.range(0, writeCount).forEach(index -> appendValue("other" + index));

    checkFailure(runBackup(KEEP_ONLY_LATEST), "'tenure restore-backup board/large'");
    checkSuccess(
        runBackup("--allow-incomplete", "--keep-generations", "1", "--grace-period", "0s"));
    assertThat(runBackup("--repair").exitCode()).isEqualTo(1);

    assertThat(readHistory("backup", "board/large")).isEqualTo(expectedHistory);
    checkSuccess(runBackup("--replace", "board/large"));
    checkSuccess(runBackup());
    assertThat(runOnPrefix("backup", "inspect", "board/large").output()).doesNotContain("second");
  }

  @Test
  void keepsAnObjectWhoseHeadWasRolledBack() throws IOException, InterruptedException {
    byte[] olderHead;
    try (BucketSession session = openSession("test")) {
      olderHead = session.readKey(HEAD_KEY).orElseThrow().body();
    }
    appendValue("third");
    runBackup();
    putObject(HEAD_KEY, olderHead);
    appendValue("other");
    appendValue("another");

    checkFailure(runBackup(), "lacks the backup's write 3.3");
  }

  @Test
  void undoesADeletionThatLaterGenerationsHold() {
    deleteObject(LARGE_KEY);
    IntStream.range(0, 4).forEach(_ -> checkSuccess(runBackup()));

    checkSuccess(runRestore("test", "board/large"));

    checkSuccess(runRestore("test", "board/large"));
    checkRecovered();
  }

  @Test
  void recoversALostHead() {
    deleteKey("test", HEAD_KEY);

    checkSuccess(runRestore("test", "board/large"));

    checkRecovered();
  }

  @Test
  void recoversAnOlderGenerationOnlyOverADeletedObject() {
    appendValue("third");
    runBackup();

    checkFailure(runRestore("test", "board/large", "--generation", "1"), "delete it first");
    assertThat(readHistory("test", "board/large")).contains("third");
    deleteObject(LARGE_KEY);
    checkSuccess(runRestore("test", "board/large", "--generation", "1"));

    checkRecovered();
    checkFailure(runRestore("test", "board/unknown"), "has no writes in any generation");
  }

  @Test
  void recoversPinsAndTheStartOfAShortenedHistory() {
    try (BucketSession session = openSession("test")) {
      Operation pin =
          new Operation.SystemPut(
              "pins",
              new ByteWriter().writeString("v1").writePosition(new Position(1, 1)).toByteArray());
      appendRecords(
          session, LARGE, List.of(new WriteRecord(new Position(3, 3), 1, "user", 1, List.of(pin))));
    }
    run("collect", "--retention", "1d", "board/large");
    IntStream.range(0, 12).forEach(index -> appendValue("later" + index));
    runBackup();
    expectedHistory = readHistory("test", "board/large");
    deleteObject(LARGE_KEY);

    checkSuccess(runRestore("test", "board/large"));

    checkRecovered();
    assertThat(run("inspect", "board/large", "--at", "1.1").output())
        .contains("first")
        .doesNotContain("second");
  }

  @Test
  void backsUpAnObjectThatWasExportedFromTheBackupAndImported() {
    deleteKey("test", HEAD_KEY);
    String file = directory.resolve("large.jsonl").toString();
    checkSuccess(runOnPrefix("backup", "export", "board/large", "--output", file));
    checkSuccess(run("import", file));

    checkSuccess(runBackup());

    assertThat(readHistory("backup", "board/large", "--generation", "1"))
        .isEqualTo(expectedHistory);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionErasesTheBlobsOfALostHeadThatWasReplaced(boolean isImported) throws IOException {
    IntStream.range(0, 4).forEach(index -> appendValue("later" + index));
    deleteKey("test", HEAD_KEY);
    Path file = Files.writeString(directory.resolve("large.jsonl"), createLine("large", "new"));
    checkSuccess(isImported ? run("import", file.toString()) : runRestore("test", "board/large"));

    deleteObject(LARGE_KEY);

    assertThat(listKeys(HistoryKeys.getBlobPrefix(LARGE_KEY))).isEmpty();
  }

  @Test
  void recoversARecordOfFormat3OnlyIntoAClusterThatHasEnabledIt() {
    try (BucketSession session = openSession("test")) {
      var erasure = new Operation.EraseReplies(1);
      appendRecords(
          session, LARGE, List.of(new WriteRecord(new Position(3, 3), 1, "", 1, List.of(erasure))));
    }
    checkSuccess(runBackup());
    createClusterIdentity("other");

    checkFailure(runRestore("other", "board/large"), "run 'tenure enable-format 3' first");
    assertThat(listKeys("other", HEAD_KEY)).isEmpty();
    checkSuccess(runOnPrefix("other", "enable-format", "3"));
    checkSuccess(runRestore("other", "board/large"));

    assertThat(readHistory("other", "board/large")).isEqualTo(readHistory("test", "board/large"));
  }

  private void checkRecovered() {
    checkSuccess(run("collect"));
    assertThat(readHistory("test", "board/large")).isEqualTo(expectedHistory);
    checkSuccess(run("verify"));
    checkSuccess(runBackup());
    appendValue("afterwards");
    checkSuccess(runBackup(KEEP_ONLY_LATEST));
    checkSuccess(runOnPrefix("backup", "verify"));
    assertThat(readHistory("backup", "board/large")).isEqualTo(readHistory("test", "board/large"));
  }
}
