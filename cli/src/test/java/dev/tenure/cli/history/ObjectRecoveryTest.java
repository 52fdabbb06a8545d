package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.object.lifecycle.ObjectCommand.Result;
import dev.tenure.core.storage.head.HeadChange.Amendment;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.head.HeadResult;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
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
    if (writeCount == 0) {
      // Blobs without a head show a damaged object, which is no replacement.
      checkFailure(runBackup("--replace", "board/large"), "tenure repair");
      listKeys(HistoryKeys.getBlobPrefix(LARGE_KEY)).forEach(key -> deleteKey("test", key));
    }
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

    checkFailure(runRestore("test", "board/large", "--generation", "1"), "--replace");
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
  void recoversOnlyIntoAClusterWhoseFormatThisReleaseWrites() {
    try (BucketSession session = openSession("test")) {
      var erasure = new Operation.EraseReplies(1);
      appendRecords(
          session, LARGE, List.of(new WriteRecord(new Position(3, 3), 1, "", 1, List.of(erasure))));
    }
    checkSuccess(runBackup());
    createClusterIdentity("other", 4);

    checkFailure(runRestore("other", "board/large"), "'tenure enable-format 5'");
    assertThat(listKeys("other", HEAD_KEY)).isEmpty();
    checkSuccess(runOnPrefix("other", "enable-format", "5"));
    checkSuccess(runRestore("other", "board/large"));

    assertThat(readHistory("other", "board/large")).isEqualTo(readHistory("test", "board/large"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void createsNoHeadWhileALogHoldsWritesOfTheLostOne(boolean isImported) throws IOException {
    try (BucketSession session = openSession("test")) {
      writeLog(
          session, LARGE_KEY, new Position(3, 3), new Lease.Closure(1, 1, 1, Verdict.COMPLETE));
    }
    deleteKey("test", HEAD_KEY);
    Path file = Files.writeString(directory.resolve("large.jsonl"), createLine("large", "new"));

    Result result = isImported ? run("import", file.toString()) : runRestore("test", "board/large");

    checkFailure(result, "has confirmed writes in log");
    assertThat(listKeys(HEAD_KEY)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void createsNoHeadUntilTheOwnerInTheWitnessHasReleasedIt(boolean isImported) throws IOException {
    Head claimed = claimObject(new IncarnationId(UUID.randomUUID()));
    storeWitness(HeadWitness.of(claimed));
    deleteKey("test", HEAD_KEY);
    Path file = Files.writeString(directory.resolve("large.jsonl"), createLine("large", "new"));
    Supplier<Result> command =
        () -> isImported ? run("import", file.toString()) : runRestore("test", "board/large");

    checkFailure(command.get(), "is open on node");
    assertThat(listKeys(HEAD_KEY)).isEmpty();

    storeWitness(HeadWitness.of(claimed.withoutOwner()));
    // A late write of the claim's witness must not undo the release.
    storeWitness(HeadWitness.of(claimed));
    checkSuccess(command.get());
  }

  @Test
  @Tag("long")
  void createsNoHeadBesideAnOwnerWhoseLogHasNoRecordOfTheObject() {
    storeWitness(HeadWitness.of(claimObject(writeOtherLog())));
    deleteKey("test", HEAD_KEY);

    checkFailure(runRestore("test", "board/large"), "is open on node node");
  }

  @Test
  @Tag("long")
  void createsNoHeadBesideAnIdleOwnerWithoutAWitness() {
    deleteKey("test", HeadWitness.PREFIX + LARGE_KEY);
    checkRefusalBesideIdleOwner();
  }

  @Test
  @Tag("long")
  void createsNoHeadBesideAnIdleOwnerWhoseWitnessLags() {
    try (BucketSession session = openSession("test")) {
      storeWitness(HeadWitness.of(session.readHead(LARGE_KEY).head().withNewEpoch(LARGE, null, 0)));
    }
    checkRefusalBesideIdleOwner();
  }

  private void checkRefusalBesideIdleOwner() {
    claimObject(writeOtherLog());
    deleteKey("test", HEAD_KEY);

    assertThat(runRestore("test", "board/large").exitCode())
        .as("exit code beside an idle owner")
        .isEqualTo(1);
  }

  private IncarnationId writeOtherLog() {
    try (BucketSession session = openSession("test")) {
      return writeLog(session, ObjectKey.of(new ObjectId("board", "other")), new Position(1, 1));
    }
  }

  private Head claimObject(IncarnationId owner) {
    try (BucketSession session = openSession("test")) {
      StoredHead stored = session.readHead(LARGE_KEY);
      Head claimed = stored.head().advancePast(0).withNewEpoch(LARGE, owner, 0);
      session.<HeadResult>await(
          callback ->
              new HeadCommitter(session.getStore(), LARGE_KEY)
                  .commit(new Amendment(stored, claimed), callback));
      return claimed;
    }
  }

  @Test
  void wakesNoObjectBeforeAllNamedOnesExist() {
    appendOperation(new Operation.SetAlarm("alarm", 1, new byte[0]));
    checkSuccess(runBackup());
    ObjectKey otherKey = ObjectKey.of(new ObjectId("board", "b1"));
    deleteObject(LARGE_KEY);

    checkFailure(runRestore("test", "board/large", "board/b1"), "board/b1: exists in the cluster");

    assertThat(listKeys(WakeUpEntry.PREFIX)).isEmpty();
    checkFailure(run("inspect", "board/large"), "does not exist");
    deleteObject(otherKey);
    checkSuccess(runRestore("test", "board/large", "board/b1"));
    assertThat(listKeys(WakeUpEntry.PREFIX)).hasSize(1);
  }

  @Test
  void refusesARestoredObjectThatIsDamaged() {
    checkSuccess(runRestore("restored"));
    deleteKey("restored", listKeys("restored", HistoryKeys.getBlobPrefix(LARGE_KEY)).getFirst());

    checkFailure(
        runRestore("restored", "board/large"), "is damaged in the cluster; give --replace");
  }

  @Test
  void recoversTheStateBeforeTheObjectDeletedItself() {
    appendOperation(new Operation.SystemPut(LifecycleMarks.DELETED, new byte[1]));
    checkSuccess(runBackup());
    deleteObject(LARGE_KEY);

    checkSuccess(runRestore("test", "board/large", "--generation", "2"));

    checkRecovered();
  }

  @Test
  void collectsTheUploadsOfAnInterruptedRecovery() throws IOException, InterruptedException {
    deleteObject(LARGE_KEY);
    try (BucketSession session = openSession("test")) {
      byte[] tombstone = session.readKey(HEAD_KEY).orElseThrow().body();
      checkSuccess(runRestore("test", "board/large"));
      putObject(HEAD_KEY, tombstone);
      session.deleteKey(HeadWitness.PREFIX + LARGE_KEY);
    }

    checkSuccess(run("collect"));

    assertThat(listKeys(HistoryKeys.getBlobPrefix(LARGE_KEY))).isEmpty();
  }

  @Test
  void backsUpTheDeletionOfARestoredObjectThatWasNeverOpened() {
    String[] backup = {"backup", "--backup-bucket", "s3://tenure/second-backup"};
    checkSuccess(runRestore("restored"));
    checkSuccess(runOnPrefix("restored", backup));
    try (BucketSession session = openSession("restored")) {
      StoredHead stored = session.readHead(LARGE_KEY);
      session.writeKey(
          HEAD_KEY,
          stored.etag(),
          stored.head().createTombstone().encode(LARGE_KEY, UUID.randomUUID()));
    }

    checkSuccess(runOnPrefix("restored", backup));
  }

  @Test
  void printsTheWarningOfAnIncompleteGenerationForOneObject() {
    deleteKey("test", HEAD_KEY);
    checkSuccess(runBackup("--allow-incomplete"));

    assertThat(
            List.of(
                runRestore("test", "board/large"),
                runOnPrefix("backup", "verify", "board/large"),
                runOnPrefix("backup", "export", "board/large")))
        .allMatch(
            result -> result.errorOutput().contains("warning: 1 objects could not be copied"));
  }

  private void appendOperation(Operation operation) {
    try (BucketSession session = openSession("test")) {
      appendRecords(
          session,
          LARGE,
          List.of(new WriteRecord(new Position(3, 3), 1, "user", 1, List.of(operation))));
    }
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
