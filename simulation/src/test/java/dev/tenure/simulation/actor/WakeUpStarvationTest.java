package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static dev.tenure.testing.ExpectedFailure.KNOWN_BOUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.AccessRule;
import dev.tenure.api.Alarm;
import dev.tenure.api.ObjectContext;
import dev.tenure.api.ObjectId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.actor.Application;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.port.Bucket.Failure;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Wake-ups that cannot finish do not block the alarms of other objects. */
class WakeUpStarvationTest {
  private static final int REFUSED_OBJECT_COUNT = 450;
  private static final Failure ACCESS_DENIED = new Failure(403, "AccessDenied");

  private final List<String> firedAlarms = new ArrayList<>();
  private final ObjectFleet objects = ObjectFleet.start(AlarmRecorder::new);

  private final class AlarmRecorder extends ScriptedObject {
    AlarmRecorder(ObjectContext context) {
      super(context);
    }

    @Override
    public void onAlarm(Alarm alarm) {
      firedAlarms.add(alarm.name());
    }
  }

  @Test
  void firesAnAlarmThatIsDueAfterThoseOfObjectsWithANewerSchemaVersion() {
    long dueMillis = objects.world.getWallMillis() + 300_000;
    objects.post(FIRST, "alarm healthy 300");
    restartFleet(2);
    for (int index = 0; index < REFUSED_OBJECT_COUNT; index++) {
      long delaySeconds = (dueMillis - objects.world.getWallMillis()) / 1000 - 2;
      objects.post(new ObjectId("test", "refused" + index), "alarm refused " + delaySeconds);
    }
    restartFleet(1);

    objects.runFor(Duration.ofMillis(dueMillis + 5000 - objects.world.getWallMillis()));

    assertThat(objects.getEventCount("schema_refused")).isPositive();
    assertThat(firedAlarms).as("the alarms that have fired").containsExactly("healthy");
  }

  @ParameterizedTest
  @ValueSource(strings = {"alarm early 100", "delete-object"})
  void firesAnAlarmWhileTheBucketRefusesDeletions(String command) {
    objects.post(FIRST, "alarm late 600");
    List<ObjectId> ids =
        IntStream.range(0, REFUSED_OBJECT_COUNT)
            .mapToObj(index -> new ObjectId("test", "other" + index))
            .toList();
    ids.forEach(id -> objects.post(id, "fill a 100000"));
    objects.runFor(Duration.ofSeconds(80));
    failDeletions(ACCESS_DENIED);
    ids.forEach(id -> objects.submit(id, "POST", command, "key", null));

    objects.runFor(Duration.ofMinutes(9));

    assertThat(firedAlarms).as("the alarms that have fired").contains("late");
  }

  @ParameterizedTest
  @CsvSource({"0, timeout", "503, SlowDown"})
  void firesManyAlarmsOnTimeWhileDeletionsFail(int status, String reason) {
    int objectCount = 900;
    long dueMillis = objects.world.getWallMillis() + 300_000;
    for (int index = 0; index < objectCount; index++) {
      long delaySeconds = (dueMillis - objects.world.getWallMillis()) / 1000;
      objects.post(new ObjectId("test", "other" + index), "alarm due " + delaySeconds);
    }
    objects.runFor(Duration.ofMillis(dueMillis - 10_000 - objects.world.getWallMillis()));
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().hasS3Latency = true);
    failDeletions(new Failure(status, reason));

    objects.runFor(Duration.ofSeconds(15));

    assertThat(firedAlarms.size()).as("the count of fired alarms").isEqualTo(objectCount);
  }

  @Test
  @ExpectedFailure(message = "the alarms that have fired")
  void firesAnAlarmBehindManyEntriesThatTheBucketDoesNotDelete() {
    objects.post(FIRST, "alarm late 300");
    failDeletions(ACCESS_DENIED);
    String keyPrefix = "%s%015d/%s-".formatted(WakeUpEntry.PREFIX, 0, ObjectKey.of(SECOND));
    for (int index = 0; index < 16_384; index++) {
      objects.fleet.getBucket().put(keyPrefix + index, null, new byte[0]);
    }

    objects.runFor(Duration.ofMinutes(6));

    List<String> timelyAlarms = List.copyOf(firedAlarms);
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().clear());
    objects.runFor(Duration.ofMinutes(2));
    assertThat(firedAlarms).as(KNOWN_BOUND).contains("late");
    assertThat(timelyAlarms).as("the alarms that have fired").contains("late");
  }

  private void failDeletions(Failure failure) {
    for (SimulatedNode node : objects.fleet.getNodes()) {
      node.getBucketFaults().failingMethod = "DELETE";
      node.getBucketFaults().methodFailure = failure;
    }
  }

  private void restartFleet(int schemaVersion) {
    objects.runFor(Duration.ofSeconds(80));
    objects.fleet.getNodes().forEach(SimulatedNode::kill);
    var definition =
        new ObjectDefinition(
            "test", schemaVersion, AlarmRecorder::new, new AccessRule.Public(), null);
    objects.fleet.setApplicationFactory(_ -> Application.of(definition));
    objects.fleet.getNodes().forEach(SimulatedNode::start);
    objects.waitUntilSettled();
  }
}
