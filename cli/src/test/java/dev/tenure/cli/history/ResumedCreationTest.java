package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.scan.CreationRun;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.lifecycle.ObjectCommand.Result;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.storage.history.BatchRecord;
import dev.tenure.core.storage.history.BatchStore;
import dev.tenure.core.storage.history.EpochTable;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.maintenance.ExportedEpochs;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.node.probe.BucketMarkers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An import or a restore ends early, its objects run, and the command is repeated. */
class ResumedCreationTest extends MessageFixtureTest {
  private static final ObjectId ORIGIN = new ObjectId("board", "origin");
  private static final ObjectId SENDER = new ObjectId("board", "sender");
  private static final ObjectId TARGET = new ObjectId("board", "target");
  private static final ObjectId JOB = new ObjectId("board", "job");

  private OutboxEntry.Delivery message;

  @BeforeEach
  void createObjects() {
    createClusterWithFormat(4);
    enableFormat5();
    sendMessage(ORIGIN, SENDER, 1);
    message = sendMessage(SENDER, TARGET, 1);
    appendRecord(TARGET, 1, WRITE);
    appendRecord(JOB, 1, new Operation.SetAlarm("alarm", 1, new byte[0]));
  }

  @Test
  void recognizesAnImportThatThePreviousReleaseWroteWithTheEpochTable() {
    var exported = new Position(1, 1);
    OperationBatch table =
        new ExportedEpochs(new EpochTable(List.of(exported)))
            .createBatch(StateSnapshot.EMPTY)
            .orElseThrow();
    var values =
        new OperationBatch(ObjectImporter.PRINCIPAL, List.of(new Operation.Put("a", new byte[1])));
    var outcomes = new ArrayList<ObjectImporter.Outcome>();

    try (BucketSession session = openSession("test")) {
      for (List<OperationBatch> batches : List.of(List.of(table, values), List.of(values))) {
        var run = CreationRun.start(session, "import", new byte[batches.size()], false);
        var importer = new ObjectImporter(run.batch(), HistoryConfig.createDefault());
        var source =
            new ObjectImporter.Source(
                new ObjectId("board", "previous"), 1, exported, batches, AppliedWork.NONE);
        outcomes.add(
            session.<ObjectImporter.Outcome>read(
                callback -> importer.importObject(source, callback)));
      }
    }

    assertThat(outcomes)
        .containsExactly(ObjectImporter.Outcome.CREATED, ObjectImporter.Outcome.ALREADY_IMPORTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"board/sender", "board/job"})
  void importCreatesNoOutboxOrAlarmBesideARefusedObject(String name) {
    ObjectId id = ObjectId.parse(name);
    String file = directory.resolve("export.jsonl").toString();
    checkSuccess(run("export", "--output", file, name, "board/target"));
    eraseObject(id, "delete");
    long deletedRevision = readHead(id).revision();

    Result refused = run("import", file);

    assertThat(readHead(id).revision()).isEqualTo(deletedRevision);
    assertThat(listWokenKeys()).isEmpty();
    checkFailure(refused, "board/target: exists with other content");
    checkFailure(refused, "no object was created");
    eraseObject(TARGET, "delete");
    assertThat(run("import", file).output()).contains("2 objects created, 0 already imported");
    assertThat(listWokenKeys()).containsExactly(ObjectKey.of(id));
  }

  @Test
  void importStartsNothingBeforeARefusedObjectIsReplaced() {
    String file = runImportThatRefuses(TARGET);

    checkFailure(run("import", file), "board/target: exists with other content");
    assertThat(listWokenKeys()).isEmpty();
    assertThat(run("status").output()).contains("tenure abort-batch " + getBatchId());

    eraseObject(TARGET, "delete");
    checkSuccess(run("import", file));
    assertThat(listWokenKeys())
        .containsOnly(ObjectKey.of(ORIGIN), ObjectKey.of(SENDER), ObjectKey.of(JOB));
    assertThat(run("status").output()).doesNotContain("batch");
    assertThat(listKeys(BatchStore.OPEN_PREFIX)).isEmpty();
    checkFailure(run("abort-batch", getBatchId()), "cannot be aborted");
  }

  @Test
  void importWithoutTheRefusedLineReplacesTheStagedObjects() throws IOException {
    Path file = Path.of(runImportThatRefuses(TARGET));
    Files.write(
        file,
        Files.readAllLines(file).stream()
            .filter(line -> !line.contains("\"name\":\"target\""))
            .toList());

    assertThat(run("import", file.toString()).output())
        .contains("3 objects created, 0 already imported, 0 failed");
    assertThat(run("status").output()).doesNotContain("batch");
    checkSuccess(run("verify"));
  }

