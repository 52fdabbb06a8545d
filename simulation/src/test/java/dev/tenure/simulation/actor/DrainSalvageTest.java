package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.history.SalvageBlob;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.core.storage.maintenance.ObjectRepair;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.objects.BucketAccess;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.wire.FormatVersion;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which records a drain keeps when the bucket has lost or damaged their head. */
class DrainSalvageTest extends DamageFixture {
  private final BucketStore bucket = getBucket();

  @Test
  void keepsEveryEpochOfALostHead() {
    Position first = writeInNewEpoch("append a 1");
    Position second = writeInNewEpoch("append a 2");

    killOwnerAndDrain(Map.of());

    assertThat(second.epoch()).isGreaterThan(first.epoch());
    assertThat(listSalvagedPositions()).containsExactlyInAnyOrder(first, second);
    checkRefusal();
    checkCompleteRepair("a=12");
    assertThat(List.of(presentPosition(first), presentPosition(second))).containsOnly(200);
  }

  @Test
  void shutsDownWithWritesToSalvageWhileTheLatestFormatCannotBeEnabled() {
    StoredFormats.restartWithFormat(objects, FormatVersion.MIN_ENABLED, FormatVersion.MIN_ENABLED);
    objects.post(FIRST, "put a 1");
    SimulatedNode owner = objects.findOwner(FIRST);
    StoredFormats.restartNode(objects, owner, FormatVersion.V6);
    Map<String, byte[]> earlierHead = writeAndRemoveHead(5);
    objects.post(FIRST, "put a 2");
    assertThat(objects.findOwner(FIRST)).isEqualTo(owner);
    bucket.replaceKeys(HEAD_KEY, earlierHead);
    objects.runFor(Duration.ofSeconds(10));

    owner.shutDown(() -> {});
    objects.runFor(Duration.ofMinutes(2));

    assertThat(Stream.of(owner).filter(SimulatedNode::isRunning))
        .as("the nodes that still run")
        .isEmpty();
  }

  @Test
  void keepsEveryEpochThatARolledBackHeadLacks() {
    writeInNewEpoch("append a 1");
    waitForRelease();
    Map<String, byte[]> earlierHead = bucket.copyKeys(HEAD_KEY);
    Position second = writeInNewEpoch("append a 2");
    Position third = writeInNewEpoch("append a 3");

    killOwnerAndDrain(earlierHead);

    assertThat(listSalvagedPositions()).containsExactlyInAnyOrder(second, third);
    checkRefusal();
    checkCompleteRepair("a=123");
  }

  /** With 140 epochs, the first writes of the earlier head are older than its epoch table. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5, 140})
  void keepsTheWritesOfAnEmptyObjectWhoseHeadIsPutBack(int earlierEpochCount) {
    Map<String, byte[]> earlierHead = writeAndRemoveHead(earlierEpochCount);
    Position first = writeInNewEpoch("append a 1");
    Position second = writeInNewEpoch("append a 2");

    killOwnerAndDrain(earlierHead);

    assertThat(listSalvagedPositions()).containsExactlyInAnyOrder(first, second);
    checkRefusal();
    checkRepairWithLoss("a=12");
    checkAppliedSalvage(false, "a=12 b=1");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 140})
  void keepsTheWritesOfARunningOwnerWhoseHeadIsPutBack(int earlierEpochCount) {
    Map<String, byte[]> earlierHead = writeAndRemoveHead(earlierEpochCount);
    Position lost = objects.post(FIRST, "append a 1").position();

    bucket.replaceKeys(HEAD_KEY, earlierHead);
    objects.runFor(Duration.ofSeconds(10));

    assertThat(listSalvagedPositions()).containsExactly(lost);
    checkRefusal();
    checkRepairWithLoss("a=1");
    checkAppliedSalvage(false, "a=1 b=1");
  }

  private Map<String, byte[]> writeAndRemoveHead(int epochCount) {
    for (int index = 0; index < epochCount; index++) {
      writeInNewEpoch("put b 1");
    }
    return loseReleasedKeys(HEAD_KEY, HeadWitness.PREFIX);
  }

  /** Only the lost head had the record of the restore. */
  @Test
  void stopsBeforeALostRestoreAndKeepsTheLaterWrite() {
    Position first = writeAroundRestore();
    killOwnerAndDrain(Map.of());
    assertThat(listSalvagedPositions()).hasSize(3).contains(first);

    checkRepairWithLoss("a=12");

    checkFailure(new ObjectCommand.ApplySalvage(false, List.of()), "missing writes");
    checkCommand(new ObjectCommand.Restore(new HistoryPoint.AtPosition(first)));
    checkAppliedSalvage(true, "a=13");
  }

