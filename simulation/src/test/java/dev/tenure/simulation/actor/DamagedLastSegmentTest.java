package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.CoreConfig;
import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.recovery.RecoveryStatus;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.storage.maintenance.LogRepair;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.objects.BucketAccess;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.testing.ExpectedFailure;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log with a damaged segment that its lease does not record. */
class DamagedLastSegmentTest {
  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
  private final BucketStore bucket = objects.fleet.getBucket();
  private String lastKey = "";

  @BeforeEach
  void killNodesAfterAnUpload() {
    objects.post(FIRST, "put a 1");
    objects.runFor(Duration.ofSeconds(5));
    String prefix = Segment.getPrefix(objects.findOwner(FIRST).getLogStatus().incarnation());
    int segmentCount = bucket.listKeys(prefix).size();
    objects.post(FIRST, "put a 2");
    objects.waitUntil("a segment is added", () -> bucket.listKeys(prefix).size() > segmentCount);
    objects.fleet.getNodes().forEach(SimulatedNode::kill);
    lastKey = bucket.listKeys(prefix).getLast();
  }

  @Test
  void repairsTheSegmentFromIntactDisks() {
    bucket.corruptBody(lastKey);

    restartNodes(Duration.ofMinutes(1));

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=2");
    assertThat(objects.getEventCount("segment_repaired")).isPositive();
    assertThat(objects.getEventCount("loss_declared")).isZero();
  }

  @Test
  void recoversATruncatedSegmentFromIntactDisks() {
    truncateSegmentAndCheckState(10);

    assertThat(objects.getEventCount("loss_declared")).isZero();
    assertThat(Segment.decode(lastKey, bucket.getBody(lastKey)).run().entries()).isEmpty();
  }

  @Test
  @ExpectedFailure(message = "after the restart] expected: \"a=2\" but was: \"timed out")
  void recoversASegmentWithoutAHeaderFromIntactDisks() {
    truncateSegmentAndCheckState(0);
  }

  /** A smaller heap lowers the number of entries that fit in a segment. */
  @Test
  void repairsASegmentThatExceedsTheLimitsOfTheRecoverer() {
    restartNodes(Duration.ofMinutes(1));
    String key = killNodesAfterABatchUpload();
    bucket.corruptBody(key);
    setMinimalLimits();

    restartNodes(Duration.ofMinutes(1));

    assertThat(objects.getEventCount("segment_repaired")).isPositive();
    assertThat(listRecoveries()).isEmpty();
  }

  @Test
  void blockedOversizedLogDelaysNoOtherRecovery() {
    restartNodes(Duration.ofMinutes(1));
    String key = killNodesAfterABatchUpload();
    bucket.replaceKeys(key, Map.of(key, new byte[0]));
    setMinimalLimits();
    long closedCount = objects.getEventCount("log_closed");

    restartNodes(Duration.ofMinutes(1));

    assertThat(objects.getEventCount("log_closed")).isEqualTo(closedCount + 2);
    assertThat(listRecoveries())
        .isNotEmpty()
        .allSatisfy(recovery -> assertThat(recovery.damage()).contains(key));
  }

  /** After a clean shutdown the disk may be discarded, but the recovery still needs its vote. */
  @Test
  void shutdownEndsOnlyAfterTheSegmentIsPutBack() {
    byte[] original = bucket.getBody(lastKey);
    bucket.replaceKeys(lastKey, Map.of(lastKey, new byte[0]));
    restartNodes(Duration.ofMinutes(1));
    SimulatedNode node = objects.fleet.getNodes().getFirst();

    node.shutDown(() -> {});
    objects.runFor(Duration.ofMinutes(2));

    assertThat(node.isRunning()).isTrue();
    assertThat(listRecoveries()).isNotEmpty().allMatch(RecoveryStatus::waitsForRepair);
    bucket.replaceKeys(lastKey, Map.of(lastKey, original));
    objects.waitUntil("the node has shut down", () -> !node.isRunning());
  }

