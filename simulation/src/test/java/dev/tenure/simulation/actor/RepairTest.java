package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tenure.api.Position;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.LossEntry;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.core.storage.maintenance.ObjectRepair;
import dev.tenure.core.storage.maintenance.ObjectRepair.Outcome;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which state a repair rebuilds, and when it asks the operator to accept a loss. */
class RepairTest extends DamageFixture {
  @Test
  void leavesAnIntactObjectAlone() {
    writeChunk("put a 1");
    objects.runFor(Duration.ofSeconds(2));
    Map<String, byte[]> head = getBucket().copyKeys(HEAD_KEY);

    assertThat(repairObject(true).outcome()).isEqualTo(Outcome.INTACT);

    assertThat(getBucket().copyKeys(HEAD_KEY)).containsExactlyEntriesOf(head);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rebuildsAHeadFromItsChunks(boolean isCorrupt) {
    Position first = writeChunk("append a 1");
    objects.request(FIRST, "POST", "append a 2", "repeated", null);
    Position last = writeChunk("append a 3");
    if (isCorrupt) {
      loseReleasedKeys();
      getBucket().corruptBody(HEAD_KEY);
    } else {
      loseReleasedKeys(HEAD_KEY);
    }
    List<String> earlierBlobs = listBlobKeys();
    checkRefusal();
    assertThat(objects.readLossReports()).hasSize(1);

    checkCompleteRepair("a=123 p=0");

    assertThat(List.of(presentPosition(first), presentPosition(last))).containsOnly(200);
    objects.request(FIRST, "POST", "append a 2", "repeated", null);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=123 p=0");
    assertThat(listBlobKeys()).doesNotContainAnyElementsOf(earlierBlobs);
    assertThat(objects.readLossReports()).isEmpty();
  }

  @Test
  void losesTheRecordsThatOnlyTheHeadHad() {
    Position kept = writeChunk("append a 1");
    Position lost = writeInNewEpoch("append a 2");
    loseReleasedKeys(HEAD_KEY);

    assertThat(repairObject(false))
        .isEqualTo(new ObjectRepair.Result(Outcome.LOSS_NOT_ACCEPTED, kept, lost, false, true));
    checkRepairWithLoss("a=1 p=0");

    assertThat(presentPosition(kept)).isEqualTo(200);
    assertThat(presentPosition(lost)).isEqualTo(409);
    assertThat(objects.readLossReports()).singleElement().matches(LossReport::isFoundByNode);
  }

  @Test
  void cannotExcludeALossWithoutTheWitness() {
    writeChunk("put a 1");
    loseReleasedKeys(HEAD_KEY, HeadWitness.PREFIX);
    checkRefusal();

    checkRepairWithLoss("a=1 p=0");
  }

  @Test
  void startsTheSearchForAnOwnerWithTheGivenName() {
    writeChunk("put a 1");
    loseReleasedKeys(HEAD_KEY, HeadWitness.PREFIX);

    checkRepairWithLoss("a=1 p=0");
  }

  @Test
  void repairsADamagedSnapshotWhileNodesKeepActivatingTheObject() {
    writeChunk("fill a 2000000;put a 1");
    IntStream.range(0, 20).forEach(_ -> writeChunk("put b 2"));
    loseReleasedKeys();
    listBlobKeys().stream()
        .filter(key -> key.contains("snapshot"))
        .forEach(getBucket()::corruptBody);
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().hasS3Latency = true);
    IntStream.range(0, 600)
        .forEach(
            index ->
                objects.world.schedule(
                    index * 100_000_000L, () -> objects.submit(FIRST, "GET", "get", null, null)));

    checkCompleteRepair("a=1 b=2 p=0");
  }

  @Test
  void keepsTheChunksAfterAGapAsSalvage() {
    writeChunk("put a 1");
    writeChunk("put b 2");
    String secondChunk = listBlobKeys().getLast();
    Position last = writeChunk("put c 3");
    loseReleasedKeys(HEAD_KEY, secondChunk);

    checkRepairWithLoss("a=1 p=0");

    assertThat(listSalvagedPositions()).containsExactly(last);
    checkAppliedSalvage(true, "a=1 c=3 p=0");
  }

