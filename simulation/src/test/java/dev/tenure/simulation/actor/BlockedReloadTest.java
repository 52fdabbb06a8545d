package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockedReloadTest {
  private static final int VALUE_BYTES = 400_000;

  @Test
  void activatesAnObjectWhileTheHistoryOfAHibernatingOneIsUnreadable() {
    var objects =
        new ObjectFleet(
            1,
            ActivationConfig.create(Duration.ofSeconds(5), null, 4 << 20, 0),
            ActorConfig.createDefault(),
            ObjectDefinition.of("test", ScriptedObject::new));
    for (SimulatedNode node : objects.fleet.getNodes().subList(1, 3)) {
      node.shutDown(() -> {});
      objects.waitUntil("the node has stopped", () -> !node.isRunning());
    }
    fillObject(objects, FIRST);
    var hello = new ClientFrame.Hello("client", "", Position.START, 0, 0, List.of());
    var socket = new TestSocket(objects, objects.findOwner(FIRST), FIRST, hello);
    socket.send("put a 0");
    objects.runFor(Duration.ofSeconds(20));
    fillObject(objects, SECOND);
    objects.waitUntil(
        "the healthy object is released", () -> objects.findResidentOwner(SECOND).isEmpty());
    objects.waitUntil(
        "the object hibernates", () -> objects.getEventCount("object_hibernated") > 0);
    objects.runFor(Duration.ofSeconds(2));

    objects.setUnavailablePrefix(HistoryKeys.getBlobPrefix(ObjectKey.of(FIRST)));
    long blockedNumber = socket.startSend("put a 1");
    objects.runFor(Duration.ofSeconds(40));
    int status = objects.post(SECOND, "put a 1").status();

    objects.setUnavailablePrefix(null);
    assertThat(objects.post(SECOND, "put a 2").status()).isEqualTo(200);
    assertThat(status).as("the status of the healthy object").isEqualTo(200);
    assertThat(socket.waitForAnswer(blockedNumber)).isInstanceOf(ServerFrame.Confirm.class);
    assertThat(socket.frames).filteredOn(ServerFrame.Welcome.class::isInstance).hasSize(1);
  }

  private static void fillObject(ObjectFleet objects, ObjectId id) {
    for (int index = 0; index < 7; index++) {
      assertThat(objects.post(id, "put k" + index + " " + "x".repeat(VALUE_BYTES)).status())
          .isEqualTo(200);
    }
  }
}
