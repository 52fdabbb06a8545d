package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.api.Salvage;
import dev.tenure.simulation.fleet.DataDirectory;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A message that salvage finds is applied once, also if later ones have overtaken it. */
class SalvagedMessageTest {
  private final ObjectFleet fleet = ObjectFleet.start(Reapplying::new);
  private boolean failsDeliveries;

  private final class Reapplying extends ScriptedObject {
    Reapplying(ObjectContext context) {
      super(context);
    }

    @Override
    public void onDelivery(ObjectId sender, byte[] payload) {
      if (failsDeliveries) {
        throw new IllegalStateException();
      }
      super.onDelivery(sender, payload);
    }

    @Override
    public void onSalvage(Salvage salvage) {
      salvage.reapply();
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 34", "true, 34"})
  void appliesASendThatWasLostAtItsSender(boolean wasDelivered, int laterEpochCount) {
    fleet.post(FIRST, "send second append a 1");
    DataDirectory disk =
        fleet.loseWrites(
            FIRST,
            () -> {
              failsDeliveries = !wasDelivered;
              fleet.post(FIRST, "send second append a 2;send second append a 3");
            });
    failsDeliveries = false;
    fleet.post(FIRST, "send second append a 4");

    for (int count = 0; count < laterEpochCount; count++) {
      fleet.waitUntil("the sender is released", () -> fleet.findResidentOwner(FIRST).isEmpty());
      fleet.post(FIRST, "send second get");
    }
    fleet.returnDisk(disk);
    fleet.restartOwner(FIRST);
    fleet.post(FIRST, "send second append a 5");
    fleet.runFor(Duration.ofSeconds(20));

    assertThat(fleet.get(SECOND, "get").body()).isEqualTo("a=14235");
    assertThat(fleet.getEventCount("salvaged_message_skipped")).isZero();
  }
}
