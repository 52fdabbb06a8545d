package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Alarm;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.Position;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.object.salvage.PositionRange;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.simulation.fleet.DataDirectory;
import java.time.Duration;
import java.util.List;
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
      } else if (alarm.name().equals("counted")) {
        context.getStorage().append("runs", ObjectFleet.toBytes("x"));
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

  /** Each of the two lost alarms has fired before the loss. */
  @Test
  void appliesEachLostRunOnceIfTheLastIsAppliedFirst() {
    objects.post(FIRST, "put a 1");
    Runnable runAlarm =
        () -> {
          objects.post(FIRST, "alarm counted 0");
          objects.runFor(Duration.ofMillis(300));
        };
    DataDirectory disk =
        objects.loseWrites(FIRST, () -> List.of(runAlarm, runAlarm).forEach(Runnable::run));
    objects.post(FIRST, "put b 2");
    objects.returnDisk(disk);
    objects.runFor(Duration.ofSeconds(20));
    Position lastRun =
        SalvageSegments.listKeptRecords(objects).stream()
            .filter(record -> record.operations().contains(new Operation.DeleteAlarm("counted")))
            .toList()
            .getLast()
            .position();

    for (var selection :
        List.of(List.of(new PositionRange(lastRun, lastRun)), List.<PositionRange>of())) {
      assertThat(objects.executeCommand(FIRST, new ObjectCommand.ApplySalvage(true, selection)))
          .isInstanceOf(ObjectCommand.Done.class);
      objects.runFor(Duration.ofSeconds(2));
    }

    assertThat(SalvageSegments.listKeptRecords(objects)).isEmpty();
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=2 runs=xx");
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

  @Test
  void movesASalvagedPinToTheNewPositionOfItsWrite() {
    objects.post(FIRST, "put a draft");
    DataDirectory disk =
        objects.loseWrites(FIRST, () -> objects.post(FIRST, "put a approved;alarm pin-approved 0"));

    objects.returnDisk(disk);

    Position pinned = Pins.loadPins(readState()).get("pin-approved");
    assertThat(objects.request(FIRST, "GET", "get", null, pinned).body()).isEqualTo("a=approved");
    assertThat(pinned.epoch()).isEqualTo(readState().getPosition().epoch());
  }

  private StateView readState() {
    return objects.findActor(FIRST).getOwned().getState();
  }
}