  @Test
  void deletesTheChunksBeforeAGapOnlyWithAnAcceptedLoss() {
    writeChunk("put a 1");
    writeChunk("put b 2");
    String secondChunk = listBlobKeys().getLast();
    writeChunk("fill c 2000000;put c 3");
    loseReleasedKeys(HEAD_KEY, secondChunk);
    List<String> blobKeys = listBlobKeys();
    checkRefusal();

    assertThatThrownBy(() -> repairObject(false)).hasMessageContaining("gap in its history");
    assertThat(listBlobKeys()).isEqualTo(blobKeys);

    assertThat(repairObject(true).outcome()).isEqualTo(Outcome.REPAIRED);
    checkRepairedState("a=1 b=2 c=3 p=0");
  }

  @Test
  void replacesADamagedSnapshotOfAnIntactHead() {
    writeChunk("fill a 2000000;put a 1");
    writeInNewEpoch("put b 2");
    loseReleasedKeys();
    listBlobKeys().stream()
        .filter(key -> key.contains("snapshot"))
        .forEach(getBucket()::corruptBody);
    assertThat(objects.get(FIRST, "get").body()).startsWith("corrupt_data");

    checkCompleteRepair("a=1 b=2 p=0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsAtTheSnapshotOfAPurge(boolean isRolledBack) {
    writeInNewEpoch("put secret 1");
    Map<String, byte[]> earlierHead = loseReleasedKeys();
    Position purge = writeInNewEpoch("clear;put a 1;purge");
    objects.runFor(Duration.ofSeconds(5));
    writeChunk("put b 2");
    loseReleasedKeys(HEAD_KEY);
    getBucket().replaceKeys(HEAD_KEY, isRolledBack ? earlierHead : Map.of());

    checkCompleteRepair("a=1 b=2 p=0");

    assertThat(objects.readHead(FIRST).manifest().getStart().sequence())
        .isGreaterThanOrEqualTo(purge.sequence());
  }

  @Test
  void rebuildsAnImportedObject() {
    var operations =
        List.<Operation>of(
            new Operation.Put("a", new byte[100_000]),
            new Operation.Put("a", ObjectFleet.toBytes("1")));
    var batch = new OperationBatch(ObjectImporter.PRINCIPAL, operations);
    objects.importObject(
        new ObjectImporter.Source(FIRST, 1, new Position(5, 50), List.of(batch), AppliedWork.NONE));
    loseReleasedKeys(HEAD_KEY);

    checkCompleteRepair("a=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsADeletedObjectDeleted(boolean isRolledBack) {
    objects.request(FIRST, "POST", "put secret 1", null, null);
    Map<String, byte[]> earlierHead = loseReleasedKeys();
    checkCommand(new ObjectCommand.RequestDeletion());
    objects.runFor(Duration.ofMinutes(1));
    getBucket().replaceKeys(HEAD_KEY, isRolledBack ? earlierHead : Map.of());
    checkRefusal();

    assertThat(repairObject(false).outcome()).isEqualTo(Outcome.DELETED);

    assertThat(objects.readHead(FIRST).isTombstone()).isTrue();
    checkRepairedState("");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void declaresTheLossOfWhatADeletedObjectHasApplied(boolean isRolledBack, boolean isNameReused) {
    writeInNewEpoch("put secret 1");
    Map<String, byte[]> earlierHead = loseReleasedKeys();
    checkCommand(new ObjectCommand.RequestDeletion());
    if (isNameReused) {
      writeChunk("put a 1");
    }
    objects.runFor(Duration.ofMinutes(1));
    getBucket().replaceKeys(HEAD_KEY, isRolledBack ? earlierHead : Map.of());

    assertThat(repairObject(false))
        .matches(result -> result.hasAllWrites() && !result.hasAppliedWork());
    checkRepairWithLoss(isNameReused ? "a=1 p=0" : "");
  }

  @Test
  void keepsWhatADeletedObjectHasAppliedIfTheRemainingHeadHasIt() {
    objects.request(FIRST, "POST", "put secret 1", "repeated", null);
    checkCommand(new ObjectCommand.RequestDeletion());
    Map<String, byte[]> tombstone = loseReleasedKeys();
    writeChunk("put a 1");
    loseReleasedKeys();
    getBucket().replaceKeys(HEAD_KEY, tombstone);

    checkCompleteRepair("a=1 p=0");

    assertThat(objects.request(FIRST, "POST", "put secret 1", "repeated", null).body())
        .startsWith("deduplication_expired");
  }

  /** The head is back while the first request's refusal waits for the report of the loss. */
  @Test
  void answersARequestThatFollowsTheEndOfTheDamage() {
    writeChunk("put a 1");
    Map<String, byte[]> head = loseReleasedKeys(HEAD_KEY);
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().unavailablePrefix = "losses/");
    objects.submit(FIRST, "GET", "get", null, null);
    objects.waitUntil("the damage is found", () -> objects.getEventCount("loss_reported") > 0);
    getBucket().replaceKeys(HEAD_KEY, head);

    List<ObjectFleet.Answer> answers = objects.submit(FIRST, "GET", "get", null, null);
    objects.runFor(Duration.ofMillis(50));
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().clear());

    objects.waitUntil("the request is answered", () -> !answers.isEmpty());
    assertThat(answers.getFirst().body()).isEqualTo("a=1 p=0");
  }

  @Test
  void cachesNoRefusalOfAHeadThatIsDamagedDuringItsClaim() {
    writeChunk("put a 1");
    Map<String, byte[]> head = loseReleasedKeys();
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().conflictingPrefix = HEAD_KEY);
    List<ObjectFleet.Answer> answers = objects.submit(FIRST, "GET", "get", null, null);
    objects.runFor(Duration.ofMillis(100));
    getBucket().corruptBody(HEAD_KEY);
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().clear());
    objects.waitUntil("the request is answered", () -> !answers.isEmpty());
    assertThat(answers.getFirst().body()).startsWith("corrupt_data");

