package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.cluster.DrainControl;
import dev.tenure.core.cluster.LogConsumer;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.simulation.fleet.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A node has read a head for its drain of a log, and another node finishes that drain. */
class SlowDrainTest {
  @Test
  void reportsNoLossForItsStaleHead() {
    var objects = ObjectFleet.start(ScriptedObject::new);
    var logged =
        new LogConsumer.LoggedObject(
            ObjectKey.of(FIRST), List.of(objects.post(FIRST, "put a 1").position()));
    SimulatedNode owner = objects.findOwner(FIRST);
    IncarnationId log = owner.getLogStatus().incarnation();
    SimulatedNode slow = objects.fleet.addNode("zone-0");
    objects.waitUntil("the node is ready", slow::isReady);
    var isDone = new AtomicBoolean();
    slow.getLoop(FIRST)
        .runTask(
            () ->
                slow.getCore()
                    .getShard(FIRST)
                    .getObjectHost()
                    .drainObjects(
                        log, List.of(logged), new DrainControl(), () -> isDone.set(true)));
    objects.runFor(objects.fleet.getConfig().activation().drainDelay().plusNanos(50_000));
    Runnable resume = slow.suspend(false);

    owner.kill();
    objects.waitUntil("the log is drained", () -> objects.getEventCount("object_drained") > 0);
    objects.runFor(Duration.ofSeconds(10));
    resume.run();
    objects.waitUntil("the slow drain has ended", isDone::get);

    assertThat(objects.readLossReports()).isEmpty();
  }
}
