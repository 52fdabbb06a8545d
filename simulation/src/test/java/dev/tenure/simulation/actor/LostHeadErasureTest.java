package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.ownership.ActivationConfig;
import dev.tenure.core.storage.history.HistoryCollector;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.ObjectImporter;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.state.AppliedWork;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.simulation.objects.BucketAccess;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a purge or a deletion erases when the bucket has lost or rolled back a head. */
class LostHeadErasureTest {
  private static final ObjectKey KEY = ObjectKey.of(FIRST);
  private static final String HEAD_KEY = HistoryKeys.getHeadKey(KEY);

  private final ObjectFleet objects =
      new ObjectFleet(
          1,
          ActivationConfig.create(Duration.ofSeconds(30), null, 4L << 30, 0),
          ActorConfig.createDefault(),
          ObjectDefinition.of("test", ScriptedObject::new));
  private final BucketStore bucket = objects.fleet.getBucket();

  @Test
  void keepsTheChunksAfterAPurgeFromBeforeAllWrites() {
    long earlierMillis = objects.world.getWallMillis() - Duration.ofDays(1).toMillis();
    writeChunk();
    List<String> blobKeys = listBlobKeys();
    loseHeadAndRead();
    objects.findOwner(FIRST).kill();
    objects.get(FIRST, "get");

    checkCommand(new ObjectCommand.Purge(new HistoryPoint.AtTime(earlierMillis)));

    assertThat(listBlobKeys()).isNotEmpty().containsAll(blobKeys);
  }

  @Test
  @ExpectedFailure(message = "the blobs of the lost head")
  void keepsTheChunksAfterAnImportAndAPurgeFromBeforeAllWrites() {
    long earlierMillis = objects.world.getWallMillis() - Duration.ofDays(1).toMillis();
    Position exported = objects.post(FIRST, "put a 1").position();
    writeChunk();
    List<String> blobKeys = listBlobKeys();
    bucket.replaceKeys(HEAD_KEY, Map.of());
    var put = new Operation.Put("a", ObjectFleet.toBytes("1"));
    var batch = new OperationBatch(ObjectImporter.PRINCIPAL, List.of(put));
    objects.importObject(
        new ObjectImporter.Source(FIRST, 1, exported, List.of(batch), AppliedWork.NONE));

    checkCommand(new ObjectCommand.Purge(new HistoryPoint.AtTime(earlierMillis)));

    assertThat(listBlobKeys()).as("the blobs of the lost head").containsAll(blobKeys);
  }

  @Test
  void keepsTheChunksAfterAPurgeByATimeInsideTheLostEpoch() {
    Position first = objects.post(FIRST, "put a 1").position();
    objects.runFor(Duration.ofSeconds(5));
    var point = new HistoryPoint.AtTime(objects.world.getWallMillis());
    objects.runFor(Duration.ofSeconds(5));
    writeChunk();
    assertThat(objects.readHead(FIRST).getLastPosition().epoch()).isEqualTo(first.epoch());
    List<String> blobKeys = listBlobKeys();
    loseHeadAndRead();

    checkCommand(new ObjectCommand.Purge(point));

    assertThat(listBlobKeys()).isNotEmpty().containsAll(blobKeys);
    assertThat(objects.readHead(FIRST).getLastPosition()).isEqualTo(Position.START);
  }

  @Test
  void purgesTheChunksByATimeAfterTheNextClaim() {
    writeChunk();
    List<String> blobKeys = listBlobKeys();
    loseHeadAndRead();
    objects.runFor(Duration.ofSeconds(5));

    checkCommand(new ObjectCommand.Purge(new HistoryPoint.AtTime(objects.world.getWallMillis())));

    assertThat(listBlobKeys()).doesNotContainAnyElementsOf(blobKeys);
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

    checkCommand(new ObjectCommand.Purge(point));

    assertThat(listBlobKeys())
        .as("the blobs after the purge")
        .doesNotContainAnyElementsOf(blobKeys);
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
    bucket.replaceKeys(HEAD_KEY, Map.of());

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
  @ExpectedFailure(message = "the blobs after the collection")
  void keepsTheChunksAfterACollection() {
    writeChunk();
    List<String> blobKeys = listBlobKeys();
    loseHeadAndRead();
    var access = new BucketAccess(bucket);

    access.<HistoryCollector.Collected>read(
        callback ->
            new HistoryCollector(access.store)
                .collectGarbage(KEY, objects.readHead(FIRST), callback));

    assertThat(listBlobKeys()).as("the blobs after the collection").containsAll(blobKeys);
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
    bucket.replaceKeys(HEAD_KEY, Map.of());
    objects.get(FIRST, "get");
  }

  private void checkCommand(ObjectCommand command) {
    assertThat(objects.executeCommand(FIRST, command)).isInstanceOf(ObjectCommand.Done.class);
  }

  private List<String> listBlobKeys() {
    return List.copyOf(bucket.listKeys(HistoryKeys.getBlobPrefix(KEY)));
  }
}