  @Test
  void listsTheObjectsOfAnAbortedBatchUntilTheyAreImportedAgain() {
    String file = runImportThatRefuses(TARGET);
    String id = getBatchId();

    assertThat(run("abort-batch", id).output().lines())
        .startsWith("board/job", "board/origin", "board/sender")
        .hasSize(4);
    assertThat(run("status").output()).doesNotContain("batch");
    checkSuccess(runBackup());
    Result export = run("export");
    checkSuccess(export);
    assertThat(export.output()).contains("\"target\"").doesNotContain("\"job\"");
    checkFailure(run("export", "board/job"), "was aborted");

    eraseObject(TARGET, "delete");
    assertThat(run("import", file).output()).contains("4 objects created");
    assertThat(run("abort-batch", id).output()).doesNotContain("board/");
  }

  @Test
  void resumedImportKeepsTheDeletionOfAnImportedObject() throws IOException {
    checkResumedImport("delete");
  }

  @Test
  void resumedImportAcceptsAnImportedObjectThatHasPurged() throws IOException {
    checkResumedImport("purge");
  }

  @Test
  void resumedImportAcceptsAnImportedObjectWhoseNameWasReused() throws IOException {
    checkResumedImport("reuse");
  }

  @Test
  void repeatedImportCreatesTheDeletedTargetOfARefusedSender() throws IOException {
    String file = runImportThatRefuses(SENDER);
    checkFailure(run("import", file), "board/sender: exists with other content");
    List.of(SENDER, TARGET).forEach(id -> eraseObject(id, "delete"));

    Result repeated = run("import", file);

    checkSuccess(repeated);
    assertThat(repeated.output()).contains("2 objects created, 2 already imported");
  }

  @Test
  void importCreatesADeletedObjectAgainAfterARunHasSucceeded() {
    String file = exportAndDelete(ORIGIN, SENDER, TARGET, JOB);
    checkSuccess(run("import", file));
    changeJob("delete");

    assertThat(run("import", file).output()).contains("1 objects created, 3 already imported");
  }

  @Test
  void resumedImportCreatesARefusedObjectAfterItsForcedDeletion() throws IOException {
    String file = runImportThatRefuses(TARGET);
    checkFailure(run("import", file), "board/target: exists with other content");
    updateHead(
        ObjectKey.of(TARGET),
        _ -> Head.ABSENT.skipEpochsBelow(LATER_MILLIS + 1).advancePast(LATER_MILLIS));

    assertThat(run("import", file).output()).contains("1 objects created, 3 already imported");
  }

  @Test
  void exportsAnImportedSenderAtTheTimeOfItsImport() {
    checkSuccess(run("import", exportAndDelete(ORIGIN, SENDER, TARGET, JOB)));
    long importMillis = readHead(SENDER).manifest().getLast().timeMillis();
    applyMessage(SENDER, message, LATER_MILLIS);

    Result result = run("export", "--at", Instant.ofEpochMilli(importMillis).toString());

    checkSuccess(result);
    assertThat(result.output()).contains("\"target\":\"board/target\"");
  }

