package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Alarm;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.salvage.PositionRange;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryReader;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.SalvageBlob;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.objects.BucketAccess;
import dev.tenure.wire.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What an operator's salvage, a purge and a deletion do to writes that an object has not applied.
 */
class KeptSalvageTest {
  private final ObjectFleet objects = ObjectFleet.start(AlarmRecorder::new);

  private static final class AlarmRecorder extends ScriptedObject {
    AlarmRecorder(ObjectContext context) {
      super(context);
    }

    @Override
    public void onAlarm(Alarm alarm) {
      storage.append("f", ObjectFleet.toBytes("1"));
    }
  }

  @Test
  void skipsAWriteThatItsClientHasResent() {
    DataDirectory disk = objects.loseWrites(FIRST, () -> postWithKey("append a 1;put b old"));
    postWithKey("append a 1;put b old");
    objects.post(FIRST, "put b new");
    objects.returnDisk(disk);

    assertThat(applySalvage(false)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=new");
  }

  /** The resent write is refused, because the write that it requires is lost too. */
  @Test
  void keepsTheWritesFromOneWhoseResendHasChangedNoKey() {
    objects.post(FIRST, "put a 0");
    String script = "require b;append a 2";
    DataDirectory disk =
        objects.loseWrites(
            FIRST,
            () -> {
              objects.post(FIRST, "put b 1");
              postWithKey(script);
              objects.post(FIRST, "put c 3");
            });
    postWithKey(script);

    objects.returnDisk(disk);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=0 b=1");
    assertThat(applySalvage(false)).isInstanceOf(ObjectCommand.Done.class);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=0 b=1 c=3");
  }

  @ParameterizedTest
  @CsvSource({"require b;alarm x 0,a=0 b=1", "alarm x 0,a=0 f=1"})
  void appliesNoLostRunOfAnAlarmThatWasResent(String script, String expectedState) {
    objects.post(FIRST, "put a 0");
    DataDirectory disk =
        objects.loseWrites(
            FIRST,
            () -> {
              objects.post(FIRST, "put b 1");
              postWithKey(script);
              objects.runFor(Duration.ofMillis(500));
            });
    postWithKey(script);

    objects.returnDisk(disk);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo(expectedState);
  }

  @Test
  void aSalvagedPurgeErasesTheWritesThatWereAppliedBeforeIt() {
    objects.post(FIRST, "put a 0");
    DataDirectory disk =
        objects.loseWrites(
            FIRST,
            () -> {
              objects.post(FIRST, "put secret 1");
              objects.post(FIRST, "put secret 0");
              objects.post(FIRST, "purge-before-now");
            });
    objects.post(FIRST, "put b 1");
    Position newer = objects.post(FIRST, "put b 2").position();
    objects.returnDisk(disk);

    assertThat(applySalvage(false))
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed -> assertThat(failed.error().message()).contains("would purge the history"));
    assertThat(applySalvage(true)).isInstanceOf(ObjectCommand.Done.class);
    objects.runFor(Duration.ofSeconds(5));

    var history = new History(ObjectKey.of(FIRST), objects.readHead(FIRST).manifest());
    long startSequence = history.manifest().getStart().sequence();
    assertThat(startSequence).as("the start of the history").isGreaterThan(newer.sequence() + 1);
    var access = new BucketAccess(objects.fleet.getBucket());
    List<WriteRecord> retained =
        access.read(
            callback ->
                new HistoryReader(access.store)
                    .readRecords(history, startSequence, 1 << 20, callback));
    assertThat(retained.getFirst().operations()).anyMatch(LifecycleMarks::isErasureRequest);
  }

