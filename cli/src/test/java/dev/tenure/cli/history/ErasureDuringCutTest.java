package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.scan.ConsistentCut;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryRewriter;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteWriter;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One end of a message is purged or deleted after a cut has chosen its time. */
class ErasureDuringCutTest extends BackupFixtureTest {
  private static final UUID CLUSTER_ID = new UUID(1, 1);
  private static final ObjectId SENDER = new ObjectId("account", "sender");
  private static final ObjectId TARGET = new ObjectId("account", "target");
  private static final Position ORDER = new Position(2, 1);
  private static final Operation WRITE = new Operation.Put("key", new byte[1]);
  private static final Operation SEND =
      new Operation.AddOutboxEntry(
          1, new OutboxEntry.Delivery(1, TARGET, CLUSTER_ID, ORDER, new byte[0], false).encode());
  private static final Operation APPLY =
      new Operation.SystemPut(
          "inbox/" + CLUSTER_ID + "/" + SENDER,
          new ByteWriter().writePosition(ORDER).toByteArray());
  private static final Operation ACKNOWLEDGE = new Operation.RemoveOutboxEntry(1);

  @BeforeEach
  void createObjects() {
    createClusterIdentity("test");
    appendRecord(SENDER, 1, WRITE);
    appendRecord(TARGET, 1, WRITE);
  }

  @ParameterizedTest
  @CsvSource({
    "purge,  sender, true,  account/sender",
    "delete, sender, true,  account/sender",
    "purge,  target, true,  account/target",
    // The cut has the message in the outbox, and not in the target.
    "purge,  sender, false, ",
    // The cut has the message nowhere, and no target to which it could be repeated.
    "delete, target, true,  "
  })
  void reportsExactlyTheMessagesThatWouldBeLostOrRepeated(
      String erasure, String name, boolean isAcknowledged, @Nullable String expectedObject) {
    List<String> defects =
        visitCut(
            () -> {
              long laterMillis = System.currentTimeMillis() + Duration.ofHours(1).toMillis();
              if (isAcknowledged) {
                appendRecord(SENDER, laterMillis, SEND, ACKNOWLEDGE);
              } else {
                appendRecord(SENDER, laterMillis, SEND);
              }
              appendRecord(TARGET, laterMillis, APPLY);
              var key = ObjectKey.of(new ObjectId("account", name));
              if (erasure.equals("purge")) {
                purgeHistory(key);
              } else {
                deleteObject(key);
              }
            });

    if (expectedObject == null) {
      assertThat(defects).isEmpty();
    } else {
      assertThat(defects).singleElement().asString().startsWith(expectedObject + " was purged");
    }
  }

  @Test
  void acceptsTheErasureOfObjectsWithoutMessages() {
    List<String> defects =
        visitCut(
            () -> {
              appendRecord(SENDER, System.currentTimeMillis() + 1000, WRITE);
              purgeHistory(ObjectKey.of(SENDER));
              deleteObject(ObjectKey.of(TARGET));
            });

    assertThat(defects).isEmpty();
  }

  /** A cut looks each object up twice: for its bounds, and before it visits the first object. */
  private List<String> visitCut(Runnable beforeVisits) {
    var seenKeys = new HashSet<ObjectKey>();
    var hasRun = new AtomicBoolean();
    try (BucketSession session = openSession("test")) {
      var scan = new ObjectScan(session, new PrintWriter(Writer.nullWriter()));
      var cut = new ConsistentCut(session, scan, List.of(), ConsistentCut.LOG_TIMEOUT_MILLIS);
      cut.visitCurrent(
          (key, _) -> {
            if (!seenKeys.add(key) && !hasRun.getAndSet(true)) {
              beforeVisits.run();
            }
            return Optional.empty();
          },
          "cut",
          (_, _) -> {});
      assertThat(hasRun).isTrue();
      assertThat(scan.getErrors()).isEmpty();
      return cut.describeDefects();
    }
  }

  private void appendRecord(ObjectId id, long timeMillis, Operation... operations) {
    try (BucketSession session = openSession("test")) {
      long number = session.readHead(ObjectKey.of(id)).head().epoch() + 1;
      var position = new Position(number, number);
      appendRecords(
          session,
          id,
          List.of(new WriteRecord(position, timeMillis, "user", 1, List.of(operations))));
    }
  }

  private void purgeHistory(ObjectKey key) {
    try (BucketSession session = openSession("test")) {
      StoredHead stored = session.readHead(key);
      Head head = stored.head();
      var rewriter =
          new HistoryRewriter(
              session.getStore(),
              HistoryConfig.createDefault(),
              key,
              head.revision(),
              head.manifest());
      Manifest purged =
          session.read(
              callback ->
                  rewriter.purgeThrough(head.getLastPosition().sequence(), false, callback));
      session.writeKey(
          HistoryKeys.getHeadKey(key),
          stored.etag(),
          head.advance(purged, 1).encode(key, UUID.randomUUID()));
    }
  }
}