  @Test
  void statusNamesASegmentThatNoDiskHas() {
    damageSegmentAndReplaceDisks();

    assertThat(listRecoveries())
        .isNotEmpty()
        .allSatisfy(recovery -> assertThat(recovery.damage()).contains(lastKey));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forcedDeletionNeedsNoRecovery(boolean isRequestedBefore) {
    damageSegmentAndReplaceDisks();
    if (isRequestedBefore) {
      assertThat(objects.get(FIRST, "get").body()).contains("recovery of its last owner");
    }

    assertThat(objects.executeCommand(FIRST, new ObjectCommand.Delete()))
        .as("the forced deletion")
        .isInstanceOf(ObjectCommand.Done.class);
    assertThat(objects.post(FIRST, "put b 2;get").body()).isEqualTo("b=2");
  }

  @Test
  void repairDrainsTheLogAfterItsObjectsAreDeleted() {
    damageSegmentAndReplaceDisks();
    objects.executeCommand(FIRST, new ObjectCommand.Delete());
    repairLog();

    objects.runFor(Duration.ofMinutes(15));

    assertThat(listRecoveries()).as("the recoveries after the deletion").isEmpty();
  }

  @Test
  void repairKeepsTheWritesBeforeTheSegment() {
    damageSegmentAndReplaceDisks();

    repairLog();

    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=1");
    assertThat(objects.readHead(FIRST).claim().losses()).hasSize(1);
  }

  @Test
  void intactDisksBringTheWritesOfTheSegmentAfterARepair() {
    bucket.replaceKeys(lastKey, Map.of(lastKey, new byte[0]));
    restartNodes(Duration.ofMinutes(1));

    repairLog();

    objects.runFor(Duration.ofMinutes(1));
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=2");
    assertThat(listRecoveries()).isEmpty();
  }

  private void repairLog() {
    IncarnationId log = Segment.parseIncarnation(lastKey).orElseThrow();
    assertThat(new BucketAccess(bucket).repairLog(log)).isInstanceOf(LogRepair.Damage.class);
    assertThat(new BucketAccess(bucket).repairLog(log)).isInstanceOf(LogRepair.Intact.class);
  }

  private void truncateSegmentAndCheckState(int length) {
    bucket.replaceKeys(lastKey, Map.of(lastKey, Arrays.copyOf(bucket.getBody(lastKey), length)));

    restartNodes(Duration.ofMinutes(12));

    // The error's code depends on whether the gateway is the node that waits for the recovery.
    String body =
        objects
            .get(FIRST, "get")
            .body()
            .replaceFirst(
                "^(deadline_exceeded|unavailable: .* did not answer within).*", "timed out");
    assertThat(body).as("the state after the restart").isEqualTo("a=2");
  }

  /** Leaves entries that are not uploaded in every log, and returns a segment with several. */
  private String killNodesAfterABatchUpload() {
    List<ObjectId> ids =
        IntStream.range(0, 20).mapToObj(i -> new ObjectId("test", "" + i)).toList();
    ids.forEach(id -> objects.post(id, "put a 1"));
    objects.runFor(Duration.ofSeconds(5));
    SimulatedNode owner = objects.findOwner(ids.getFirst());
    String prefix = Segment.getPrefix(owner.getLogStatus().incarnation());
    int segmentCount = bucket.listKeys(prefix).size();
    objects.setUnavailablePrefix(Segment.PREFIX);
    ids.forEach(id -> objects.post(id, "put a 2"));
    owner.getBucketFaults().unavailablePrefix = Lease.PREFIX;
    objects.waitUntil(
        "the batch is added", () -> bucket.listKeys(prefix).size() > segmentCount + 1);
    objects.fleet.getNodes().forEach(SimulatedNode::kill);
    objects.setUnavailablePrefix(null);
    String key = bucket.listKeys(prefix).getLast();
    assertThat(Segment.decode(key, bucket.getBody(key)).run().entries()).hasSizeGreaterThan(1);
    return key;
  }

  private void setMinimalLimits() {
    CoreConfig config = objects.fleet.getConfig();
    ClusterConfig cluster = config.cluster();
    var minimal =
        new ClusterConfig(
            cluster.applicationVersion(),
            cluster.leaseDuration(),
            cluster.maxRevocationTimeout(),
            cluster.recoveryGrace(),
            cluster.suspicionTimeout(),
            cluster.segmentInterval(),
            /* maxSegmentBytes= */ 1,
            /* targetLogBytes= */ 1,
            cluster.targetLogAge(),
            /* maxLogBytes= */ 100,
            /* heapLogBytes= */ 100,
            cluster.journalFileBytes(),
            cluster.maxFormat());
    objects.fleet.setConfig(
        new CoreConfig(minimal, config.activation(), config.actor(), config.routing()));
  }

  private List<RecoveryStatus> listRecoveries() {
    return objects.fleet.getReadyNodes().stream()
        .flatMap(node -> node.getCore().getClusterStatus().recoveries().stream())
        .toList();
  }

  private void damageSegmentAndReplaceDisks() {
    objects
        .fleet
        .getNodes()
        .forEach(node -> node.setDirectory(objects.fleet.createDataDirectory()));
    bucket.corruptBody(lastKey);
    restartNodes(Duration.ofMinutes(12));
  }

  private void restartNodes(Duration runDuration) {
    objects.fleet.getNodes().forEach(SimulatedNode::start);
    objects.runFor(runDuration);
  }
}