  @Test
  void repairsTheWritesAroundARestoreWithoutTheUndoneOne() {
    Position first = objects.post(FIRST, "append a 1").position();
    objects.post(FIRST, "append a 2");
    checkCommand(new ObjectCommand.Restore(new HistoryPoint.AtPosition(first)));
    Map<String, byte[]> restoredHead = bucket.copyKeys(HEAD_KEY);
    writeInNewEpoch("append a 3");
    waitForWitness();

    killOwnerAndDrain(restoredHead);

    checkCompleteRepair("a=13");
  }

  @Test
  void keepsTheWritesFromBeforeARestoreWithoutAWitness() {
    Position first = writeAroundRestore();

    killOwnerAndDrain(Map.of(), HeadWitness.PREFIX);

    assertThat(listSalvagedPositions()).as("the salvage after a restore").contains(first);
  }

  @Test
  void keepsConsecutiveEpochsWithoutAWitness() {
    Position first = writeInNewEpoch("append a 1");
    Position second = writeInNewEpoch("append a 2");

    killOwnerAndDrain(Map.of(), HeadWitness.PREFIX);

    assertThat(listSalvagedPositions()).containsExactlyInAnyOrder(first, second);
  }

  /** Returns the positions of a write, of the deletion, and of a write that follows the import. */
  private List<Position> writeAroundDeletionAndImport() {
    Position deleted = writeInNewEpoch("put secret 1");
    Position deletion = writeInNewEpoch("delete-object");
    objects.waitUntil("the object is deleted", () -> objects.readHead(FIRST).id() == null);
    var batch =
        new OperationBatch(ObjectImporter.PRINCIPAL, List.of(new Operation.Put("b", new byte[1])));
    objects.importObject(
        new ObjectImporter.Source(
            FIRST, 1, new Position(deletion.epoch(), 50), List.of(batch), AppliedWork.NONE));
    Position later = writeInNewEpoch("put a 1");
    waitForWitness();
    return List.of(deleted, deletion, later);
  }

