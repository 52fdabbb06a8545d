package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's deduplication entry expires between its Hello and one of its resends (R16). */
class LateResendTest {
  private static final String COMMAND = "append count x";

  private final ObjectFleet fleet = ObjectFleet.start(ScriptedObject::new);
  private SimulatedNode owner;
  private TestSocket socket;

  @BeforeEach
  void reconnectWithTwoOldWrites() {
    TestSocket first = fleet.connect(FIRST, "client");
    first.send(COMMAND);
    first.send(COMMAND);
    first.disconnect();
    owner = fleet.findOwner(FIRST);
    SimulatedNode gateway = fleet.fleet.getNodes().get((owner.getIndex() + 1) % 3);
    long ageMillis = Duration.ofHours(23).toMillis();
    var hello = new ClientFrame.Hello("client", "", Position.START, 0, ageMillis, List.of());
    socket = new TestSocket(fleet, gateway, FIRST, hello);
    socket.waitFor(ServerFrame.Welcome.class);
  }

  @Test
  void doesNotApplyAResendAgain() {
    expireEntries();

    checkResendIsRefused();
  }

  @Test
  void doesNotApplyTheNextResendAgainAtAnotherOwner() {
    socket.send(COMMAND);
    expireEntries();
    owner.kill();
    socket.write(new ClientFrame.Send(2, 1, ObjectFleet.toBytes(COMMAND)));

    checkResendIsRefused();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesAWriteThatFollowsTheResends(boolean isAtNextOwner) {
    socket.send(COMMAND);
    socket.send(COMMAND);
    expireEntries();
    if (isAtNextOwner) {
      owner.kill();
    }

    assertThat(socket.send(COMMAND)).isInstanceOf(ServerFrame.Confirm.class);
    assertThat(fleet.get(FIRST, "get").body()).startsWith("count=xxx ");
  }

  private void checkResendIsRefused() {
    socket.startSend(COMMAND);
    fleet.runFor(Duration.ofSeconds(10));

    assertThat(fleet.get(FIRST, "get").body()).startsWith("count=xx ");
    assertThat(socket.waitFor(ServerFrame.Close.class).error().code())
        .isEqualTo("deduplication_expired");
  }

  private void expireEntries() {
    for (int hour = 0; hour < 26; hour++) {
      long offsetMillis = Duration.ofHours(hour + 1).toMillis();
      fleet.fleet.getNodes().forEach(node -> node.getLoop().setWallOffsetMillis(offsetMillis));
      fleet.post(FIRST, "put hour " + hour);
    }
  }
}