  @Test
  void appliesOnlyTheSelectedWritesAndKeepsTheOthers() {
    objects.post(FIRST, "put a 0");
    var lost = new ArrayList<Position>();
    DataDirectory disk =
        objects.loseWrites(
            FIRST,
            () ->
                List.of("append a 1", "append a 2", "put b old")
                    .forEach(script -> lost.add(objects.post(FIRST, script).position())));
    objects.post(FIRST, "put b new");
    objects.returnDisk(disk);
    var second = new PositionRange(lost.get(1), lost.get(1));

    assertThat(
            objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(false, List.of(second))))
        .isInstanceOf(ObjectCommand.Done.class);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=02 b=new");
    assertThat(applySalvage(false)).isInstanceOf(ObjectCommand.Failed.class);
    assertThat(applySalvage(true)).isInstanceOf(ObjectCommand.Done.class);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=021 b=old");
  }

  /**
   * Without its head and witness, a deleted object's writes are salvaged beside its successor's.
   */
  @Test
  void appliesTheWritesOfASuccessorOnceTheDeletedObjectIsDiscarded() {
    long epoch = objects.post(FIRST, "put b 1").position().epoch();
    List<Position> deleted = List.of(new Position(epoch - 2, 1), new Position(epoch - 2, 2));
    var successor = new Position(epoch - 1, 1);
    WriteRecord[] records = {
      SalvageSegments.createRecord(deleted.getFirst(), new Operation.Put("secret", new byte[1])),
      SalvageSegments.createRecord(
          deleted.getLast(), new Operation.SystemPut(LifecycleMarks.DELETED, new byte[0])),
      SalvageSegments.createRecord(successor, new Operation.Put("a", ObjectFleet.toBytes("1")))
    };
    SalvageSegments.storeRecords(objects, records);
    assertThat(applySalvage(true))
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed -> assertThat(failed.error().message()).contains("would delete the object"));

    var access = new BucketAccess(objects.fleet.getBucket());
    access.<List<Boolean>>read(
        callback ->
            new SalvageStore(access.store).discardWrites(ObjectKey.of(FIRST), deleted, callback));
    SalvageSegments.storeRecords(objects, records);

    assertThat(SalvageSegments.listStoredPositions(objects.fleet.getBucket()))
        .containsExactly(successor);
    assertThat(applySalvage(false)).isInstanceOf(ObjectCommand.Done.class);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=1");
  }

  @Test
  void deliversNoWriteThatWasDiscardedBeforeItsDiskReturned() {
    objects.post(FIRST, "put a 0");
    var lost = new ArrayList<Position>();
    DataDirectory disk =
        objects.loseWrites(FIRST, () -> lost.add(objects.post(FIRST, "put a 1").position()));
    var access = new BucketAccess(objects.fleet.getBucket());
    access.<List<Boolean>>read(
        callback ->
            new SalvageStore(access.store).discardWrites(ObjectKey.of(FIRST), lost, callback));

    objects.returnDisk(disk);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=0");
    assertThat(countSalvagedWrites()).isZero();
  }

  @Test
  void keepsTheLateWritesOfADamagedObjectAndReleasesTheirDisk() {
    objects.post(FIRST, "put a 0");
    DataDirectory disk = objects.loseWrites(FIRST, () -> objects.post(FIRST, "put a 1"));
    objects.fleet.getBucket().corruptBody(HistoryKeys.getHeadKey(ObjectKey.of(FIRST)));
    objects.returnDisk(disk);
    SimulatedNode node = objects.fleet.getNodes().getLast();

    node.shutDown(() -> {});

    objects.waitUntil("the node has shut down", () -> !node.isRunning());
    assertThat(countSalvagedWrites()).isOne();
  }

  @Test
  void appliesMessagesAlarmsAndTheIdempotencyKey() {
    String script = "append a 1;send second append m 1;alarm x 800";
    DataDirectory disk = objects.loseWrites(FIRST, () -> postWithKey(script));
    objects.post(FIRST, "put b new");
    objects.returnDisk(disk);

    assertThat(applySalvage(false)).isInstanceOf(ObjectCommand.Done.class);
    objects.runFor(Duration.ofMinutes(2));

    assertThat(objects.get(SECOND, "get").body()).isEqualTo("m=1");
    postWithKey(script);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=new f=1");
  }

  @ParameterizedTest
  @CsvSource({
    "put a old,put a new,a=new,a=old",
    "put a old,clear,'',a=old",
    "clear,append b 1,b=1,''",
    "delete-object,put b 1,b=1,''"
  })
  void overwritesNewerChangesOnlyIfForced(
      String lost, String newer, String expectedBefore, String expectedAfter) {
    DataDirectory disk = objects.loseWrites(FIRST, () -> objects.post(FIRST, lost));
    objects.post(FIRST, newer);
    objects.returnDisk(disk);

    assertThat(applySalvage(false))
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed ->
                assertThat(failed.error().message())
                    .contains("would overwrite a newer change of key"));
    assertThat(objects.get(FIRST, "get").body()).isEqualTo(expectedBefore);

    assertThat(applySalvage(true)).isInstanceOf(ObjectCommand.Done.class);
    objects.runFor(Duration.ofSeconds(5));
    assertThat(objects.get(FIRST, "get").body()).isEqualTo(expectedAfter);
  }

  @ParameterizedTest
  @CsvSource({
    "purge,false",
    "purge,true",
    "command,false",
    "command,true",
    "delete-object,false",
    "delete-object,true"
  })
  void erasureReachesKeptAndLateWrites(String erasure, boolean isDiskLate) {
    DataDirectory disk = objects.loseWrites(FIRST, () -> objects.post(FIRST, "put a secret"));
    if (!isDiskLate) {
      objects.post(FIRST, "clear");
      objects.returnDisk(disk);
      assertThat(countSalvagedWrites()).isEqualTo(1);
    }

    if (erasure.equals("command")) {
      objects.executeCommand(
          FIRST, new ObjectCommand.Purge(new HistoryPoint.AtSequence(Long.MAX_VALUE)));
    } else {
      objects.post(FIRST, erasure);
      objects.runFor(Duration.ofSeconds(5));
    }
    if (isDiskLate) {
      objects.returnDisk(disk);
    }

    assertThat(countSalvagedWrites()).isZero();
    assertThat(objects.get(FIRST, "get").body()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void salvagesTheWritesThatFollowAPurge(boolean isPurgeLost) {
    objects.post(FIRST, "put a 0;purge");
    DataDirectory disk =
        objects.loseWrites(
            FIRST,
            () -> {
              objects.post(FIRST, isPurgeLost ? "append a 1;purge" : "append a 1");
              objects.post(FIRST, "append a 2");
            });

    objects.returnDisk(disk);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=012");
  }

  @ParameterizedTest
  @ValueSource(strings = {"put a 0", "put a 0;purge"})
  void purgeByTimeErasesOnlyTheEarlierKeptWrites(String survivingScript) {
    objects.post(FIRST, survivingScript);

    purgeBetweenTwoLostWrites(false);

    assertThat(applySalvage(false)).isInstanceOf(ObjectCommand.Done.class);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=0 later=1 newer=1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeByTimeErasesAKeptWriteThatPrecedesTheHistory(boolean isDiskLate) {
    objects.get(FIRST, "get");

    purgeBetweenTwoLostWrites(isDiskLate);
  }

  @Test
  void purgeByTimeErasesAnEarlierWriteThatADiskReturnsLater() {
    objects.post(FIRST, "put a 0");

    purgeBetweenTwoLostWrites(true);
  }

  private void purgeBetweenTwoLostWrites(boolean isDiskLate) {
    var purgeMillis = new AtomicLong();
    DataDirectory disk =
        objects.loseWrites(
            FIRST,
            () -> {
              objects.post(FIRST, "put secret 1");
              objects.runFor(Duration.ofMillis(500));
              purgeMillis.set(objects.world.getWallMillis());
              objects.runFor(Duration.ofMillis(500));
              objects.post(FIRST, "put later 1");
            });
    Position newer = objects.post(FIRST, "put newer 1").position();
    if (!isDiskLate) {
      objects.returnDisk(disk);
      assertThat(countSalvagedWrites()).isEqualTo(2);
    }

    var purge = new ObjectCommand.Purge(new HistoryPoint.AtTime(purgeMillis.get()));
    assertThat(objects.executeCommand(FIRST, purge)).isInstanceOf(ObjectCommand.Done.class);
    if (isDiskLate) {
      objects.returnDisk(disk);
    }

    assertThat(countSalvagedWrites()).as("the salvaged writes after the purge").isEqualTo(1);
    assertThat(objects.readHead(FIRST).manifest().getStart().sequence())
        .isLessThan(newer.sequence());
  }

  /** A purge deletes a key whose writes it covers, and reads one that also has a later write. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesAnObjectWhileItsPurgeErasesSalvage(boolean coversAllWrites) {
    var betweenMillis = new AtomicLong();
    DataDirectory disk =
        objects.loseWrites(
            FIRST,
            () -> {
              objects.post(FIRST, "put a secret");
              objects.runFor(Duration.ofMillis(10));
              betweenMillis.set(objects.world.getWallMillis());
              objects.runFor(Duration.ofMillis(10));
              objects.post(FIRST, "put a later");
            });
    objects.post(FIRST, "clear");
    objects.returnDisk(disk);
    assertThat(listSalvageKeys()).hasSize(1);
    objects.setUnavailablePrefix(listSalvageKeys().getFirst());
    SimulatedNode owner = objects.findOwner(FIRST);
    var host = owner.getCore().getShard(FIRST).getObjectHost();
    var purge =
        new ObjectCommand.Purge(
            coversAllWrites
                ? new HistoryPoint.AtSequence(Long.MAX_VALUE)
                : new HistoryPoint.AtTime(betweenMillis.get()));
    var results = new ArrayList<ObjectCommand.Result>();

    for (ObjectCommand command : List.of(purge, new ObjectCommand.Delete())) {
      assertThat(results).as("the purge's result before the deletion").isEmpty();
      owner.getLoop(FIRST).runTask(() -> host.execute(FIRST, command, results::add));
      objects.runFor(Duration.ofSeconds(3));
    }
    assertThat(objects.getEventCount("object_deleted")).isEqualTo(1);
    objects.setUnavailablePrefix(null);
    objects.runFor(Duration.ofSeconds(30));

    assertThat(results).hasSize(2).anyMatch(ObjectCommand.Done.class::isInstance);
    assertThat(countSalvagedWrites()).isZero();
  }

  @Test
  void refusesWritesOfAnotherSchemaVersion() {
    DataDirectory disk = objects.loseWrites(FIRST, () -> objects.post(FIRST, "put a 1"));
    objects.post(FIRST, "put b 1");
    objects.returnDisk(disk);
    objects.fleet.setApplicationFactory(
        _ -> Application.of(new ObjectDefinition("test", 2, AlarmRecorder::new, null, null)));
    objects.fleet.getNodes().forEach(SimulatedNode::kill);
    objects.fleet.getNodes().forEach(SimulatedNode::start);
    objects.waitUntilSettled();
    objects.post(FIRST, "put b 2");

    assertThat(applySalvage(false))
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed -> assertThat(failed.error().message()).contains("has schema version 1"));
  }

  @Test
  void refusesAnAppendBeyondTheValueLimitEvenIfForced() {
    DataDirectory disk = objects.loseWrites(FIRST, () -> objects.post(FIRST, "append a 1"));
    objects.post(FIRST, "fill a " + Limits.MAX_VALUE_BYTES);
    objects.returnDisk(disk);

    assertThat(applySalvage(true))
        .isInstanceOfSatisfying(
            ObjectCommand.Failed.class,
            failed -> assertThat(failed.error().message()).contains("would make a value larger"));
  }

  @Test
  void deletesObjectsAlthoughTheSalvageOfOneIsDamaged() {
    objects.returnDisk(objects.loseWrites(FIRST, () -> objects.post(FIRST, "put a 1")));
    assertThat(listSalvageKeys()).isNotEmpty();
    listSalvageKeys().forEach(objects.fleet.getBucket()::corruptBody);

    assertThat(deleteWrittenObject(SECOND)).isInstanceOf(ObjectCommand.Done.class);
    assertThat(deleteWrittenObject(FIRST)).isInstanceOf(ObjectCommand.Done.class);

    assertThat(listSalvageKeys()).isEmpty();
  }

  @Test
  void deletionsOfOtherObjectsReadNoSalvage() {
    objects.returnDisk(objects.loseWrites(FIRST, () -> objects.post(FIRST, "put a 1")));
    deleteOtherObjects();
    listSalvageKeys().forEach(objects::setUnavailablePrefix);

    deleteOtherObjects();
  }

  private void deleteOtherObjects() {
    for (int index = 0; index < 60; index++) {
      var id = new ObjectId("test", "other" + index);
      objects.post(id, "put a 1");
      assertThat(objects.executeCommand(id, new ObjectCommand.Delete()))
          .isInstanceOf(ObjectCommand.Done.class);
    }
  }

  private ObjectCommand.Result deleteWrittenObject(ObjectId id) {
    objects.post(id, "put a 1");
    return objects.executeCommand(id, new ObjectCommand.Delete());
  }

  private void postWithKey(String script) {
    objects.request(FIRST, "POST", script, "key", null);
  }

  private ObjectCommand.Result applySalvage(boolean isForced) {
    return objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(isForced));
  }

  private List<String> listSalvageKeys() {
    return objects.fleet.getBucket().listKeys(SalvageBlob.PREFIX);
  }

  private int countSalvagedWrites() {
    return SalvageSegments.listStoredPositions(objects.fleet.getBucket()).size();
  }
}