    getBucket().replaceKeys(HEAD_KEY, head);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 p=0");
  }

  /** Only they show that a position before the epoch table is lost. */
  @Test
  void keepsTheLossEntriesOfALostHead() {
    writeChunk("append a 1");
    writeInNewEpoch("append a 2");
    loseReleasedKeys(HEAD_KEY);
    checkRepairWithLoss("a=1 p=0");
    writeChunk("append a 3");
    List<LossEntry> losses = objects.readHead(FIRST).claim().losses();
    loseReleasedKeys(HEAD_KEY);

    checkCompleteRepair("a=13 p=0");

    assertThat(losses).isNotEmpty().isSubsetOf(objects.readHead(FIRST).claim().losses());
  }

  /** The second epoch has repeated sequence 2, and that record is lost with the head. */
  @Test
  void doesNotJoinTheWritesOfTwoBranches() {
    Position first = writeChunk("append a 1");
    Position lost = writeInNewEpoch("append a 2");
    loseReleasedKeys(HEAD_KEY, HeadWitness.PREFIX);
    SalvageSegments.storeRecords(
        objects,
        SalvageSegments.createRecord(
            new Position(first.epoch(), 2), new Operation.Put("b", new byte[0])),
        SalvageSegments.createRecord(
            new Position(lost.epoch(), 3), new Operation.Put("c", new byte[0])));
    checkRefusal();

    checkRepairWithLoss("a=1 p=0");

    assertThat(listSalvagedPositions()).hasSize(2);
    assertThat(objects.post(FIRST, "put d 4").position().epoch()).isGreaterThan(lost.epoch());
  }

  @Test
  void runsTheAlarmOfASalvagedWriteWithoutAClient() {
    writeInNewEpoch("alarm later 100");
    killOwnerAndDrain(Map.of(), WakeUpEntry.PREFIX);
    Position repaired = repairObject(false).position();

    objects.runFor(Duration.ofMinutes(3));

    assertThat(objects.readHead(FIRST).getLastPosition().sequence())
        .isGreaterThan(repaired.sequence());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAnObjectThatAnIdleOwnerRuns(boolean hasWitness) {
    objects = startFleet(1, Duration.ofMinutes(1));
    writeChunk("put a 1");
    objects.runFor(Duration.ofMinutes(1));
    objects.get(FIRST, "get");
    waitForWitness();
    deleteKeys(HEAD_KEY, hasWitness ? HEAD_KEY : HeadWitness.PREFIX);

    assertThatThrownBy(() -> repairObject(true)).hasMessageContaining("node");

    objects.post(FIRST, "put b 2");
    waitForRelease();
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=2 p=0");
  }

  @Test
  void refusesUntilTheOwnersLogIsDrained() {
    writeInNewEpoch("put a 1");
    objects.findOwner(FIRST).kill();
    deleteKeys(HEAD_KEY);
    checkRefusal();
    assertThat(objects.getEventCount("log_drained")).isZero();

    assertThatThrownBy(() -> repairObject(true)).hasMessageContaining("log");

    waitForDrain();
    checkCompleteRepair("a=1");
  }
}
