package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.history.ErasureLimit;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.simulation.check.Violation;
import dev.tenure.simulation.objects.BucketAccess;
import dev.tenure.simulation.port.BucketStore;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each rule that is checked under every {@link ObjectFleet} fails when a write breaks it. */
class BucketInvariantTest {
  private static final String HEAD_KEY = HistoryKeys.getHeadKey(ObjectKey.of(FIRST));

  private final ObjectFleet cluster = ObjectFleet.start(ScriptedObject::new);
  private final BucketStore bucket = cluster.fleet.getBucket();

  @Test
  void rejectsAHeadOfAnEarlierEpoch() {
    byte[] earlier = writeAndRelease("put a 1");
    cluster.get(FIRST, "get");

    assertViolation("has epoch", () -> replaceKey(HEAD_KEY, earlier));
  }

  @Test
  void rejectsAHeadWithFewerWrites() {
    cluster.get(FIRST, "get");
    byte[] claimed = bucket.getBody(HEAD_KEY);
    writeAndRelease("put a 1");

    assertViolation("ends at", () -> replaceKey(HEAD_KEY, claimed));
  }

  @Test
  void rejectsAHeadThatForgetsAnErasure() {
    byte[] released = writeAndRelease("put a 1");
    Head raised =
        cluster
            .readHead(FIRST)
            .raiseErasureLimit(ErasureLimit.ofDeletion(cluster.readHead(FIRST).epoch() - 1));
    replaceKey(HEAD_KEY, raised.encode(ObjectKey.of(FIRST), new UUID(0, 0)));

    assertViolation("the limit", () -> replaceKey(HEAD_KEY, released));
  }

  @Test
  void rejectsChangesOfABlobThatAHeadReaches() {
    byte[] head = writeAndRelease("fill a 3000000");
    String key = bucket.listKeys("history/").getFirst();

    assertViolation("rewritten", () -> replaceKey(key, head));
    assertViolation("the latest head reaches it", () -> bucket.delete(key));
    assertViolation("reaches the deleted", () -> replaceKey(HEAD_KEY, head));
    assertViolation("was deleted", () -> bucket.delete(HEAD_KEY));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsTheErasureOfAReachedBlobOnlyAfterARolledBackTombstone(boolean hadTombstone) {
    byte[] released = writeAndRelease("fill a 3000000");
    String key = bucket.listKeys("history/").getFirst();
    Head tombstone =
        cluster
            .readHead(FIRST)
            .createTombstone()
            .raiseErasureLimit(ErasureLimit.ofDeletion(cluster.readHead(FIRST).epoch()));
    if (hadTombstone) {
      replaceKey(HEAD_KEY, tombstone.encode(ObjectKey.of(FIRST), new UUID(0, 0)));
      bucket.replaceKeys(HEAD_KEY, Map.of(HEAD_KEY, released));
      replaceKey(HEAD_KEY, released);
    }
    var access = new BucketAccess(bucket);
    access.runOperation(
        (store, onStored) ->
            new HeadCommitter(store, ObjectKey.of(FIRST))
                .raiseWitness(HeadWitness.of(tombstone), onStored));

    if (hadTombstone) {
      assertDoesNotThrow(() -> bucket.delete(key));
    } else {
      assertViolation("the latest head reaches it", () -> bucket.delete(key));
    }
  }

  @Test
  void acceptsOnlyTheFirstContentOverADamagedBlob() {
    byte[] head = writeAndRelease("fill a 3000000");
    String key = bucket.listKeys("history/").getFirst();
    byte[] content = bucket.getBody(key).clone();

    bucket.corruptBody(key);
    replaceKey(key, content);
    bucket.corruptBody(key);

    assertViolation("rewritten", () -> replaceKey(key, head));
  }

  @Test
  void rejectsALeaseThatIsActiveAgain() {
    String key = Lease.getKey(cluster.findOwner(FIRST).getLogStatus().incarnation());
    byte[] active = bucket.getBody(key);
    cluster.restartOwner(FIRST);

    assertViolation("has replaced", () -> replaceKey(key, active));
  }

  private byte[] writeAndRelease(String command) {
    cluster.post(FIRST, command);
    cluster.waitUntil("the object is released", () -> cluster.findResidentOwner(FIRST).isEmpty());
    cluster.runFor(Duration.ofSeconds(1));
    return bucket.getBody(HEAD_KEY);
  }

  private void replaceKey(String key, byte[] body) {
    bucket.put(key, bucket.getEtag(key), body);
  }

  private static void assertViolation(String expectedText, Executable change) {
    String message = assertThrows(Violation.class, change).getMessage();
    assertTrue(message.contains(expectedText), message);
  }
}