  @Test
  void keepsNothingFromBeforeADeletionAndAnImportWithoutAWitness() {
    List<Position> positions = writeAroundDeletionAndImport();

    killOwnerAndDrain(Map.of(), HeadWitness.PREFIX);

    assertThat(listSalvagedPositions())
        .as("the salvage after a deletion in the same log")
        .containsExactly(positions.getLast());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revivesNothingFromBeforeADeletionAndAnImportAtAHigherSequence(boolean hasWitness) {
    List<Position> positions = writeAroundDeletionAndImport();

    killOwnerAndDrain(Map.of(), hasWitness ? HEAD_KEY : HeadWitness.PREFIX);

    assertThat(listSalvagedPositions()).containsExactly(positions.getLast());
    checkRefusal();
    checkRepairWithLoss("");
    checkAppliedSalvage(true, "a=1");
  }

  /** Returns the position of the first of three writes, of which a restore undoes the second. */
  private Position writeAroundRestore() {
    Position first = objects.post(FIRST, "append a 1").position();
    objects.post(FIRST, "append a 2");
    assertThat(
            objects.executeCommand(
                FIRST, new ObjectCommand.Restore(new HistoryPoint.AtPosition(first))))
        .isInstanceOf(ObjectCommand.Done.class);
    writeInNewEpoch("append a 3");
    waitForWitness();
    return first;
  }

  @Test
  void keepsNothingOfADeletedObjectOfTheSameName() {
    writeInNewEpoch("put secret 1");
    writeInNewEpoch("delete-object");
    Position later = writeInNewEpoch("put a 1");

    killOwnerAndDrain(Map.of());

    assertThat(listSalvagedPositions()).containsExactly(later);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void keepsNoPurgedWrite(boolean isCorrupt, boolean restartsNodes) {
    Position purged = writeInNewEpoch("put secret 1");
    writeInNewEpoch("clear;put a 1;purge");
    Position last = writeInNewEpoch("put b 2");
    objects.findOwner(FIRST).kill();
    Map<String, byte[]> intactHead = bucket.copyKeys(HEAD_KEY);
    if (isCorrupt) {
      bucket.corruptBody(HEAD_KEY);
    } else {
      deleteKeys(HEAD_KEY);
    }
    objects.waitUntil("a write is salvaged", () -> !listSalvagedPositions().isEmpty());
    if (restartsNodes) {
      killNodesAndRemoveKeys();
    }
    objects.runFor(Duration.ofMinutes(1));

    assertThat(listSalvagedPositions()).contains(last).doesNotContain(purged);
    bucket.replaceKeys(HEAD_KEY, intactHead);
    checkCompleteRepair("a=1 b=2");
  }

  @Test
  void repairsNoValueThatWasPurgedInAGap() {
    writeInNewEpoch("put secret 1");
    Position purge = writeInNewEpoch("clear;purge");
    writeInNewEpoch("put b 2");
    killOwnerAndDrain(Map.of());
    // The log lacks the purge's epoch if another node owned the object then.
    var access = new BucketAccess(bucket);
    access.<List<Boolean>>read(
        callback ->
            new SalvageStore(access.store)
                .eraseWrites(KEY, write -> write.position().epoch() == purge.epoch(), callback));

    checkRepairWithLoss("");

    checkAppliedSalvage(true, "b=2");
  }

  @Test
  void purgesTheSalvageOfAnObjectWithoutWrites() {
    long earlierMillis = objects.world.getWallMillis() - Duration.ofDays(1).toMillis();
    writeInNewEpoch("put a 1");
    objects.runFor(Duration.ofMinutes(1));
    Position lost = writeInNewEpoch("put secret 1");
    killOwnerAndDrain(Map.of());
    checkRepairWithLoss("");
    Position repaired = objects.readHead(FIRST).getLastPosition();

    checkPurge(new HistoryPoint.AtTime(earlierMillis));
    assertThat(listSalvagedPositions()).containsExactly(lost);
    assertThat(objects.get(FIRST, "get").position()).as("the last write").isEqualTo(repaired);

    checkPurge(ALL_WRITES);
    assertThat(listSalvagedPositions()).isEmpty();
    checkPurge(ALL_WRITES);
  }

  @Test
  void keepsNothingOfADeletedObjectWhoseSuccessorIsInAnotherLog() {
    Position later = deleteAndSalvageSuccessor();

    killNodesAndRemoveKeys(HEAD_KEY);

    assertThat(listSalvagedPositions()).containsExactly(later);
    assertThat(repairObject(true)).matches(ObjectRepair.Result::hasAllWrites);
    assertThat(listSalvagedPositions()).isEmpty();
    checkRepairedState("a=1");
  }

  @Test
  void refusesADeletionThatWouldEraseTheKeptWritesOfASuccessor() {
    Position later = deleteAndSalvageSuccessor();
    killNodesAndRemoveKeys(HEAD_KEY, HeadWitness.PREFIX);

    checkRefusal();
    checkRepairWithLoss("a=1");

    checkFailure(new ObjectCommand.ApplySalvage(false, List.of()), "--force");
    assertThat(presentPosition(later)).isEqualTo(200);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  /** Returns the position of the successor's write, which is stored as another drain would. */
  private Position deleteAndSalvageSuccessor() {
    writeInNewEpoch("put secret 1");
    objects.post(FIRST, "delete-object");
    objects.waitUntil("the object is deleted", () -> objects.readHead(FIRST).id() == null);
    objects.get(FIRST, "get");
    var later = new Position(objects.readHead(FIRST).epoch(), 1);
    waitForWitness();
    SalvageSegments.storeRecords(
        objects,
        SalvageSegments.createRecord(later, new Operation.Put("a", ObjectFleet.toBytes("1"))));
    return later;
  }

  private void killNodesAndRemoveKeys(String... prefixes) {
    List<SimulatedNode> nodes = objects.fleet.getReadyNodes();
    nodes.forEach(SimulatedNode::kill);
    List.of(prefixes).forEach(prefix -> bucket.replaceKeys(prefix, Map.of()));
    nodes.forEach(SimulatedNode::start);
    objects.waitUntil(
        "the logs are drained", () -> objects.getEventCount("log_drained") >= nodes.size());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void refusesAPurgeBeforeTheDrain(boolean isByTime, boolean hasCheckpointedWrite) {
    if (hasCheckpointedWrite) {
      writeInNewEpoch("put a 1");
      objects.runFor(Duration.ofSeconds(5));
    }
    Position lost = loseHeadAndOwner();
    checkRefusal();
    HistoryPoint point =
        isByTime ? new HistoryPoint.AtTime(objects.world.getWallMillis()) : ALL_WRITES;

    checkFailure(new ObjectCommand.Purge(point), "tenure repair");

    waitForDrain();
    repairObject(true);
    checkPurge(point);
    assertThat(listSalvagedPositions()).isEmpty();
    assertThat(objects.readHead(FIRST).manifest().inline().listEncodedRecords())
        .extracting(WriteRecord::peekPosition)
        .doesNotContain(lost);
  }

  /** Without its witness the name opens as a new one, and only the drain finds the loss. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void keepsTheWritesOfAContinuedObjectUnlessItHasPurgedThem(boolean isPurged, boolean isDamaged) {
    IntStream.range(0, 3).forEach(index -> objects.fleet.addNode("zone-" + index));
    objects.waitUntilSettled();
    Position lost = writeInNewEpoch("put secret 1");
    SimulatedNode owner = objects.findOwner(FIRST);
    String leaseKey = Lease.getKey(owner.getLogStatus().incarnation());
    List<SimulatedNode> followers = objects.fleet.getFollowers(owner);
    // The name counts as new only while its log lacks its disks.
    followers.forEach(SimulatedNode::kill);
    owner.kill();
    deleteKeys(HEAD_KEY, HeadWitness.PREFIX);
    assertThat(objects.get(FIRST, "get").status()).isEqualTo(200);
    objects.setUnavailablePrefix(LossReport.PREFIX);
    followers.forEach(SimulatedNode::start);
    objects.post(FIRST, "fill a 2000000");
    if (isPurged) {
      checkPurge(ALL_WRITES);
    }
    loseReleasedKeys();
    if (isDamaged) {
      // The drain decides without the state.
      assertThat(listBlobKeys()).isNotEmpty();
      listBlobKeys().forEach(bucket::corruptBody);
    }

    objects.setUnavailablePrefix(null);
    objects.waitUntil(
        "the owner's log is drained",
        () -> Lease.decode(leaseKey, bucket.getBody(leaseKey)).state() == Lease.State.DRAINED);

    assertThat(listSalvagedPositions()).isEqualTo(isPurged ? List.of() : List.of(lost));
  }

  private Position loseHeadAndOwner() {
    Position lost = writeInNewEpoch("put secret 1");
    objects.findOwner(FIRST).kill();
    bucket.replaceKeys(HEAD_KEY, Map.of());
    return lost;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgesTheChunksOfALostHead(boolean hasSalvage) {
    writeInNewEpoch("fill secret 2000000");
    writeInNewEpoch("clear;put a 1");
    killOwnerAndDrain(Map.of());
    if (!hasSalvage) {
      deleteKeys(SalvageBlob.PREFIX);
    }
    List<String> blobKeys = listBlobKeys();
    assertThat(blobKeys).isNotEmpty();
    checkRefusal();
    repairObject(true);

    checkPurge(ALL_WRITES);

    assertThat(listBlobKeys()).doesNotContainAnyElementsOf(blobKeys);
    assertThat(listSalvagedPositions()).isEmpty();
  }

  @Test
  void keepsTheSalvageOfAnImportedObjectAfterAPurgeFromBeforeAllWrites() {
    long earlierMillis = objects.world.getWallMillis() - Duration.ofDays(1).toMillis();
    Position exported = writeInNewEpoch("put a 1");
    Position lost = objects.post(FIRST, "put b 2").position();

    checkPurgeAfterImport(exported, lost, new HistoryPoint.AtTime(earlierMillis));
  }

  @Test
  void keepsTheSalvageOfAnImportedObjectAfterAPurgeAtTheExportedPosition() {
    Position exported = writeInNewEpoch("put a 1");
    Position lost = writeInNewEpoch("put b 2");

    checkPurgeAfterImport(exported, lost, new HistoryPoint.AtPosition(exported));
  }

  @Test
  void erasesTheEarlierSalvageOfAnImportedObjectInAPurgeAtTheExportedPosition() {
    writeInNewEpoch("put secret 1");
    Position exported = writeInNewEpoch("clear;put a 1");
    Position lost = writeInNewEpoch("put b 2");
    killOwnerAndDrain(Map.of());
    checkRefusal();
    // The export has no epoch table, so the import does not mark the earlier write as applied.
    objects.importObject(createExport(exported));

    checkPurge(new HistoryPoint.AtPosition(exported));

    assertThat(listSalvagedPositions()).containsExactly(lost);
  }

  @Test
  void keepsTheWritesOfALostHeadThatIsRequestedAndThenImported() {
    Position exported = writeInNewEpoch("put a 1");
    Position lost = loseHeadAndOwner();
    checkRefusal();
    waitForDrain();

    objects.importObject(createExport(exported));

    assertThat(listSalvagedPositions()).contains(lost);
    checkAppliedSalvage(false, "a=1 secret=1");
  }

  private static ObjectImporter.Source createExport(Position exported) {
    var batch =
        new OperationBatch(
            ObjectImporter.PRINCIPAL, List.of(new Operation.Put("a", ObjectFleet.toBytes("1"))));
    return new ObjectImporter.Source(FIRST, 1, exported, List.of(batch), AppliedWork.NONE);
  }

  private void checkPurgeAfterImport(Position exported, Position lost, HistoryPoint point) {
    killOwnerAndDrain(Map.of());
    checkRefusal();
    objects.importObject(createExport(exported));

    checkPurge(point);
    checkPurge(point);

    assertThat(listSalvagedPositions()).contains(lost);
    objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(true));
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=2");
  }

  private void checkPurge(HistoryPoint point) {
    assertThat(objects.executeCommand(FIRST, new ObjectCommand.Purge(point)))
        .isInstanceOf(ObjectCommand.Done.class);
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "true, false", "false, false"})
  void keepsATailThatDoesNotContinueARolledBackHead(
      boolean isRequestedBeforeDrain, boolean hasWitness) {
    objects = ObjectFleet.start(ScriptedObject::new);
    objects.post(FIRST, "put a 1");
    Map<String, byte[]> earlierHead = getBucket().copyKeys(HEAD_KEY);
    Position last = Position.START;
    // The periodic checkpoint raises the floor above the first write.
    for (int index = 0; index < 30; index++) {
      objects.runFor(Duration.ofSeconds(30));
      last = objects.post(FIRST, "put a 2").position();
    }

    objects.findOwner(FIRST).kill();
    deleteKeys(hasWitness ? HEAD_KEY : HeadWitness.PREFIX);
    getBucket().replaceKeys(HEAD_KEY, earlierHead);
    if (isRequestedBeforeDrain) {
      checkRefusal();
    }
    waitForDrain();

    assertThat(listSalvagedPositions())
        .contains(last)
        .doesNotContain(new Position(last.epoch(), 1));
    assertThat(objects.readLossReports()).isNotEmpty();
    checkRepairWithLoss("");
    checkAppliedSalvage(false, "a=2");
  }
}
