package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static dev.tenure.simulation.actor.ObjectFleet.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.simulation.fleet.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R18: a name without keys is new only if each revoked log lacks it, or is known unreadable. */
class SlowRevokedLogTest extends DamageFixture {
  private final SimulatedNode owner;
  private final List<SimulatedNode> others;
  private final String logPrefix;

  SlowRevokedLogTest() {
    objects = ObjectFleet.start(ScriptedObject::new);
    objects.post(FIRST, "put a 1");
    owner = objects.findOwner(FIRST);
    others = new ArrayList<>(objects.fleet.getNodes());
    others.remove(owner);
    logPrefix = Segment.getPrefix(owner.getLogStatus().incarnation());
  }

  /** The recovery waits for the owner's disk, which would be the best heir. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void waitsForALogAfterARestartOfAllNodesButTheOwner(int secondNodeDelaySeconds) {
    objects.fleet.getNodes().forEach(SimulatedNode::kill);
    deleteKeys(HEAD_KEY, HeadWitness.PREFIX);
    others.getFirst().start();
    objects.world.schedule(
        Duration.ofSeconds(secondNodeDelaySeconds).toNanos(), others.getLast()::start);
    objects.waitUntil("a node is ready", others.getFirst()::isReady);

    checkNeverOpensEmpty(others.getFirst());
  }

  @Test
  void waitsForALogWhoseSegmentsAreSlow() {
    others.forEach(node -> node.getBucketFaults().hangingPrefix = logPrefix);
    objects.world.schedule(
        Duration.ofSeconds(15).toNanos(),
        () -> others.forEach(node -> node.getBucketFaults().clear()));
    owner.kill();
    deleteKeys(HEAD_KEY, HeadWitness.PREFIX);

    checkNeverOpensEmpty(others.getFirst());
  }

  @Test
  void waitsForTheRevocationOfARestartedOwner() {
    String leaseKey = "leases/" + owner.getLogStatus().incarnation();
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().unwritablePrefix = leaseKey);
    objects.world.schedule(
        Duration.ofSeconds(8).toNanos(),
        () -> objects.fleet.getNodes().forEach(node -> node.getBucketFaults().clear()));
    owner.kill();
    deleteKeys(HEAD_KEY, HeadWitness.PREFIX);
    owner.start();
    objects.runFor(Duration.ofSeconds(3));

    checkNeverOpensEmpty(others.getFirst());
  }

  /** Most of the nodes have no copy of the log, and so start no recovery of their own for long. */
  @Test
  void createsObjectsOnEveryNodeBesideALogThatLacksItsDisks() {
    addNodes();
    objects.fleet.getFollowers(owner).forEach(SimulatedNode::losePower);
    owner.losePower();
    objects.waitUntil("the owner is revoked", () -> objects.getEventCount("lease_revoked") >= 3);

    checkCreationOnEveryNode();
  }

  /** Only the node that serves the log's tails meets the damage. */
  @Test
  void createsObjectsOnEveryNodeBesideALogWithADamagedSegment() {
    owner.getBucketFaults().unwritablePrefix = HEAD_KEY;
    objects.runFor(Duration.ofSeconds(5));
    List<String> earlySegments = getBucket().listKeys(logPrefix);
    addNodes();
    // The followers that replace these lack the early segments.
    for (SimulatedNode follower : others) {
      follower.kill();
      objects.runFor(Duration.ofSeconds(30));
    }
    earlySegments.forEach(getBucket()::corruptBody);
    owner.kill();
    objects.runFor(Duration.ofSeconds(2));

    checkCreationOnEveryNode();
  }

  private void addNodes() {
    IntStream.range(0, 9).forEach(index -> objects.fleet.addNode("zone-" + index % 3));
    objects.runFor(Duration.ofSeconds(10));
  }

  private void checkCreationOnEveryNode() {
    List<ObjectId> ids = new ArrayList<>();
    for (SimulatedNode node : objects.fleet.getReadyNodes()) {
      ids.add(new ObjectId(SECOND.type(), "new-on-" + node.getIndex()));
      activateOn(node, ids.getLast());
    }
    objects.runFor(Duration.ofSeconds(6));

    assertThat(objects.getEventCount("revoked_log_skipped")).isPositive();
    assertThat(ids).isNotEmpty().allMatch(id -> objects.findResidentOwner(id).isPresent());
  }

  private void checkNeverOpensEmpty(SimulatedNode node) {
    for (int second = 0; second < 40; second++) {
      activateOn(node);
      objects.runFor(Duration.ofSeconds(1));
      assertThat(getBucket().listKeys(HEAD_KEY)).as("the head after %d s", second).isEmpty();
    }
    checkRefusal();
    assertThat(listSalvagedPositions()).hasSize(1);
  }
}
