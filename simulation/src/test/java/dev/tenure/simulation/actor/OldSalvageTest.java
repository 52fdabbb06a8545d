package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.SalvageSegments.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Alarm;
import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.EpochTable;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.maintenance.ExportedEpochs;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator applies writes that are older than the epoch table or the start of the history. */
class OldSalvageTest {
  private static final String HEAD_KEY = HistoryKeys.getHeadKey(ObjectKey.of(FIRST));

  private boolean isAlarmFailing;

  @Test
  void doesNotRepeatAWriteThatIsOlderThanTheEpochTable() {
    ObjectFleet objects = startFleet(Duration.ofMillis(300), null);
    BucketStore bucket = objects.fleet.getBucket();
    objects.request(FIRST, "POST", "append a 1", null, null);
    waitForRelease(objects);
    Map<String, byte[]> earlierHead = bucket.copyKeys(HEAD_KEY);
    objects.post(FIRST, "append a 2");
    loseHead(objects);
    bucket.replaceKeys(HEAD_KEY, earlierHead);
    bucket.replaceKeys(HeadWitness.PREFIX, Map.of());
    for (int index = 0; index <= HistoryConfig.createDefault().maxEpochCount(); index++) {
      objects.post(FIRST, "put b 1");
      waitForRelease(objects);
    }

    assertThat(applySalvage(objects, false)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=12 b=1");
  }

  @Test
  void appliesWritesFromBeforeARetentionOnlyIfForced() {
    ObjectFleet objects = startFleet(Duration.ofSeconds(20), Duration.ofSeconds(30));
    DataDirectory disk = objects.loseWrites(FIRST, () -> objects.post(FIRST, "put a 1"));
    keepAndExpire(objects, disk);

    assertThat(applySalvage(objects, false))
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed -> assertThat(failed.error().message()).contains("--force accepts"));
    assertThat(applySalvage(objects, true)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=2");
  }

  @Test
  void skipsTheLostRunOfAnAlarmWhoseSecondRunHasExpired() {
    ObjectFleet objects = startFleet(Duration.ofSeconds(20), Duration.ofSeconds(30));
    objects.post(FIRST, "alarm charge 4");
    DataDirectory disk = objects.loseWrites(FIRST, () -> objects.runFor(Duration.ofSeconds(2)));
    keepAndExpire(objects, disk);

    assertThat(applySalvage(objects, true)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("b=2 f=x");
  }

  @ParameterizedTest
  @CsvSource({"false,b=2 f=x", "true,b=2 f=xx"})
  void keepsAnAlarmThatWasSetAfterAnExpiredSecondRun(boolean forcesRun, String expectedState) {
    ObjectFleet objects = startFleet(Duration.ofSeconds(20), Duration.ofSeconds(30));
    objects.post(FIRST, "alarm charge 4");
    DataDirectory disk = objects.loseWrites(FIRST, () -> objects.runFor(Duration.ofSeconds(2)));
    objects.post(FIRST, "alarm charge 600");
    keepAndExpire(objects, disk);

    assertThat(applySalvage(objects, true)).isInstanceOf(ObjectCommand.Done.class);

    if (forcesRun) {
      SalvageSegments.forceKeptRecord(objects);
    }
    assertThat(objects.get(FIRST, "get").body()).isEqualTo(expectedState);
    objects.runFor(Duration.ofMinutes(10));
    assertThat(objects.get(FIRST, "get").body()).isEqualTo(expectedState + "x");
  }

  @Test
  void appliesTheRunOfALostAlarmAfterARetention() {
    ObjectFleet objects = startFleet(Duration.ofSeconds(20), Duration.ofSeconds(30));
    objects.post(FIRST, "put b 0");
    DataDirectory disk = objects.loseWrites(FIRST, () -> objects.post(FIRST, "alarm charge 0"));
    keepAndExpire(objects, disk);
    // This supersedes the lost setting, so the state has no alarm when the lost run is applied.
    objects.post(FIRST, "alarm charge 600;cancel charge");

    assertThat(applySalvage(objects, true)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("b=2 f=x");
  }

  @Test
  void keepsTheLostRetryOfAnAlarmWhoseSecondRunHasExpired() {
    ObjectFleet objects = startFleet(Duration.ofSeconds(20), Duration.ofSeconds(30));
    objects.post(FIRST, "alarm charge 4");
    isAlarmFailing = true;
    DataDirectory disk =
        objects.loseWrites(
            FIRST,
            () -> {
              objects.runFor(Duration.ofSeconds(2));
              isAlarmFailing = false;
            });
    keepAndExpire(objects, disk);

    assertThat(applySalvage(objects, true)).isInstanceOf(ObjectCommand.Done.class);
    objects.runFor(Duration.ofMinutes(1));

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("b=2 f=x");
    assertThat(SalvageSegments.listKeptRecords(objects)).isNotEmpty();
  }

  @Test
  void appliesTheLostRunOfAnAlarmWhoseDeletionHasExpiredByItsPosition() {
    ObjectFleet objects = importDueAlarm(Duration.ofSeconds(20));
    assertThat(objects.post(FIRST, "cancel charge;get").body()).isEmpty();
    expireHistory(objects);

    assertThat(applySalvage(objects, true)).isInstanceOf(ObjectCommand.Done.class);
    SalvageSegments.forceKeptRecord(objects);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=2 f=x");
  }

  /** The state is the same as after an expired second run. */
  @Test
  void keepsTheLostRunOfAnAlarmWhoseDeletionHasExpired() {
    ObjectFleet objects = importDueAlarm(Duration.ofSeconds(20));
    assertThat(objects.post(FIRST, "cancel charge;get").body()).isEmpty();
    expireHistory(objects);

    assertThat(applySalvage(objects, true)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=2");
    assertThat(SalvageSegments.listKeptRecords(objects))
        .singleElement()
        .satisfies(
            run -> assertThat(run.operations()).startsWith(new Operation.DeleteAlarm("charge")));
  }

  /** The alarm fires in a new epoch, which no marks link to the export. */
  @Test
  void skipsTheLostRunAfterAGapIfTheSecondRunHasExpired() {
    ObjectFleet objects = importDueAlarm(Duration.ofMillis(300));
    expireHistory(objects);

    assertThat(applySalvage(objects, true)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=2 f=x");
  }

  @Test
  void appliesWritesOverTheImportOfAnEarlierExport() {
    ObjectFleet objects = startFleet(Duration.ofSeconds(20), null);
    Position exported = objects.post(FIRST, "put a 1").position();
    objects.post(FIRST, "put a 2");
    loseHead(objects);
    importValue(objects, exported);

    assertThat(applySalvage(objects, false)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=2");
  }

  @Test
  void overwritesTheImportOfALaterExportOnlyIfForced() {
    ObjectFleet objects = startFleet(Duration.ofSeconds(20), null);
    Position lost = objects.post(FIRST, "put a 2").position();
    loseHead(objects);
    importValue(objects, new Position(lost.epoch() + 1, 1));

    assertThat(applySalvage(objects, false))
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed -> assertThat(failed.error().message()).contains("a newer change of key a"));
  }

  @Test
  void appliesWritesThatWereKeptThroughTwoImports() {
    ObjectFleet objects = startFleet(Duration.ofSeconds(20), null);
    Position first = objects.post(FIRST, "put a 1").position();
    for (int index = 2; index <= 7; index++) {
      objects.post(FIRST, "append a " + index);
    }
    loseHead(objects);
    importValue(objects, first);
    objects.fleet.getNodes().stream()
        .filter(node -> !node.isRunning())
        .forEach(SimulatedNode::start);
    Position exported = objects.post(FIRST, "put a 1").position();
    loseHead(objects);
    importValue(objects, exported);

    assertThat(applySalvage(objects, true)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1234567");
  }

  @Test
  void doesNotRepeatAnEarlierEpochOfAnExport() {
    ObjectFleet objects = startFleet(Duration.ofMillis(300), null);
    objects.request(FIRST, "POST", "append a 1", null, null);
    waitForRelease(objects);
    Position exported = objects.request(FIRST, "POST", "put b 1", null, null).position();
    objects.request(FIRST, "POST", "append a 2", null, null);
    var history = new History(ObjectKey.of(FIRST), objects.readHead(FIRST).manifest());
    loseHead(objects);
    objects.importObject(
        createSource(
            exported,
            ExportedEpochs.create(history, exported),
            new Operation.Put("a", ObjectFleet.toBytes("1"))));

    assertThat(applySalvage(objects, false)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=12");
  }

  @Test
  void doesNotRepeatExportedWritesThatAreSalvagedAfterTheImport() {
    ObjectFleet objects = startFleet(Duration.ofSeconds(20), null);
    objects.runFor(Duration.ofSeconds(2));
    var first = new Position(objects.world.getWallMillis() - 1000, 1);
    var exported = new Position(first.epoch() + 1, 2);
    var epochs = new ExportedEpochs(new EpochTable(List.of(first, exported)));
    objects.importObject(
        createSource(exported, epochs, new Operation.Put("a", ObjectFleet.toBytes("12"))));

    for (Position position : List.of(first, exported, new Position(exported.epoch(), 3))) {
      byte[] suffix = ObjectFleet.toBytes(Long.toString(position.sequence()));
      SalvageSegments.storeRecords(
          objects, createRecord(position, new Operation.Append("a", suffix)));
    }

    assertThat(applySalvage(objects, false)).isInstanceOf(ObjectCommand.Done.class);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=123");
  }

  @Test
  void refusesAnEarlierEpochIfTheExportHasNoEpochTable() {
    ObjectFleet objects = startFleet(Duration.ofMillis(300), null);
    Position first = objects.request(FIRST, "POST", "append a 1", null, null).position();
    Position exported = new Position(first.epoch() + 1, first.sequence() + 1);
    loseHead(objects);
    importValue(objects, exported);

    assertThat(applySalvage(objects, false))
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed ->
                assertThat(failed.error().message()).contains("may be in the imported state"));

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  @Test
  void appliesAWriteThatFollowsTheRestOfAnExportedCopy() {
    ObjectFleet objects = importWithRestOfCopy(0);

    assertThat(applySalvage(objects, false)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 later=1");
  }

  @Test
  void refusesTheRestOfACopyThatIsNotExported() {
    ObjectFleet objects = importWithRestOfCopy(1);

    assertThat(applySalvage(objects, true))
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed -> assertThat(failed.error().message()).contains("no longer available"));

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  /** The salvage has a copy's last piece, its commit at sequence 3, and a later write. */
  private ObjectFleet importWithRestOfCopy(int unexportedCount) {
    ObjectFleet objects = startFleet(Duration.ofSeconds(20), null);
    long epoch = objects.world.getWallMillis() - 1000;
    byte[] value = ObjectFleet.toBytes("1");
    SalvageSegments.storeRecords(
        objects,
        createRecord(
            new Position(epoch, 2), CopyMarks.createMarker(false), new Operation.Put("a", value)),
        createRecord(new Position(epoch, 3), CopyMarks.COMMIT),
        createRecord(new Position(epoch, 4), new Operation.Put("later", value)));
    importValue(objects, new Position(epoch, 3 - unexportedCount));
    return objects;
  }

  private ObjectFleet startFleet(Duration idleTimeout, @Nullable Duration retention) {
    return new ObjectFleet(
        1,
        ActivationConfig.create(idleTimeout, retention, 4L << 30, 0),
        ActorConfig.createDefault(),
        ObjectDefinition.of(
            "test",
            context ->
                new ScriptedObject(context) {
                  @Override
                  public void onAlarm(Alarm alarm) {
                    if (isAlarmFailing) {
                      throw new IllegalStateException("the alarm handler fails");
                    }
                    storage.append("f", ObjectFleet.toBytes("x"));
                  }
                }));
  }

  /** Loses the head after an alarm's run, and imports the state from before that run. */
  private ObjectFleet importDueAlarm(Duration idleTimeout) {
    ObjectFleet objects = startFleet(idleTimeout, Duration.ofSeconds(30));
    Position exported = objects.request(FIRST, "POST", "alarm charge 1", null, null).position();
    objects.runFor(Duration.ofSeconds(1));
    objects.post(FIRST, "put a 1");
    loseHead(objects);
    importOperation(objects, exported, new Operation.SetAlarm("charge", 1, new byte[0]));
    return objects;
  }

  private static void keepAndExpire(ObjectFleet objects, DataDirectory disk) {
    objects.post(FIRST, "put b 1");
    objects.returnDisk(disk);
    expireHistory(objects);
  }

  private static void expireHistory(ObjectFleet objects) {
    for (int index = 0; index < 3; index++) {
      objects.post(FIRST, "fill b 2000000;put b 2");
      objects.runFor(Duration.ofMinutes(1));
    }
  }

  private static void loseHead(ObjectFleet objects) {
    long drainCount = objects.getEventCount("log_drained");
    objects.findOwner(FIRST).kill();
    objects.fleet.getBucket().replaceKeys(HEAD_KEY, Map.of());
    objects.waitUntil(
        "the log is drained", () -> objects.getEventCount("log_drained") > drainCount);
  }

  private static void importValue(ObjectFleet objects, Position exported) {
    importOperation(objects, exported, new Operation.Put("a", ObjectFleet.toBytes("1")));
  }

  private static void importOperation(ObjectFleet objects, Position exported, Operation operation) {
    objects.importObject(createSource(exported, ExportedEpochs.NONE, operation));
  }

  private static ObjectImporter.Source createSource(
      Position exported, ExportedEpochs epochs, Operation operation) {
    var batch = new OperationBatch(ObjectImporter.PRINCIPAL, List.of(operation));
    return new ObjectImporter.Source(
        FIRST, 1, exported, List.of(batch), AppliedWork.NONE, epochs, ErasureLimit.NONE);
  }

  private static void waitForRelease(ObjectFleet objects) {
    objects.waitUntil("the object is released", () -> objects.readHead(FIRST).owner() == null);
  }

  private static ObjectCommand.Result applySalvage(ObjectFleet objects, boolean isForced) {
    return objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(isForced));
  }
}
