package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.Position;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code getConnections} lists the oldest first, in whatever order sockets resume or move. */
class ConnectionOrderTest {
  private final List<TestSocket> sockets = new ArrayList<>();
  private List<Long> listedIds = List.of();

  private final ObjectFleet fleet =
      ObjectFleet.start(
          context ->
              new ScriptedObject(context) {
                @Override
                public Response onRequest(Request request) {
                  listedIds = context.getConnections().stream().map(Connection::getId).toList();
                  return super.onRequest(request);
                }
              });

  @Test
  void keepsTheOrderThroughAFailover() {
    SimulatedNode owner = fleet.findOwner(FIRST);
    SimulatedNode gateway = fleet.fleet.getNodes().get((owner.getIndex() + 1) % 3);
    openSockets(gateway, 8);
    // The change of one connection is logged with its message.
    sockets.get(3).send("attach 1");
    fleet.runFor(Duration.ofSeconds(4));

    owner.kill();
    openSockets(gateway, 1);
    fleet.runFor(Duration.ofSeconds(5));

    checkOrder();
  }

  @Test
  void keepsTheOrderThroughAMove() {
    openSockets(fleet.findOwner(FIRST), 3);
    TestSocket standby =
        fleet.connect(
            FIRST,
            new ClientFrame.Hello(
                "client-0", "", Position.START, 0, 0, List.of(), "", true, false, 0, false));
    standby.waitFor(ServerFrame.Ready.class);

    standby.write(new ClientFrame.Activate(sockets.getFirst().connectionId));
    standby.waitFor(ServerFrame.Welcome.class);

    checkOrder();
  }

  private void openSockets(SimulatedNode gateway, int socketCount) {
    for (int count = 0; count < socketCount; count++) {
      String clientId = "client-" + sockets.size();
      var hello = new ClientFrame.Hello(clientId, "", Position.START, 0, 0, List.of());
      sockets.add(new TestSocket(fleet, gateway, FIRST, hello));
      sockets.getLast().waitFor(ServerFrame.Welcome.class);
    }
  }

  private void checkOrder() {
    fleet.get(FIRST, "get");
    assertThat(listedIds).isEqualTo(sockets.stream().map(socket -> socket.connectionId).toList());
  }
}
