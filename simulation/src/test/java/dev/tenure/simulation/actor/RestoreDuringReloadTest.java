package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.simulation.fleet.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** A restore of a hibernating object whose reload waits for memory until its timeout. */
class RestoreDuringReloadTest {
  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);

  @Test
  void appliesTheRestoreThatItConfirms() {
    objects.post(FIRST, "fill ballast 1000000");
    var point = new HistoryPoint.AtPosition(objects.post(FIRST, "put title good").position());
    objects.post(FIRST, "put title mistake");
    objects.connect(FIRST, "client");
    objects.runFor(Duration.ofSeconds(5));
    SimulatedNode owner = objects.findOwner(FIRST);
    MemoryBudget budget = owner.getCore().getContext().memory().getBudget();
    budget.requestEviction(budget.getMaxStateBytes());
    objects.runFor(Duration.ofSeconds(5));
    assertThat(objects.getEventCount("object_hibernated")).isEqualTo(1);

    // The restore gets its memory, and waits for the bucket until the reload has started.
    owner.getBucketFaults().unavailablePrefix = HistoryKeys.BLOB_PREFIX;
    var command = new ObjectCommand.Restore(point);
    var results = new ArrayList<ObjectCommand.Result>();
    var host = owner.getCore().getShard(FIRST).getObjectHost();
    owner.getLoop(FIRST).runTask(() -> host.execute(FIRST, command, results::add));
    objects.runFor(Duration.ofSeconds(1));
    var reservation = new Reservation(budget, MemoryPurpose.LOAD);
    reservation.resizeTo(
        (budget.getCapacityBytes(MemoryPurpose.LOAD) + budget.getLimitBytes()) / 2);
    // The state is small, so it would otherwise load from the overdraft.
    while (budget.getLoadOverdraft().tryGrant(0, budget.getSmallBytes())) {}
    var answers = objects.submit(FIRST, "GET", "get", null, null);
    objects.runFor(Duration.ofSeconds(1));
    assertThat(answers).as("the reload waits for memory").isEmpty();
    assertThat(results).as("the restore waits for the bucket").isEmpty();
    owner.getBucketFaults().clear();
    objects.waitUntil("the command has ended", () -> !results.isEmpty());
    reservation.release();

    assertThat(results).singleElement().isInstanceOf(ObjectCommand.Done.class);
    assertThat(objects.get(FIRST, "get").body().endsWith("title=good"))
        .as("the title is restored")
        .isTrue();
  }
}
