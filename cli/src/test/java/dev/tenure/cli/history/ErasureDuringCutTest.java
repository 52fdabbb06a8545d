package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.ForwardingBucket;
import dev.tenure.cli.scan.ConsistentCut;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.testing.ExpectedFailure;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects exchange messages, and are purged or deleted, between a cut's visits of the two. */
class ErasureDuringCutTest extends MessageFixtureTest {
  private static final List<ObjectId> IDS_IN_LISTING_ORDER =
      Stream.of("a", "b")
          .map(name -> new ObjectId("account", name))
          .sorted(Comparator.comparing(id -> ObjectKey.of(id).toString()))
          .toList();
  private static final ObjectId FIRST = IDS_IN_LISTING_ORDER.getFirst();
  private static final ObjectId SECOND = IDS_IN_LISTING_ORDER.getLast();

  /** Stands for a tombstone, which follows every record. */
  private static final long DELETED = Long.MAX_VALUE;

  private final Map<ObjectKey, Long> visitedSequences = new ConcurrentHashMap<>();
  private final AtomicReference<Runnable> onNextLogRefresh = new AtomicReference<>(() -> {});
  private int expectedErrorCount;
  private Runnable onListing = () -> {};
  private BiConsumer<BucketSession, StoredObject> onVisit = (_, _) -> {};

  /** In format 3, nothing remains of a message between two deleted objects. */
  static Stream<Object[]> listErasures() {
    return Stream.of(
            "3 none purge",
            "3 none delete",
            "3 purge purge",
            "3 purge delete",
            "3 delete purge",
            "4 none purge",
            "4 none delete",
            "4 purge purge",
            "4 purge delete",
            "4 delete purge",
            "4 delete delete")
        .map(text -> text.split(" ", -1))
        .flatMap(
            parts ->
                Stream.of(true, false)
                    .map(
                        isFirstSender ->
                            new Object[] {parts[0], parts[1], parts[2], isFirstSender}));
  }

  @ParameterizedTest
  @MethodSource("listErasures")
  void includesBothEndsOfAMessageThatAnErasureHides(
      int formatVersion, String firstErasure, String secondErasure, boolean isFirstSender) {
    createObjects(formatVersion);
    ObjectId sender = isFirstSender ? FIRST : SECOND;
    ObjectId target = isFirstSender ? SECOND : FIRST;

    List<String> defects =
        visitCut(
            () -> {
              deliverMessage(sender, LATER_MILLIS, target, LATER_MILLIS);
              eraseObject(FIRST, firstErasure);
              eraseObject(SECOND, secondErasure);
            });

    assertThat(defects).isEmpty();
    assertThat(getSequence(target)).isGreaterThanOrEqualTo(2);
    assertThat(getSequence(sender)).isGreaterThanOrEqualTo(getSequence(target) == DELETED ? 3 : 2);
  }

  /** The cut reads the target before the application, and the sender after its deletion. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsASenderThatIsDeletedAfterTheVisitOfItsTarget(boolean isTargetListed) {
    createObjects(4);
    ObjectId target = isTargetListed ? FIRST : new ObjectId("account", "new");
    var message = sendMessage(SECOND, target, 1);
    eraseObject(SECOND, "delete");

    try (BucketSession session = openSession("test")) {
      var scan = new ObjectScan(session, new PrintWriter(Writer.nullWriter()));
      var cut = new ConsistentCut(session, scan, List.of(), ConsistentCut.LOG_TIMEOUT_MILLIS);
      cut.visitAt(
          new HistoryPoint.AtTime(60_000),
          "cut",
          (object, _) -> {
            if (FIRST.equals(object.head().id())) {
              applyMessage(SECOND, message, 70_000);
            }
          });

      assertThat(cut.describeDefects()).singleElement().asString().contains("purged or deleted");
    }
  }

  /** Each new head counts the epochs below the cluster's first one as deleted. */
  @Test
  void listsTheHeadsOnceForAGivenTimeIfNothingWasErased() {
    createCluster(4, 10_000);
    updateHead(
        ObjectKey.of(FIRST),
        head -> head.skipEpochsBelow(10_000).withNewEpoch(FIRST, null, 10_000));
    appendRecord(FIRST, 1, WRITE);
    var listingCount = new AtomicInteger();

    try (BucketSession session =
        openSession("test")
            .createView(bucket -> interceptListings(bucket, listingCount::incrementAndGet))) {
      var scan = new ObjectScan(session, new PrintWriter(Writer.nullWriter()));
      new ConsistentCut(session, scan, List.of(), ConsistentCut.LOG_TIMEOUT_MILLIS)
          .visitAt(new HistoryPoint.AtTime(60_000), "cut", (_, _) -> {});
    }

    assertThat(listingCount).hasValue(1);
  }

