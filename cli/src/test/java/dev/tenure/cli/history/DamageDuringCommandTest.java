package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.ForwardingBucket;
import dev.tenure.cli.scan.ConsistentCut;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.head.HeadChange.Amendment;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.head.HeadResult;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.StoredHead;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bucket loses a head, or a head is replaced, between two steps of a command. */
class DamageDuringCommandTest extends BackupFixtureTest {
  private static final String HEAD_KEY = HistoryKeys.getHeadKey(LARGE_KEY);
  private static final Position LATEST = new Position(2, 2);

  private final Map<ObjectKey, Position> positions = new ConcurrentHashMap<>();
  private BucketSession cluster;
  private Bucket.Found earlierHead;
  private Bucket.Found latestHead;

  @BeforeEach
  void createObject() {
    cluster = openSession("test");
    createClusterIdentity("test");
    appendValue("first");
    earlierHead = cluster.readKey(HEAD_KEY).orElseThrow();
    appendValue("second");
    latestHead = cluster.readKey(HEAD_KEY).orElseThrow();
    storeCurrentWitness();
  }

  @AfterEach
  void closeSession() {
    cluster.close();
  }

  /** The owner stores the head again after the listing. An earlier cut has the rolled-back head. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void includesAnObjectWhoseHeadTheListingHasMissed(boolean isRolledBack) {
    replaceHead(isRolledBack ? earlierHead : null);

    List<ObjectScan.ObjectError> errors =
        visitCut(HeadWitness.PREFIX, 1, () -> replaceHead(latestHead));

    assertThat(errors).isEmpty();
    assertThat(positions).containsEntry(LARGE_KEY, LATEST);
  }

  @Test
  void holdsNoRolledBackHeadThatAForcedDeletionReplaces() {
    replaceHead(earlierHead);
    StoredHead stored = cluster.readHead(LARGE_KEY);
    Head tombstone = stored.head().createTombstone().skipEpochsBelow(LATEST.epoch() + 1);

    List<ObjectScan.ObjectError> errors =
        visitCut(
            HistoryKeys.HEAD_PREFIX,
            2,
            () ->
                cluster.<HeadResult>await(
                    callback ->
                        new HeadCommitter(cluster.getStore(), LARGE_KEY)
                            .commit(new Amendment(stored, tombstone), callback)));

    assertThat(errors).isEmpty();
    assertThat(positions).containsEntry(LARGE_KEY, Position.START);
  }

  @Test
  void refusesAnObjectThatIsRecoveredDuringTheLastListing() {
    checkSuccess(runBackup());
    deleteObject(LARGE_KEY);

    List<ObjectScan.ObjectError> errors =
        visitCut(HistoryKeys.HEAD_PREFIX, 3, () -> checkSuccess(runRestore("test", "board/large")));

    assertThat(errors).singleElement().asString().contains("recovered during this command");
    checkSuccess(run("export"));
  }

  @Test
  void exportsNoPositionOfARolledBackHead() {
    replaceHead(earlierHead);

    checkFailure(run("export", "board/large", "--at", "1.1"), "tenure repair");
  }

  @Test
  void reportsAnObjectWhoseHeadAndWitnessAreLost() {
    replaceHead(null);
    cluster.deleteKey(HeadWitness.PREFIX + LARGE_KEY);

    checkFailure(run("export"), "tenure repair");
    checkFailure(runBackup(), "tenure repair");
  }

  /** A node writes a later head, which the bucket loses before the CAS of the command. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void collectsNoBlobOfALostLaterHead(boolean isRolledBack) {
    var laterHead = new AtomicReference<Bucket.Found>();
    Runnable loseLaterHead =
        () -> {
          appendValue("third");
          storeCurrentWitness();
          laterHead.set(cluster.readKey(HEAD_KEY).orElseThrow());
          replaceHead(isRolledBack ? latestHead : null);
        };

    Result result =
        runWithPutHook(HEAD_KEY, loseLaterHead, () -> run("collect", "--retention", "1d"));

    checkFailure(result, "tenure repair");
    replaceHead(laterHead.get());
    checkSuccess(run("verify", "board/large"));
  }

  private void replaceHead(Bucket.Found head) {
    cluster.deleteKey(HEAD_KEY);
    if (head != null) {
      cluster.writeKey(HEAD_KEY, null, head.body());
    }
  }

  /** Runs {@code hook} before the cut's listing of {@code hookedPrefix} with {@code number}. */
  private List<ObjectScan.ObjectError> visitCut(String hookedPrefix, int number, Runnable hook) {
    var listingCount = new AtomicInteger();
    UnaryOperator<Bucket> addHook =
        bucket ->
            new ForwardingBucket(bucket) {
              @Override
              public void list(String prefix, String startAfter, Consumer<ListResult> callback) {
                if (prefix.equals(hookedPrefix) && listingCount.incrementAndGet() == number) {
                  hook.run();
                }
                super.list(prefix, startAfter, callback);
              }
            };
    try (BucketSession session = openSession("test").createView(addHook)) {
      var scan = new ObjectScan(session, new PrintWriter(Writer.nullWriter()));
      var cut = new ConsistentCut(session, scan, List.of(), BucketSession.LOG_TIMEOUT_MILLIS);
      cut.visitCurrent(
          (_, etag) -> Optional.of(new Position(1, 1)).filter(_ -> etag.equals(earlierHead.etag())),
          "cut",
          (object, position) -> positions.put(object.history().objectKey(), position));
      assertThat(cut.describeDefects()).isEmpty();
      return scan.getErrors();
    }
  }
}
