package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Connection;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.RefusedException;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ChangeOperation;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How a subscription starts, resumes (R15) and treats a slow reader. */
class SubscriptionTest {
  private final ObjectFleet fleet =
      ObjectFleet.start(
          context ->
              new ScriptedObject(context) {
                @Override
                public void onOpen(Connection connection) {
                  if (storage.containsKey("refused")) {
                    throw new RefusedException("forbidden", "the client is revoked");
                  } else if (storage.containsKey("suspended")) {
                    throw new RefusedException(429, "suspended", "the client is suspended");
                  } else if (!storage.containsKey("unsubscribed")) {
                    connection.subscribe("s/");
                  }
                }
              });

  @Test
  void restrictsChangesToThePrefix() {
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.send("put other 1");
    socket.send("put other 2;put s/a 1");
    socket.send("clear");

    List<ServerFrame.Change> changes = socket.getFrames(ServerFrame.Change.class);
    assertThat(changes).hasSize(2);
    assertThat(changes.getFirst().operations()).hasSize(1);
    assertThat(changes.getLast().operations())
        .containsExactly(new ChangeOperation.DeleteRange("s/", "s0"));
  }

  @Test
  void resumesByChangesIfTheyAreShorterThanTheState() {
    fleet.post(FIRST, "fill s/large 500000");
    Position mirrored = fleet.post(FIRST, "put s/a 1").position();
    Position missed = fleet.post(FIRST, "append s/a 2").position();

    for (TestSocket socket : List.of(resume(mirrored), resume(mirrored))) {
      assertThat(socket.getFrames(ServerFrame.State.class)).isEmpty();
      assertThat(socket.getFrames(ServerFrame.Change.class))
          .extracting(ServerFrame.Change::position)
          .containsExactly(missed);
    }
    assertThat(fleet.getEventCount("subscription_read_changes")).isEqualTo(1);
  }

  @Test
  void resumesByStateIfItIsShorterThanTheChanges() {
    Position mirrored = fleet.post(FIRST, "put s/a 1").position();
    for (int count = 0; count < 20; count++) {
      fleet.post(FIRST, "fill s/a 1000");
    }

    TestSocket socket = resume(mirrored);

    assertThat(socket.getFrames(ServerFrame.Change.class)).isEmpty();
    assertThat(socket.getFrames(ServerFrame.State.class)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "put s/a secret|remove s/a",
        "put s/a secret;remove s/a",
        "put s/a secret|put s/a public",
        "append s/a secret|put s/a public",
        "put s/a secret|fill other 2000000|put other 1|put s/a public",
        "put s/a secret|clear;fill s/large 4000000",
        "remove s/name"
      })
  void sendsANewSubscriberNothingThatWasRemovedBeforeItsAdmission(String commands) {
    Position presented = fleet.post(FIRST, "fill s/large 4000000;put s/name 1").position();
    List.of(commands.split("\\|")).forEach(command -> fleet.post(FIRST, command));

    TestSocket socket = resume(presented);

    assertThat(socket.getFrames(ServerFrame.Change.class)).isEmpty();
    assertThat(socket.getFrames(ServerFrame.State.class)).isNotEmpty();
  }

  @Test
  void resumesByChangesThatRemoveNoneOfTheirOwnValues() {
    Position mirrored = fleet.post(FIRST, "fill s/large 4000000;put s/a 1").position();
    fleet.post(FIRST, "put s/a 2;put other 1");
    fleet.post(FIRST, "fill other 2000000");
    fleet.post(FIRST, "append s/a 3;remove other");

    TestSocket socket = resume(mirrored);

    assertThat(socket.getFrames(ServerFrame.State.class)).isEmpty();
    assertThat(socket.getFrames(ServerFrame.Change.class)).hasSize(2);
  }

  @Test
  void sendsEveryMissedChangeToAConnectionThatResumes() {
    fleet.post(FIRST, "fill s/large 10000");
    SimulatedNode owner = fleet.findOwner(FIRST);
    SimulatedNode gateway = fleet.fleet.getNodes().get((owner.getIndex() + 1) % 3);
    var hello = new ClientFrame.Hello("client", "", Position.START, 0, 0, List.of());
    var socket = new TestSocket(fleet, gateway, FIRST, hello);
    socket.waitFor(ServerFrame.Synced.class);
    fleet.runFor(Duration.ofSeconds(4));

    owner.kill();
    fleet.post(FIRST, "put s/a 1");
    Position removal = fleet.post(FIRST, "remove s/a").position();
    assertThat(socket.getFrames(ServerFrame.Welcome.class)).hasSize(1);

    socket.waitFor(ServerFrame.Change.class, change -> change.position().equals(removal));
    assertThat(socket.getFrames(ServerFrame.Change.class)).hasSize(2);
    assertThat(socket.getFrames(ServerFrame.State.class)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "client, put b 1, 1, 2",
    "client, put b 1, 400, 0",
    "client, close, 1, 0",
    "other, put b 1, 1, 0"
  })
  void continuesOnlyTheSubscriptionThatTheSameClientHasJustLost(
      String clientId, String lastCommand, int offlineSeconds, int expectedChangeCount) {
    fleet.post(FIRST, "fill s/large 10000");
    fleet.connect(FIRST, "bystander");
    TestSocket first = fleet.connect(FIRST, clientId);
    Position mirrored = ((ServerFrame.Confirm) first.send(lastCommand)).position();
    first.disconnect();
    fleet.runFor(Duration.ofSeconds(offlineSeconds));
    fleet.post(FIRST, "put s/a 1");
    fleet.post(FIRST, "remove s/a");

    assertThat(resume(mirrored).getFrames(ServerFrame.Change.class)).hasSize(expectedChangeCount);
  }

