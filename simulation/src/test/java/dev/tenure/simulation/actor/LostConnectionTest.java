package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.object.model.TypeOptions;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each admitted connection ends with either {@code onClose} or {@code onConnectionLost}. */
class LostConnectionTest {
  private static final ClientFrame.Hello HELLO =
      new ClientFrame.Hello("client", "", Position.START, 0, 0, List.of());

  private final ObjectFleet fleet =
      new ObjectFleet(
          1,
          ActorConfig.createDefault(),
          new ObjectDefinition(
              "test", 1, Tracking::new, null, null, new TypeOptions(List.of(), false, true)));
  private final SimulatedNode owner = fleet.findOwner(FIRST);
  private final List<Long> openedIds = new ArrayList<>();
  private final List<Long> lostIds = new ArrayList<>();
  private Runnable onOpened = () -> {};
  private String closeScript = "append events close,";
  private String lossScript = "append events lost,";

  private final class Tracking extends ScriptedObject {
    Tracking(ObjectContext context) {
      super(context);
    }

    @Override
    public void onOpen(Connection connection) {
      storage.append("events", toBytes("open,"));
      openedIds.add(connection.getId());
      onOpened.run();
    }

    @Override
    public void onClose(Connection connection) {
      runScript(toBytes(closeScript), connection);
    }

    @Override
    public void onConnectionLost(long connectionId) {
      lostIds.add(connectionId);
      runScript(toBytes(lossScript), null);
    }
  }

  /** After a minute the log is drained, so only the wake-up index knows the object. */
  @ParameterizedTest
  @CsvSource({"true, 1, 2", "false, 1, 2", "true, 900, 11", "false, 900, 11"})
  void reportsASocketThatIsLostWithItsOwnerWithoutAClient(
      boolean isPlain, int idleSeconds, int timeoutMinutes) {
    new TestSocket(fleet, owner, FIRST, isPlain ? null : HELLO);
    fleet.runFor(Duration.ofSeconds(idleSeconds));
    assertThat(lostIds).isEmpty();

    fleet.restartOwner(FIRST);
    fleet.runFor(Duration.ofMinutes(timeoutMinutes));

    assertThat(lostIds).hasSize(1).isEqualTo(openedIds);
    assertEvents("open,lost,");
  }

  @Test
  void reportsASocketWhoseAdmissionIsSalvaged() {
    DataDirectory disk = fleet.loseWrites(FIRST, () -> new TestSocket(fleet, owner, FIRST, null));

    fleet.returnDisk(disk);
    fleet.runFor(Duration.ofMinutes(2));

    assertEvents("open,lost,");
  }

  @Test
  void skipsTheLostCloseOfASocketThatWasReportedAsLost() {
    var socket = new TestSocket(fleet, owner, FIRST, null);
    DataDirectory disk = fleet.loseWrites(FIRST, socket::disconnect);
    assertEvents("open,lost,");
    fleet.returnDisk(disk);

    assertThat(fleet.executeCommand(FIRST, new ObjectCommand.ApplySalvage(false)))
        .isInstanceOf(ObjectCommand.Done.class);

    assertEvents("open,lost,");
  }

  @Test
  void reportsEachPlainSocketOfAShutdownAndNoOther() {
    shutDownOwnerOfPlainSockets();

    assertEvents("open,open,open,open,lost,lost,lost,");
    assertThat(lostIds).containsExactlyInAnyOrderElementsOf(openedIds.subList(1, 4));
  }

  @Test
  void keepsAnObjectWhoseOnCloseWouldDeleteIt() {
    closeScript = "delete-object";
    lossScript = "get";

    shutDownOwnerOfPlainSockets();

    assertEvents("open,open,open,open,");
  }

  @Test
  void reportsAPlainSocketBeforeTheNextOneOpens() {
    fleet.connect(FIRST, (ClientFrame.Hello) null);
    fleet.runFor(Duration.ofSeconds(1));
    owner.kill();
    new TestSocket(fleet, fleet.fleet.getReadyNodes().getFirst(), FIRST, null);
    fleet.runFor(Duration.ofSeconds(8));

    assertEvents("open,lost,open,");
  }

  @Test
  void reportsNoConnectionThatResumesOrCloses() {
    TestSocket socket = fleet.connect(FIRST, HELLO);
    socket.send("get");
    fleet.restartOwner(FIRST);
    fleet.runFor(Duration.ofMinutes(1));
    assertThat(socket.send("get")).isInstanceOf(ServerFrame.Confirm.class);
    socket.disconnect();
    fleet.runFor(Duration.ofSeconds(1));
    fleet.restartOwner(FIRST);

    assertEvents("open,close,");
  }

  @Test
  void doesNotResumeAConnectionAfterItsReport() {
    var attachment = new DirectAttachment(fleet, "client", null);
    fleet.restartOwner(FIRST);
    assertEvents("open,lost,");

    assertThat(new DirectAttachment(fleet, "client", attachment.getSavedState()).hasFailed())
        .isTrue();
  }

  @Test
  void doesNotRepeatAnOnOpenWhoseResultIsLost() {
    int gatewayIndex = owner.getIndex() == 0 ? 1 : 0;
    onOpened =
        () -> fleet.fleet.getNetwork().blockLinks(List.of(owner.getIndex()), List.of(gatewayIndex));
    TestSocket socket = fleet.connect(FIRST, HELLO);
    fleet.waitUntil("onOpen has run", () -> !openedIds.isEmpty());
    var answers = fleet.submit(owner, FIRST, "GET", "get", null, null);
    fleet.waitUntil("onOpen is committed", () -> !answers.isEmpty());
    onOpened = () -> {};
    owner.kill();
    fleet.fleet.getNetwork().unblockLinks();

    assertThat(socket.waitFor(ServerFrame.Close.class).error().isRetryable()).isTrue();
    assertEvents("open,lost,");
  }

  @Test
  void doesNotRepeatAHandlerThatThrows() {
    lossScript = "append events lost,;throw";
    new TestSocket(fleet, owner, FIRST, null);
    new TestSocket(fleet, owner, FIRST, null);
    fleet.runFor(Duration.ofSeconds(1));
    fleet.restartOwner(FIRST);

    assertEvents("open,open,");
    assertThat(lostIds).containsExactlyInAnyOrderElementsOf(openedIds);
  }

  /** Also checks that no handler follows within the time that a connection has to resume. */
  private void assertEvents(String expected) {
    fleet.get(FIRST, "get");
    fleet.runFor(Duration.ofSeconds(15));
    assertThat(fleet.get(FIRST, "get").body()).isEqualTo("events=" + expected);
  }

  /** A {@code tenure.v1} socket on another node opens first, and stays open. */
  private void shutDownOwnerOfPlainSockets() {
    TestSocket resuming = fleet.connect(FIRST, HELLO);
    resuming.waitFor(ServerFrame.Welcome.class);
    List<TestSocket> sockets =
        IntStream.range(0, 3)
            .mapToObj(
                index -> new TestSocket(fleet, fleet.fleet.getNodes().get(index), FIRST, null))
            .toList();
    fleet.runFor(Duration.ofSeconds(2));

    owner.shutDown(() -> {});
    fleet.waitUntil("the owner has shut down", () -> !owner.isRunning());
    fleet.runFor(Duration.ofMinutes(2));

    assertThat(sockets).allMatch(socket -> socket.closeCode != 0);
    assertThat(resuming.closeCode).isZero();
  }
}
