package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.ownership.ActivationConfig;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.ObjectImporter;
import dev.tenure.core.storage.history.SalvageBlob;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.objects.BucketAccess;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which records a drain keeps when the bucket has lost or damaged their head. */
class DrainSalvageTest {
  private static final ObjectKey KEY = ObjectKey.of(FIRST);
  private static final String HEAD_KEY = HistoryKeys.getHeadKey(KEY);

  /** An object is released so soon that the log's floor has not passed its earlier epochs. */
  private final ObjectFleet objects =
      new ObjectFleet(
          1,
          ActivationConfig.create(Duration.ofMillis(300), null, 4L << 30, 0),
          ActorConfig.createDefault(),
          ObjectDefinition.of("test", ScriptedObject::new));

  private final BucketStore bucket = objects.fleet.getBucket();

  @Test
  void keepsEveryEpochOfALostHead() {
    Position first = writeInNewEpoch("append a 1");
    Position second = writeInNewEpoch("append a 2");

    killOwnerAndDrain(Map.of());

    assertThat(second.epoch()).isGreaterThan(first.epoch());
    assertThat(listSalvagedPositions()).containsExactlyInAnyOrder(first, second);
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
    checkAppliedSalvage("a=12 b=1");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 140})
  void keepsTheWritesOfARunningOwnerWhoseHeadIsPutBack(int earlierEpochCount) {
    Map<String, byte[]> earlierHead = writeAndRemoveHead(earlierEpochCount);
    Position lost = objects.post(FIRST, "append a 1").position();

    bucket.replaceKeys(HEAD_KEY, earlierHead);
    objects.runFor(Duration.ofSeconds(10));

    assertThat(listSalvagedPositions()).containsExactly(lost);
    checkAppliedSalvage("a=1 b=1");
  }

  private Map<String, byte[]> writeAndRemoveHead(int epochCount) {
    for (int index = 0; index < epochCount; index++) {
      writeInNewEpoch("put b 1");
    }
    waitForRelease();
    Map<String, byte[]> head = bucket.copyKeys(HEAD_KEY);
    bucket.replaceKeys(HEAD_KEY, Map.of());
    return head;
  }

  private void checkAppliedSalvage(String expectedState) {
    assertThat(objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(false)))
        .isInstanceOf(ObjectCommand.Done.class);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo(expectedState);
  }

  @Test
  void keepsTheWritesFromBeforeARestoreAndAppliesThemOnlyIfForced() {
    Position first = writeAroundRestore();

    killOwnerAndDrain(Map.of());

    assertThat(listSalvagedPositions()).hasSize(3).contains(first);
    assertThat(objects.get(FIRST, "get").body()).isEmpty();
    assertThat(objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(false)))
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed -> assertThat(failed.error().message()).contains("followed by missing writes"));
    assertThat(objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(true)))
        .isInstanceOf(ObjectCommand.Done.class);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=123");
  }

  @Test
  @ExpectedFailure(message = "the salvage after a restore")
  void keepsTheWritesFromBeforeARestoreWithoutAWitness() {
    Position first = writeAroundRestore();

    killOwnerAndDrainWithoutWitness();

    assertThat(listSalvagedPositions()).as("the salvage after a restore").contains(first);
  }

  @Test
  void keepsConsecutiveEpochsWithoutAWitness() {
    Position first = writeInNewEpoch("append a 1");
    Position second = writeInNewEpoch("append a 2");

    killOwnerAndDrainWithoutWitness();

    assertThat(listSalvagedPositions()).containsExactlyInAnyOrder(first, second);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsNothingFromBeforeADeletionAndAnImportAtAHigherSequence(boolean hasWitness) {
    writeInNewEpoch("put secret 1");
    Position deletion = writeInNewEpoch("delete-object");
    objects.waitUntil("the object is deleted", () -> objects.readHead(FIRST).id() == null);
    var batch =
        new OperationBatch(ObjectImporter.PRINCIPAL, List.of(new Operation.Put("b", new byte[1])));
    objects.importObject(
        new ObjectImporter.Source(
            FIRST, 1, new Position(deletion.epoch(), 50), List.of(batch), AppliedWork.NONE));
    Position later = writeInNewEpoch("put a 1");
    waitForWitness(later);

    if (hasWitness) {
      killOwnerAndDrain(Map.of());
    } else {
      killOwnerAndDrainWithoutWitness();
    }

    assertThat(listSalvagedPositions()).containsExactly(later);
  }

  /** Returns the position of the first of three writes, of which a restore undoes the second. */
  private Position writeAroundRestore() {
    Position first = objects.post(FIRST, "append a 1").position();
    objects.post(FIRST, "append a 2");
    assertThat(
            objects.executeCommand(
                FIRST, new ObjectCommand.Restore(new HistoryPoint.AtPosition(first))))
        .isInstanceOf(ObjectCommand.Done.class);
    waitForWitness(writeInNewEpoch("append a 3"));
    return first;
  }

  private void waitForWitness(Position written) {
    var access = new BucketAccess(bucket);
    objects.waitUntil(
        "the witness has the epoch",
        () ->
            access
                    .<HeadWitness>read(
                        callback ->
                            HeadWitness.read(
                                access.store,
                                KEY,
                                witness -> callback.accept(new HistoryResult.Success<>(witness))))
                    .epoch()
                >= written.epoch());
  }

  private void killOwnerAndDrainWithoutWitness() {
    objects.findOwner(FIRST).kill();
    bucket.replaceKeys(HEAD_KEY, Map.of());
    bucket.replaceKeys(HeadWitness.PREFIX, Map.of());
    waitForDrain();
  }

  @Test
  void keepsNothingOfADeletedObjectOfTheSameName() {
    writeInNewEpoch("put secret 1");
    writeInNewEpoch("delete-object");
    Position later = writeInNewEpoch("put a 1");

    killOwnerAndDrain(Map.of());

    assertThat(listSalvagedPositions()).containsExactly(later);
  }

  @Test
  void erasesPurgedWritesOnceADamagedHeadIsPutBack() {
    checkErasureAfterHeadRepair(1, () -> {});
  }

  @Test
  void erasesPurgedWritesIfTheDrainingNodeRestartsBeforeTheHeadIsPutBack() {
    checkErasureAfterHeadRepair(
        3,
        () -> {
          List<SimulatedNode> nodes = objects.fleet.getReadyNodes();
          nodes.forEach(SimulatedNode::kill);
          nodes.forEach(SimulatedNode::start);
        });
  }

  @Test
  void keepsNoPurgedWriteOfALostHead() {
    Position purged = writeInNewEpoch("put secret 1");
    writeInNewEpoch("clear;put a 1;purge");
    writeInNewEpoch("put b 2");

    killOwnerAndDrain(Map.of());

    assertThat(listSalvagedPositions()).as("the salvage of a lost head").doesNotContain(purged);
  }

  @Test
  void purgesTheSalvageOfAnObjectWithoutWrites() {
    writeInNewEpoch("put secret 1");
    killOwnerAndDrain(Map.of());
    assertThat(objects.get(FIRST, "get").body()).isEmpty();

    var purge = new ObjectCommand.Purge(new HistoryPoint.AtSequence(Long.MAX_VALUE));
    assertThat(objects.executeCommand(FIRST, purge)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(listSalvagedPositions()).isEmpty();
    assertThat(objects.executeCommand(FIRST, purge)).isInstanceOf(ObjectCommand.Done.class);
  }

  @Test
  void keepsNothingOfADeletedObjectWhoseSuccessorIsInAnotherLog() {
    Position later = deleteAndSalvageSuccessor();

    killNodesAndRemoveKeys(HEAD_KEY);

    assertThat(listSalvagedPositions()).containsExactly(later);
    objects.get(FIRST, "get");
    checkAppliedSalvage("a=1");
  }

  @Test
  @ExpectedFailure(message = "the salvage of a reused name")
  void keepsNothingOfADeletedObjectWhoseSuccessorIsInAnotherLogWithoutAWitness() {
    Position later = deleteAndSalvageSuccessor();

    killNodesAndRemoveKeys(HEAD_KEY, HeadWitness.PREFIX);

    assertThat(listSalvagedPositions()).as("the salvage of a reused name").containsExactly(later);
  }

  @Test
  void refusesADeletionThatWouldEraseTheKeptWritesOfASuccessor() {
    Position later = deleteAndSalvageSuccessor();
    killNodesAndRemoveKeys(HEAD_KEY, HeadWitness.PREFIX);
    objects.get(FIRST, "get");

    assertThat(objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(false)))
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed -> assertThat(failed.error().message()).contains("would delete the object"));

    assertThat(listSalvagedPositions()).contains(later);
  }

  /** Returns the position of the successor's write, which is stored as another drain would. */
  private Position deleteAndSalvageSuccessor() {
    writeInNewEpoch("put secret 1");
    objects.post(FIRST, "delete-object");
    objects.waitUntil("the object is deleted", () -> objects.readHead(FIRST).id() == null);
    objects.get(FIRST, "get");
    var later = new Position(objects.readHead(FIRST).epoch(), 1);
    waitForWitness(later);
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

  @Test
  @ExpectedFailure(message = "a=123")
  void appliesTheWritesAroundARestoreWithoutTheUndoneOne() {
    writeAroundRestore();
    killOwnerAndDrain(Map.of());
    objects.get(FIRST, "get");

    objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(true));

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=13");
  }

  @Test
  void appliesNoValueThatWasPurgedInAGap() {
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
    objects.get(FIRST, "get");

    objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(true));

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("b=2");
  }

  @Test
  void keepsNoWriteThatWasPurgedBeforeTheDrain() {
    loseHeadAndDelayDrain();
    objects.post(FIRST, "put a 1");

    checkPurgeBeforeDrain(new HistoryPoint.AtSequence(Long.MAX_VALUE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheWritesOfAnObjectThatHasContinuedWithoutAPurge(boolean isDamaged) {
    Position lost = loseHeadAndDelayDrain();
    objects.post(FIRST, "fill a 2000000");
    waitForRelease();
    objects.waitUntil("the head has no owner", () -> objects.readHead(FIRST).owner() == null);
    if (isDamaged) {
      List<String> blobKeys = List.copyOf(bucket.listKeys("history/" + KEY));
      assertThat(blobKeys).isNotEmpty();
      blobKeys.forEach(bucket::corruptBody);
    }

    objects.setUnavailablePrefix(null);
    waitForDrain();

    assertThat(listSalvagedPositions()).containsExactly(lost);
  }

  @Test
  void drainsWithoutTheMemoryForThePurgedState() {
    purgeAndDrainWithoutMemory();

    assertThat(objects.getEventCount("log_drained")).isOne();
  }

  @Test
  void keepsNoWriteThatWasPurgedBeforeADrainWithoutMemory() {
    purgeAndDrainWithoutMemory();

    assertThat(listSalvagedPositions()).as("the salvage after a purge").isEmpty();
  }

  /** Gives the drain less time than one wait for memory takes. */
  private void purgeAndDrainWithoutMemory() {
    loseHeadAndDelayDrain();
    objects.post(FIRST, "fill a 2000000");
    checkPurge(new HistoryPoint.AtSequence(Long.MAX_VALUE));
    waitForRelease();
    for (SimulatedNode node : objects.fleet.getNodes()) {
      if (node.isRunning()) {
        MemoryBudget budget = node.getCore().getContext().memory().getBudget();
        budget.addBytes(MemoryPurpose.HISTORY, budget.getAvailableBytes(MemoryPurpose.HISTORY));
        while (budget.canReserve(MemoryPurpose.HISTORY, 2 << 20)) {
          budget.addBytes(MemoryPurpose.HISTORY, 1 << 19);
        }
      }
    }
    objects.setUnavailablePrefix(null);
    objects.runFor(Duration.ofSeconds(9));
  }

  @Test
  void keepsNoWriteOfAReportedLossThatWasPurgedBeforeTheDrain() {
    writeInNewEpoch("put a 1");
    objects.runFor(Duration.ofSeconds(5));
    checkWholePurgeBeforeDrain();
  }

  @Test
  void keepsNoWriteThatAnObjectWithoutWritesHasPurgedBeforeTheDrain() {
    checkWholePurgeBeforeDrain();
  }

  private void checkWholePurgeBeforeDrain() {
    loseHeadAndDelayDrain();
    objects.get(FIRST, "get");

    checkPurgeBeforeDrain(new HistoryPoint.AtSequence(Long.MAX_VALUE));
  }

  @Test
  void keepsNoWriteThatWasPurgedByTimeBeforeTheDrain() {
    writeInNewEpoch("put a 1");
    objects.runFor(Duration.ofSeconds(5));
    checkPurgeByTimeBeforeDrain();
  }

  @Test
  void keepsNoWriteOfANewObjectThatWasPurgedByTimeBeforeTheDrain() {
    checkPurgeByTimeBeforeDrain();
  }

  private void checkPurgeByTimeBeforeDrain() {
    loseHeadAndDelayDrain();
    objects.get(FIRST, "get");

    checkPurgeBeforeDrain(new HistoryPoint.AtTime(objects.world.getWallMillis()));
  }

  private void checkPurgeBeforeDrain(HistoryPoint point) {
    checkPurge(point);

    objects.setUnavailablePrefix(null);
    waitForDrain();

    assertThat(listSalvagedPositions()).as("the salvage after a purge").isEmpty();
  }

  private Position loseHeadAndDelayDrain() {
    Position lost = writeInNewEpoch("put secret 1");
    objects.setUnavailablePrefix(SalvageBlob.PREFIX + KEY + "/" + lost.epoch());
    objects.findOwner(FIRST).kill();
    bucket.replaceKeys(HEAD_KEY, Map.of());
    return lost;
  }

  @Test
  void writesNoRecordForAPurgeFromBeforeAllSalvagedWrites() {
    long earlierMillis = objects.world.getWallMillis() - Duration.ofDays(1).toMillis();
    Position lost = writeInNewEpoch("put a 1");
    killOwnerAndDrain(Map.of());
    objects.get(FIRST, "get");

    checkPurge(new HistoryPoint.AtTime(earlierMillis));

    assertThat(objects.readHead(FIRST).getLastPosition().sequence()).isZero();
    assertThat(listSalvagedPositions()).containsExactly(lost);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgesTheChunksOfALostHeadFromAnObjectWithoutWrites(boolean hasSalvage) {
    writeInNewEpoch("fill secret 2000000");
    writeInNewEpoch("put a 1");
    killOwnerAndDrain(Map.of());
    if (!hasSalvage) {
      bucket.replaceKeys(LossRecord.PREFIX, Map.of());
      bucket.replaceKeys(SalvageBlob.PREFIX, Map.of());
    }
    objects.get(FIRST, "get");
    List<String> blobKeys = List.copyOf(bucket.listKeys("history/" + KEY));
    assertThat(blobKeys).isNotEmpty();

    checkPurge(new HistoryPoint.AtSequence(Long.MAX_VALUE));

    assertThat(bucket.listKeys("history/" + KEY)).doesNotContainAnyElementsOf(blobKeys);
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
    Position earlier = writeInNewEpoch("put secret 1");
    Position exported = writeInNewEpoch("clear;put a 1");
    Position lost = writeInNewEpoch("put b 2");
    killOwnerAndDrain(Map.of());
    objects.get(FIRST, "get");
    objects.waitUntil("the head has no owner", () -> objects.readHead(FIRST).owner() == null);
    // The export has no epoch table, so the import does not mark the earlier write as applied.
    objects.importObject(createExport(exported));

    checkPurge(new HistoryPoint.AtPosition(exported));

    assertThat(listSalvagedPositions()).containsExactly(lost);
  }

  @Test
  @ExpectedFailure(message = "the salvage after the recovery")
  void keepsTheWritesOfALostHeadThatIsDeletedAndRecoveredBeforeTheDrain() {
    Position exported = writeInNewEpoch("put a 1");
    Position lost = loseHeadAndDelayDrain();
    objects.post(FIRST, "put c 3");
    assertThat(objects.executeCommand(FIRST, new ObjectCommand.Delete()))
        .isInstanceOf(ObjectCommand.Done.class);
    objects.importObject(createExport(exported));

    objects.setUnavailablePrefix(null);
    waitForDrain();

    assertThat(listSalvagedPositions()).as("the salvage after the recovery").contains(lost);
  }

  private static ObjectImporter.Source createExport(Position exported) {
    var batch =
        new OperationBatch(
            ObjectImporter.PRINCIPAL, List.of(new Operation.Put("a", ObjectFleet.toBytes("1"))));
    return new ObjectImporter.Source(FIRST, 1, exported, List.of(batch), AppliedWork.NONE);
  }

  private void checkPurgeAfterImport(Position exported, Position lost, HistoryPoint point) {
    killOwnerAndDrain(Map.of());
    // The claim makes the import's epoch exceed the lost one, whatever the importer's clock.
    objects.get(FIRST, "get");
    objects.waitUntil("the head has no owner", () -> objects.readHead(FIRST).owner() == null);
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

  private void checkErasureAfterHeadRepair(int closedLogCount, Runnable beforeRepair) {
    Position purged = writeInNewEpoch("put secret 1");
    writeInNewEpoch("clear;put a 1;purge");
    Position later = writeInNewEpoch("put b 2");
    objects.findOwner(FIRST).kill();
    Map<String, byte[]> intactHead = bucket.copyKeys(HEAD_KEY);
    bucket.corruptBody(HEAD_KEY);
    objects.waitUntil("the write is salvaged", () -> listSalvagedPositions().contains(later));
    assertThat(listSalvagedPositions()).doesNotContain(purged);

    beforeRepair.run();
    bucket.replaceKeys(HEAD_KEY, intactHead);
    objects.waitUntil(
        "the logs are drained", () -> objects.getEventCount("log_drained") >= closedLogCount);

    assertThat(listSalvagedPositions()).as("the salvage after the repair").isEmpty();
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsATailThatDoesNotContinueARolledBackHead(boolean isOpenedBeforeDrain) {
    var fleet = ObjectFleet.start(ScriptedObject::new);
    BucketStore store = fleet.fleet.getBucket();
    fleet.post(FIRST, "put a 1");
    Map<String, byte[]> earlierHead = store.copyKeys(HEAD_KEY);
    Position last = Position.START;
    // The periodic checkpoint raises the floor above the first write.
    for (int index = 0; index < 30; index++) {
      fleet.runFor(Duration.ofSeconds(30));
      last = fleet.post(FIRST, "put a 2").position();
    }
    fleet.findOwner(FIRST).kill();
    store.replaceKeys(HEAD_KEY, earlierHead);

    if (isOpenedBeforeDrain) {
      assertThat(fleet.get(FIRST, "get").status()).isEqualTo(200);
    }
    fleet.waitUntil("the log is drained", () -> fleet.getEventCount("log_drained") == 1);

    assertThat(SalvageSegments.listStoredPositions(store))
        .contains(last)
        .doesNotContain(new Position(last.epoch(), 1));
    assertThat(fleet.readLossReports()).isNotEmpty();
    assertThat(fleet.get(FIRST, "get").body()).isEmpty();
    assertThat(fleet.executeCommand(FIRST, new ObjectCommand.ApplySalvage(false)))
        .isInstanceOf(ObjectCommand.Done.class);
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("a=2");
  }

  private Position writeInNewEpoch(String commands) {
    waitForRelease();
    return objects.post(FIRST, commands).position();
  }

  private void waitForRelease() {
    objects.waitUntil("the object is released", () -> objects.findResidentOwner(FIRST).isEmpty());
    objects.runFor(Duration.ofMillis(200));
  }

  private void killOwnerAndDrain(Map<String, byte[]> head) {
    objects.findOwner(FIRST).kill();
    bucket.replaceKeys(HEAD_KEY, head);
    waitForDrain();
  }

  private void waitForDrain() {
    objects.waitUntil("the log is drained", () -> objects.getEventCount("log_drained") == 1);
  }

  private List<Position> listSalvagedPositions() {
    return SalvageSegments.listStoredPositions(bucket);
  }
}
