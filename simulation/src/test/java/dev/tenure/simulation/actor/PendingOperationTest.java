package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.simulation.actor.ObjectFleet.toBytes;
import static dev.tenure.simulation.actor.ObjectFleet.toText;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Alarm;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.api.Request;
import dev.tenure.api.Response;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.object.actor.Actor;
import dev.tenure.core.object.claim.ResidentObject;
import dev.tenure.simulation.fleet.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What other handlers and repeats do while an operation of an object is in progress. */
class PendingOperationTest {
  private final ObjectFleet objects = ObjectFleet.start(Deferring::new);
  private final List<Long> deactivationKeyCounts = new ArrayList<>();
  private Runnable onCopied = () -> {};

  private final class Deferring extends ScriptedObject {
    Deferring(ObjectContext context) {
      super(context);
    }

    @Override
    public Response onRequest(Request request) {
      String[] words = toText(request.body()).split(" ", 2);
      return switch (words[0]) {
        case "append-beside-read" -> {
          context
              .getHistory()
              .readStateAtSequence(1)
              .whenDone(_ -> storage.append("a", toBytes("x")), _ -> {});
          yield context
              .getHistory()
              .readStateAtSequence(Long.parseLong(words[1]))
              .respondWith(_ -> Response.text(200, ""));
        }
        case "copy" ->
            context
                .copyFrom(FIRST)
                .respondWith(
                    _ -> {
                      Runnable task = onCopied;
                      onCopied = () -> {};
                      task.run();
                      return Response.text(200, "");
                    });
        default -> super.onRequest(request);
      };
    }

    @Override
    public void onAlarm(Alarm alarm) {
      runScript(toBytes(alarm.name()), null);
    }

    @Override
    public void onDeactivate() {
      if (context.getId().equals(SECOND)) {
        deactivationKeyCounts.add(storage.getKeyCount());
      }
    }
  }

  @Test
  void concurrentRepeatsRunAWritingContinuationOnce() {
    objects.post(FIRST, "put a 1");

    var answers =
        Stream.generate(() -> objects.submit(FIRST, "POST", "append-beside-read 1", "key", null))
            .limit(6)
            .toList();
    objects.waitUntil("all are answered", () -> answers.stream().noneMatch(List::isEmpty));

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1x");
  }

  @Test
  void repeatOfAFailedReadDoesNotRunAnotherContinuationAgain() {
    objects.post(FIRST, "put a 1");

    objects.submit(FIRST, "POST", "append-beside-read 99", "key", null);
    objects.submit(FIRST, "POST", "append-beside-read 99", "key", null);
    objects.runFor(Duration.ofSeconds(5));

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1x");
  }

  @Test
  void refusalOfAnAlarmKeepsTheInstance() {
    objects.post(FIRST, "count-in-field;alarm refuse 1");

    objects.runFor(Duration.ofSeconds(2));

    assertThat(objects.post(FIRST, "count-in-field").body()).isEqualTo("2");
  }

  @Test
  void deactivationSeesNoPartOfACopy() {
    Position empty = objects.post(SECOND, "put a 1;clear").position();
    SimulatedNode owner = objects.findOwner(SECOND);
    startLargeCopy(owner, empty);

    owner
        .getLoop(SECOND)
        .runTask(() -> findActor(owner).stop(ResidentObject.StopReason.RELEASED, () -> {}));
    objects.waitUntil("the object is deactivated", () -> !deactivationKeyCounts.isEmpty());

    assertThat(deactivationKeyCounts).containsExactly(0L);
  }

  @Test
  void revocationDuringATurnOfACopyReleasesItsMemory() {
    Position empty = objects.post(SECOND, "put a 1;clear").position();
    SimulatedNode owner = objects.findOwner(SECOND);
    owner.getLoop().setSlowTurnRate(1);
    var incarnation = owner.getLogStatus().incarnation();
    onCopied =
        () -> {
          List<Integer> others =
              objects.fleet.getFollowers(owner).stream().map(SimulatedNode::getIndex).toList();
          objects.fleet.getNetwork().blockLinks(List.of(owner.getIndex()), others);
          objects.runFor(Duration.ofSeconds(8));
          objects.fleet.getNetwork().unblockLinks();
        };
    startLargeCopy(owner, empty);

    objects.runFor(Duration.ofMinutes(2));

    assertThat(owner.getLogStatus().incarnation()).isNotEqualTo(incarnation);
    assertThat(owner.getCore().getContext().memory().getBudget().getUsedBytes(MemoryPurpose.LOAD))
        .isLessThan(1 << 20);
  }

  /** Returns when the first piece of a copy into the second object is written. */
  private void startLargeCopy(SimulatedNode owner, Position empty) {
    for (int index = 0; index < 24; index++) {
      objects.post(FIRST, "fill large-" + index + " 1100000");
    }
    objects.submit(owner, SECOND, "POST", "copy", null, null);
    objects.waitUntil(
        "a piece is written",
        () -> findActor(owner).getOwned().getLastPosition().sequence() > empty.sequence());
  }

  private static Actor findActor(SimulatedNode owner) {
    return owner.getCore().getShard(SECOND).getObjectHost().findResident(SECOND);
  }
}
