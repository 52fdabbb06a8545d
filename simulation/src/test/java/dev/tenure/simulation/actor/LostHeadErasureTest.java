package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.maintenance.ObjectImporter;
import dev.tenure.core.storage.maintenance.ObjectRepair;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.simulation.objects.BucketAccess;
import dev.tenure.simulation.port.BucketStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a purge or a deletion erases when the bucket has lost or rolled back a head. */
class LostHeadErasureTest extends DamageFixture {
  private final BucketStore bucket;

  LostHeadErasureTest() {
    objects = startFleet(1, Duration.ofSeconds(30));
    bucket = getBucket();
  }

  @ParameterizedTest
  @ValueSource(longs = {-86_400_000, -30_000, 0})
  void refusesAPurgeSoThatTheHeadCanBePutBack(long offsetMillis) {
    objects.post(FIRST, "put a 1");
    writeChunk();
    Position last = objects.readHead(FIRST).getLastPosition();
    List<String> blobKeys = listBlobKeys();
    Map<String, byte[]> head = loseReleasedKeys(HEAD_KEY);
    checkRefusal();

    var point = new HistoryPoint.AtTime(objects.world.getWallMillis() + offsetMillis);
    checkFailure(new ObjectCommand.Purge(point), "tenure repair");

    assertThat(listBlobKeys()).isNotEmpty().isEqualTo(blobKeys);
    bucket.replaceKeys(HEAD_KEY, head);

    assertThat(presentPosition(last)).isEqualTo(200);
  }

  @Test
  void keepsTheLaterWritesAfterAnImportAndAPurgeFromBeforeAllWrites() {
    long earlierMillis = objects.world.getWallMillis() - Duration.ofDays(1).toMillis();
    Position exported = objects.post(FIRST, "put a 1").position();
    Position later = writeChunk("put b 2");
    loseReleasedKeys(HEAD_KEY);
    var put = new Operation.Put("a", ObjectFleet.toBytes("1"));
    var batch = new OperationBatch(ObjectImporter.PRINCIPAL, List.of(put));
    objects.importObject(
        new ObjectImporter.Source(FIRST, 1, exported, List.of(batch), AppliedWork.NONE));

    checkCommand(new ObjectCommand.Purge(new HistoryPoint.AtTime(earlierMillis)));

    assertThat(listSalvagedPositions()).contains(later);
    checkAppliedSalvage(false, "a=1 b=2 p=0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesNoRecordForAPurgeOfADeletedObject(boolean hasEarlierLoss) {
    writeChunk();
    if (hasEarlierLoss) {
      loseHeadAndRead();
    }
    checkCommand(new ObjectCommand.Delete());

    objects.get(FIRST, "get");

    checkCommand(new ObjectCommand.Purge(new HistoryPoint.AtSequence(Long.MAX_VALUE)));

    assertThat(objects.readHead(FIRST).getLastPosition()).isEqualTo(Position.START);
  }

  @Test
  void purgesTheChunksByTime() {
    checkPurgeByTime(() -> {});
  }

  @Test
  void purgesTheChunksByATimeBeforeTheLastEpoch() {
    checkPurgeByTime(this::writeChunk);
  }

  private void checkPurgeByTime(Runnable afterPurgeTime) {
    writeChunk();
    List<String> blobKeys = listBlobKeys();
    var point = new HistoryPoint.AtTime(objects.world.getWallMillis() - 10_000);
    afterPurgeTime.run();
    loseHeadAndRead();
    assertThat(repairObject(false).outcome()).isEqualTo(ObjectRepair.Outcome.REPAIRED);

    checkCommand(new ObjectCommand.Purge(point));

    assertThat(listBlobKeys())
        .as("the blobs after the purge")
        .doesNotContainAnyElementsOf(blobKeys);
    assertThat(objects.readHead(FIRST).manifest().getStart().sequence()).isOne();
  }

  @Test
  void deletesTheChunksAboveARolledBackHead() {
    writeChunk();
    Map<String, byte[]> earlierHead = bucket.copyKeys(HEAD_KEY);
    for (int index = 0; index < 5; index++) {
      writeChunk();
    }
    bucket.replaceKeys(HEAD_KEY, earlierHead);

    checkCommand(new ObjectCommand.Delete());

    assertThat(listBlobKeys()).as("the blobs after the deletion").isEmpty();
  }

  @Test
  void keepsTheSuccessorOfALostTombstone() {
    objects.post(FIRST, "put a 1");
    checkCommand(new ObjectCommand.RequestDeletion());
    waitForWitness();
    deleteKeys(HEAD_KEY, HeadWitness.PREFIX);
    objects.post(FIRST, "put b 2");
    objects.runFor(Duration.ofSeconds(3));
    String suffix = "-delete-" + objects.readHead(FIRST).revision();
    // The entry gets the successor's revision, as after an equal number of checkpoints.
    String entryKey =
        bucket.listKeys("wakeups/").stream()
            .filter(key -> key.contains("-delete-"))
            .findFirst()
            .orElseThrow();
    bucket.replaceKeys(
        "wakeups/", Map.of(entryKey.replaceFirst("-delete-.*", suffix), bucket.getBody(entryKey)));
    objects.runFor(Duration.ofSeconds(20));

    assertThat(objects.readHead(FIRST).id()).as("the successor").isEqualTo(FIRST);
    assertThat(bucket.listKeys("wakeups/")).noneMatch(key -> key.endsWith(suffix));
  }

  @Test
  void keepsSalvageThatIsRecoveredDuringARepeatedErasure() {
    writeChunk();
    Position last = objects.readHead(FIRST).getLastPosition();
    Map<String, byte[]> head = bucket.copyKeys(HEAD_KEY);
    objects.get(FIRST, "get");
    checkCommand(new ObjectCommand.RequestDeletion());
    objects.setUnavailablePrefix("losses/");
    objects.runFor(Duration.ofSeconds(15));

    bucket.replaceKeys(HEAD_KEY, head);
    byte[] record =
        SalvageSegments.createRecord(new Position(last.epoch(), last.sequence() + 1)).encode();
    long recoveryEpoch = objects.world.getWallMillis();
    new BucketAccess(bucket)
        .runOperation(
            (store, onStored) ->
                new SalvageStore(store)
                    .storeRecovered(KEY, List.of(record), recoveryEpoch, onStored));
    objects.setUnavailablePrefix(null);
    objects.runFor(Duration.ofSeconds(30));

    var access = new BucketAccess(bucket);
    List<WriteRecord> salvaged =
        access.read(callback -> new SalvageStore(access.store).readObjectWrites(KEY, callback));
    assertThat(salvaged).as("the salvage of the recovered object").hasSize(1);
  }

  private void writeChunk() {
    objects.post(FIRST, "fill secret 2000000");
    objects.runFor(Duration.ofMinutes(1));
    assertThat(objects.readHead(FIRST).owner()).isNull();
  }

  private void loseHeadAndRead() {
    deleteKeys(HEAD_KEY);
    checkRefusal();
  }
}
