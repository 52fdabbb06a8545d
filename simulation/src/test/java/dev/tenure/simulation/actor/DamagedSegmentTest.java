package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.Position;
import dev.tenure.core.cluster.recovery.RecoveryStatus;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.objects.BucketAccess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A closed log whose disks are gone, and one of whose segments is damaged. */
class DamagedSegmentTest {
  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
  private Map<String, byte[]> intactBodies = Map.of();
  private Position lost = Position.START;

  @BeforeEach
  void damageLog() {
    lost = objects.request(FIRST, "POST", "put a 1", "key", null).position();
    objects.runFor(Duration.ofSeconds(5));
    var bucket = objects.fleet.getBucket();
    String logPrefix = Segment.getPrefix(objects.findOwner(FIRST).getLogStatus().incarnation());
    intactBodies = bucket.copyKeys(logPrefix);
    objects.loseWrites(FIRST, () -> bucket.listKeys("logs/").forEach(bucket::corruptBody));
  }

  @Test
  void forcedDeletionNeedsNoTail() {
    deleteByForce();

    assertThat(objects.post(FIRST, "put b 2;get").body()).isEqualTo("b=2");
  }

  @Test
  void forcedDeletionEndsAnActivationThatWaitsForTheTail() {
    List<SimulatedNode> nodes = objects.fleet.getReadyNodes();
    nodes.forEach(node -> objects.submit(node, FIRST, "GET", "get", null, null));
    objects.runFor(Duration.ofMinutes(1));

    deleteByForce();

    assertThat(objects.post(FIRST, "put b 2;get").body()).isEqualTo("b=2");
  }

  /** The request's effect is lost with its key, so the repeat is its only application. */
  @Test
  void repairDeclaresTheLossAndTheObjectContinues() {
    List<SimulatedNode> nodes = objects.fleet.getReadyNodes();
    nodes.forEach(node -> objects.submit(node, FIRST, "GET", "get", null, null));
    objects.runFor(Duration.ofMinutes(1));

    repairLogs();

    assertThat(objects.request(FIRST, "GET", "get", null, lost).body())
        .isEqualTo("history_diverged");
    assertThat(objects.readHead(FIRST).claim().losses()).hasSize(1);
    assertThat(objects.get(FIRST, "get").body()).isEmpty();
    objects.request(FIRST, "POST", "put a 1", "key", null);
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  @Test
  void repairDrainsTheLogAfterItsObjectsAreDeleted() {
    deleteByForce();
    repairLogs();

    objects.runFor(Duration.ofMinutes(15));

    assertThat(objects.fleet.getBucket().listKeys(Segment.PREFIX))
        .as("the segments after the deletion")
        .doesNotContainAnyElementsOf(intactBodies.keySet());
    assertThat(listRecoveries()).isEmpty();
  }

  /** The status command derives its problems with logs from these recoveries. */
  @Test
  void statusListsTheBlockedLog() {
    objects.runFor(Duration.ofMinutes(1));

    assertThat(objects.getEventCount("segment_damaged")).isPositive();
    assertThat(listRecoveries())
        .as("the recoveries in the status")
        .isNotEmpty()
        .allSatisfy(
            recovery -> assertThat(recovery.damage()).contains("logs/" + recovery.incarnation()));
  }

  @Test
  void statusListsAMissingSegmentUntilItIsPutBack() {
    var bucket = objects.fleet.getBucket();
    intactBodies.keySet().forEach(key -> bucket.replaceKeys(key, Map.of()));
    objects.runFor(Duration.ofMinutes(1));
    assertThat(listRecoveries())
        .isNotEmpty()
        .allSatisfy(recovery -> assertThat(recovery.damage()).contains("end before offset"));

    intactBodies.forEach((key, body) -> bucket.replaceKeys(key, Map.of(key, body)));
    objects.runFor(Duration.ofMinutes(1));

    assertThat(listRecoveries()).isEmpty();
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
  }

  private void repairLogs() {
    var access = new BucketAccess(objects.fleet.getBucket());
    listRecoveries().stream()
        .map(RecoveryStatus::incarnation)
        .distinct()
        .forEach(access::repairLog);
  }

  private List<RecoveryStatus> listRecoveries() {
    return objects.fleet.getReadyNodes().stream()
        .flatMap(node -> node.getCore().getClusterStatus().recoveries().stream())
        .toList();
  }

  private void deleteByForce() {
    assertThat(objects.executeCommand(FIRST, new ObjectCommand.Delete()))
        .as("the forced deletion")
        .isInstanceOf(ObjectCommand.Done.class);
  }
}
