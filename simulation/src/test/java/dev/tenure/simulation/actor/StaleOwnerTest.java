package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A missing blob is damage only for the current owner, because a later one deletes blobs. */
class StaleOwnerTest {
  private static final ObjectKey KEY = ObjectKey.of(FIRST);
  private static final int MAX_EPOCH_COUNT = 2;

  private final ObjectFleet objects =
      new ObjectFleet(
          1,
          createConfig(),
          ActorConfig.createDefault(),
          ObjectDefinition.of("test", ScriptedObject::new));

  @ParameterizedTest
  @CsvSource({"false, corrupt_data", "true, unavailable"})
  void reportsDamageOnlyWhileTheHeadHoldsItsClaim(boolean isTakenOver, String expectedCode) {
    Position old = writeAndDeleteBlobs();
    var hello = new ClientFrame.Hello("client", "", old, 0, 0, List.of());
    if (isTakenOver) {
      String headKey = HistoryKeys.getHeadKey(KEY);
      Head claimed = objects.readHead(FIRST);
      byte[] head =
          claimed
              .advance(claimed.manifest(), 0)
              .withNewEpoch(FIRST, null, 0)
              .encode(KEY, new UUID(1, 1));
      objects.fleet.getBucket().replaceKeys(headKey, Map.of(headKey, head));
    }

    List<ObjectFleet.Answer> answers = objects.submit(FIRST, "GET", "get", null, old);
    var socket = new TestSocket(objects, objects.findOwner(FIRST), FIRST, hello);
    objects.runFor(Duration.ofSeconds(1));

    assertThat(answers)
        .singleElement()
        .extracting(ObjectFleet.Answer::body)
        .asString()
        .startsWith(expectedCode);
    assertThat(socket.waitFor(ServerFrame.Close.class).error().code()).isEqualTo(expectedCode);
    var point = new HistoryPoint.AtPosition(old);
    for (ObjectCommand command :
        List.of(new ObjectCommand.Restore(point), new ObjectCommand.Purge(point))) {
      assertThat(objects.executeCommand(FIRST, command))
          .isInstanceOfSatisfying(
              ObjectCommand.Failed.class,
              failed -> assertThat(failed.error().code()).isEqualTo(expectedCode));
    }
  }

  @Test
  void reportsDamageOnlyAfterABarrier() {
    Position old = writeAndDeleteBlobs();
    SimulatedNode owner = objects.findOwner(FIRST);
    Runnable resumeLog = owner.getLoop().stall();

    List<ObjectFleet.Answer> answers = objects.submit(owner, FIRST, "GET", "get", null, old);
    var socket =
        new TestSocket(
            objects, owner, FIRST, new ClientFrame.Hello("client", "", old, 0, 0, List.of()));
    objects.runFor(Duration.ofMillis(500));
    assertThat(answers).as("answers before the barrier").isEmpty();
    assertThat(socket.frames).as("frames before the barrier").isEmpty();
    resumeLog.run();
    objects.runFor(Duration.ofMillis(500));

    assertThat(answers.getFirst().body()).startsWith("corrupt_data");
    assertThat(socket.waitFor(ServerFrame.Close.class).error().code()).isEqualTo("corrupt_data");
  }

  /** Returns a position whose lookup needs a deleted blob. */
  private Position writeAndDeleteBlobs() {
    Position old = objects.post(FIRST, "fill large 100000").position();
    objects.post(FIRST, "put a 0");
    // A position that is older than the epoch table is looked up in the blobs.
    for (int count = 0; count <= MAX_EPOCH_COUNT; count++) {
      objects.waitUntil("the object is released", () -> objects.findResidentOwner(FIRST).isEmpty());
      objects.post(FIRST, "put a 1");
    }
    objects.fleet.getBucket().replaceKeys(HistoryKeys.getBlobPrefix(KEY), Map.of());
    return old;
  }

  private static ActivationConfig createConfig() {
    ActivationConfig base = ActivationConfig.createDefault();
    var history =
        new HistoryConfig(32 << 10, 2 << 20, 4 << 20, 2 << 20, 1 << 20, 8, 64, MAX_EPOCH_COUNT);
    return new ActivationConfig(
        base.idleTimeout(),
        base.claimTimeout(),
        base.locateTimeout(),
        base.maintenanceInterval(),
        base.drainDelay(),
        null,
        base.checkpointBytes(),
        base.memoryLimitBytes(),
        base.imageCapacityBytes(),
        history,
        base.placement());
  }
}
