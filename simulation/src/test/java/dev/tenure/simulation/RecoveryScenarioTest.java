package dev.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.membership.MemberKeys;
import dev.tenure.core.model.Member;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fleet.DataDirectory;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketStore;
import dev.tenure.simulation.port.Volume;
import dev.tenure.simulation.workload.HttpClient;
import dev.tenure.simulation.workload.Ledger;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The recovery of a log within the fault budget: R8 to R10. */
class RecoveryScenarioTest {
  private static final long SEED = 1;
  private static final ObjectId OBJECT_ID = Ledger.getObjectId(0);

  private final SimulatedCluster cluster = SimulatedCluster.startNodes(3, SEED);
  private final SimulatedNode owner = cluster.activateObject(OBJECT_ID);
  private final SimulatedNode follower = cluster.getFollowers(owner).getFirst();
  private final SimulatedNode laggingFollower = cluster.getFollowers(owner).getLast();

  @Test
  void waitsForASecondDiskHoweverOldTheLeaseIs() {
    Observation write = writeToTwoDisksOnly();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.runFor(Duration.ofHours(1));

    cluster.endBucketOutage();
    laggingFollower.start();
    cluster.runFor(Duration.ofMinutes(2));
    follower.start();

    assertThat(cluster.read(OBJECT_ID).position()).isEqualTo(write.position());
  }

  @Test
  void corruptCopyDoesNotVote() {
    checkCorruptCopyDoesNotVote(JournalDamage::flipBits);
  }

  @Test
  void corruptCopyWithAnIntactCommitMarkDoesNotVote() {
    checkCorruptCopyDoesNotVote(JournalDamage::flipWriteBit);
  }

  private void checkCorruptCopyDoesNotVote(Consumer<JournalDamage> applyDamage) {
    Volume journal = follower.getDirectory().getJournal();
    ObjectId otherId =
        IntStream.iterate(1, index -> index + 1)
            .mapToObj(Ledger::getObjectId)
            .filter(id -> cluster.activateObject(id).equals(follower))
            .findFirst()
            .orElseThrow();
    cluster.startBucketOutage();
    Map<String, byte[]> before = journal.copyFiles();
    Observation write = writeToTwoDisksOnly();
    var damage = JournalDamage.locateWrite(journal, before, write);
    // A later frame, of another log, shows that the damaged ones had been synced.
    cluster.writeAndWaitForAck(otherId, follower);
    cluster.getNodes().forEach(SimulatedNode::losePower);

    applyDamage.accept(damage);

    checkThatRecoveryWaitsForOwner(write);
    assertThat(cluster.getEventCount("journal_corrupt")).isEqualTo(1);
  }

  @Test
  void copyThatIsShorterThanTheLeaseSaysDoesNotVote() {
    Map<String, byte[]> backup = follower.getDirectory().getJournal().copyFiles();
    Observation write = writeToTwoDisksOnly();
    cluster.runFor(Duration.ofMillis(3500));
    cluster.getNodes().forEach(SimulatedNode::losePower);

    follower.getDirectory().getJournal().replaceFiles(backup);

    checkThatRecoveryWaitsForOwner(write);
  }

  @Test
  void fenceStopsAnOwnerThatReturnsAfterItsLogIsDrained() {
    cluster.writeAndWaitForAck(OBJECT_ID);
    cluster.runFor(Duration.ofSeconds(2));
    cluster.isolateNodes(owner);
    owner.getBucketFaults().unavailablePrefix = Lease.PREFIX;
    // A running owner would find itself cut off, and refuse the write that must meet the fence.
    Runnable resume = owner.suspend(true);
    cluster.writeAndWaitForAck(OBJECT_ID, follower);
    cluster.waitUntil("the log is drained", () -> cluster.getEventCount("log_drained") > 0);
    cluster.runFor(Duration.ofSeconds(1));

    resume.run();
    cluster.createHttpClient(OBJECT_ID, owner).writeOnce(Command.Kind.WRITE, 0);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(cluster.getEventCount("incarnation_fenced")).isEqualTo(1);
  }

  @Test
  void survivesACrashOfTheRecovererAtEveryStep() {
    for (int followerIndex = 0; followerIndex < 2; followerIndex++) {
      int stepCount = 1;
      while (crashRecovererAfter(followerIndex, stepCount)) {
        stepCount++;
      }
      assertThat(stepCount).isGreaterThan(20);
    }
  }

  @Test
  void forgetsAnIncarnationThatDiedBeforeItHadALease() {
    owner.kill();
    owner.getBucketFaults().unavailablePrefix = Lease.PREFIX;
    owner.start();
    cluster.runFor(Duration.ofSeconds(2));

    owner.kill();
    cluster.endBucketOutage();
    owner.start();

    cluster.checkFinalState();
    assertThat(cluster.getEventCount("lease_damaged")).isZero();
  }

