package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Alarm;
import dev.tenure.api.ObjectContext;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.simulation.fleet.DataDirectory;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Salvage respects what an object has done since the loss without writing a key. */
class SalvagedAlarmAndPinTest {
  private final ObjectFleet objects = ObjectFleet.start(AlarmSender::new);

  private static final class AlarmSender extends ScriptedObject {
    AlarmSender(ObjectContext context) {
      super(context);
    }

    @Override
    public void onAlarm(Alarm alarm) {
      if (alarm.name().startsWith("pin")) {
        context.getHistory().pin(alarm.name(), context.getPosition());
      } else {
        context.send(SECOND, ObjectFleet.toBytes("append m x"));
      }
    }
  }

  @Test
  void skipsTheLostRunOfAnAlarmThatHasFiredAgain() {
    objects.post(FIRST, "alarm charge 4");
    DataDirectory disk =
        objects.loseWrites(
            FIRST,
            () -> {
              objects.runFor(Duration.ofSeconds(2));
              objects.post(FIRST, "put a 1");
            });
    objects.get(FIRST, "get");
    objects.runFor(Duration.ofSeconds(1));

    objects.returnDisk(disk);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
    assertThat(objects.get(SECOND, "get").body()).isEqualTo("m=x");
  }

  @Test
  void keepsAnAlarmThatWasSetAfterTheLoss() {
    objects.post(FIRST, "alarm charge 9000");
    DataDirectory disk =
        objects.loseWrites(FIRST, () -> objects.post(FIRST, "put a 1;cancel charge"));
    objects.post(FIRST, "alarm charge 9000");

    objects.returnDisk(disk);

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
    assertThat(readState().getAlarm("charge")).isNotNull();
  }

  @Test
  void keepsAPinThatWasSetAfterTheLoss() {
    DataDirectory disk = objects.loseWrites(FIRST, () -> objects.post(FIRST, "alarm pin-old 0"));
    objects.post(FIRST, "alarm pin-new 0");
    objects.runFor(Duration.ofSeconds(1));

    objects.returnDisk(disk);

    assertThat(Pins.loadPins(readState())).containsKey("pin-new");
    assertThat(objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(false)))
        .isInstanceOf(ObjectCommand.Failed.class);
  }

  private StateView readState() {
    return objects
        .findOwner(FIRST)
        .getCore()
        .getShard(FIRST)
        .getObjectHost()
        .findResident(FIRST)
        .getOwned()
        .getState();
  }
}
