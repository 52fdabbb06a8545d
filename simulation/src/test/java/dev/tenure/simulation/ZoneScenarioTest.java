package dev.tenure.simulation;

import static dev.tenure.testing.ExpectedFailure.KNOWN_BOUND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.simulation.check.Command;
import dev.tenure.simulation.check.Observation;
import dev.tenure.simulation.fault.LastingFault;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.simulation.workload.Ledger;
import dev.tenure.testing.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The choice of followers, and of the disks that confirm a write, in a fleet with zones (R1, R6).
 */
class ZoneScenarioTest {
  private static final ObjectId OBJECT_ID = Ledger.getObjectId(0);
  private static final Duration SPREAD_TIMEOUT = Duration.ofSeconds(8);

  private final SimulatedCluster cluster = SimulatedCluster.startNodes(1, 1);
  private final SimulatedNode owner = cluster.activateObject(OBJECT_ID);

  @Test
  void spreadsLogsAsSoonAsFurtherZonesStart() {
    addNodes("zone-0", "zone-0");
    addNodes("zone-1", "zone-2");
    cluster.runFor(SPREAD_TIMEOUT);

    assertThat(cluster.getNodes()).allMatch(node -> countZones(node) == 3);
  }

  @Test
  void spreadsALogAlthoughItsPreferredFollowersHaveFullDisks() {
    addNodes("zone-0", "zone-1");
    for (int index = 0; index < 3; index++) {
      SimulatedNode node = addNodes("zone-2").getFirst();
      node.kill();
      node.getDirectory().getJournal().capacityBytes = 0;
      node.getDirectory().getJournal().failedSyncRate = 1;
      node.start();
      cluster.runFor(SPREAD_TIMEOUT);
    }
    assertThat(countZones(owner)).isEqualTo(2);

    addNodes("zone-2");
    cluster.runFor(SPREAD_TIMEOUT);

    assertThat(countZones(owner)).isEqualTo(3);
  }

  @Test
  void confirmsNoWriteThatIsInOneOfTwoZonesOnly() {
    List<SimulatedNode> followers = addNodes("zone-0", "zone-1");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.activateObject(OBJECT_ID)).isSameAs(owner);
    followers.getLast().suspend(false);

