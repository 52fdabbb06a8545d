package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.Volume;
import dev.tenure.simulation.workload.Ledger;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A write is on two disks only. One of them is damaged where no lease can reveal it, and the other
 * is away during the recovery (R8, R11).
 */
class DiskDamageScenarioTest {
  private static final ObjectId OBJECT_ID = Ledger.getObjectId(0);

  private final SimulatedCluster cluster = SimulatedCluster.startNodes(3, 1);
  private final SimulatedNode owner = cluster.activateObject(OBJECT_ID);
  private final SimulatedNode follower = cluster.getFollowers(owner).getFirst();
  private final SimulatedNode laggingFollower = cluster.getFollowers(owner).getLast();
  private final Volume journal = follower.getDirectory().getJournal();

  @Test
  void copyWithADamagedLastWriteDoesNotVote() {
    Map<String, byte[]> before = journal.copyFiles();
    Observation write = writeToTwoDisksOnly();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    flipLastChangedByte(before);

    startFollowers();
    cluster.runFor(Duration.ofMinutes(1));
    owner.start();

    assertThat(cluster.read(OBJECT_ID).position()).isEqualTo(write.position());
    assertThat(cluster.getEventCount("journal_corrupt")).isEqualTo(1);
  }

  @Test
  void returningDiskDeclaresAndSalvagesItsLastWriteAfterARollback() {
    Map<String, byte[]> backup = journal.copyFiles();
    Observation write = writeToTwoDisksOnly();
    cluster.runFor(Duration.ofMillis(250));
    cluster.getNodes().forEach(SimulatedNode::losePower);
    journal.replaceFiles(backup);
    cluster.getChecker().getBudget().allowUndetectedRollback();

    startFollowers();
    cluster.waitUntil("all logs are closed", () -> cluster.getEventCount("log_closed") == 3);
    owner.start();
    cluster.checkFinalState();

    assertThat(cluster.getFleet().getBucket().listKeys("losses/")).isNotEmpty();
    assertThat(cluster.read(OBJECT_ID).execution()).isEqualTo(write.execution());
  }

  private Observation writeToTwoDisksOnly() {
    cluster.startBucketOutage();
    laggingFollower.suspend(false);
    return cluster.writeAndWaitForAck(OBJECT_ID, owner);
  }

  private void startFollowers() {
    cluster.endBucketOutage();
    follower.start();
    laggingFollower.start();
  }

  /** The byte is in the last frame: it skips the checksum that ends each sector. */
  private void flipLastChangedByte(Map<String, byte[]> before) {
    String fileName = journal.getSyncedExtents().getLast().fileName();
    byte[] content = journal.copyFiles().get(fileName);
    int offset = content.length - 1;
    while (offset % 512 >= 508 || content[offset] == before.get(fileName)[offset]) {
      offset--;
    }
    journal.flipBit(fileName, offset);
  }
}
