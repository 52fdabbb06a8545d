package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.Volume;
import dev.tenure.simulation.workload.Ledger;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * A write is on two disks only. One of them is damaged where no lease can reveal it, and the other
 * is away during the recovery (R8, R11).
 */
class DiskDamageScenarioTest {
  private static final ObjectId OBJECT_ID = Ledger.getObjectId(0);

  private SimulatedCluster cluster;
  private SimulatedNode owner;
  private SimulatedNode follower;
  private SimulatedNode laggingFollower;
  private Volume journal;

  DiskDamageScenarioTest() {
    startCluster(1);
  }

  private void startCluster(long seed) {
    cluster = SimulatedCluster.startNodes(3, seed);
    owner = cluster.activateObject(OBJECT_ID);
    follower = cluster.getFollowers(owner).getFirst();
    laggingFollower = cluster.getFollowers(owner).getLast();
    journal = follower.getDirectory().getJournal();
  }

  @Test
  void copyWithADamagedLastWriteDoesNotVote() {
    checkRecoveryWithDamagedEnd(JournalDamage::flipBits);
  }

  @Test
  void damagedLastCommitMarkLosesNoWrite() {
    checkRecoveryWithDamagedEnd(JournalDamage::flipMarkBit);
  }

  private void checkRecoveryWithDamagedEnd(Consumer<JournalDamage> applyDamage) {
    Map<String, byte[]> before = journal.copyFiles();
    Observation write = writeToTwoDisksOnly();
    var damage = JournalDamage.locateWrite(journal, before, write);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    applyDamage.accept(damage);

    startFollowers();
    cluster.runFor(Duration.ofMinutes(1));
    owner.start();

    assertThat(cluster.read(OBJECT_ID).position()).isEqualTo(write.position());
    assertThat(cluster.getEventCount("journal_corrupt")).isEqualTo(1);
  }

  @Test
  void returningDiskDeclaresAndSalvagesItsLastWriteAfterARollback() {
    // An unsynced commit mark survives the power loss with a probability of one half.
    for (int seed = 1; seed <= 24; seed++) {
      startCluster(seed);
      checkSalvageAfterRollback();
    }
  }

  private void checkSalvageAfterRollback() {
    Map<String, byte[]> backup = journal.copyFiles();
    Volume ownerJournal = owner.getDirectory().getJournal();
    // A confirmation that did not wait for the owner's mark would precede that sync.
    ownerJournal.maxLatencyMillis = 90;
    Observation write = writeToTwoDisksOnly();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    journal.replaceFiles(backup);
    cluster.getChecker().getBudget().allowUndetectedRollback();

    startFollowers();
    cluster.waitUntil("all logs are closed", () -> cluster.getEventCount("log_closed") == 3);
    assertThat(cluster.getChecker().holdsUnsalvagedWrite(ownerJournal)).isTrue();
    owner.start();
    cluster.checkFinalState();

    assertThat(cluster.getChecker().holdsUnsalvagedWrite(ownerJournal)).isFalse();
    assertThat(cluster.getFleet().getBucket().listKeys("losses/")).isNotEmpty();
    assertThat(cluster.read(OBJECT_ID).execution()).isEqualTo(write.execution());
  }

  @Test
  void writeThatOnlyOneFollowerSyncedDeclaresNoLoss() {
    writeToTwoDisksOnly();
    cluster.runFor(Duration.ofMillis(10));
    Volume ownerJournal = owner.getDirectory().getJournal();
    ownerJournal.maxLatencyMillis = 60_000;
    Map<String, byte[]> syncedFiles = ownerJournal.copyFiles();
    cluster.createHttpClient(OBJECT_ID, owner).writeOnce(Command.Kind.WRITE, 0);
    cluster.runFor(Duration.ofMillis(50));
    cluster.getNodes().forEach(SimulatedNode::losePower);
    ownerJournal.clearFaults();
    ownerJournal.replaceFiles(syncedFiles);

    cluster.endBucketOutage();
    owner.start();
    laggingFollower.start();
    cluster.waitUntil("all logs are closed", () -> cluster.getEventCount("log_closed") == 3);
    follower.start();
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(cluster.getFleet().getBucket().listKeys("losses/")).as("loss records").isEmpty();
    cluster.checkFinalState();
  }

  @Test
  void recoveryWaitsForTheThirdDiskIfOneIsAFileCopy() {
    Observation write = restartFollowersAfterRollback(true);
    owner.start();
    assertThat(cluster.read(OBJECT_ID).position()).isEqualTo(write.position());
    cluster.checkFinalState();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(journal.isFileCopy).as("the copy is not yet adopted").isFalse();
  }

  @Test
  void copyOpenedAfterAFileCopyStartedOnAFullDiskVotes() {
    follower.losePower();
    journal.isFileCopy = true;
    journal.capacityBytes = 0;
    follower.start();
    cluster.waitUntil("the follower is ready", follower::isReady);
    journal.clearFaults();
    cluster.runFor(Duration.ofMinutes(1));
    Observation write = cluster.writeAndWaitForAck(OBJECT_ID, owner);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    long closedCount = cluster.getEventCount("log_closed");

    startFollowers();

    cluster.waitUntil(
        "two disks close all logs", () -> cluster.getEventCount("log_closed") >= closedCount + 3);
    assertThat(cluster.read(OBJECT_ID).position()).isEqualTo(write.position());
  }

  /** The two disks equal those of a plain restart, from which a recovery must proceed. */
  @Test
  void lossByARestoredVolumeIsRecordedOnlyWhenTheThirdDiskReturns() {
    cluster.getChecker().getBudget().allowUndetectedRollback();
    Observation write = restartFollowersAfterRollback(false);
    assertThat(cluster.getEventCount("log_closed")).isEqualTo(3);
    assertThat(cluster.getFleet().getBucket().listKeys("losses/")).isEmpty();

    owner.start();
    cluster.checkFinalState();

    assertThat(cluster.getFleet().getBucket().listKeys("losses/")).isNotEmpty();
    assertThat(cluster.read(OBJECT_ID).execution()).isEqualTo(write.execution());
  }

  private Observation restartFollowersAfterRollback(boolean isFileCopy) {
    Map<String, byte[]> backup = journal.copyFiles();
    Observation write = writeToTwoDisksOnly();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    journal.replaceFiles(backup);
    journal.isFileCopy = isFileCopy;
    laggingFollower.getDirectory().getJournal().isFileCopy = isFileCopy;

    startFollowers();
    cluster.runFor(Duration.ofMinutes(1));
    return write;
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
}