  @ParameterizedTest
  @CsvSource({
    "refused, false",
    "refused, true",
    "suspended, false",
    "suspended, true",
    "unsubscribed, false",
    "unsubscribed, true"
  })
  void continuesNoSubscriptionAfterAnOpenWithoutIt(String revocationKey, boolean isHalfOpen) {
    Position mirrored = fleet.post(FIRST, "fill s/large 10000").position();
    fleet.connect(FIRST, "bystander");
    TestSocket first = fleet.connect(FIRST, "client");
    first.waitFor(ServerFrame.Synced.class);
    if (!isHalfOpen) {
      first.disconnect();
    }
    fleet.post(FIRST, "put " + revocationKey + " 1");
    TestSocket revoked = fleet.connect(FIRST, "client");
    fleet.runFor(Duration.ofSeconds(1));
    revoked.disconnect();
    fleet.post(FIRST, "put s/a secret");
    fleet.post(FIRST, "remove s/a;remove " + revocationKey);

    assertThat(resume(mirrored).getFrames(ServerFrame.Change.class)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"10, 0", "100, 2"})
  void continuesASubscriptionOnlyUntilItsTokenExpires(int tokenSeconds, int expectedChangeCount) {
    Position mirrored = fleet.post(FIRST, "fill s/large 10000").position();
    fleet.connect(FIRST, "bystander");
    Instant expiry = Instant.ofEpochMilli(fleet.world.getWallMillis()).plusSeconds(tokenSeconds);
    var hello = new ClientFrame.Hello("client", "", Position.START, 0, 0, List.of());
    Principal principal = Principal.named("user").withExpiry(expiry);
    var first = new TestSocket(fleet, fleet.findOwner(FIRST), FIRST, principal, hello);
    first.waitFor(ServerFrame.Synced.class);
    first.disconnect();
    fleet.runFor(Duration.ofSeconds(20));
    fleet.post(FIRST, "put s/a secret");
    fleet.post(FIRST, "remove s/a");

    assertThat(resume(mirrored).getFrames(ServerFrame.Change.class)).hasSize(expectedChangeCount);
  }

  @Test
  void movesAConnectionWithOnlyTheChangesSinceItsAdmission() {
    Position earlier = fleet.post(FIRST, "fill s/large 10000").position();
    fleet.post(FIRST, "put s/a secret;remove s/a");
    TestSocket first = fleet.connect(FIRST, "client");
    Position admission = first.waitFor(ServerFrame.Synced.class).position();
    fleet.post(FIRST, "put s/a 1;remove s/a");

    assertThat(moveConnection(first, admission).getFrames(ServerFrame.Change.class)).hasSize(1);
    assertThat(moveConnection(first, earlier).getFrames(ServerFrame.Change.class)).isEmpty();
  }

  @Test
  void streamsALargeStateAtTheReadersPaceAndThenTheChangesSince() {
    for (int index = 0; index < 30; index++) {
      fleet.post(FIRST, "fill s/" + index + " 500000");
    }
    TestSocket socket = fleet.connect(FIRST, "client");
    socket.setClientReading(false);
    socket.waitFor(ServerFrame.State.class);
    Position later = fleet.post(FIRST, "put s/9 changed").position();
    fleet.runFor(Duration.ofSeconds(1));
    assertThat(socket.getFrames(ServerFrame.State.class)).hasSizeLessThan(15);

    socket.setClientReading(true);

    assertThat(socket.waitFor(ServerFrame.Change.class).position()).isEqualTo(later);
    assertThat(
            socket.getFrames(ServerFrame.State.class).stream()
                .flatMap(state -> state.entries().stream()))
        .hasSize(30)
        .allMatch(entry -> entry.value().length == 500_000);
    assertThat(socket.frames.get(socket.frames.size() - 2)).isInstanceOf(ServerFrame.Synced.class);
  }

  @Test
  void dropsASlowReaderAndNoOneElse() {
    TestSocket slow = fleet.connect(FIRST, "slow");
    TestSocket writer = fleet.connect(FIRST, "writer");
    slow.waitFor(ServerFrame.Synced.class);
    slow.setClientReading(false);

    for (int count = 0; count < 24; count++) {
      assertThat(writer.send("fill s/a 1000000")).isInstanceOf(ServerFrame.Confirm.class);
    }

    assertThat(slow.waitFor(ServerFrame.Close.class).error().code()).isEqualTo("slow_reader");
    assertThat(writer.getFrames(ServerFrame.Change.class)).hasSize(24);
  }

  private TestSocket moveConnection(TestSocket first, Position position) {
    var mirrors = List.of(new ClientFrame.Mirror("s/", position));
    TestSocket standby =
        fleet.connect(
            FIRST,
            new ClientFrame.Hello(
                "client", "", position, 0, 0, mirrors, "", true, false, 0, false, 0, false));
    standby.waitFor(ServerFrame.Ready.class);
    standby.write(new ClientFrame.Activate(first.connectionId));
    standby.waitFor(ServerFrame.Synced.class);
    return standby;
  }

  private TestSocket resume(Position position) {
    var mirrors = List.of(new ClientFrame.Mirror("s/", position));
    TestSocket socket =
        fleet.connect(FIRST, new ClientFrame.Hello("client", "", position, 0, 0, mirrors));
    socket.waitFor(ServerFrame.Synced.class);
    return socket;
  }
}
