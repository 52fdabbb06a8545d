package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.session.endpoint.Invocation;
import dev.tenure.core.session.endpoint.ObjectDirectory;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.simulation.fleet.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Only a crash that an object's own work causes counts toward its quarantine. */
class FalseQuarantineTest {
  private static final int INTERRUPTION_COUNT = 6;

  private final ObjectFleet fleet = ObjectFleet.start(Crashing::new);

  private final class Crashing extends ScriptedObject {
    Crashing(ObjectContext context) {
      super(context);
    }

    @Override
    public Response onRequest(Request request) {
      if (toText(request.body()).equals("crash")) {
        fleet.findResidentOwner(context.getId()).orElseThrow().kill();
        return Response.noContent();
      }
      return super.onRequest(request);
    }
  }

  @Test
  void doesNotCountReleases() {
    Position position = startProbation();
    for (int count = 0; count < INTERRUPTION_COUNT; count++) {
      SimulatedNode owner = startUncommittedAttempt();
      var restore = new ObjectCommand.Restore(new HistoryPoint.AtPosition(position));
      owner
          .getLoop(FIRST)
          .runTask(
              () ->
                  owner.getCore().getShard(FIRST).getObjectHost().execute(FIRST, restore, _ -> {}));
      fleet.waitUntil("the object stops", () -> fleet.findResidentOwner(FIRST).isEmpty());
      fleet.runFor(Duration.ofSeconds(3));
    }

    checkHealthy(FIRST);
  }

  @Test
  void doesNotCountTakeoversThatTheProcessSurvives() {
    startProbation();
    for (int count = 0; count < INTERRUPTION_COUNT; count++) {
      SimulatedNode owner = startUncommittedAttempt();
      Runnable resume = owner.suspend(true);
      fleet.runFor(Duration.ofSeconds(15));
      resume.run();
      fleet.runFor(Duration.ofSeconds(10));
      fleet.waitUntilSettled();
    }

    checkHealthy(FIRST);
  }

  @Test
  void doesNotCountTheCrashesThatAnotherObjectCauses() {
    List<ObjectId> others =
        IntStream.range(0, 20).mapToObj(index -> new ObjectId("test", "other-" + index)).toList();
    for (int count = 0; count < 10 && fleet.getEventCount("object_quarantined") == 0; count++) {
      SimulatedNode node = fleet.fleet.getNodes().getFirst();
      activateOn(node, FIRST);
      others.forEach(other -> activateOn(node, other));
      node.getLoop(FIRST).runTask(() -> invokeOn(node, FIRST, "crash"));
      others.forEach(other -> node.getLoop(other).runTask(() -> invokeOn(node, other, "get")));
      fleet.runFor(Duration.ofSeconds(3));
      if (!node.isRunning()) {
        node.start();
      }
      fleet.waitUntilSettled();
    }

    assertThat(fleet.get(FIRST, "get").body()).startsWith("quarantined");
    others.forEach(this::checkHealthy);
  }

  @Test
  void addsRecordsOnlyDuringTheProbationAfterRepeatedTakeovers() {
    fleet.post(FIRST, "put a 1");

    fleet.restartOwner(FIRST);
    assertThat(countRecordsOfAWrite()).isOne();

    for (Duration probation : List.of(Duration.ofSeconds(3), Duration.ofMinutes(1))) {
      fleet.restartOwner(FIRST);
      assertThat(countRecordsOfAWrite()).isEqualTo(4);
      for (long second = 0; second <= probation.toSeconds(); second++) {
        fleet.runFor(Duration.ofSeconds(1));
        fleet.get(FIRST, "get");
      }
      assertThat(countRecordsOfAWrite()).isOne();
    }
  }

  private long countRecordsOfAWrite() {
    long sequence = fleet.post(FIRST, "put a 2").position().sequence();
    return fleet.post(FIRST, "put a 3").position().sequence() - sequence;
  }

  private Position startProbation() {
    Position position = fleet.post(FIRST, "put a 1").position();
    for (int count = 0; count < 3; count++) {
      fleet.restartOwner(FIRST);
    }
    return position;
  }

  /** Starts a read whose attempt is recorded, and which cannot run for the next 500 ms. */
  private SimulatedNode startUncommittedAttempt() {
    SimulatedNode owner = fleet.findResidentOwner(FIRST).orElse(fleet.fleet.getNodes().getFirst());
    activateOn(owner, FIRST);
    long appendedEnd = owner.getLogStatus().appendedEnd();
    owner.getLoop(FIRST).runTask(() -> invokeOn(owner, FIRST, "get"));
    fleet.waitUntil(
        "the attempt is logged", () -> owner.getLogStatus().appendedEnd() > appendedEnd);
    long delayNanos = Duration.ofMillis(500).toNanos();
    fleet.setUnavailablePrefix("logs/");
    fleet.world.schedule(delayNanos, () -> fleet.setUnavailablePrefix(null));
    fleet
        .fleet
        .getFollowers(owner)
        .forEach(follower -> fleet.world.schedule(delayNanos, follower.suspend(false)));
    return owner;
  }

  /** Makes {@code node} claim the object, and runs no handler. */
  private void activateOn(SimulatedNode node, ObjectId objectId) {
    var host = node.getCore().getShard(objectId).getObjectHost();
    node.getLoop(objectId)
        .runTask(
            () -> host.locate(objectId, new ObjectDirectory.Hints(2, List.of(), true), _ -> {}));
    fleet.waitUntil(objectId + " is resident", () -> host.findResident(objectId) != null);
  }

  private static void invokeOn(SimulatedNode node, ObjectId objectId, String command) {
    var http =
        new Invocation.Http(
            Principal.named("user"),
            "GET",
            "/",
            "",
            List.of(),
            ObjectFleet.toBytes(command),
            null,
            null);
    node.getCore().getShard(objectId).getObjectHost().findResident(objectId).invoke(http, _ -> {});
  }

  private void checkHealthy(ObjectId objectId) {
    assertThat(fleet.get(objectId, "get").body()).doesNotContain("quarantined");
    assertThat(fleet.post(objectId, "put b 2").status()).isEqualTo(200);
  }
}
