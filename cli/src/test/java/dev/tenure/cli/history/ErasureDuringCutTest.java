package dev.tenure.cli.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.common.ForwardingBucket;
import dev.tenure.cli.scan.ConsistentCut;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.object.model.OutboxEntry;
import dev.tenure.core.object.model.SystemKeys;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.BucketHistories.StoredObject;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HoldKeys;
import dev.tenure.core.storage.state.Operation;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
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

  private record Visit(Head head, Position position) {}

  private final Map<ObjectKey, Visit> visits = new ConcurrentHashMap<>();
  private final AtomicReference<Runnable> onNextLogRead = new AtomicReference<>(() -> {});
  private final AtomicLong renewalCount = new AtomicLong();
  private final AtomicInteger failingWriteCount = new AtomicInteger();
  private int expectedErrorCount;
  private boolean isReadOnly;
  private Runnable onListing = () -> {};
  private BiConsumer<BucketSession, StoredObject> onVisit = (_, _) -> {};

  static Stream<Arguments> listErasures() {
    return Stream.of("none", "purge", "delete")
        .flatMap(
            first ->
                Stream.of("purge", "delete")
                    .flatMap(
                        second ->
                            Stream.of(true, false)
                                .map(isFirstSender -> Arguments.of(first, second, isFirstSender))));
  }

  @ParameterizedTest
  @MethodSource("listErasures")
  void keepsAMessageExactThatAnErasureHides(
      String firstErasure, String secondErasure, boolean isFirstSender) {
    createObjects(5);

    assertThat(visitCutOfErasedMessage(firstErasure, secondErasure, isFirstSender)).isEmpty();

    assertThat(List.of(getSequence(FIRST), getSequence(SECOND)))
        .containsExactly(1L, isFirstSender ? 1L : 2L);
  }

  @ParameterizedTest
  @CsvSource({"3, purge", "3, delete", "4, purge", "4, delete"})
  void reportsAMessageThatAnEarlierReleaseErases(int formatVersion, String erasure) {
    createObjects(formatVersion);

    assertThat(String.join("\n", visitCutOfErasedMessage(erasure, erasure, false)))
        .contains("lost or repeated", "enable-format 5");
  }

  @Test
  void reportsAnErasureAfterTheHoldHasExpired() {
    createObjects(5);
    onListing = () -> listKeys(HoldKeys.HOLD_PREFIX).forEach(key -> deleteKey("test", key));

    assertThat(String.join("\n", visitCutOfErasedMessage("none", "delete", false)))
        .contains("lost or repeated", "did not renew its hold");
  }

  @Test
  void createsItsHoldAfterABurstOfFailures() {
    createObjects(5);
    failingWriteCount.set(9);

    assertThat(visitCutOfErasedMessage("none", "delete", false)).isEmpty();
  }

  @Test
  void needsWriteAccessOnlyBesideAnErasure() {
    createObjects(5);
    isReadOnly = true;

    assertThat(visitCut(() -> deliverMessage(FIRST, 2, SECOND, 2))).isEmpty();
    assertThat(String.join("\n", visitCutOfErasedMessage("none", "delete", false)))
        .contains("lost or repeated", "cannot write to holds/");
  }

  @ParameterizedTest
  @ValueSource(strings = {"purge", "delete"})
  void acceptsAnErasureThatBeganBeforeTheHold(String erasure) {
    createObjects(5);
    deliverMessage(SECOND, 2, FIRST, 2);

    assertThat(visitCut(() -> eraseWithoutHeldHead(SECOND, erasure))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"purge", "delete"})
  void includesAnObjectThatIsErasedBeforeItsHeadIsFirstRead(String erasure) {
    createObjects(5);
    long nowMillis = System.currentTimeMillis();
    onListing =
        () -> {
          onListing = () -> {};
          storeHeldHead(FIRST);
          deliverMessage(FIRST, nowMillis, SECOND, nowMillis);
          eraseObject(FIRST, erasure);
        };

    assertThat(visitCut(() -> {})).isEmpty();

    assertThat(List.of(getSequence(FIRST), getSequence(SECOND))).containsExactly(1L, 1L);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void includesOrReportsASingleObjectThatIsDeletedDuringTheWaitForItsLog(
      boolean hasHold, boolean isNameReused) {
    createObjects(5);
    isReadOnly = !hasHold;
    claimObject(FIRST, 100, null);
    onNextLogRead.set(
        () -> {
          eraseObject(FIRST, "delete");
          if (isNameReused) {
            appendRecord(FIRST, 2, new Operation.Put("successor", new byte[1]));
          }
        });

    try (BucketSession session =
        openSession("test").createView(bucket -> interceptListings(bucket, () -> {}))) {
      var scan = new ObjectScan(session, new PrintWriter(Writer.nullWriter()));
      var cut = new ConsistentCut(session, scan, List.of(FIRST), BucketSession.LOG_TIMEOUT_MILLIS);
      cut.visitCurrent(
          (_, _) -> Optional.empty(),
          "cut",
          (object, position) ->
              visits.put(ObjectKey.of(FIRST), new Visit(object.head(), position)));

      if (hasHold) {
        assertThat(cut.describeDefects()).isEmpty();
        assertThat(getVisit(FIRST).position()).isEqualTo(new Position(1, 1));
      } else {
        assertThat(cut.describeDefects()).contains(FIRST + " was deleted during this command");
      }
    }
  }

  /** The head shows no erasure at the visit, because the purge stores the held head first. */
  @Test
  void goesBackToAHeldHeadThatAppearsAfterTheVisit() {
    createObjects(5);

    List<String> defects =
        visitCut(
            () -> {
              storeHeldHead(FIRST);
              deliverMessage(FIRST, 2, SECOND, 2);
            },
            () -> {
              deliverMessage(FIRST, 2, SECOND, 2);
              eraseObject(FIRST, "purge");
            });

    assertThat(defects).isEmpty();
    assertThat(List.of(getSequence(FIRST), getSequence(SECOND))).containsExactly(1L, 1L);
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
      new ConsistentCut(session, scan, List.of(), BucketSession.LOG_TIMEOUT_MILLIS)
          .visitAt(new HistoryPoint.AtTime(60_000), "cut", (_, _) -> {});
    }

    assertThat(listingCount).hasValue(1);
  }

  @Test
  void leavesTheTargetAloneWhileAPurgedSenderHoldsTheMessage() {
    createObjects(5);

    List<String> defects =
        visitCut(
            () -> {
              applyMessage(SECOND, sendMessage(SECOND, FIRST, 2), LATER_MILLIS);
              eraseObject(SECOND, "purge");
            });

    assertThat(defects).isEmpty();
    assertThat(List.of(getSequence(FIRST), getSequence(SECOND))).containsExactly(1L, 2L);
  }

  /** The target's clock is behind, so its record is selected although the sender's is not. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "purge", "delete"})
  void includesASenderThatIsErasedBetweenItsVisitAndItsCheck(String erasure) {
    createObjects(5);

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
  void waitsForTheCauseOfARemovalWithoutAReceipt() {
    createObjects(3);
    eraseObject(FIRST, "delete");
    claimObject(FIRST, LATER_MILLIS, new Lease.Closure(1, 1, 1, Verdict.COMPLETE));

    List<String> defects =
        visitCut(
            () -> {
              OutboxEntry.Delivery message = sendMessage(SECOND, FIRST, 2);
              appendRecord(SECOND, 2, new Operation.RemoveOutboxEntry(message.id()));
              onNextLogRead.set(() -> applyMessage(SECOND, message, LATER_MILLIS));
            });

    assertThat(defects).isEmpty();
    assertThat(List.of(getSequence(FIRST), getSequence(SECOND))).containsExactly(0L, 2L);
  }

  /** The first object has a running owner, whose record follows the cut's last read of its log. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void omitsARecordWhoseCauseIsNotUploadedYet(boolean isSecondSender) {
    createObjects(5);
    claimObject(FIRST, 100, null);

    List<String> defects =
        visitCut(
            () -> {
              if (isSecondSender) {
                removeMessage(SECOND, sendMessage(SECOND, FIRST, 2), 2, new Position(100, 2));
              } else {
                applyMessage(
                    FIRST,
                    new OutboxEntry.Delivery(
                        1, SECOND, CLUSTER_ID, new Position(100, 1), new byte[0], false),
                    2);
              }
            });

    assertThat(defects).isEmpty();
    assertThat(getSequence(SECOND)).isEqualTo(isSecondSender ? 2 : 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"purge", "delete"})
  void followsAMessageThroughAnObjectThatExistedOnlyDuringTheCut(String senderErasure) {
    createObjects(5);
    var relay = new ObjectId("account", "relay");

    List<String> defects =
        visitCut(
            () -> {
              deliverMessage(SECOND, 2, relay, LATER_MILLIS);
              deliverMessage(relay, LATER_MILLIS, FIRST, LATER_MILLIS);
              eraseObject(relay, "delete");
              eraseObject(SECOND, senderErasure);
            });

    assertThat(defects).isEmpty();
    assertThat(List.of(getSequence(FIRST), getSequence(SECOND))).containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheWritesAfterAMessageOfADeletedObjectWhoseNameIsUsedAgain(boolean isFirstSender) {
    createObjects(5);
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
    createObjects(5);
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
  void findsACutWhileShortLivedTargetsWithOverlappingLifetimesAnswer() {
    createObjects(5);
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
  void keepsAMessageToAnErasedTargetThatAPurgedSenderHasRemoved(String erasure) {
    continuesEpochs = true;
    createObjects(5);

    List<String> defects =
        visitCut(
            () -> {
              deliverMessage(SECOND, 2, FIRST, LATER_MILLIS);
              eraseObject(SECOND, "purge");
              deliverMessage(SECOND, LATER_MILLIS, FIRST, LATER_MILLIS);
              eraseObject(FIRST, erasure);
            });

    assertThat(defects).isEmpty();
    assertThat(List.of(getSequence(FIRST), getSequence(SECOND))).containsExactly(1L, 2L);
  }

  @Test
  void findsACutWhileShortLivedPairsReuseTheSendersName() {
    createObjects(5);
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
  void omitsTheMessageOfAShortLivedSenderToADeletedTarget(boolean hasSecondEpoch) {
    createObjects(5);
    var sender = new ObjectId("account", "sender");

    List<String> defects =
        visitCut(() -> deliverAndDeleteBoth(sender, 100, SECOND, hasSecondEpoch));

    assertThat(defects).isEmpty();
    assertThat(List.of(getSequence(sender), getSequence(SECOND))).containsExactly(0L, 1L);
  }

  @Test
  void findsACutWhileAFormerSenderPurgesBesideDeletions() {
    assertThat(visitCutOfPurgesAndDeletions(false)).isEmpty();
  }

  @Test
  void findsACutWhileAnActiveSenderPurgesBesideDeletions() {
    assertThat(visitCutOfPurgesAndDeletions(true)).isEmpty();
  }

  @Test
  void visitsTheCounterpartOfADamagedObject() {
    createObjects(5);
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
    createObjects(5);

    List<String> defects =
        visitCut(() -> deleteKey("test", HistoryKeys.getHeadKey(ObjectKey.of(SECOND))));

    assertThat(defects)
        .singleElement()
        .asString()
        .endsWith("lacks its confirmed writes through 1.1");
  }

  @Test
  void acceptsTheErasureOfObjectsWithoutMessages() {
    createObjects(5);

    List<String> defects =
        visitCut(
            () -> {
              appendRecord(SECOND, LATER_MILLIS, WRITE);
              eraseObject(SECOND, "purge");
              eraseObject(FIRST, "delete");
            });

    assertThat(defects).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"4, purge, 1", "4, delete, 1", "5, purge, 0", "5, delete, 0"})
  void reportsASenderThatIsErasedDuringACutOfAGivenTimeUnlessItIsHeld(
      int formatVersion, String erasure, int defectCount) {
    createObjects(formatVersion);
    deliverMessage(FIRST, 3000, SECOND, 1000);
    try (BucketSession session = openSession("test")) {
      var scan = new ObjectScan(session, new PrintWriter(Writer.nullWriter()));
      var cut = new ConsistentCut(session, scan, List.of(), BucketSession.LOG_TIMEOUT_MILLIS);

      cut.visitAt(
          new HistoryPoint.AtTime(2000),
          "cut",
          (object, _) -> {
            if (FIRST.equals(object.head().id())) {
              eraseObject(FIRST, erasure);
            }
          });

      assertThat(cut.describeDefects())
          .hasSize(defectCount)
          .allMatch(defect -> defect.contains("was purged or deleted"));
    }
  }

  private List<String> visitCutOfErasedMessage(
      String firstErasure, String secondErasure, boolean isFirstSender) {
    return visitCut(
        () -> {
          deliverMessage(isFirstSender ? FIRST : SECOND, 2, isFirstSender ? SECOND : FIRST, 2);
          eraseObject(FIRST, firstErasure);
          eraseObject(SECOND, secondErasure);
        });
  }

  private List<String> visitCutOfPurgingFanOut() {
    continuesEpochs = true;
    createObjects(5);
    onListing =
        () -> {
          deliverMessage(SECOND, LATER_MILLIS, FIRST, LATER_MILLIS);
          deliverMessage(SECOND, LATER_MILLIS, new ObjectId("account", "other"), LATER_MILLIS);
          IDS_IN_LISTING_ORDER.forEach(id -> eraseObject(id, "purge"));
        };
    return visitCut(() -> {});
  }

  private List<String> visitCutOfShortLivedTargets(String senderErasure) {
    createObjects(5);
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
    createObjects(5);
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
    applyMessage(sender, sendMessage(sender, target, LATER_MILLIS), 2);
    if (hasSecondEpoch) {
      updateHead(key, head -> head.advancePast(0).withNewEpoch(sender, null, 0));
    }
    eraseObject(sender, "delete");
    eraseObject(target, "delete");
  }

  @Test
  void keepsARecoveredMessageThatFollowsALaterOne() {
    createObjects(5);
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
    assertThat(getSequence(SECOND)).as("before the removal").isEqualTo(2);
    assertThat(getSequence(FIRST)).as("before the application").isEqualTo(3);
  }

  private List<String> visitCutOfPurgesAndDeletions(boolean keepsSending) {
    createObjects(5);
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
    return getVisit(id).head().isTombstone() ? DELETED : getVisit(id).position().sequence();
  }

  private Visit getVisit(ObjectId id) {
    return visits.getOrDefault(ObjectKey.of(id), new Visit(Head.ABSENT, Position.START));
  }

  private boolean isIncluded(ObjectId id, Position write) {
    Visit visit = getVisit(id);
    return write.epoch() <= visit.head().erasureLimit().deletedEpoch()
        || (write.epoch() <= visit.position().epoch()
            && write.sequence() <= visit.position().sequence());
  }

  @ParameterizedTest
  @CsvSource({
    "deleted, true, none, 1",
    "deleted, true, delete, 1",
    "purge, true, none, 1",
    "purge, true, purge, 1",
    "deleted, false, delete, 2",
    "purge, false, purge, 2"
  })
  void omitsARequestAndItsMessageOnlyIfItIsMarkedAsLate(
      String requestKey, boolean isMarked, String erasure, long expectedSequence) {
    createObjects(5);
    Runnable requestErasure =
        () -> {
          OutboxEntry.Delivery message =
              sendMessage(FIRST, SECOND, LATER_MILLIS, SystemKeys.putNumber(requestKey, 1));
          applyMessage(FIRST, message, LATER_MILLIS);
          if (isMarked) {
            markLateRequest(FIRST, message.order());
          }
          eraseObject(FIRST, erasure);
        };

    assertThat(visitCut(requestErasure, null)).isEmpty();

    assertThat(List.of(getSequence(FIRST), getSequence(SECOND))).containsOnly(expectedSequence);
  }

  private void markLateRequest(ObjectId id, Position request) {
    String holdKey = listKeys(HoldKeys.HOLD_PREFIX).findFirst().orElseThrow();
    UUID holdId = UUID.fromString(holdKey.replaceFirst(".*/", ""));
    try (BucketSession session = openSession("test")) {
      session.writeKey(
          HoldKeys.getRequestKey(holdId, ObjectKey.of(id), request), null, new byte[1]);
    }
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
      var cut = new ConsistentCut(session, scan, List.of(), BucketSession.LOG_TIMEOUT_MILLIS);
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
            visits.put(object.history().objectKey(), new Visit(object.head(), position));
          });
      assertThat(scan.getErrors()).hasSize(expectedErrorCount);
      assertThat(listKeys(HoldKeys.HOLD_PREFIX)).isEmpty();
      if (cut.describeDefects().isEmpty() && expectedErrorCount == 0) {
        assertThat(dependencies)
            .filteredOn(each -> isIncluded(each.dependent(), each.effect()))
            .allMatch(each -> isIncluded(each.counterpart(), each.cause()));
      }
      return cut.describeDefects();
    }
  }

  private Bucket interceptListings(Bucket bucket, Runnable beforeListing) {
    return new ForwardingBucket(bucket) {
      // Each read of a lease finds it renewed.
      @Override
      public void get(String key, Consumer<GetResult> callback) {
        if (!key.startsWith("leases/")) {
          super.get(key, callback);
          return;
        }
        onNextLogRead.getAndSet(() -> {}).run();
        super.get(
            key,
            result -> {
              Lease lease = Lease.decode(key, ((Found) result).body());
              callback.accept(
                  new Found(renewLease(lease, renewalCount.incrementAndGet(), 0).encode(), key));
            });
      }

      @Override
      public void putConditionally(
          String key, @Nullable String etag, byte[] body, Consumer<PutResult> callback) {
        if (failingWriteCount.getAndDecrement() > 0) {
          callback.accept(new Failure(503, "SlowDown"));
        } else if (isReadOnly) {
          callback.accept(new Failure(403, "AccessDenied"));
        } else {
          super.putConditionally(key, etag, body, callback);
        }
      }

      @Override
      public void list(String prefix, String startAfter, Consumer<ListResult> callback) {
        if (prefix.equals(HistoryKeys.HEAD_PREFIX)) {
          beforeListing.run();
        }
        super.list(prefix, startAfter, callback);
      }
    };
  }
}
