package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.port.BucketFaults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** R12, R18 and R19: owners change while witnesses cannot be written, in formats 5 and 6. */
class WitnessOutageTest extends DamageFixture {
  enum Change {
    NONE,
    MOVE,
    FAILOVER,
    FAILURE_AFTER_MOVE,
    FAILURE_AFTER_FAILOVER,
    INHERITANCE,
    FAILURE_AFTER_INHERITANCE
  }

  static Stream<Arguments> listScenarios() {
    return Stream.of(Change.values())
        .flatMap(
            change ->
                Stream.of(
                    Arguments.of(change, 5, false),
                    Arguments.of(change, 6, false),
                    Arguments.of(change, 6, true)));
  }

  @ParameterizedTest
  @MethodSource("listScenarios")
  void continuesWithEveryWriteAfterTheOutage(Change change, int format, boolean isBucketDown) {
    objects = startFleet(1, Duration.ofHours(1));
    StoredFormats.restartWithFormat(objects, format, format);
    objects.post(FIRST, "put a 1");
    List<SimulatedNode> nodes = objects.fleet.getNodes();
    nodes.forEach(node -> node.getBucketFaults().conflictingPrefix = HeadWitness.PREFIX);
    assertThat(objects.post(FIRST, "put b 2").status()).isEqualTo(200);

    changeOwner(change);
    if (isBucketDown) {
      nodes.forEach(node -> node.getBucketFaults().outage = BucketFaults.Outage.HANG);
    }
    objects.runFor(Duration.ofSeconds(90));
    nodes.forEach(node -> node.getBucketFaults().clear());
    objects.runFor(Duration.ofSeconds(30));
    nodes.stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
    objects.waitUntilSettled();

    assertThat(objects.post(FIRST, "put c 3").status()).isEqualTo(200);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1 b=2 c=3");
    assertThat(classifyHead()).isInstanceOf(HeadStatus.Intact.class);
    assertThat(objects.readLossReports()).isEmpty();
    assertThat(StoredFormats.findHighestStoredFormat(objects)).isLessThanOrEqualTo(format);
  }

  @Test
  void holdsWritesAtTheLimitOfTheLogUntilTheWitnessesAreStored() {
    objects =
        new ObjectFleet(
            1,
            SimulationConfigs.createDefaultConfig(Duration.ofMinutes(10), 200_000, 800_000)
                .cluster(),
            ActivationConfig.createDefault(),
            ActorConfig.createDefault(),
            ObjectDefinition.of("test", ScriptedObject::new));
    List<ObjectId> ids =
        IntStream.range(0, 100).mapToObj(index -> new ObjectId("test", "" + index)).toList();
    ids.forEach(id -> objects.post(id, "put a 1"));
    List<SimulatedNode> nodes = objects.fleet.getNodes();
    nodes.forEach(node -> node.getBucketFaults().unavailablePrefix = HeadWitness.PREFIX);

    var answers = new ArrayList<List<ObjectFleet.Answer>>();
    for (ObjectId id : ids) {
      answers.add(objects.submit(id, "POST", "fill a 50000;put a 2", null, null));
      objects.runFor(Duration.ofMillis(100));
    }
    assertThat(answers).as("the writes during the outage").anyMatch(List::isEmpty);
    nodes.forEach(node -> node.getBucketFaults().clear());
    objects.waitUntil("all writes are answered", () -> answers.stream().noneMatch(List::isEmpty));

    assertThat(answers).allMatch(answer -> answer.getFirst().status() == 200);
    assertThat(ids).map(id -> objects.get(id, "get").body()).containsOnly("a=2");
  }

  /** Returns once the head has a new epoch, in which only an heir can run the object. */
  private void changeOwner(Change change) {
    boolean isInheritance =
        change == Change.INHERITANCE || change == Change.FAILURE_AFTER_INHERITANCE;
    SimulatedNode owner = objects.findOwner(FIRST);
    long epoch = objects.readHead(FIRST).epoch();
    switch (change) {
      case NONE -> {
        return;
      }
      case MOVE, FAILURE_AFTER_MOVE -> owner.shutDown(() -> {});
      case FAILOVER, FAILURE_AFTER_FAILOVER, INHERITANCE, FAILURE_AFTER_INHERITANCE -> {
        owner.kill();
        // After 2,500 ms any heirs have finished, and the drain has not started.
        objects.runFor(Duration.ofMillis(isInheritance ? 500 : 2500));
        objects.submit(FIRST, "GET", "get", null, null);
      }
    }
    objects.waitUntil("the epoch has risen", () -> objects.readHead(FIRST).epoch() > epoch);
    objects.runFor(Duration.ofMillis(200));
    assertThat(objects.findResidentOwner(FIRST).isPresent())
        .as("an owner runs")
        .isEqualTo(isInheritance);
    if (change == Change.FAILURE_AFTER_MOVE
        || change == Change.FAILURE_AFTER_FAILOVER
        || change == Change.FAILURE_AFTER_INHERITANCE) {
      objects.fleet.getReadyNodes().stream()
          .filter(node -> node.getLogStatus().incarnation().equals(objects.readHead(FIRST).owner()))
          .findFirst()
          .orElseThrow()
          .kill();
    }
  }
}
