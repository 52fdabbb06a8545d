package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.Message;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks that a connection always has its last committed state, across hibernation, abandoned
 * turns, lost output, failovers, moves and resends. Each transaction that changes a connection
 * stores the expected state in a key.
 */
class RandomResumptionTest {
  private final List<String> violations = new ArrayList<>();
  private final List<TestSocket> allSockets = new ArrayList<>();
  private final TestSocket[] sockets = new TestSocket[6];
  private ObjectFleet fleet;
  private int changeCount;
  private int resumeCount;

  private final class Checked extends ScriptedObject {
    Checked(ObjectContext context) {
      super(context);
    }

    @Override
    public void onOpen(Connection connection) {
      if (readExpectedState(connection).equals("closed")) {
        violations.add("closed connection %d has opened".formatted(connection.getId()));
      }
      changeConnection(connection);
    }

    @Override
    public void onResume(Connection connection) {
      resumeCount++;
      checkConnection(connection);
      if (drawIndex(2) == 0) {
        changeConnection(connection);
      }
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      checkConnection(connection);
      Connection target =
          drawIndex(8) == 0 ? fleet.world.drawElement(context.getConnections()) : connection;
      checkConnection(target);
      changeConnection(target);
      if (drawIndex(10) == 0) {
        target.close(4000, "");
        storage.put("state/" + target.getId(), toBytes("closed"));
      }
    }

    /** The only key of a prefix is written after its subscription has ended. */
    private void changeConnection(Connection connection) {
      String oldPrefix = toText(connection.getAttachment());
      if (!oldPrefix.isEmpty()) {
        connection.unsubscribe(oldPrefix);
        storage.put(oldPrefix, new byte[0]);
      }
      String prefix = "prefix/" + changeCount++ + "/";
      connection.subscribe(prefix);
      connection.setAttachment(toBytes(prefix));
      storage.put("state/" + connection.getId(), toBytes(prefix));
    }

    private void checkConnection(Connection connection) {
      String actual = toText(connection.getAttachment());
      if (!actual.equals(readExpectedState(connection))) {
        violations.add("expected %s, got %s".formatted(readExpectedState(connection), actual));
      }
    }

    private String readExpectedState(Connection connection) {
      return storage.get("state/" + connection.getId()).map(ObjectFleet::toText).orElse("");
    }
  }

  static LongStream streamSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("tenure.resumption.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("streamSeeds")
  void givesEveryConnectionItsLastCommittedState(long seed) {
    fleet =
        new ObjectFleet(
            seed,
            ActivationConfig.create(Duration.ofMinutes(1), null, 1 << 17, 1L << 30),
            ActorConfig.create(16 << 20, Duration.ofMillis(100)),
            ObjectDefinition.of("test", Checked::new));
    fleet.post(FIRST, "fill ballast 118000");

    for (int round = 0; round < 40; round++) {
      runRound();
    }

    assertThat(violations).isEmpty();
    for (TestSocket socket : allSockets) {
      assertThat(socket.getFrames(ServerFrame.Change.class)).isEmpty();
      assertThat(socket.getFrames(ServerFrame.State.class))
          .allMatch(state -> state.entries().isEmpty());
    }
    assertThat(resumeCount).isPositive();
  }

  private void runRound() {
    List<SimulatedNode> nodes = fleet.fleet.getNodes();
    SimulatedNode owner = fleet.findOwner(FIRST);
    fleet.runFor(Duration.ofSeconds(drawIndex(2) * 15L));
    owner.getLoop().setSlowTurnRate(drawIndex(2) * 0.5);
    for (int count = 0; count < 12; count++) {
      getSocket(drawIndex(sockets.length)).startSend("");
      fleet.runFor(Duration.ofNanos(drawIndex(3_000_000)));
      if (drawIndex(24) == 0) {
        int gatewayIndex = (owner.getIndex() + 1 + drawIndex(2)) % nodes.size();
        fleet.fleet.getNetwork().blockLinks(List.of(owner.getIndex()), List.of(gatewayIndex));
      }
    }
    fleet.runFor(Duration.ofMillis(fleet.world.drawElement(List.of(0, 500, 8000))));
    owner.getLoop().setSlowTurnRate(0);
    switch (drawIndex(3)) {
      case 0 -> owner.kill();
      case 1 -> {
        owner.shutDown(() -> {});
        fleet.waitUntil("the owner has stopped", () -> !owner.isRunning());
      }
      default -> {}
    }
    fleet.runFor(Duration.ofSeconds(5));
    fleet.fleet.getNetwork().unblockLinks();
    if (!owner.isRunning()) {
      sockets[owner.getIndex()] = null;
      sockets[owner.getIndex() + nodes.size()] = null;
      owner.start();
    }
    fleet.waitUntilSettled();
  }

  private TestSocket getSocket(int index) {
    if (sockets[index] == null || sockets[index].closeCode != 0) {
      List<SimulatedNode> nodes = fleet.fleet.getNodes();
      var hello =
          new ClientFrame.Hello("client" + allSockets.size(), "", Position.START, 0, 0, List.of());
      sockets[index] = new TestSocket(fleet, nodes.get(index % nodes.size()), FIRST, hello);
      allSockets.add(sockets[index]);
    }
    return sockets[index];
  }

  private int drawIndex(int count) {
    return fleet.world.getRandom().nextInt(count);
  }
}
