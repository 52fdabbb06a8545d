package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.InboxEntry;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A message is applied, and still in its sender's outbox, when both objects are exported. */
class ReusedNameExportTest extends MessageFixtureTest {
  private static final ObjectId SENDER = new ObjectId("board", "sender");
  private static final ObjectId TARGET = new ObjectId("board", "target");

  @Test
  void importKeepsTheReceiptOfAMessage() throws IOException {
    checkReceiptAfterImport("none");
  }

  @Test
  void importKeepsTheReceiptOfADeletedObject() throws IOException {
    checkReceiptAfterImport("delete");
  }

  @Test
  void exportOmitsOnlyTheMessagesThatADeletedTargetHasApplied() {
    createClusterWithFormat(4);
    applyMessage(SENDER, sendMessage(SENDER, TARGET, 1), 1);
    eraseObject(TARGET, "delete");
    OutboxEntry.Delivery unapplied = sendMessage(SENDER, TARGET, 2);

    Result export = run("export");

    checkSuccess(export);
    assertThat(export.output()).hasLineCount(1);
    assertThat(export.parseJson().path("outbox").findValuesAsString("order"))
        .containsExactly(unapplied.order().toString());
  }

  /** A tombstone does not say whether its object applied the message before the time. */
  @Test
  void exportOfAGivenTimeKeepsAndReportsAMessageThatADeletedTargetHasApplied() {
    createClusterWithFormat(4);
    OutboxEntry.Delivery message = sendMessage(SENDER, TARGET, 1000);
    applyMessage(SENDER, message, 3000);
    eraseObject(TARGET, "delete");
    String time = Instant.ofEpochMilli(2000).toString();

    checkFailure(run("export", "--at", time), "board/sender has a message");

    Result export = run("export", "--at", time, "--allow-incomplete");
    assertThat(export.parseJson().path("outbox").findValuesAsString("order"))
        .containsExactly(message.order().toString());
  }

  @Test
  void exportOfAGivenTimeGivesANamedTargetNoReceiptOfALaterDeletion() {
    createClusterWithFormat(4);
    applyMessage(SENDER, sendMessage(SENDER, TARGET, 1000), 3000);
    eraseObject(TARGET, "delete");
    appendRecord(TARGET, 4000, WRITE);
    String time = Instant.ofEpochMilli(2000).toString();

    checkFailure(
        run("export", "board/sender", "board/target", "--at", time), "board/sender has a message");

    assertThat(run("export", "board/target", "--at", time).output())
        .contains("target")
        .doesNotContain("appliedWork");
  }

  /** The tombstones of a restored cluster precede its first epoch. */
  @Test
  void exportOfAGivenTimeReportsASenderThatWasDeletedBeforeARestore() {
    createClusterWithFormat(4);
    deliverMessage(SENDER, 1000, TARGET, 3000);
    eraseObject(SENDER, "delete");
    createCluster(4, 10_000);

    Result export = run("export", "--at", Instant.ofEpochMilli(2000).toString());

    checkSuccess(export);
    assertThat(export.errorOutput()).contains("deleted after --at");
  }

  @Test
  void exportOfARestoredClusterDoesNotReportALiveSenderThatIsNotNamed() {
    createClusterWithFormat(4);
    var other = new ObjectId("board", "other");
    appendRecord(other, 1000, WRITE);
    eraseObject(other, "delete");
    appendRecord(other, 1000, WRITE);
    deliverMessage(SENDER, 3000, TARGET, 3000);
    createCluster(4, 10_000);

    checkSuccess(
        run(
            "export",
            "board/target",
            "board/other",
            "--at",
            Instant.ofEpochMilli(2000).toString()));
  }

  @Test
  void importKeepsTheIdempotencyKeyOfAReusedName() throws IOException {
    checkKeyAfterImport(true);
  }

  @Test
  @ExpectedFailure(message = "the imported name knows the key")
  void importKeepsTheIdempotencyKeyOfADeletedName() throws IOException {
    checkKeyAfterImport(false);
  }

  @Test
  void importsNothingIfTheClusterLacksTheFormatOfTheAppliedWork() throws IOException {
    createClusterWithFormat(4);
    deliverMessage(SENDER, 1, TARGET, 1);
    eraseObject(TARGET, "delete");
    appendRecord(TARGET, 2, WRITE);
    try (BucketSession session = openSession("imported")) {
      session.writeKey(
          ClusterIdentity.KEY, null, Json.encode(new ClusterIdentity(CLUSTER_ID, 1), 3));
    }

    addEarlierMember("imported");
    checkFailure(exportAndImport(), "old does not support it");

    assertThat(listKeys("imported", HistoryKeys.HEAD_PREFIX)).isEmpty();
  }

  private void checkKeyAfterImport(boolean isNameReused) throws IOException {
    createClusterWithFormat(4);
    appendRecord(SENDER, 1, WRITE);
    appendRecord(TARGET, 1, new Operation.IdempotentRequest("key", new byte[0]));
    eraseObject(TARGET, "delete");
    if (isNameReused) {
      appendRecord(TARGET, 2, WRITE);
    }

    checkSuccess(exportAndImport());

    try (BucketSession session = openSession("imported")) {
      AppliedWork work = session.readHead(ObjectKey.of(TARGET)).head().claim().appliedWork();
      assertThat(work.hasIdempotencyKey("user", "key"))
          .as("the imported name knows the key")
          .isTrue();
    }
  }

  private Result exportAndImport() throws IOException {
    Result export = run("export");
    checkSuccess(export);
    Path file = Files.writeString(directory.resolve("export.jsonl"), export.output());
    return runOnPrefix("imported", "import", file.toString());
  }

  private void checkReceiptAfterImport(String erasure) throws IOException {
    createClusterWithFormat(4);
    OutboxEntry.Delivery message = sendMessage(SENDER, TARGET, 1);
    applyMessage(SENDER, message, 1);
    eraseObject(TARGET, erasure);
    appendRecord(TARGET, 2, WRITE);

    checkSuccess(exportAndImport());
    assertThat(exportAndImport().output()).contains("2 already imported");

    try (BucketSession session = openSession("imported")) {
      StoredObject target = session.readExisting(TARGET, Function.identity());
      InboxEntry inbox =
          InboxEntry.load(
              session.readState(target, null),
              target.head().claim().appliedWork(),
              SystemKeys.getInboxKey(CLUSTER_ID, SENDER));
      assertThat(inbox.isApplied(message.order(), false))
          .as("the imported target skips the message")
          .isTrue();
    }
  }
}