  @Test
  void leavesTheTargetAloneWhileAPurgedSenderHoldsTheMessage() {
    createObjects(4);

    List<String> defects =
        visitCut(
            () -> {
              applyMessage(SECOND, sendMessage(SECOND, FIRST, LATER_MILLIS), LATER_MILLIS);
              eraseObject(SECOND, "purge");
            });

    assertThat(defects).isEmpty();
    assertThat(List.of(getSequence(FIRST), getSequence(SECOND))).containsExactly(1L, 2L);
  }

  /** The target's clock is behind, so its record is selected although the sender's is not. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "purge", "delete"})
  void includesASenderThatIsErasedBetweenItsVisitAndItsCheck(String erasure) {
    createObjects(4);

    List<String> defects =
        visitCut(
            () -> {
              deliverMessage(FIRST, LATER_MILLIS, SECOND, 2);
              eraseObject(FIRST, erasure);
            });

    assertThat(defects).isEmpty();
    assertThat(getSequence(FIRST) >= 2).isEqualTo(getSequence(SECOND) == 2);
  }

  /** The target's epoch shows that its owner's clock is ahead. */
  @Test
  void waitsForACauseThatHasNotReachedTheBucket() {
    createObjects(3);
    eraseObject(FIRST, "delete");
    claimObject(FIRST, LATER_MILLIS, new Lease.Closure(1, 1, 1, Verdict.COMPLETE));

    List<String> defects =
        visitCut(
            () -> {
              OutboxEntry.Delivery message = sendMessage(SECOND, FIRST, 2);
              appendRecord(SECOND, 2, new Operation.RemoveOutboxEntry(message.id()));
              onNextLogRefresh.set(() -> applyMessage(SECOND, message, LATER_MILLIS));
            });

    assertThat(defects).isEmpty();
    assertThat(List.of(getSequence(FIRST), getSequence(SECOND))).containsExactly(1L, 3L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"purge", "delete"})
  void followsAMessageThroughAnObjectThatExistedOnlyDuringTheCut(String senderErasure) {
    createObjects(4);
    var relay = new ObjectId("account", "relay");

    List<String> defects =
        visitCut(
            () -> {
              deliverMessage(SECOND, LATER_MILLIS, relay, LATER_MILLIS);
              deliverMessage(relay, LATER_MILLIS, FIRST, LATER_MILLIS);
              eraseObject(relay, "delete");
              eraseObject(SECOND, senderErasure);
            });

    assertThat(defects).isEmpty();
    assertThat(List.of(getSequence(FIRST), getSequence(SECOND)))
        .containsExactly(2L, senderErasure.equals("purge") ? 3L : DELETED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheWritesAfterAMessageOfADeletedObjectWhoseNameIsUsedAgain(boolean isFirstSender) {
    createObjects(3);
    ObjectId sender = isFirstSender ? FIRST : SECOND;
    ObjectId target = isFirstSender ? SECOND : FIRST;

    List<String> defects =
        visitCut(
            () -> {
              deliverMessage(sender, 2, target, 2);
              eraseObject(SECOND, "delete");
              appendRecord(FIRST, 3, WRITE);
              onListing =
                  () -> {
                    onListing = () -> {};
                    deliverMessage(sender, LATER_MILLIS, target, LATER_MILLIS);
                  };
            },
            null);

    assertThat(defects).isEmpty();
    assertThat(getSequence(FIRST)).isGreaterThanOrEqualTo(isFirstSender ? 4 : 3);
  }

  @Test
  void readsAnObjectThatIsPurgedDuringEveryVisit() {
    createObjects(4);
    eraseObject(FIRST, "purge");
    onVisit =
        (session, object) -> {
          if (FIRST.equals(object.head().id())) {
            appendRecord(FIRST, 2, WRITE);
            eraseObject(FIRST, "purge");
            session.readLatestState(object.history());
          }
        };

    assertThat(visitCut(() -> {})).isEmpty();
  }

  @Test
  void reportsObjectsThatNeverHaveMatchingStates() {
    assertThat(visitCutOfPurgingFanOut())
        .isNotEmpty()
        .allMatch(defect -> defect.contains("lost or repeated"));
  }

  @Test
  @ExpectedFailure(message = "lost or repeated")
  void findsACutWhileASenderWithSeveralTargetsAndItsTargetKeepPurging() {
    assertThat(visitCutOfPurgingFanOut()).isEmpty();
  }

  @Test
  void findsACutWhileShortLivedPairsExchangeMessages() {
    assertThat(visitCutOfShortLivedPairs(false)).isEmpty();
  }

  @Test
  void findsACutWhileShortLivedSendersKeepChangingOwners() {
    assertThat(visitCutOfShortLivedPairs(true)).isEmpty();
  }

  @Test
  void findsACutWhileASenderHasShortLivedTargets() {
    assertThat(visitCutOfShortLivedTargets("none")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsACutWhileASenderWithShortLivedTargetsKeepsPurging(boolean hasOneEpoch) {
    continuesEpochs = hasOneEpoch;
    assertThat(visitCutOfShortLivedTargets("purge")).isEmpty();
  }

  /** Each job answers after the next one has started, and then deletes itself. */
  @Test
  @ExpectedFailure(message = "lost or repeated")
  void findsACutWhileShortLivedTargetsWithOverlappingLifetimesAnswer() {
    createObjects(4);
    var jobCount = new AtomicInteger();
    deliverMessage(FIRST, 1, new ObjectId("account", "job0"), 1);
    Runnable replaceJob =
        () -> {
          var job = new ObjectId("account", "job" + jobCount.getAndIncrement());
          var nextJob = new ObjectId("account", "job" + jobCount.get());
          deliverMessage(FIRST, LATER_MILLIS, nextJob, LATER_MILLIS);
          deliverMessage(job, LATER_MILLIS, FIRST, LATER_MILLIS);
          eraseObject(job, "delete");
        };
    onListing =
        () -> {
          replaceJob.run();
          replaceJob.run();
        };

    assertThat(visitCut(() -> {}, null)).isEmpty();
  }

  /** The purged sender has removed only the first of the target's two messages. */
  @ParameterizedTest
  @ValueSource(strings = {"purge", "delete"})
  void includesAnErasedTargetWhoseFirstMessageAPurgedSenderHasRemoved(String erasure) {
    continuesEpochs = true;
    createObjects(4);

    List<String> defects =
        visitCut(
            () -> {
              deliverMessage(SECOND, LATER_MILLIS, FIRST, LATER_MILLIS);
              eraseObject(SECOND, "purge");
              deliverMessage(SECOND, LATER_MILLIS, FIRST, LATER_MILLIS);
              eraseObject(FIRST, erasure);
            });

    assertThat(defects).isEmpty();
    assertThat(getSequence(FIRST)).isGreaterThanOrEqualTo(3);
    assertThat(getSequence(SECOND)).isGreaterThanOrEqualTo(4);
  }

  @Test
  void findsACutWhileShortLivedPairsReuseTheSendersName() {
    createObjects(4);
    var pairCount = new AtomicInteger();
    var sender = new ObjectId("account", "sender");
    onListing =
        () -> {
          int index = pairCount.incrementAndGet();
          deliverAndDeleteBoth(
              sender, 100L * index, new ObjectId("account", "target" + index), false);
        };

    assertThat(visitCut(() -> {}, null)).isEmpty();
  }

  /** The new object is not in the listing of the visits, and is never read before its deletion. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void includesTheShortLivedSenderOfADeletedTarget(boolean hasSecondEpoch) {
    createObjects(4);
    var sender = new ObjectId("account", "sender");

    List<String> defects =
        visitCut(() -> deliverAndDeleteBoth(sender, 100, SECOND, hasSecondEpoch));

    assertThat(defects).isEmpty();
    assertThat(List.of(getSequence(sender), getSequence(SECOND))).containsOnly(DELETED);
  }

  @Test
  void findsACutInFormat3WhileAFormerSenderPurgesBesideDeletions() {
    assertThat(visitCutOfPurgesAndDeletionsInFormat3(false)).isEmpty();
  }

  @Test
  @ExpectedFailure(message = "before its messages were checked")
  void findsACutInFormat3WhileAnActiveSenderPurgesBesideDeletions() {
    assertThat(visitCutOfPurgesAndDeletionsInFormat3(true)).isEmpty();
  }

  @Test
  void visitsTheCounterpartOfADamagedObject() {
    createObjects(4);
    appendRecord(FIRST, 1, new Operation.Put("large", new byte[100_000]));
    expectedErrorCount = 1;

    visitCut(
        () -> {
          deliverMessage(FIRST, LATER_MILLIS, SECOND, 2);
          appendRecord(FIRST, LATER_MILLIS, new Operation.Put("large", new byte[100_000]));
          listKeys(HistoryKeys.BLOB_PREFIX).forEach(key -> deleteKey("test", key));
        });

    assertThat(getSequence(SECOND)).isEqualTo(2);
  }

  @Test
  void reportsAnObjectWhoseHeadIsLostDuringTheCut() {
    createObjects(4);

    List<String> defects =
        visitCut(() -> deleteKey("test", HistoryKeys.getHeadKey(ObjectKey.of(SECOND))));

    assertThat(defects)
        .singleElement()
        .asString()
        .endsWith("lacks its confirmed writes through 1.1");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void acceptsTheErasureOfObjectsWithoutMessages(int formatVersion) {
    createObjects(formatVersion);

    List<String> defects =
        visitCut(
            () -> {
              appendRecord(SECOND, LATER_MILLIS, WRITE);
              eraseObject(SECOND, "purge");
              eraseObject(FIRST, "delete");
            });

    assertThat(defects).isEmpty();
  }

  @Test
  @ExpectedFailure(message = "the target of a message that its sender no longer has")
  void includesBothEndsOfAMessageBetweenDeletedObjectsInFormat3() {
    createObjects(3);

    List<String> defects =
        visitCut(
            () -> {
              deliverMessage(SECOND, LATER_MILLIS, FIRST, LATER_MILLIS);
              IDS_IN_LISTING_ORDER.forEach(id -> eraseObject(id, "delete"));
            });

    assertThat(defects).isEmpty();
    assertThat(getSequence(SECOND)).isEqualTo(DELETED);
    assertThat(getSequence(FIRST))
        .as("the target of a message that its sender no longer has")
        .isGreaterThanOrEqualTo(2);
  }

  /** A cut of a given time cannot grow, so it reports the conflict. */
  @ParameterizedTest
  @ValueSource(strings = {"purge", "delete"})
  void reportsASenderThatIsErasedDuringACutOfAGivenTime(String erasure) {
    createObjects(4);
    deliverMessage(FIRST, 3000, SECOND, 1000);
    try (BucketSession session = openSession("test")) {
      var scan = new ObjectScan(session, new PrintWriter(Writer.nullWriter()));
      var cut = new ConsistentCut(session, scan, List.of(), ConsistentCut.LOG_TIMEOUT_MILLIS);

      cut.visitAt(
          new HistoryPoint.AtTime(2000),
          "cut",
          (object, _) -> {
            if (FIRST.equals(object.head().id())) {
              eraseObject(FIRST, erasure);
            }
          });

      assertThat(cut.describeDefects())
          .singleElement()
          .asString()
          .contains("was purged or deleted");
    }
  }

  private List<String> visitCutOfPurgingFanOut() {
    continuesEpochs = true;
    createObjects(4);
    onListing =
        () -> {
          deliverMessage(SECOND, LATER_MILLIS, FIRST, LATER_MILLIS);
          deliverMessage(SECOND, LATER_MILLIS, new ObjectId("account", "other"), LATER_MILLIS);
          IDS_IN_LISTING_ORDER.forEach(id -> eraseObject(id, "purge"));
        };
    return visitCut(() -> {});
  }

  private List<String> visitCutOfShortLivedTargets(String senderErasure) {
    createObjects(4);
    var targetCount = new AtomicInteger();
    onListing =
        () -> {
          int index = targetCount.incrementAndGet();
          var target = new ObjectId("account", "target" + index);
          deliverMessage(FIRST, LATER_MILLIS, target, LATER_MILLIS);
          eraseObject(FIRST, senderErasure);
          eraseObject(target, "delete");
          var laterTarget = new ObjectId("account", "later" + index);
          deliverMessage(FIRST, LATER_MILLIS, laterTarget, LATER_MILLIS);
          eraseObject(laterTarget, "delete");
        };
    return visitCut(() -> {}, null);
  }

  private List<String> visitCutOfShortLivedPairs(boolean hasSecondEpoch) {
    createObjects(4);
    var pairCount = new AtomicInteger();
    onListing =
        () -> {
          int index = pairCount.incrementAndGet();
          deliverAndDeleteBoth(
              new ObjectId("account", "sender" + index),
              100L * index,
              new ObjectId("account", "target" + index),
              hasSecondEpoch);
        };
    return visitCut(() -> {}, null);
  }

  /**
   * The sender's head has a claim, and then a checkpoint or a second claim, before its tombstone.
   */
  private void deliverAndDeleteBoth(
      ObjectId sender, long epoch, ObjectId target, boolean hasSecondEpoch) {
    ObjectKey key = ObjectKey.of(sender);
    updateHead(key, head -> head.advancePast(0).withNewEpoch(sender, null, epoch - 1));
    applyMessage(sender, sendMessage(sender, target, LATER_MILLIS), LATER_MILLIS);
    updateHead(
        key,
        head -> (hasSecondEpoch ? head.withNewEpoch(sender, null, 0) : head).createTombstone());
    eraseObject(target, "delete");
  }

  @Test
  void includesTheApplicationOfARecoveredMessageThatFollowsALaterOne() {
    createObjects(4);
    OutboxEntry.Delivery recovered = sendMessage(SECOND, FIRST, 1);
    recoverAfterLaterMessage(SECOND, FIRST);

    List<String> defects =
        visitCut(
            () -> sendMessage(FIRST, SECOND, LATER_MILLIS),
            () -> {
              applyMessage(SECOND, recovered, LATER_MILLIS);
              appendRecord(SECOND, 1, new Operation.RemoveOutboxEntry(recovered.id()));
            });

    assertThat(defects).isEmpty();
    assertThat(getSequence(SECOND)).as("the removal").isEqualTo(3);
    assertThat(getSequence(FIRST)).as("the application").isEqualTo(4);
  }

  private List<String> visitCutOfPurgesAndDeletionsInFormat3(boolean keepsSending) {
    createObjects(3);
    deliverMessage(FIRST, 1, SECOND, 1);
    var deletionCount = new AtomicInteger();
    onListing =
        () -> {
          if (keepsSending) {
            deliverMessage(FIRST, LATER_MILLIS, SECOND, LATER_MILLIS);
          }
          appendRecord(FIRST, LATER_MILLIS, WRITE);
          eraseObject(FIRST, "purge");
          var unrelated = new ObjectId("account", "unrelated" + deletionCount.incrementAndGet());
          appendRecord(unrelated, LATER_MILLIS, WRITE);
          eraseObject(unrelated, "delete");
        };
    return visitCut(() -> {}, null);
  }

  private void createObjects(int formatVersion) {
    createClusterWithFormat(formatVersion);
    IDS_IN_LISTING_ORDER.forEach(id -> appendRecord(id, 1, WRITE));
  }

  private long getSequence(ObjectId id) {
    return visitedSequences.getOrDefault(ObjectKey.of(id), 0L);
  }

  private List<String> visitCut(Runnable betweenVisits) {
    return visitCut(() -> {}, betweenVisits);
  }

  /**
   * A cut lists the heads for its earlier positions, for its required ones, and for its visits. It
   * looks each object up in the first and the third listing.
   */
  private List<String> visitCut(Runnable beforeSecondListing, @Nullable Runnable betweenVisits) {
    var listingCount = new AtomicInteger();
    var firstVisit = new CompletableFuture<Boolean>();
    Runnable beforeListing =
        () -> (listingCount.incrementAndGet() == 2 ? beforeSecondListing : onListing).run();
    try (BucketSession session =
        openSession("test").createView(bucket -> interceptListings(bucket, beforeListing))) {
      var scan = new ObjectScan(session, new PrintWriter(Writer.nullWriter()));
      var cut = new ConsistentCut(session, scan, List.of(), ConsistentCut.LOG_TIMEOUT_MILLIS);
      cut.visitCurrent(
          (key, _) -> {
            if (betweenVisits != null
                && listingCount.get() == 3
                && key.equals(ObjectKey.of(SECOND))) {
              firstVisit.join();
              betweenVisits.run();
            }
            return Optional.empty();
          },
          "cut",
          (object, position) -> {
            firstVisit.complete(true);
            onVisit.accept(session, object);
            visitedSequences.put(
                object.history().objectKey(),
                object.head().id() == null ? DELETED : position.sequence());
          });
      assertThat(scan.getErrors()).hasSize(expectedErrorCount);
      return cut.describeDefects();
    }
  }

  private Bucket interceptListings(Bucket bucket, Runnable beforeListing) {
    return new ForwardingBucket(bucket) {
      @Override
      public void list(String prefix, String startAfter, Consumer<ListResult> callback) {
        if (prefix.equals(HistoryKeys.HEAD_PREFIX)) {
          beforeListing.run();
        } else {
          onNextLogRefresh.getAndSet(() -> {}).run();
        }
        super.list(prefix, startAfter, callback);
      }
    };
  }
}
