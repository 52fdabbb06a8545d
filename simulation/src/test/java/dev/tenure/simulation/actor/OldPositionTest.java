package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.testing.ExpectedFailure.KNOWN_BOUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.testing.ExpectedFailure;
import dev.tenure.wire.ClientFrame;
import dev.tenure.wire.ServerFrame;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a bucket outage, a client presents a position that is older than the epoch table. */
class OldPositionTest {
  /** The repeats of this command move the first write from the head to a chunk. */
  private static final String LARGE_WRITE = "fill a 1000";

  private final ObjectFleet fleet =
      new ObjectFleet(
          1,
          ActivationConfig.create(Duration.ofSeconds(1), null, 1 << 30, 1 << 30),
          ActorConfig.createDefault(),
          ObjectDefinition.of("test", ScriptedObject::new));
  private Position oldPosition;
  private Position lastPosition;

  private void startOutageAfterManyActivations(String command) {
    oldPosition = fleet.post(FIRST, "put a 1").position();
    for (int count = 0; count <= HistoryConfig.createDefault().maxEpochCount(); count++) {
      fleet.waitUntil("the object is released", () -> fleet.readHead(FIRST).owner() == null);
      lastPosition = fleet.post(FIRST, command).position();
    }
    // An open socket keeps the object resident.
    fleet.connect(FIRST, "other").waitFor(ServerFrame.Welcome.class);
    fleet.setUnavailablePrefix("");
  }

  @Test
  void admitsAClientWithAnOldMirror() {
    startOutageAfterManyActivations(LARGE_WRITE);
    checkIsAdmitted(lastPosition, List.of(new ClientFrame.Mirror("a", oldPosition)));
  }

  @Test
  @ExpectedFailure(message = "the client's Welcomes")
  void admitsAClientWithAnOldLastPosition() {
    startOutageAfterManyActivations(LARGE_WRITE);
    checkIsAdmitted(oldPosition, List.of());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void refusesARequestWithAnOldLastPositionBeforeItsDeadline(int outageSeconds) {
    startOutageAfterManyActivations(LARGE_WRITE);
    fleet.runFor(Duration.ofSeconds(outageSeconds));
    List<ObjectFleet.Answer> answers = fleet.submit(FIRST, "POST", "put b 1", null, oldPosition);
    fleet.runFor(Duration.ofSeconds(outageSeconds == 0 ? 8 : 1));

    assertThat(answers).extracting(ObjectFleet.Answer::status).containsExactly(503);

    fleet.setUnavailablePrefix(null);
    fleet.runFor(Duration.ofSeconds(20));
    assertThat(fleet.request(FIRST, "GET", "get", null, oldPosition).position())
        .isEqualTo(lastPosition);
  }

  @ParameterizedTest
  @ValueSource(strings = {"put a 2", LARGE_WRITE + ";purge-before-now"})
  void answersARequestWhoseOldLastPositionIsInTheHeadOrPurged(String command) {
    startOutageAfterManyActivations(command);
    fleet.runFor(Duration.ofSeconds(10));

    assertThat(fleet.request(FIRST, "POST", "put b 1", null, oldPosition).status()).isEqualTo(200);
  }

  private void checkIsAdmitted(Position position, List<ClientFrame.Mirror> mirrors) {
    var hello = new ClientFrame.Hello("client", "", position, 0, 0, mirrors);
    var socket = new TestSocket(fleet, fleet.findOwner(FIRST), FIRST, hello);
    fleet.runFor(Duration.ofSeconds(5));

    int welcomeCount = socket.getFrames(ServerFrame.Welcome.class).size();
    fleet.setUnavailablePrefix(null);
    fleet.runFor(Duration.ofSeconds(2));
    assertThat(socket.getFrames(ServerFrame.Welcome.class)).as(KNOWN_BOUND).hasSize(1);
    assertThat(welcomeCount).as("the client's Welcomes").isOne();
  }
}
