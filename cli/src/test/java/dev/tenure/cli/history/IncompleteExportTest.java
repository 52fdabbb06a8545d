package dev.tenure.cli.history;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.history.BatchRecord;
import dev.tenure.core.storage.history.BatchStore;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.CreationMark;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateSnapshot;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Exports from a bucket that lacks the end of a log. */
class IncompleteExportTest extends MessageFixtureTest {
  private static final ObjectId MAIN = new ObjectId("board", "main");
  private static final ObjectId SIDE = new ObjectId("board", "side");

  @BeforeEach
  void createObjects() {
    createClusterWithFormat(3);
    appendRecord(MAIN, 1, WRITE);
    appendRecord(SIDE, 1, WRITE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void dropsAndNamesACheckpointedRecordWhoseCauseIsNotInTheBucket(boolean isMainSender) {
    claimObject(SIDE, 0, null);
    if (isMainSender) {
      appendRecord(MAIN, 2, new Operation.RemoveOutboxEntry(sendMessage(MAIN, SIDE, 2).id()));
    } else {
      applyMessage(
          SIDE,
          new OutboxEntry.Delivery(1, MAIN, CLUSTER_ID, new Position(2, 1), new byte[0], false),
          2);
    }

    Result result = run("export", "--allow-incomplete");

    assertThat(findMainPosition(result)).isEqualTo(isMainSender ? "2.2" : "1.1");
    assertThat(result.errorOutput()).contains("board/main is included only through");
  }

  @ParameterizedTest
  @CsvSource({"true, 3", "false, 3", "true, 4", "false, 4"})
  void keepsTheWritesAfterAMessageOfADeletedObjectThatWasOpenedAgain(
      boolean isMainSender, int formatVersion) {
    createClusterWithFormat(formatVersion);
    deliverMessage(isMainSender ? MAIN : SIDE, 2, isMainSender ? SIDE : MAIN, 2);
    eraseObject(SIDE, "delete");
    claimObject(SIDE, 100, null);
    appendRecord(MAIN, 200, WRITE);
    String expected = isMainSender ? "4.4" : "3.3";

    assertThat(findMainPosition(run("export", "--allow-incomplete"))).isEqualTo(expected);
    assertThat(
            findMainPosition(run("export", "--allow-incomplete", "--at", "1970-01-01T00:00:01Z")))
        .isEqualTo(expected);
  }

  /** The target's clock is 30 s behind the sender's. */
  @Test
  void exportsNoReceiptThatIsStampedLongBeforeItsSend() {
    deliverMessage(SIDE, 31_000, MAIN, 1000);

    Result result = run("export", "--at", "1970-01-01T00:00:30Z");

    assertThat(findMainPosition(result)).as("the target of an unsent message").isEqualTo("1.1");
  }

  /** The target's clock is ahead. Only the first of three messages is applied before the cut. */
  @Test
  void exportsNoRemovalThatIsStampedLongBeforeItsReceipt() {
    deliverMessage(MAIN, 2, SIDE, 2);
    deliverMessage(MAIN, 3, SIDE, LATER_MILLIS);
    deliverMessage(MAIN, 4, SIDE, LATER_MILLIS);

    assertThat(findMainPosition(run("export", "--at", "1970-01-01T01:00:00Z"))).isEqualTo("4.4");
  }

  @Test
  void followsEarlyMessagesThroughAnObjectThatGoesBack() {
    var origin = new ObjectId("board", "origin");
    deliverMessage(origin, LATER_MILLIS, SIDE, 2);
    deliverMessage(SIDE, 3, MAIN, 3);

    assertThat(findMainPosition(run("export", "--at", "1970-01-01T01:00:00Z"))).isEqualTo("1.1");
  }

  @ParameterizedTest
  @CsvSource({"true, 2, 0", "false, 2, 0", "true, 7200000, 1", "false, 7200000, 1"})
  void reportsAPurgedRecordOnlyIfItsCauseFollowsTheCut(
      boolean isMainSender, long sideMillis, int expectedExitCode) {
    if (isMainSender) {
      deliverMessage(MAIN, 2, SIDE, sideMillis);
    } else {
      deliverMessage(SIDE, sideMillis, MAIN, 2);
    }
    eraseObject(MAIN, "purge");

    Result result = run("export", "--at", "1970-01-01T01:00:00Z");

    assertThat(result.exitCode()).as(result.errorOutput()).isEqualTo(expectedExitCode);
    assertThat(result.errorOutput()).doesNotContain("run it again");
    assertThat(result.errorOutput().contains("board/main was purged"))
        .isEqualTo(expectedExitCode == 1);
  }

  /** The cut is at 3,600,000 ms. The name of the sender may be used again. */
  @ParameterizedTest
  @CsvSource({
    "2, 2, false, false",
    "2, 3640000, false, true",
    "2, 3640000, true, true",
    "3600001, 3600001, false, false",
    "7200000, 7200000, false, false"
  })
  void reportsADeletedSenderOnlyIfItsMessageMayHaveBeenInTransit(
      long sendMillis, long applicationMillis, boolean isNameReused, boolean isInTransit) {
    updateHead(ObjectKey.of(SIDE), head -> head.withNewEpoch(SIDE, null, sendMillis));
    deliverMessage(SIDE, sendMillis, MAIN, applicationMillis);
    eraseObject(SIDE, "delete");
    if (isNameReused) {
      appendRecord(SIDE, applicationMillis, WRITE);
    }

    Result result = run("export", "--at", "1970-01-01T01:00:00Z");

    if (isInTransit) {
      checkFailure(result, "board/main lacks a message");
      assertThat(result.errorOutput())
          .contains("--allow-incomplete")
          .doesNotContain("run it again");
      result = run("export", "--allow-incomplete", "--at", "1970-01-01T01:00:00Z");
    }
    assertThat(findMainPosition(result)).isEqualTo(applicationMillis == 2 ? "2.2" : "1.1");
    assertThat(result.output()).doesNotContain(SIDE.name());
  }

  @ParameterizedTest
  @CsvSource({"2, 2, 0", "2, 3640000, 1", "3640000, 3640000, 0"})
  void reportsADeletedTargetOnlyIfItsMessageWasInTransit(
      long sendMillis, long applicationMillis, int expectedExitCode) {
    createClusterWithFormat(5);
    OutboxEntry.Delivery message = sendMessage(MAIN, SIDE, sendMillis);
    applyMessage(MAIN, message, applicationMillis);
    removeMessage(MAIN, message, applicationMillis, new Position(2, 2));
    eraseObject(SIDE, "delete");

    Result result = run("export", "--at", "1970-01-01T01:00:00Z");

    assertThat(result.exitCode()).as(result.errorOutput()).isEqualTo(expectedExitCode);
    assertThat(result.errorOutput().contains("board/main has a message in transit"))
        .isEqualTo(expectedExitCode == 1);
  }

  /** The sender's clock is behind the end of the target's log, which lacks the receipt. */
  @Test
  void keepsAMessageWhoseRemovalIsStampedLongBeforeTheEndOfTheLog() {
    claimObject(SIDE, 0, null);
    setUploadedTime(SIDE, 3_600_000);
    removeUnappliedMessage();

    assertThat(findMainPosition(run("export", "--allow-incomplete"))).isEqualTo("2.2");
  }

  @Test
  void exportsASenderWhoseEarlierRecordsAreDamaged() {
    appendRecord(MAIN, 2, new Operation.Put("large", new byte[100_000]));
    List<String> chunkKeys = listKeys(HistoryKeys.BLOB_PREFIX).toList();
    deliverMessage(MAIN, 2, SIDE, 2);
    storeSnapshot(MAIN);
    chunkKeys.forEach(key -> deleteKey("test", key));

    Result result = run("export", "--allow-incomplete", "--at", "1970-01-01T01:00:00Z");

    assertThat(findMainPosition(result)).isEqualTo("4.4");
    assertThat(result.errorOutput()).contains("board/main has a damaged history");
  }

  /** The target's clock, which its epoch shows, is ahead. Its receipt is in the missing log. */
  @Test
  void keepsAMessageToAReusedNameWhoseOwnerHasALaterClock() {
    createClusterWithFormat(4);

    assertThat(findMainPosition(exportAfterMessageToReusedName())).isEqualTo("2.2");
  }

  /** Epoch 1 was deleted, and the log of epoch 100 is missing. The sender's stamp is irrelevant. */
  @ParameterizedTest
  @CsvSource({"100.1, 2, 2.2", "100.1, 200, 2.2", "1.2, 2, 3.3", "1.2, 200, 3.3"})
  void keepsAMessageToAReusedNameOnlyIfItsReceiptIsInTheMissingLog(
      String receipt, long timeMillis, String expected) {
    eraseObject(SIDE, "delete");
    claimObject(SIDE, 100, null);
    removeMessage(MAIN, sendMessage(MAIN, SIDE, timeMillis), timeMillis, Position.parse(receipt));

    Result result = run("export", "--allow-incomplete");

    assertThat(findMainPosition(result)).isEqualTo(expected);
    assertThat(result.errorOutput()).doesNotContain("has delivered a message");
  }

  @Test
  void namesTheSenderOfARemovalWithoutAReceiptInFormat3() {
    assertThat(exportAfterMessageToReusedName().errorOutput())
        .contains("board/main has delivered a message that its target lacks");
  }

  @Test
  void keepsAMessageThatFollowsOneWhichTheReusedNameHasApplied() {
    eraseObject(SIDE, "delete");
    deliverMessage(MAIN, 2, SIDE, 2);
    claimObject(SIDE, 100, null);
    removeUnappliedMessage();

    assertThat(findMainPosition(run("export", "--allow-incomplete"))).isEqualTo("4.4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsARecoveredMessageThatFollowsALaterOne(boolean isApplicationInLog) {
    OutboxEntry.Delivery recovered = sendMessage(MAIN, SIDE, 2);
    recoverAfterLaterMessage(MAIN, SIDE);
    if (isApplicationInLog) {
      claimObject(SIDE, 0, null);
    } else {
      applyMessage(MAIN, recovered, 2000);
    }
    appendRecord(MAIN, 500, new Operation.RemoveOutboxEntry(recovered.id()));

    Result result =
        run("export", isApplicationInLog ? "--allow-incomplete" : "--at=1970-01-01T00:00:01Z");

    assertThat(findMainPosition(result)).isEqualTo("2.2");
  }

  /** The head is lost, or returns from before its deletion, when a backup already has it. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void omitsAndReportsAnObjectWhoseHeadIsBehindItsWitness(boolean isRolledBack) {
    createClusterWithFormat(5);
    checkSuccess(runBackup());
    ObjectKey key = ObjectKey.of(SIDE);
    try (BucketSession session = openSession("test")) {
      byte[] earlier = session.readKey(HistoryKeys.getHeadKey(key)).orElseThrow().body();
      eraseObject(SIDE, "delete");
      HeadWitness witness = HeadWitness.of(session.readHead(key).head());
      session.runOperation(
          onDone -> new HeadCommitter(session.getStore(), key).raiseWitness(witness, onDone));
      session.deleteKey(HistoryKeys.getHeadKey(key));
      if (isRolledBack) {
        session.writeKey(HistoryKeys.getHeadKey(key), null, earlier);
      }
    }

    Result export = run("export");

    checkFailure(export, "tenure repair");
    assertThat(export.output()).contains(MAIN.name()).doesNotContain(SIDE.name());
    checkFailure(runBackup(), "tenure repair");
  }

  @Test
  void omitsAndReportsAnObjectOfAnUncommittedImport() {
    createClusterWithFormat(5);
    var batch = new BatchRecord(UUID.randomUUID(), "import", 0, BatchRecord.State.STAGING);
    try (BucketSession session = openSession("test")) {
      session.writeKey(BatchStore.PREFIX + batch.id(), null, Json.encode(batch));
    }
    updateHead(
        ObjectKey.of(SIDE),
        head -> head.advancePast(0).withCreation(new CreationMark(batch.id(), head.epoch())));

    Result export = run("export");

    checkFailure(export, "tenure abort-batch");
    assertThat(export.output()).contains(MAIN.name()).doesNotContain(SIDE.name());
  }

  private Result exportAfterMessageToReusedName() {
    eraseObject(SIDE, "delete");
    claimObject(SIDE, 100, null);
    removeUnappliedMessage();
    return run("export", "--allow-incomplete");
  }

  private void removeUnappliedMessage() {
    appendRecord(MAIN, 2, new Operation.RemoveOutboxEntry(sendMessage(MAIN, SIDE, 2).id()));
  }

  private void setUploadedTime(ObjectId id, long timeMillis) {
    try (BucketSession session = openSession("test")) {
      String key = Lease.getKey(requireNonNull(session.readHead(ObjectKey.of(id)).head().owner()));
      Bucket.Found found = session.readKey(key).orElseThrow();
      Lease lease = Lease.decode(key, found.body());
      Lease updated = renewLease(lease, 0, timeMillis);
      session.writeKey(key, found.etag(), updated.encode());
    }
  }

  private void storeSnapshot(ObjectId id) {
    ObjectKey key = ObjectKey.of(id);
    HistoryConfig config = HistoryConfig.createDefault();
    try (BucketSession session = openSession("test")) {
      StoredHead stored = session.readHead(key);
      Head head = stored.head();
      StateSnapshot state = session.readLatestState(new History(key, head.manifest())).snapshot();
      var writer = new BlobUploader(session.getStore(), config, key, head.revision());
      Manifest manifest =
          session.await(
              callback ->
                  writer.appendRuns(
                      head.manifest(), List.of(), state, config.inlineBytes(), callback));
      session.writeKey(
          HistoryKeys.getHeadKey(key),
          stored.etag(),
          head.advance(manifest, 1).encode(key, UUID.randomUUID()));
    }
  }

  private static String findMainPosition(Result export) {
    checkSuccess(export);
    return export
        .output()
        .lines()
        .map(JsonMapper.shared()::readTree)
        .filter(object -> object.path("name").asString().equals(MAIN.name()))
        .map(object -> object.path("position").asString())
        .collect(Collectors.joining(" and "));
  }
}