  @Test
  void exportsARecoveredMessageThatItsDeletedTargetHasNotApplied() {
    checkSuccess(runBackup());
    eraseObject(SENDER, "delete");
    deliverMessage(SENDER, 1, TARGET, 1);
    List.of(SENDER, TARGET).forEach(id -> eraseObject(id, "delete"));
    checkSuccess(runRestore("test", "board/sender"));

    Result result = run("export");

    checkSuccess(result);
    assertThat(result.output()).contains("\"target\":\"board/target\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "purge", "delete", "reuse"})
  void resumedRecoveryStartsTheOthersAfterOneObjectHasRun(String change) {
    String[] names = runUnfinishedRecovery();
    changeJob(change);

    runRestore("test", names);

    assertThat(listWokenKeys()).contains(ObjectKey.of(SENDER));
  }

  @Test
  void resumedRecoveryStartsTheSenderToAnObjectThatHasRun() {
    String[] names = runUnfinishedRecovery();
    appendRecord(TARGET, LATER_MILLIS, WRITE);

    checkSuccess(runRestore("test", names));

    assertThat(listWokenKeys()).containsOnly(ObjectKey.of(JOB), ObjectKey.of(SENDER));
  }

  @Test
  void resumedRecoveryAcceptsAnObjectThatHasRun() {
    checkResumedRecovery("none");
  }

  @Test
  void resumedRecoveryKeepsTheDeletionOfARecoveredObject() {
    checkResumedRecovery("delete");
  }

  @Test
  void resumesARecoveryAfterABackupAndThenRefusesAnObjectThatHasRun() {
    String[] names = runUnfinishedRecovery();
    appendRecord(JOB, 1, WRITE);
    checkSuccess(runBackup());
    Head expected = changeJob("none");

    checkJob(runRestore("test", names), expected);
    checkFailure(runRestore("test", names), "board/job: exists in the cluster");
  }

  @Test
  void resumesARestoreThatHasWrittenTheClusterIdentityUnlessANodeHasRun() {
    appendValue("first");
    checkSuccess(runBackup());
    deleteKey("backup", listKeys("backup", "blobs/").getFirst());
    assertThat(runRestore("restored").exitCode()).isEqualTo(1);
    try (BucketSession session = openSession("restored")) {
      byte[] marker = session.readKey(BucketMarkers.RESTORE_KEY).orElseThrow().body();
      checkSuccess(runRestore("restored", "--allow-incomplete"));
      ClusterIdentity expected = session.readClusterIdentity().orElseThrow();
      session.writeKey(BucketMarkers.RESTORE_KEY, null, marker);

      checkSuccess(runRestore("restored", "--allow-incomplete"));

      assertThat(session.readClusterIdentity()).contains(expected);
      assertThat(session.readKey(BucketMarkers.RESTORE_KEY)).isEmpty();
      session.writeKey(BucketMarkers.RESTORE_KEY, null, marker);
      writeLog(session, ObjectKey.of(JOB), new Position(1, 1));
      checkFailure(runRestore("restored", "--allow-incomplete"), "nodes have run on it");
    }
  }

  private String exportAndDelete(ObjectId... ids) {
    String file = directory.resolve("export.jsonl").toString();
    checkSuccess(run("export", "--output", file));
    List.of(ids).forEach(id -> eraseObject(id, "delete"));
    return file;
  }

  /** A client writes to {@code id} after the import has checked it. Returns the file. */
  private String runImportThatRefuses(ObjectId id) {
    String file = exportAndDelete(ORIGIN, SENDER, TARGET, JOB);
    String headKey = HistoryKeys.getHeadKey(ObjectKey.of(id));
    checkFailure(
        runWithPutHook(headKey, () -> appendRecord(id, 1, WRITE), () -> run("import", file)),
        "the created ones are unavailable");
    return file;
  }

  /** Leaves what an import does that is interrupted right after its commit. Returns its file. */
  private String runUnfinishedImport() {
    String file = exportAndDelete(ORIGIN, SENDER, TARGET, JOB);
    checkSuccess(run("import", file));
    listKeys(WakeUpEntry.PREFIX).forEach(key -> deleteKey("test", key));
    var batch =
        new BatchRecord(UUID.fromString(getBatchId()), "import", 1, BatchRecord.State.COMMITTED);
    try (BucketSession session = openSession("test")) {
      session.deleteKey(BatchStore.PREFIX + batch.id());
      session.writeKey(BatchStore.PREFIX + batch.id(), null, Json.encode(batch));
    }
    return file;
  }

  private String getBatchId() {
    return readHead(ORIGIN).creation().batchId().toString();
  }

  /** {@code change} is an erasure, or "reuse" for a deletion and a write. */
  private Head changeJob(String change) {
    appendRecord(JOB, LATER_MILLIS, WRITE);
    eraseObject(JOB, change.equals("reuse") ? "delete" : change);
    if (change.equals("reuse")) {
      appendRecord(JOB, LATER_MILLIS, WRITE);
    }
    return readHead(JOB);
  }

  /** The run fails for an object that only the second generation has. Returns its arguments. */
  private String[] runUnfinishedRecovery() {
    String[] names = {"board/job", "board/sender", "board/target", "board/large"};
    checkSuccess(runBackup());
    List.of(JOB, SENDER, TARGET).forEach(id -> eraseObject(id, "delete"));
    checkFailure(runRestore("test", names), "board/large: has no writes");
    listKeys(WakeUpEntry.PREFIX).forEach(key -> deleteKey("test", key));
    appendRecord(LARGE, 1, WRITE);
    checkSuccess(runBackup());
    eraseObject(LARGE, "delete");
    return names;
  }

  private void checkResumedImport(String change) {
    String file = runUnfinishedImport();
    Head expected = changeJob(change);

    Result resumed = run("import", "--json", file);

    checkJob(resumed, expected);
    assertThat(resumed.parseJson().path("created").asInt()).isZero();
    assertThat(resumed.parseJson().path("deletedSince").asInt())
        .isEqualTo(change.equals("purge") ? 0 : 1);
    assertThat(listWokenKeys()).contains(ObjectKey.of(SENDER));
  }

  private void checkResumedRecovery(String change) {
    String[] names = runUnfinishedRecovery();
    Head expected = changeJob(change);

    checkJob(runRestore("test", names), expected);
  }

  private void checkJob(Result resumed, Head expected) {
    assertThat(resumed.exitCode()).as(resumed.errorOutput()).isZero();
    assertThat(readHead(JOB).revision())
        .as("the revision of the erased object")
        .isEqualTo(expected.revision());
  }

  private Head readHead(ObjectId id) {
    try (BucketSession session = openSession("test")) {
      return session.readHead(ObjectKey.of(id)).head();
    }
  }

  private List<ObjectKey> listWokenKeys() {
    return listKeys(WakeUpEntry.PREFIX)
        .map(key -> WakeUpEntry.parseKey(key).orElseThrow().objectKey())
        .toList();
  }
}