    for (int count = 0; count < 3; count++) {
      Observation write = cluster.writeAndWaitForAck(OBJECT_ID, owner);
      assertThat(cluster.isInBucket(write)).isTrue();
    }
  }

  @Test
  @ExpectedFailure(message = "the answers without the zone")
  void failsOverIfOneOfTwoZonesIsLostSoonAfterNodesHaveJoined() {
    SimulatedNode gateway = addNodes("zone-0", "zone-1").getLast();
    addNodes("zone-1", "zone-1");
    activateObjectOnOwner();
    Runnable endFault = LastingFault.ZONE_LOSES_UPLINK.start(cluster.getFleet(), owner);
    var answers = new ArrayList<Observation>();

    cluster.createHttpClient(OBJECT_ID, gateway).read(answers::add);
    cluster.runFor(Duration.ofMinutes(1));

    int answerCount = answers.size();
    endFault.run();
    assertThat(cluster.measureDuration(() -> cluster.read(OBJECT_ID, gateway)))
        .as(KNOWN_BOUND)
        .isLessThan(Duration.ofSeconds(10));
    assertThat(answerCount).as("the answers without the zone").isPositive();
  }

  @Test
  @ExpectedFailure(message = "the answers during the outage")
  void confirmsAfterTheOtherZoneFailsDuringABucketOutage() {
    List<SimulatedNode> followers = addNodes("zone-0", "zone-1");
    activateObjectOnOwner();
    cluster.startBucketOutage();
    followers.getLast().kill();

    List<Observation> answers = writeFor(Duration.ofSeconds(15));

    int answerCount = answers.size();
    cluster.endBucketOutage();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(answers).as(KNOWN_BOUND).isNotEmpty();
    assertThat(answerCount).as("the answers during the outage").isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 20})
  void confirmsInABucketOutageThatStartsAfterTheOtherZoneHasRejoined(int pauseSeconds) {
    SimulatedNode otherZone = addNodes("zone-0", "zone-1").getLast();
    activateObjectOnOwner();
    Runnable resume = otherZone.suspend(true);
    assertThat(writeFor(Duration.ofSeconds(pauseSeconds))).isNotEmpty();
    resume.run();
    cluster.runFor(Duration.ofSeconds(1));
    cluster.waitUntil("the other zone is ready", otherZone::isReady);
    cluster.runFor(Duration.ofSeconds(1));

    cluster.startBucketOutage();

    assertThat(writeFor(Duration.ofSeconds(10))).as("the answers during the outage").isNotEmpty();
  }

  /** The owner cannot tell this from a failure of the other zone during a bucket outage. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsNothingInAZoneThatHasLostItsUplink(boolean hadThirdZone) {
    SimulatedNode otherZone = addNodes("zone-0", "zone-1").getLast();
    if (hadThirdZone) {
      addNodes("zone-2").getFirst().kill();
      cluster.runFor(Duration.ofSeconds(50));
    }
    activateObjectOnOwner();

    disconnectOwnZoneFromBucket();
    disconnectOwnZoneFrom(otherZone);

    assertThat(writeFor(Duration.ofSeconds(3))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 2000, 10_000, 60_000})
  void confirmsNothingInAZoneThatHasRevokedTheOtherAndLostTheBucket(int delayMillis) {
    SimulatedNode otherZone = addNodes("zone-0", "zone-1").getLast();
    activateObjectOnOwner();
    disconnectOwnZoneFrom(otherZone);
    cluster.waitUntil("the other zone is revoked", () -> owner.getCore().getMembers().size() == 2);
    cluster.runFor(Duration.ofMillis(delayMillis));

    disconnectOwnZoneFromBucket();

    assertThat(writeFor(Duration.ofSeconds(3))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsInTheBucketAndThenOnItsOwnDisksAfterTheOtherZoneIsGone(boolean isCleanShutdown) {
    SimulatedNode otherZone = addNodes("zone-0", "zone-1").getLast();
    activateObjectOnOwner();
    if (isCleanShutdown) {
      otherZone.shutDown(() -> {});
    } else {
      otherZone.kill();
    }

    for (int seconds = 0; seconds < 50; seconds++) {
      assertThat(writeFor(Duration.ofSeconds(1))).as("after %d s", seconds).isNotEmpty();
    }
    cluster.startBucketOutage();

    assertThat(writeFor(Duration.ofSeconds(1))).isNotEmpty();
  }

  @Test
  void requiresTwoZonesInAProcessThatStartsBeforeTheOtherZoneHasRejoined() {
    SimulatedNode otherZone = addNodes("zone-0", "zone-1").getLast();
    otherZone.suspend(true);
    cluster.waitUntil("its log is drained", () -> cluster.getEventCount("log_drained") == 1);
    cluster.runFor(Duration.ofSeconds(1));
    for (SimulatedNode node : listOwnZone()) {
      node.kill();
      node.start();
    }
    cluster.runFor(Duration.ofSeconds(3));
    cluster.writeAndWaitForAck(OBJECT_ID, owner);

    disconnectOwnZoneFromBucket();

    assertThat(writeFor(Duration.ofSeconds(3))).isEmpty();
  }

  @Test
  void requiresTwoZonesWhileTheThirdRestarts() {
    List<SimulatedNode> followers = addNodes("zone-0", "zone-1", "zone-2");
    followers.getLast().shutDown(() -> {});
    cluster.runFor(Duration.ofSeconds(10));
    activateObjectOnOwner();
    cluster.startBucketOutage();
    followers.get(1).kill();

    assertThat(writeFor(Duration.ofSeconds(10))).isEmpty();
  }

  @Test
  void waitsForALiveSecondZoneDuringABucketOutage() {
    SimulatedNode otherZone = addNodes("zone-0", "zone-1").getLast();
    activateObjectOnOwner();
    cluster.startBucketOutage();
    cluster.writeAndWaitForAck(OBJECT_ID, owner);
    cluster.runFor(Duration.ofSeconds(3));
    otherZone.suspend(false);

    assertThat(writeFor(Duration.ofMillis(50))).isEmpty();
  }

  @Test
  void removesADeadFollowerAlthoughEverySpareStalls() {
    addNodes("zone-0", "zone-0", "zone-0", "zone-0", "zone-0", "zone-0", "zone-0");
    List<SimulatedNode> followers = cluster.getFollowers(owner);
    cluster
        .getNodesExcept(owner, followers.getFirst(), followers.getLast())
        .forEach(spare -> spare.getDirectory().getJournal().maxLatencyMillis = 10_000_000);
    String deadName = followers.getFirst().toString();

    followers.getFirst().kill();
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(owner.getLogStatus().ensemble()).doesNotContain(deadName);
  }

  private List<SimulatedNode> addNodes(String... zones) {
    List<SimulatedNode> nodes = Stream.of(zones).map(cluster.getFleet()::addNode).toList();
    cluster.waitUntil("the nodes are ready", () -> nodes.stream().allMatch(SimulatedNode::isReady));
    cluster.runFor(Duration.ofSeconds(2));
    return nodes;
  }

  private List<SimulatedNode> listOwnZone() {
    return cluster.getNodes().stream().filter(node -> node.getZone().equals("zone-0")).toList();
  }

  private void disconnectOwnZoneFromBucket() {
    listOwnZone().forEach(node -> node.getBucketFaults().outage = BucketFaults.Outage.HANG);
  }

  private void disconnectOwnZoneFrom(SimulatedNode other) {
    List<Integer> machines = listOwnZone().stream().map(SimulatedNode::getIndex).toList();
    cluster.getFleet().getNetwork().blockLinks(machines, List.of(other.getIndex()));
    cluster.getFleet().getNetwork().blockLinks(List.of(other.getIndex()), machines);
  }

  private void activateObjectOnOwner() {
    cluster.runFor(Duration.ofSeconds(1));
    cluster.writeAndWaitForAck(OBJECT_ID, owner);
    assertThat(cluster.activateObject(OBJECT_ID)).isSameAs(owner);
  }

  /** Starts a write, and returns its answer if that arrives within {@code duration}. */
  private List<Observation> writeFor(Duration duration) {
    var answers = new ArrayList<Observation>();
    cluster
        .createHttpClient(OBJECT_ID, owner)
        .writeIdempotently(Command.Kind.WRITE, 0, 0, answers::add);
    cluster.runFor(duration);
    return answers;
  }

  private long countZones(SimulatedNode node) {
    return Stream.concat(Stream.of(node), cluster.getFollowers(node).stream())
        .map(SimulatedNode::getZone)
        .distinct()
        .count();
  }
}
