package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The Presence frames that an open socket gets after a change of owner. */
class PresenceDeltaTest {
  /** More than one page of the roster. */
  private static final int SOCKET_COUNT = 100;

  private final ObjectFleet fleet =
      ObjectFleet.start(
          context ->
              new ScriptedObject(context) {
                @Override
                public void onOpen(Connection connection) {
                  connection.setPresence(new byte[100]);
                }
              });
  private final SimulatedNode owner = fleet.findOwner(FIRST);
  private final SimulatedNode gateway =
      fleet.fleet.getNodes().stream().filter(node -> !node.equals(owner)).findFirst().orElseThrow();
  private int clientCount;

  @Test
  void repeatsPresenceOnlyToAClientThatAcceptsNoDeltas() {
    List<TestSocket> sockets = connectSockets(gateway, SOCKET_COUNT, true);
    TestSocket earlierClient = connectSockets(gateway, 1, false).getFirst();
    assertThat(sockets).allMatch(socket -> listPresence(socket).size() == SOCKET_COUNT + 1);
    sockets.forEach(socket -> socket.frames.clear());
    earlierClient.frames.clear();

    killOwner();

    for (TestSocket socket : sockets) {
      assertThat(socket.waitFor(ServerFrame.Welcome.class).isPresenceRetained()).isTrue();
      assertThat(listPresence(socket)).isEmpty();
    }
    assertThat(earlierClient.waitFor(ServerFrame.Welcome.class).isPresenceRetained()).isFalse();
    assertThat(listPresence(earlierClient)).hasSize(SOCKET_COUNT + 1);
  }

  @Test
  void reportsTheConnectionsThatWereLostWithTheOwner() {
    List<TestSocket> survivors = connectSockets(gateway, 5, true);
    List<Long> lostIds =
        connectSockets(owner, SOCKET_COUNT, true).stream().map(lost -> lost.connectionId).toList();
    survivors.forEach(socket -> socket.frames.clear());

    killOwner();

    for (TestSocket socket : survivors) {
      assertThat(listPresence(socket))
          .noneMatch(ServerFrame.Presence::joined)
          .extracting(ServerFrame.Presence::connectionId)
          .containsExactlyInAnyOrderElementsOf(lostIds);
    }
  }

  @Test
  void sendsTheChangesThatASocketMissedWhileItWasDetached() {
    List<TestSocket> sockets = connectSockets(gateway, SOCKET_COUNT, true);
    TestSocket idle = sockets.getFirst();
    TestSocket changer = sockets.get(1);
    TestSocket leaver = sockets.get(2);
    fleet.runFor(Duration.ofSeconds(5));
    idle.frames.clear();

    owner.kill();
    fleet.runFor(Duration.ofMillis(1));
    leaver.disconnect();
    changer.send("present away");
    TestSocket joiner = connectSockets(gateway, 1, true).getFirst();
    fleet.runFor(Duration.ofSeconds(10));

    assertThat(listPresence(idle))
        .extracting(frame -> List.of(frame.connectionId(), frame.joined(), frame.info().length))
        .containsExactlyInAnyOrder(
            List.of(changer.connectionId, true, "away".length()),
            List.of(joiner.connectionId, true, 100),
            List.of(leaver.connectionId, false, 0));
  }

  @Test
  void announcesEveryoneAgainIfTheGatewayHadNoMemoryForAnAnnouncement() {
    List<TestSocket> sockets = connectSockets(gateway, 3, true);
    MemoryAccount memory = gateway.getCore().getShard(FIRST).getContext().memory();
    long byteCount = memory.getBudget().getCapacityBytes(MemoryPurpose.CONNECTION) * 3 / 4;
    memory.addBytes(MemoryPurpose.CONNECTION, byteCount);
    connectSockets(owner, 1, true);
    memory.release(MemoryPurpose.CONNECTION, byteCount);
    sockets.forEach(socket -> socket.frames.clear());

    killOwner();

    for (TestSocket socket : sockets) {
      assertThat(socket.waitFor(ServerFrame.Welcome.class).isPresenceRetained()).isFalse();
      assertThat(listPresence(socket)).hasSize(3).allMatch(ServerFrame.Presence::joined);
    }
  }

  @Test
  void releasesTheAnnouncementsWithTheLastSocket() {
    long idleBytes = getConnectionBytes();
    List<TestSocket> sockets = connectSockets(gateway, SOCKET_COUNT, true);
    assertThat(getConnectionBytes()).isGreaterThan(idleBytes);

    sockets.forEach(TestSocket::disconnect);
    fleet.runFor(Duration.ofSeconds(2));

    assertThat(getConnectionBytes()).isEqualTo(idleBytes);
  }

  private long getConnectionBytes() {
    MemoryAccount memory = gateway.getCore().getShard(FIRST).getContext().memory();
    return memory.getBudget().getUsedBytes(MemoryPurpose.CONNECTION)
        - memory.getSpareBytes(MemoryPurpose.CONNECTION);
  }

  private void killOwner() {
    owner.kill();
    fleet.runFor(Duration.ofSeconds(10));
  }

  private List<TestSocket> connectSockets(SimulatedNode node, int count, boolean acceptsDeltas) {
    List<TestSocket> sockets =
        IntStream.range(0, count)
            .mapToObj(_ -> new TestSocket(fleet, node, FIRST, createHello(acceptsDeltas)))
            .toList();
    sockets.forEach(socket -> socket.waitFor(ServerFrame.Welcome.class));
    fleet.runFor(Duration.ofMillis(100));
    return sockets;
  }

  private ClientFrame.Hello createHello(boolean acceptsDeltas) {
    String clientId = "client-" + clientCount++;
    return new ClientFrame.Hello(
        clientId, "", Position.START, 0, 0, List.of(), "", false, false, 0, true, 0, acceptsDeltas);
  }

  private static List<ServerFrame.Presence> listPresence(TestSocket socket) {
    return socket.getFrames(ServerFrame.Presence.class);
  }
}
