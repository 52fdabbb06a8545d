package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Alarm;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A self-deletion erases everything without a client, whenever its owner crashes. */
class DeletionTest {
  @Test
  void erasesAnObjectWhoseOwnerCrashesBeforeTheTombstone() {
    ObjectFleet fleet = startFleetWithHistory(1);
    SimulatedNode owner = fleet.findOwner(FIRST);
    fleet.setUnavailablePrefix("");

    assertThat(fleet.post(FIRST, "delete-object").status()).isEqualTo(200);
    owner.kill();
    fleet.setUnavailablePrefix(null);

    checkErased(fleet);
  }

  @Test
  void erasesTheHistoryOfAnObjectWhoseOwnerCrashesAfterTheTombstone() {
    ObjectFleet fleet = crashAfterTombstone();

    checkErased(fleet);
  }

  @Test
  void erasesTheOldHistoryOnlyIfTheNameIsUsedAgainAfterTheCrash() {
    ObjectFleet fleet = crashAfterTombstone();

    fleet.post(FIRST, "put b 2");
    fleet.runFor(Duration.ofMinutes(2));

    assertThat(fleet.fleet.getBucket().listKeys("history/")).isEmpty();
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("b=2");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void doesNotCreateAgainAnObjectWhoseAlarmDeletesIt(long seed) {
    ObjectFleet fleet = startFleetWithHistory(seed);
    fleet.fleet.getNodes().forEach(node -> node.getBucketFaults().hasS3Latency = seed % 2 == 0);

    fleet.post(FIRST, "alarm expire 100");
    fleet.runFor(Duration.ofSeconds(95));
    assertThat(fleet.findResidentOwner(FIRST)).isEmpty();

    checkErased(fleet);
  }

  /** A retry of the alarm would be a record for which the owner omits the wake-up entry. */
  @Test
  void deletedObjectThatWaitsForItsOutboxDoesNotRetryItsAlarm() {
    ObjectFleet fleet = ObjectFleet.start(ScriptedObject::new);
    fleet.post(FIRST, "put a 1");
    fleet.setUnavailablePrefix(HistoryKeys.getHeadKey(ObjectKey.of(new ObjectId("test", "other"))));
    Position deletion = fleet.post(FIRST, "alarm due 1;send other get;delete-object").position();

    fleet.runFor(Duration.ofSeconds(20));

    assertThat(fleet.get(FIRST, "get").position()).isEqualTo(deletion);
    fleet.setUnavailablePrefix(null);
    checkErased(fleet);
  }

  @Test
  void closesSocketsAfterTheConfirmationWhileTheOutboxIsBlocked() {
    ObjectFleet fleet = ObjectFleet.start(ScriptedObject::new);
    TestSocket idle = fleet.connect(FIRST, "idle");
    TestSocket sender = fleet.connect(FIRST, "sender");
    sender.send("put a 1");
    fleet.setUnavailablePrefix(HistoryKeys.getHeadKey(ObjectKey.of(new ObjectId("test", "other"))));

    assertThat(sender.send("send other get;delete-object")).isInstanceOf(ServerFrame.Confirm.class);

    for (TestSocket socket : List.of(idle, sender)) {
      assertThat(socket.waitFor(ServerFrame.Close.class).error().code())
          .isEqualTo("object_deleted");
    }
    assertThat(fleet.get(FIRST, "get").status()).isEqualTo(410);
    fleet.setUnavailablePrefix(null);
    checkErased(fleet);
  }

  private static ObjectFleet crashAfterTombstone() {
    ObjectFleet fleet = startFleetWithHistory(1);
    SimulatedNode owner = fleet.findOwner(FIRST);
    fleet.setUnavailablePrefix("history/");
    fleet.post(FIRST, "delete-object");
    fleet.waitUntil("the tombstone is stored", () -> fleet.readHead(FIRST).id() == null);
    owner.kill();
    fleet.setUnavailablePrefix(null);
    return fleet;
  }

  private static ObjectFleet startFleetWithHistory(long seed) {
    var fleet =
        new ObjectFleet(
            seed,
            ActorConfig.createDefault(),
            ObjectDefinition.of(
                "test",
                context ->
                    new ScriptedObject(context) {
                      @Override
                      public void onAlarm(Alarm alarm) {
                        context.deleteObject();
                      }
                    }));
    fleet.post(FIRST, "fill a 100000");
    fleet.runFor(Duration.ofSeconds(90));
    assertThat(fleet.fleet.getBucket().listKeys("history/")).isNotEmpty();
    return fleet;
  }

  private static void checkErased(ObjectFleet fleet) {
    fleet.runFor(Duration.ofMinutes(2));
    assertThat(fleet.readHead(FIRST).id()).isNull();
    assertThat(fleet.fleet.getBucket().listKeys("history/")).isEmpty();
    assertThat(fleet.fleet.getBucket().listKeys("wakeups/")).isEmpty();
  }
}
