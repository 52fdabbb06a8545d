package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.testing.ExpectedFailure;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * An owner that stops in order should run {@code onClose} for plain sockets, which cannot resume.
 */
class PlainSocketStopTest {
  private final ObjectFleet objects = ObjectFleet.start(Closing::new);
  private String closeScript = "append closes x";

  private final class Closing extends ScriptedObject {
    Closing(ObjectContext context) {
      super(context);
    }

    @Override
    public void onClose(Connection connection) {
      runScript(toBytes(closeScript), connection);
    }
  }

  @Test
  @ExpectedFailure(message = "the writes of onClose")
  void runsOnCloseOnceForEachPlainSocketAndNoOther() {
    shutDownOwnerOfPlainSockets(3);

    assertThat(objects.get(FIRST, "get").body())
        .as("the writes of onClose")
        .isEqualTo("closes=xxx");
  }

  @Test
  void keepsAnObjectWhoseOnCloseWouldDeleteIt() {
    closeScript = "delete-object";
    objects.post(FIRST, "put a 1");

    shutDownOwnerOfPlainSockets(3);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  /** A {@code tenure.v1} socket on another node stays open meanwhile. */
  private void shutDownOwnerOfPlainSockets(int socketCount) {
    objects.get(FIRST, "get");
    SimulatedNode owner = objects.findOwner(FIRST);
    List<SimulatedNode> nodes = objects.fleet.getNodes();
    var hello =
        new ClientFrame.Hello("client", "", Position.START, 0, 0, List.of(), "", false, false, 0);
    var resuming =
        new TestSocket(objects, nodes.get((owner.getIndex() + 1) % nodes.size()), FIRST, hello);
    resuming.waitFor(ServerFrame.Welcome.class);
    List<TestSocket> sockets =
        IntStream.range(0, socketCount)
            .mapToObj(
                index -> new TestSocket(objects, nodes.get(index % nodes.size()), FIRST, null))
            .toList();
    objects.runFor(Duration.ofSeconds(2));

    owner.shutDown(() -> {});
    objects.waitUntil("the owner has shut down", () -> !owner.isRunning());
    objects.runFor(Duration.ofMinutes(2));

    assertThat(sockets).allMatch(socket -> socket.closeCode != 0);
    assertThat(resuming.getFrames(ServerFrame.Diverged.class)).isEmpty();
  }
}