  @Test
  void nodeThatIsFencedWhileLeavingStillServesItsDisk() {
    cluster.writeAndWaitForAck(OBJECT_ID);
    owner.losePower();
    laggingFollower.losePower();
    follower.kill();
    follower.start();
    cluster.waitUntil("the node is ready", follower::isReady);
    follower.shutDown(() -> {});
    cluster.runFor(Duration.ofSeconds(1));

    Runnable resume = follower.suspend(true);
    SimulatedNode newNode = cluster.getFleet().addNode("zone-0");
    cluster.runFor(Duration.ofMinutes(2));
    resume.run();
    owner.start();

    cluster.waitUntil("the node has left", () -> !follower.isRunning());
    assertThat(cluster.read(OBJECT_ID, newNode).position().sequence()).isEqualTo(1);
  }

  @Test
  void recovererLearnsThatAnotherNodeHasDrainedTheLog() {
    String leaseKey = Lease.getKey(owner.getLogStatus().incarnation());
    cluster.getNodes().forEach(SimulatedNode::kill);
    // Its own copy then answers "unknown", so the recoverer keeps asking itself.
    Volume journal = owner.getDirectory().getJournal();
    journal.replaceFiles(Map.of("disk.json", journal.copyFiles().get("disk.json")));
    owner.start();
    cluster.waitUntil("a recovery waits", () -> cluster.getEventCount("recovery_waiting") > 0);
    cluster.isolateNodes(owner);
    follower.start();
    laggingFollower.start();
    BucketStore bucket = cluster.getFleet().getBucket();

    cluster.runFor(Duration.ofSeconds(40));

    assertThat(Lease.decode(leaseKey, bucket.getBody(leaseKey)).isClosed()).isTrue();
    assertThat(owner.getCore().getClusterStatus().recoveries()).isEmpty();
  }

  @Test
  void removesAMemberKeyThatLandsAfterTheDrain() {
    var single = SimulatedCluster.startNodes(1, SEED);
    SimulatedNode node = single.getNodes().getFirst();
    BucketStore bucket = single.getFleet().getBucket();
    String memberKey = bucket.listKeys(MemberKeys.PREFIX).getFirst();
    byte[] body = bucket.getBody(memberKey);
    node.kill();
    node.start();
    single.waitUntil("the member key is deleted", () -> bucket.wasDeleted(memberKey));

    bucket.put(memberKey, null, body);

    single.checkFinalState();
  }

  @Test
  void massRestartOnSwappedDisksLosesNothing() {
    cluster.startBucketOutage();
    Observation write = cluster.writeAndWaitForAck(OBJECT_ID);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    DataDirectory ownerDirectory = owner.getDirectory();
    owner.setDirectory(follower.getDirectory());
    follower.setDirectory(ownerDirectory);

    cluster.endBucketOutage();
    for (SimulatedNode node : cluster.getNodes()) {
      node.start();
      cluster.runFor(Duration.ofSeconds(45));
    }

    assertThat(cluster.read(OBJECT_ID).position()).isEqualTo(write.position());
    cluster.checkFinalState();
  }

  /** Makes a write that is on the disks of the owner and of one follower, and nowhere else. */
  private Observation writeToTwoDisksOnly() {
    owner.getBucketFaults().unavailablePrefix = "logs/";
    laggingFollower.suspend(false);
    return cluster.writeAndWaitForAck(OBJECT_ID, owner);
  }

  private void checkThatRecoveryWaitsForOwner(Observation write) {
    cluster.endBucketOutage();
    follower.start();
    laggingFollower.start();
    cluster.runFor(Duration.ofMinutes(1));
    owner.start();

    assertThat(cluster.read(OBJECT_ID).position()).isEqualTo(write.position());
  }

  /** Returns false if the dead owner's log was removed before the follower's step came. */
  private static boolean crashRecovererAfter(int followerIndex, int stepCount) {
    var cluster = SimulatedCluster.startNodes(3, SEED);
    SimulatedNode owner = cluster.activateObject(OBJECT_ID);
    SimulatedNode recoverer = cluster.getFollowers(owner).get(followerIndex);
    String memberKey =
        MemberKeys.getKey(
            new Member(
                owner.getLogStatus().incarnation(), owner.getCore().getContext().localPeer()));
    owner.getBucketFaults().unavailablePrefix = "logs/";
    HttpClient client = cluster.createHttpClient(OBJECT_ID);
    Observation write =
        cluster.waitForAnswer(
            onAnswer -> client.writeIdempotently(Command.Kind.WRITE, 0, 0, onAnswer));
    cluster.crashNodeAndWipeDisk(owner);
    recoverer.getTraffic().runAfterOutputs(stepCount, recoverer::losePower);
    BucketStore bucket = cluster.getFleet().getBucket();
    cluster.waitUntil("the step", () -> !recoverer.isRunning() || bucket.wasDeleted(memberKey));
    if (recoverer.isRunning()) {
      return false;
    }

    cluster.runFor(Duration.ofSeconds(stepCount % 4));
    recoverer.start();

    // The client presents the write's position, which must therefore be in the history.
    Observation read = cluster.waitForAnswer(client::read);
    assertThat(read.execution()).isEqualTo(write.execution());
    // The crash of an heir is a second takeover, whose probation adds a record of the host.
    assertThat(read.position().sequence() - write.position().sequence()).isBetween(0L, 1L);
    cluster.waitUntil("the log is removed", () -> bucket.wasDeleted(memberKey));
    return true;
  }
}
