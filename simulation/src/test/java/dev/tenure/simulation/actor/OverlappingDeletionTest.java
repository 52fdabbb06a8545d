package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.simulation.fleet.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's deletion that finds a live head, whose tombstone is stored before it arrives. */
class OverlappingDeletionTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsTheDeletionAsDone(boolean isForced) {
    ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
    objects.post(FIRST, "put a 1");
    SimulatedNode owner = objects.findOwner(FIRST);
    owner.getBucketFaults().unwritablePrefix = "heads/";
    objects.post(FIRST, "delete-object");
    objects.runFor(Duration.ofMillis(100));
    assertThat(objects.readHead(FIRST).isLive()).isTrue();
    objects.world.schedule(Duration.ofMillis(200).toNanos(), owner.getBucketFaults()::clear);

    ObjectCommand command =
        isForced ? new ObjectCommand.Delete() : new ObjectCommand.RequestDeletion();
    assertThat(objects.executeCommand(FIRST, command)).isInstanceOf(ObjectCommand.Done.class);
  }
}
