package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.port.BucketStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R4, R18: an owner gives up committed writes only for a head that has them, or with a record. */
class ReplacedHeadTest extends DamageFixture {
  private final BucketStore bucket;

  ReplacedHeadTest() {
    objects = ObjectFleet.start(ScriptedObject::new);
    bucket = getBucket();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        HistoryKeys.HEAD_PREFIX,
        HistoryKeys.BLOB_PREFIX,
        WakeUpEntry.PREFIX,
        Segment.PREFIX
      })
  void errorPageIsAnOutage(String prefix) {
    objects.post(FIRST, "fill large 100000;clear;alarm later 3600");
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().errorPagePrefix = prefix);
    objects.post(FIRST, "put a 1");

    waitForRelease();
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().clear());

    assertNothingIsLost();
    assertThat(bucket.listKeys(WakeUpEntry.PREFIX)).isNotEmpty();
    assertThat(objects.getEventCount("incarnation_fenced")).isZero();
  }

  @Test
  void ownerReplacesADamagedHead() {
    objects.post(FIRST, "put a 1");
    bucket.corruptBody(HEAD_KEY);

    waitForRelease();

    assertNothingIsLost();
  }

  @Test
  void ownerReplacesItsOwnHeadUnderAnotherEtag() {
    objects.post(FIRST, "put a 1");
    bucket.replaceEtag(HEAD_KEY);

    waitForRelease();

    assertNothingIsLost();
  }

  @Test
  void ownerReplacesAnEarlierRevision() {
    objects.post(FIRST, "put a 0");
    waitForRelease();
    Map<String, byte[]> earlierHead = bucket.copyKeys(HEAD_KEY);
    objects.post(FIRST, "put a 1");
    bucket.replaceKeys(HEAD_KEY, earlierHead);

    waitForRelease();

    assertNothingIsLost();
  }

  /** A recovery from a backup declares all earlier epochs as lost, without a loss record. */
  @Test
  void ownerReportsAndSalvagesTheWritesThatARecoveredHeadLacks() {
    Position lost = objects.post(FIRST, "put a 1").position();
    storeHead(objects.readHead(FIRST).forkInto(new UUID(1, 1), lost.epoch() + 2));

    waitForRelease();

    assertReportedAndSalvaged(lost);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainReportsAndSalvagesTheWritesThatNoHeadHas(boolean isCreatedAgain) {
    Position lost = objects.post(FIRST, "put a 1").position();
    objects.findOwner(FIRST).kill();
    bucket.replaceKeys(HEAD_KEY, Map.of());
    if (isCreatedAgain) {
      deleteKeys(HeadWitness.PREFIX);
      objects.post(FIRST, "put b 2");
    }

    objects.waitUntil("the log is drained", () -> objects.getEventCount("log_drained") == 1);

    assertReportedAndSalvaged(lost);
  }

  @Test
  void recoveredHeadExplainsTheLowerSequencesOfADeletedSuccessor() {
    for (int index = 0; index < 5; index++) {
      objects.post(FIRST, "put a 1");
    }
    waitForRelease();
    Head backedUp = objects.readHead(FIRST);
    objects.executeCommand(FIRST, new ObjectCommand.Delete());
    objects.post(FIRST, "put a 2");
    waitForRelease();
    objects.executeCommand(FIRST, new ObjectCommand.Delete());
    Head tombstone = objects.readHead(FIRST);

    storeHead(
        backedUp
            .raiseErasureLimit(tombstone.erasureLimit())
            .advancePast(tombstone.revision())
            .forkInto(new UUID(1, 1), tombstone.epoch() + 1));

    assertNothingIsLost();
  }

  @Test
  void drainSalvagesTheWritesOfADamagedHeadAndKeepsItsTail() {
    Position lost = objects.post(FIRST, "append a 1").position();
    objects.findOwner(FIRST).kill();
    Head intact = objects.readHead(FIRST);
    bucket.corruptBody(HEAD_KEY);

    objects.runFor(Duration.ofMinutes(1));

    assertReportedAndSalvaged(lost);
    assertThat(objects.getEventCount("log_drained")).isOne();
    storeHead(intact);
    checkRefusal();
    checkCompleteRepair("a=1");
  }

  /** Only the witness tells the successor's damaged head from an unanswered release. */
  @Test
  void unansweredReleaseDoesNotReplaceTheDamagedHeadOfASuccessor() {
    objects.fleet.failBucketProbes();
    objects.post(FIRST, "put a 1");
    SimulatedNode owner = objects.findOwner(FIRST);
    owner.getBucketFaults().appliedThenFailedRate = 1;
    objects.waitUntil("the release is applied", () -> objects.readHead(FIRST).owner() == null);
    owner.getBucketFaults().clear();
    Runnable resumeShard = owner.getLoop(FIRST).stall();
    Position written = writeThrough(objects.fleet.getFollowers(owner).getFirst(), "put a 2");
    waitForRelease();
    assertThat(objects.readHead(FIRST).getLastPosition()).isEqualTo(written);

    bucket.corruptBody(HEAD_KEY);
    resumeShard.run();
    objects.runFor(Duration.ofSeconds(30));

    assertThat(objects.get(FIRST, "get").body())
        .as("the state without the successor's write")
        .isNotEqualTo("a=1");
  }

  @Test
  void ownerRecognizesItsAppliedWriteAfterRejectionsBesideAnErrorPage() {
    objects.fleet.failBucketProbes();
    Position checkpointed = objects.post(FIRST, "put a 0").position();
    BucketFaults faults = objects.findOwner(FIRST).getBucketFaults();
    faults.appliedThenFailedRate = 1;
    objects.waitUntil(
        "the checkpoint is applied",
        () -> objects.readHead(FIRST).getLastPosition().equals(checkpointed));
    faults.clear();
    faults.errorPagePrefix = HEAD_KEY;
    faults.conflictingPrefix = HEAD_KEY;
    assertThat(objects.post(FIRST, "put a 1").status()).isEqualTo(200);

    objects.runFor(Duration.ofSeconds(5));
    faults.clear();
    waitForRelease();

    assertNothingIsLost();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unansweredReleaseHidesNoWriteOfASuccessorAfterARollback(boolean isSuccessorReleased) {
    objects.fleet.failBucketProbes();
    objects.post(FIRST, "put a 0");
    Map<String, byte[]> earlierHead = bucket.copyKeys(HEAD_KEY);
    SimulatedNode owner = objects.findOwner(FIRST);
    owner.getBucketFaults().appliedThenFailedRate = 1;
    objects.waitUntil("the release is applied", () -> objects.readHead(FIRST).owner() == null);
    owner.getBucketFaults().clear();
    Runnable resumeShard = owner.getLoop(FIRST).stall();
    Position written = writeThrough(objects.fleet.getFollowers(owner).getFirst(), "put a 1");
    if (isSuccessorReleased) {
      waitForRelease();
    }

    bucket.replaceKeys(HEAD_KEY, earlierHead);
    resumeShard.run();
    waitForRelease();

    if (isSuccessorReleased) {
      checkRepairWithLoss("a=0");
      assertThat(objects.readLossReports())
          .extracting(LossReport::position)
          .containsExactly(new Position(written.epoch(), 0));
    } else {
      assertNothingIsLost();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"earlier", "expected", "missing"})
  void revokedOwnerDoesNotDisplaceItsSuccessorAfterARollback(String restoredHead) {
    objects.post(FIRST, "put a 0");
    waitForRelease();
    Map<String, byte[]> earlierHead = bucket.copyKeys(HEAD_KEY);
    objects.post(FIRST, "put a 0");
    Map<String, byte[]> expectedHead = bucket.copyKeys(HEAD_KEY);
    SimulatedNode owner = objects.findOwner(FIRST);
    List<SimulatedNode> others = objects.fleet.getFollowers(owner);
    List<Integer> otherIndexes = others.stream().map(SimulatedNode::getIndex).toList();
    objects.runFor(Duration.ofSeconds(2));
    Runnable resume = owner.suspend(true);
    objects.fleet.getNetwork().blockLinks(List.of(owner.getIndex()), otherIndexes);
    objects.fleet.getNetwork().blockLinks(otherIndexes, List.of(owner.getIndex()));
    owner.getBucketFaults().unavailablePrefix = Lease.PREFIX;
    writeThrough(others.getFirst(), "put a 1");
    objects.waitUntil("the log is drained", () -> objects.getEventCount("log_drained") == 1);

    bucket.replaceKeys(
        HEAD_KEY,
        switch (restoredHead) {
          case "earlier" -> earlierHead;
          case "expected" -> expectedHead;
          default -> Map.of();
        });
    resume.run();
    objects.runFor(Duration.ofSeconds(15));
    owner.kill();
    waitForRelease();

    assertNothingIsLost();
  }

  private Position writeThrough(SimulatedNode gateway, String command) {
    var answers = objects.submit(gateway, FIRST, "POST", command, "successor", null);
    objects.waitUntil("the write is answered", () -> !answers.isEmpty());
    assertThat(answers.getFirst().status()).isEqualTo(200);
    return answers.getFirst().position();
  }

  private void storeHead(Head head) {
    bucket.replaceKeys(HEAD_KEY, Map.of(HEAD_KEY, head.encode(KEY, new UUID(1, 1))));
  }

  @Override
  void waitForRelease() {
    objects.runFor(ActivationConfig.createDefault().idleTimeout().plusSeconds(10));
  }

  private void assertNothingIsLost() {
    objects.runFor(Duration.ofSeconds(5));
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
    assertThat(objects.readLossReports()).isEmpty();
  }

  private void assertReportedAndSalvaged(Position lost) {
    assertThat(objects.readLossReports())
        .extracting(LossReport::position)
        .containsExactly(new Position(lost.epoch(), 0));
    assertThat(listSalvagedPositions()).contains(lost);
  }
}
