package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.recovery.AbandonedDisks;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.objects.BucketAccess;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.workload.Ledger;
import java.time.Duration;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two processes on copies of one data directory. */
class DuplicateDiskScenarioTest {
  private static final ObjectId OBJECT_ID = Ledger.getObjectId(0);

  private final SimulatedCluster cluster = SimulatedCluster.startNodes(3, 1);
  private final SimulatedNode original = cluster.activateObject(OBJECT_ID);
  private final Observation write = cluster.writeAndWaitForAck(OBJECT_ID);
  private final SimulatedNode duplicate = copyNode();

  @Test
  void copyOfARunningNodeStopsAndRevokesNothing() {
    checkThatDuplicateIsRefused();
  }

  @Test
  void copyThatCannotReachTheOriginalStopsToo() {
    cluster.isolateNodes(duplicate);

    checkThatDuplicateIsRefused();
  }

  @Test
  void exactlyOneOfTwoCopiesThatStartTogetherWritesALease() {
    original.kill();
    original.start();
    duplicate.start();
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(Stream.of(original, duplicate).filter(SimulatedNode::isRunning)).hasSize(1);
    assertThat(cluster.getFleet().getBucket().listKeys(Lease.PREFIX)).hasSize(4);
    assertThat(cluster.read(OBJECT_ID).position()).isEqualTo(write.position());
  }

  /** An original whose whole machine is paused or cut off equals one that has lost power. */
  @Test
  void originalStopsIfACopyHasReplacedItDuringAPauseOfItsMachine() {
    Runnable resume = original.suspend(true);
    cluster.isolateNodes(original);
    duplicate.start();
    cluster.waitUntil("the copy is ready", duplicate::isReady);

    resume.run();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(original.isRunning()).isFalse();
    cluster.runFor(Duration.ofMinutes(1));
    assertThat(duplicate.isReady()).isTrue();
    assertThat(cluster.read(OBJECT_ID).position()).isEqualTo(write.position());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void copyOfAPausedNodeStops(int delaySeconds) {
    Runnable resume = original.suspend(true);
    cluster.runFor(Duration.ofSeconds(delaySeconds));
    duplicate.start();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(duplicate.isRunning()).as("the copy of a paused node runs").isFalse();
    resume.run();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(original.isReady()).isTrue();
    assertThat(cluster.read(OBJECT_ID).position()).isEqualTo(write.position());
  }

  @Test
  void copyOfAPausedNodeStartsIfTheOperatorHasGivenUpItsDisk() {
    UUID diskId = original.getCore().getContext().localPeer().diskId();
    original.suspend(true);
    var access = new BucketAccess(cluster.getFleet().getBucket());
    access.runOperation((_, onDone) -> AbandonedDisks.giveUpDisk(access.client, diskId, 0, onDone));

    duplicate.start();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(duplicate.isReady()).isTrue();
  }

  @Test
  void copyReplacesAnOriginalThatLostPower() {
    cluster.getFleet().getRunningNodes().forEach(SimulatedNode::losePower);
    duplicate.start();
    cluster.getNodesExcept(original, duplicate).getFirst().start();

    assertThat(cluster.read(OBJECT_ID).position()).isEqualTo(write.position());
    assertThat(cluster.getEventCount("duplicate_disk")).isZero();
  }

  @Test
  void nodeStartsAlthoughItsPredecessorIsSilentAndHasADamagedLease() {
    String key = Lease.getKey(original.getLogStatus().incarnation());
    original.losePower();
    cluster.runFor(Duration.ofMillis(500));
    BucketStore bucket = cluster.getFleet().getBucket();
    bucket.corruptBody(key);

    duplicate.start();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(duplicate.isReady()).isTrue();
  }

  private void checkThatDuplicateIsRefused() {
    duplicate.start();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(duplicate.isRunning()).isFalse();
    assertThat(cluster.getEventCount("duplicate_disk")).isEqualTo(1);
    assertThat(cluster.getEventCount("lease_revoked")).isZero();
    assertThat(cluster.read(OBJECT_ID).position()).isEqualTo(write.position());
  }

  private SimulatedNode copyNode() {
    SimulatedNode node = cluster.getFleet().addNode("zone-0");
    node.kill();
    node.getDirectory().getJournal().replaceFiles(original.getDirectory().getJournal().copyFiles());
    return node;
  }
}
