package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.Position;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A transaction that closes a socket starts no output for it other than its own messages. */
class RefusalByCloseTest {
  private String openScript = "subscribe s/;present member";
  private int closeCount;

  private final ObjectFleet fleet =
      ObjectFleet.start(
          context ->
              new ScriptedObject(context) {
                @Override
                public void onOpen(Connection connection) {
                  connection.send(toBytes("opened"));
                  runScript(toBytes(openScript), connection);
                }

                @Override
                public void onResume(Connection connection) {
                  connection.close(4003, "");
                }

                @Override
                public void onClose(Connection connection) {
                  closeCount++;
                }
              });

  @Test
  void onOpenSendsNeitherWelcomeNorParticipantsNorState() {
    fleet.connect(FIRST, "member").send("put s/a 1");
    openScript = "subscribe s/;close";

    TestSocket refused = fleet.connect(FIRST, "refused");

    refused.waitFor(ServerFrame.Close.class);
    assertThat(refused.frames)
        .hasExactlyElementsOfTypes(ServerFrame.Message.class, ServerFrame.Close.class);
    fleet.waitUntil("onClose runs", () -> closeCount == 1);
  }

  @Test
  void onResumeSendsNoCatchUp() {
    SimulatedNode owner = fleet.findOwner(FIRST);
    SimulatedNode gateway = fleet.fleet.getNodes().get((owner.getIndex() + 1) % 3);
    var hello = new ClientFrame.Hello("client", "", Position.START, 0, 0, List.of());
    var socket = new TestSocket(fleet, gateway, FIRST, hello);
    socket.waitFor(ServerFrame.Synced.class);
    fleet.runFor(Duration.ofSeconds(4));
    socket.frames.clear();

    owner.kill();
    fleet.post(FIRST, "put s/a 1");

    socket.waitFor(ServerFrame.Close.class);
    assertThat(socket.frames).hasExactlyElementsOfTypes(ServerFrame.Close.class);
  }

  @Test
  void onMessageStartsNoSubscription() {
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.send("put private/a 1");
    socket.frames.clear();

    socket.send("subscribe private/;close");

    socket.waitFor(ServerFrame.Close.class);
    assertThat(socket.frames)
        .hasExactlyElementsOfTypes(ServerFrame.Confirm.class, ServerFrame.Close.class);
  }
}
