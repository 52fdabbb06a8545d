package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.simulation.fleet.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner's reads of the history outlast a command's timeout, while the object runs. */
class CommandDeadlineTest {
  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
  private final HistoryPoint point;
  private final Position lastPosition;
  private final SimulatedNode owner;

  CommandDeadlineTest() {
    objects.post(FIRST, "put a 1");
    objects.runFor(Duration.ofSeconds(20));
    objects.post(FIRST, "fill large 100000");
    lastPosition = objects.post(FIRST, "put large 0").position();
    objects.waitUntil("the object is released", () -> objects.readHead(FIRST).owner() == null);
    point =
        new HistoryPoint.AtTime(objects.readHead(FIRST).manifest().getLast().timeMillis() - 10_000);
    readObjectFor(1);
    owner = objects.findOwner(FIRST);
    owner.getBucketFaults().unavailablePrefix = HistoryKeys.BLOB_PREFIX;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void timedOutCommandWritesNothing(boolean isPurge) {
    List<ObjectCommand.Result> results =
        startCommand(isPurge ? new ObjectCommand.Purge(point) : new ObjectCommand.Restore(point));
    readObjectFor(65);
    assertThat(results.toString()).contains("outcome_unknown");

    owner.getBucketFaults().clear();
    readObjectFor(20);

    assertThat(objects.get(FIRST, "get").position()).isEqualTo(lastPosition);
  }

  @Test
  void repeatedRestoreContinuesTheReadOfTheFirst() {
    startCommand(new ObjectCommand.Restore(point));
    readObjectFor(65);
    List<ObjectCommand.Result> results = startCommand(new ObjectCommand.Restore(point));
    readObjectFor(1);

    owner.getBucketFaults().clear();
    objects.waitUntil("the command has ended", () -> !results.isEmpty());

    assertThat(results).singleElement().isInstanceOf(ObjectCommand.Done.class);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  private List<ObjectCommand.Result> startCommand(ObjectCommand command) {
    var results = new ArrayList<ObjectCommand.Result>();
    owner
        .getLoop(FIRST)
        .runTask(
            () ->
                owner
                    .getCore()
                    .getShard(FIRST)
                    .getObjectHost()
                    .execute(FIRST, command, results::add));
    return results;
  }

  private void readObjectFor(int seconds) {
    for (int index = 0; index < seconds; index++) {
      objects.get(FIRST, "get");
      objects.runFor(Duration.ofSeconds(1));
    }
  }
}
