package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.api.Salvage;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Outbox ids are given out again after a loss, and a damaged disk returns writes with gaps. */
class SalvagedOutboxRemovalTest {
  private final ObjectFleet objects =
      ObjectFleet.start(
          context ->
              new ScriptedObject(context) {
                @Override
                public void onSalvage(Salvage salvage) {
                  salvage.reapply();
                }
              });

  @Test
  void removalWithoutItsAdditionKeepsANewerEntry() {
    Position last = objects.post(FIRST, "put a 0").position();
    objects.restartOwner(FIRST);
    objects.setUnavailablePrefix(HistoryKeys.getHeadKey(ObjectKey.of(SECOND)));
    objects.post(FIRST, "send second append m 1");
    var removal =
        new WriteRecord(
            new Position(last.epoch(), last.sequence() + 2),
            0,
            Principal.SYSTEM.name(),
            1,
            List.of(new Operation.RemoveOutboxEntry(1)));

    assertThat(
            objects.executeCommand(
                FIRST, new ObjectCommand.DeliverSalvage(List.of(removal.encode()))))
        .isInstanceOf(ObjectCommand.Done.class);
    objects.restartOwner(FIRST);
    // The delivery of the killed owner expires on the target's node.
    objects.runFor(Duration.ofMinutes(1));
    objects.setUnavailablePrefix(null);
    objects.runFor(Duration.ofMinutes(2));

    assertThat(objects.get(SECOND, "get").body()).isEqualTo("m=1");
  }
}
