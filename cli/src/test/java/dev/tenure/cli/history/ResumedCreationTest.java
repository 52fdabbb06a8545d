package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.lifecycle.ObjectCommand.Result;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.storage.history.EpochTable;
import dev.tenure.core.storage.history.ExportedEpochs;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.ObjectImporter;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.node.probe.BucketMarkers;
import dev.tenure.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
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
      var importer =
          new ObjectImporter(
              session.getStore(),
              HistoryConfig.createDefault(),
              new ClusterIdentity(new UUID(0, 0), 1));
      for (List<OperationBatch> batches : List.of(List.of(table, values), List.of(values))) {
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
  void importStartsNoOutboxThatLeadsToARefusedObject() throws IOException {
    String file = runUnfinishedImport(ORIGIN, SENDER, JOB);

    checkFailure(run("import", file), "board/sender: has a message for board/target");

    assertThat(listWokenKeys()).containsExactly(ObjectKey.of(JOB));
    eraseObject(TARGET, "delete");
    checkSuccess(run("import", file));
    assertThat(listWokenKeys()).contains(ObjectKey.of(ORIGIN), ObjectKey.of(SENDER));
  }

  @Test
  @ExpectedFailure(message = "the revision of the erased object")
  void resumedImportKeepsTheDeletionOfAnImportedObject() throws IOException {
    checkResumedImport("delete");
  }

  @Test
  @ExpectedFailure(message = "board/job: exists with other content")
  void resumedImportAcceptsAnImportedObjectThatHasPurged() throws IOException {
    checkResumedImport("purge");
  }

  @Test
  @ExpectedFailure(message = "board/job: exists with other content")
  void resumedImportAcceptsAnImportedObjectWhoseNameWasReused() throws IOException {
    checkResumedImport("reuse");
  }

  @Test
  void repeatedImportCreatesTheDeletedTargetOfARefusedSender() throws IOException {
    String file = runUnfinishedImport(ORIGIN, TARGET, JOB);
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
    String file = runUnfinishedImport(ORIGIN, SENDER, JOB);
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
  void resumedRecoveryStartsNoOutboxThatLeadsToARefusedObject() {
    String[] names = runUnfinishedRecovery();
    appendRecord(TARGET, LATER_MILLIS, WRITE);

    checkFailure(runRestore("test", names), "board/sender: has a message for board/target");

    assertThat(listWokenKeys()).containsExactly(ObjectKey.of(JOB));
  }

  @Test
  @ExpectedFailure(message = "board/job: exists in the cluster")
  void resumedRecoveryAcceptsAnObjectThatHasRun() {
    checkResumedRecovery("none");
  }

  @Test
  @ExpectedFailure(message = "the revision of the erased object")
  void resumedRecoveryKeepsTheDeletionOfARecoveredObject() {
    checkResumedRecovery("delete");
  }

  @Test
  void refusesAnExistingObjectOfANewerGenerationAfterAnUnfinishedRecovery() {
    String[] names = runUnfinishedRecovery();
    appendRecord(JOB, 1, WRITE);
    checkSuccess(runBackup());
    appendRecord(JOB, LATER_MILLIS, WRITE);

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

  /** Leaves what an import does that is interrupted after {@code createdIds}. Returns its file. */
  private String runUnfinishedImport(ObjectId... createdIds) throws IOException {
    String file = exportAndDelete(createdIds);
    List<String> fields =
        Stream.of(createdIds).map(id -> "\"name\":\"%s\"".formatted(id.name())).toList();
    List<String> lines =
        Files.readAllLines(Path.of(file)).stream()
            .filter(line -> fields.stream().anyMatch(line::contains))
            .toList();
    checkSuccess(run("import", Files.write(directory.resolve("part.jsonl"), lines).toString()));
    listKeys(WakeUpEntry.PREFIX).forEach(key -> deleteKey("test", key));
    return file;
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

  private void checkResumedImport(String change) throws IOException {
    String file = runUnfinishedImport(ORIGIN, SENDER, JOB);
    checkFailure(run("import", file), "board/target: exists with other content");
    Head expected = changeJob(change);
    eraseObject(TARGET, "delete");

    Result resumed = run("import", "--json", file);

    checkJob(resumed, expected);
    assertThat(resumed.parseJson().path("created").asInt()).isEqualTo(1);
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
