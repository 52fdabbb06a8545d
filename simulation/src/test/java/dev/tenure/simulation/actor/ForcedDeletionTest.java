package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.simulation.port.BucketStore;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced deletion erases an object whatever the state of its head. */
class ForcedDeletionTest {
  private static final String HEAD_KEY = HistoryKeys.getHeadKey(ObjectKey.of(FIRST));
  private static final String BLOB_PREFIX = HistoryKeys.getBlobPrefix(ObjectKey.of(FIRST));

  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
  private final BucketStore bucket = objects.fleet.getBucket();

  @Test
  void replacesADamagedHead() {
    Position deleted = objects.post(FIRST, "fill large 100000").position();
    objects.waitUntil("the object is released", () -> objects.findResidentOwner(FIRST).isEmpty());
    objects.runFor(Duration.ofSeconds(2));
    bucket.corruptBody(HEAD_KEY);

    deleteObject();

    assertThat(bucket.listKeys(BLOB_PREFIX)).isEmpty();
    assertThat(objects.post(FIRST, "put a new").position().epoch()).isGreaterThan(deleted.epoch());
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=new");
  }

  @Test
  void replacesALostHeadThatHasOnlyAWitness() {
    objects.post(FIRST, "put a 1");
    objects.waitUntil("the object is released", () -> objects.readHead(FIRST).owner() == null);
    objects.runFor(Duration.ofSeconds(2));
    bucket.replaceKeys(HEAD_KEY, Map.of());

    deleteObject();

    assertThat(bucket.listKeys(HEAD_KEY)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void erasesTheUploadsOfAnInterruptedRecovery(boolean hasTombstone) {
    if (hasTombstone) {
      objects.post(FIRST, "put a 1");
      deleteObject();
    }
    bucket.replaceKeys(
        BLOB_PREFIX, Map.of(BLOB_PREFIX + "00000000000000ff-0000000000000001.chunk", new byte[1]));

    deleteObject();

    assertThat(bucket.listKeys(BLOB_PREFIX)).isEmpty();
  }

  @Test
  void deletesADamagedObjectWithATail() {
    objects.post(FIRST, "fill large 1000000");
    objects.waitUntil("the object is released", () -> objects.readHead(FIRST).owner() == null);
    objects.request(FIRST, "POST", "put a 1", "key", null);
    bucket.listKeys(BLOB_PREFIX).forEach(bucket::corruptBody);
    objects.findOwner(FIRST).kill();

    deleteObject();

    // A node repeats the error of a damaged object for a second.
    objects.runFor(Duration.ofSeconds(2));
    objects.request(FIRST, "POST", "put a 1", "key", null);
    // The damaged chunks may have any key. IdempotencyTimeTest has a key that shows it is new.
    assertThat(objects.post(FIRST, "put c 3").body()).startsWith("deduplication_expired");
    objects.request(FIRST, "POST", "put b 2", null, null);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("b=2");
  }

  private void deleteObject() {
    assertThat(objects.executeCommand(FIRST, new ObjectCommand.Delete()))
        .isInstanceOf(ObjectCommand.Done.class);
  }
}
