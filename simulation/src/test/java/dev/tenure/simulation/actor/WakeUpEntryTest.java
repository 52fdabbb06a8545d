package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.core.storage.history.WakeUpPause;
import dev.tenure.core.storage.maintenance.LogRepair;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.objects.BucketAccess;
import dev.tenure.simulation.port.BucketStore;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An object that keeps setting short alarms needs neither entries nor checkpoints for them. */
class WakeUpEntryTest {
  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);

  /** The takeover writes an entry, as a move in a deployment does. */
  WakeUpEntryTest() {
    objects.post(FIRST, "alarm distant 3000;alarm debounce 2");
    objects.restartOwner(FIRST);
    for (int index = 0; index < 60; index++) {
      setShortAlarm();
    }
  }

  @Test
  void writesNothingForEachAlarm() {
    long revision = objects.readHead(FIRST).revision();

    for (int index = 0; index < 120; index++) {
      setShortAlarm();
      assertThat(objects.fleet.getBucket().listKeys(WakeUpEntry.PREFIX)).isEmpty();
    }

    assertThat(objects.readHead(FIRST).revision()).isEqualTo(revision);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firesADistantAlarmWhoseEntryWasLeftToTheLog(boolean isOwnerKilled) {
    assertThat(objects.fleet.getBucket().listKeys(WakeUpEntry.PREFIX)).isEmpty();
    if (isOwnerKilled) {
      objects.findOwner(FIRST).kill();
    }
    objects.runFor(Duration.ofSeconds(2000));
    assertThat(objects.findResidentOwner(FIRST)).isEmpty();
    long sequence = objects.readHead(FIRST).getLastPosition().sequence();

    objects.runFor(Duration.ofSeconds(1100));

    assertThat(objects.readHead(FIRST).getLastPosition().sequence()).isEqualTo(sequence + 1);
  }

  @Test
  void postponesAnAlarmUntilAnAbandonedPauseHasExpired() {
    objects.runFor(Duration.ofSeconds(2850));
    long sequence = objects.readHead(FIRST).getLastPosition().sequence();
    var access = new BucketAccess(objects.fleet.getBucket());
    access.<Boolean>await(
        callback ->
            new WakeUpPause(ObjectKey.of(FIRST))
                .storeKey(access.store.getBucket(), new UUID(1, 1), () -> callback.accept(true)));

    objects.runFor(Duration.ofMinutes(4));
    assertThat(objects.findResidentOwner(FIRST)).isEmpty();
    assertThat(objects.readHead(FIRST).getLastPosition().sequence()).isEqualTo(sequence);
    objects.runFor(Duration.ofMinutes(4));

    assertThat(objects.readHead(FIRST).getLastPosition().sequence()).isEqualTo(sequence + 1);
    assertThat(objects.fleet.getBucket().listKeys(WakeUpEntry.PREFIX)).isEmpty();
  }

  @Test
  void firesAlarmsAfterARepairHasGivenUpAllRecordsOfTheObject() {
    BucketStore bucket = objects.fleet.getBucket();
    IncarnationId log = objects.findOwner(FIRST).getLogStatus().incarnation();
    long epoch = objects.readHead(FIRST).epoch();
    objects.fleet.getNodes().forEach(SimulatedNode::kill);
    bucket.listKeys(Segment.getPrefix(log)).forEach(bucket::corruptBody);
    objects
        .fleet
        .getNodes()
        .forEach(node -> node.setDirectory(objects.fleet.createDataDirectory()));
    objects.fleet.getNodes().forEach(SimulatedNode::start);
    objects.runFor(Duration.ofMinutes(12));
    assertThat(bucket.listKeys(WakeUpEntry.PREFIX)).isEmpty();

    assertThat(new BucketAccess(bucket).repairLog(log)).isInstanceOf(LogRepair.Damage.class);
    objects.runFor(Duration.ofMinutes(2));

    assertThat(objects.readHead(FIRST).epoch()).isGreaterThan(epoch);
    assertThat(bucket.listKeys(WakeUpEntry.PREFIX)).as("the distant alarm's entry").hasSize(1);
  }

  private void setShortAlarm() {
    objects.post(FIRST, "alarm debounce 2");
    objects.runFor(Duration.ofMillis(500));
  }
}
