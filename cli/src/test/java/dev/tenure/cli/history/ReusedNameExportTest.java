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
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "--at 1970-01-01T00:00:02Z",
        "--at 1970-01-01T00:00:02Z board/sender board/target"
      })
  void importedTargetSkipsOnlyTheMessagesThatItAppliedBeforeItsDeletion(String options)
      throws IOException {
    createClusterWithFormat(4);
    OutboxEntry.Delivery applied = sendMessage(SENDER, TARGET, 1000);
    applyMessage(SENDER, applied, 3000);
    eraseObject(TARGET, "delete");
    OutboxEntry.Delivery unapplied = sendMessage(SENDER, TARGET, 1000);
    if (!options.isEmpty()) {
      appendRecord(TARGET, 4000, WRITE);
    }

    if (!options.isEmpty()) {
      checkFailure(run(("export " + options).split(" ", -1)), "has a message in transit");
    }
    String command = options.isEmpty() ? "export" : "export --allow-incomplete " + options;
    checkSuccess(exportAndImport(command.split(" ", -1)));

    assertThat(
            runOnPrefix("imported", "export", "board/sender")
                .parseJson()
                .path("outbox")
                .findValuesAsString("order"))
        .containsExactly(applied.order().toString(), unapplied.order().toString());
    assertThat(readImportedInbox().isApplied(applied.order(), true)).isTrue();
    assertThat(readImportedInbox().isApplied(unapplied.order(), true)).isFalse();
  }

  @Test
  void exportGivesADeletedNameTheFieldsOfAnObjectButDoesNotCountIt() throws IOException {
    createClusterWithFormat(4);
    deliverMessage(SENDER, 1, TARGET, 1);
    eraseObject(TARGET, "delete");
    eraseObject(SENDER, "delete");
    Path file = directory.resolve("deleted.jsonl");

    assertThat(run("export", "--output", file.toString()).output()).startsWith("0 objects");

    assertThat(Files.readString(file))
        .hasLineCount(1)
        .contains("\"type\":\"tenure:deleted\"", ObjectKey.of(TARGET).toString(), "\"entries\":[]")
        .doesNotContain(TARGET.name());
  }

  @Test
  @ExpectedFailure(message = "its sender was deleted later")
  void exportOfAGivenTimeAcceptsAMessageThatADeletedSenderHasSentLater() {
    createClusterWithFormat(4);
    deliverMessage(SENDER, 2500, TARGET, 3000);
    eraseObject(SENDER, "delete");

    checkSuccess(run("export", "--at", Instant.ofEpochMilli(2000).toString()));
  }

  /** The tombstones of a restored cluster precede its first epoch. */
  @Test
  void exportOfAGivenTimeReportsASenderThatWasDeletedBeforeARestore() {
    createClusterWithFormat(4);
    deliverMessage(SENDER, 1000, TARGET, 3000);
    eraseObject(SENDER, "delete");
    createCluster(4, 10_000);

    Result export = run("export", "--at", Instant.ofEpochMilli(2000).toString());

    checkFailure(export, "its sender was deleted later");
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

    checkFailure(exportAndImport(), "'tenure enable-format 5'");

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
    return exportAndImport("export");
  }

  private Result exportAndImport(String... exportArguments) throws IOException {
    Result export = run(exportArguments);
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

    assertThat(readImportedInbox().isApplied(message.order(), false))
        .as("the imported target skips the message")
        .isTrue();
  }

  private InboxEntry readImportedInbox() {
    try (BucketSession session = openSession("imported")) {
      return session.readObjectOrTombstone(
          ObjectKey.of(TARGET),
          target ->
              InboxEntry.load(
                  session.readState(target, null),
                  target.head().claim().appliedWork(),
                  SystemKeys.getInboxKey(CLUSTER_ID, SENDER)));
    }
  }
}
