package dev.tenure.simulation.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.port.PeerNetwork.Lane;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.fleet.SimulationConfigs;
import dev.tenure.simulation.port.FrameFaults;
import dev.tenure.simulation.port.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TailServerScenarioTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void recoversEveryTailAfterFollowersHaveJoinedAboveTheFloor(int replacedFollowerCount) {
    assertThat(countFailoverEvents(replacedFollowerCount, false, "tail_server_incomplete"))
        .isPositive();
  }

  @Test
  void raisesTheFloorOnceNoFollowerHasTheStartOfTheLog() {
    assertThat(countFailoverEvents(2, false, "closed_log_read")).isPositive();
    assertThat(countFailoverEvents(2, true, "closed_log_read")).isZero();
  }

  @Test
  void asksAServerAgainAfterATimeout() {
    var notes = new NoteFleet(8);
    List<ObjectId> ids = requestTailsFromUnreachableServers(notes);

    notes.fleet.runFor(Duration.ofSeconds(7));
    notes.fleet.getNetwork().unblockLinks();

    assertThat(ids).allMatch(id -> notes.get(id, "key").equals(id.name()));
    assertThat(notes.getEventCount("closed_log_read")).isZero();
  }

  @Test
  void readsSegmentsIfNoServerIsReachable() {
    var notes = new NoteFleet(8);
    requestTailsFromUnreachableServers(notes);

    notes.fleet.runUntil(
        "a log is read", () -> notes.getEventCount("closed_log_read") > 0, Duration.ofSeconds(20));
  }

  @Test
  void noStandbyRepeatsASlowDrain() {
    var notes = new NoteFleet(8);
    List<ObjectId> ids = killOwnerOfTails(notes, 1600);
    notes.fleet.getNodes().forEach(node -> node.getTraffic().resetCounts());
    notes.fleet.getNodes().forEach(node -> node.getBucketFaults().addedOneWayNanos = 450_000_000);

    notes.fleet.runUntil(
        "the log is drained", () -> notes.getEventCount("log_drained") == 1, NoteFleet.TIMEOUT);

    assertThat(notes.fleet.getNodes())
        .filteredOn(
            node ->
                node.getTraffic().getBucketRequestCounts().getOrDefault("GET heads", 0L)
                    > ids.size() / 4)
        .hasSize(1);
  }

  @Test
  void aStandbyReplacesACongestedDrainerWhoseHeadsFail() {
    var notes = new NoteFleet(5);
    killOwnerOfTails(notes, 100);
    notes.fleet.getNodes().forEach(node -> node.getTraffic().resetCounts());
    Predicate<SimulatedNode> hasReadHeads =
        node -> node.getTraffic().getBucketRequestCounts().containsKey("GET heads");
    notes.waitUntil(
        "a drain reads heads", () -> notes.fleet.getNodes().stream().anyMatch(hasReadHeads));
    SimulatedNode drainer =
        notes.fleet.getNodes().stream().filter(hasReadHeads).findFirst().orElseThrow();

    drainer.getBucketFaults().unavailablePrefix = HistoryKeys.HEAD_PREFIX;
    // Each new lookup's first 503 counts as throttling.
    for (int index = 100; index < 1000 && notes.getEventCount("log_drained") == 0; index++) {
      notes
          .connect(NoteFleet.getId(index), new SessionListener() {})
          .setNodeFilter(drainer::equals);
      notes.fleet.runFor(Duration.ofMillis(250));
    }

    assertThat(notes.getEventCount("log_drained")).isOne();
    assertThat(notes.getEventCount("drain_started")).isEqualTo(2);
  }

  @Test
  void oneFollowerReadsItsJournalAfterTheRestartedOwnerHasFailedAgain() {
    ClusterConfig defaults = SimulationConfigs.createDefaultConfig().cluster();
    var notes = new NoteFleet(6, defaults, ActivationConfig.createDefault());
    notes.fleet.runFor(Duration.ofSeconds(10));
    notes.put(NoteFleet.getId(0), "key", "");
    SimulatedNode owner = notes.findOwner(NoteFleet.getId(0));
    List<ObjectId> allIds = IntStream.range(0, 120).mapToObj(NoteFleet::getId).toList();
    allIds.forEach(id -> notes.put(id, "key", id.name()));
    List<ObjectId> ids = allIds.stream().filter(id -> notes.findOwner(id) == owner).toList();
    String padding = "x".repeat(8 * defaults.journalFileBytes() / ids.size());
    ids.forEach(id -> notes.put(id, "padding", padding));
    notes.fleet.runFor(Duration.ofSeconds(5));
    notes.fleet.getNodes().forEach(SimulatedNode::kill);
    notes.fleet.getNodes().forEach(SimulatedNode::start);
    notes.fleet.runFor(Duration.ofSeconds(3));

    owner.kill();

    assertThat(ids).allMatch(id -> notes.get(id, "key").equals(id.name()));
    notes.fleet.runUntil(
        "the logs are drained", () -> notes.getEventCount("log_drained") == 7, NoteFleet.TIMEOUT);
    assertThat(notes.getEventCount("closed_log_read")).isOne();
    assertThat(notes.getEventCount("drain_started")).isEqualTo(7);
  }

  private static List<ObjectId> requestTailsFromUnreachableServers(NoteFleet notes) {
    List<ObjectId> ids = killOwnerOfTails(notes, 200);
    var faults = new FrameFaults();
    faults.blockedLane = Lane.BULK;
    SimulatedNetwork network = notes.fleet.getNetwork();
    notes.fleet.getNodes().forEach(node -> network.setFrameFaults(node.getIndex(), faults));

    notes.fleet.runFor(Duration.ofMillis(500));
    ids.forEach(id -> notes.submit(id, "GET", "key", "", null, _ -> {}));
    return ids;
  }

  /** Returns the objects of the node that was killed, each of which has a tail. */
  private static List<ObjectId> killOwnerOfTails(NoteFleet notes, int objectCount) {
    notes.put(NoteFleet.getId(0), "key", "");
    SimulatedNode owner = notes.findOwner(NoteFleet.getId(0));
    List<ObjectId> ids = IntStream.range(0, objectCount).mapToObj(NoteFleet::getId).toList();
    ids.forEach(id -> notes.put(id, "key", id.name()));
    List<ObjectId> ownedIds = ids.stream().filter(id -> notes.findOwner(id) == owner).toList();
    notes.fleet.runFor(Duration.ofSeconds(5));
    owner.kill();
    return ownedIds;
  }

  private static long countFailoverEvents(
      int replacedFollowerCount, boolean allowsCheckpoints, String eventName) {
    var notes = new NoteFleet(8);
    List<ObjectId> ids = IntStream.range(0, 200).mapToObj(NoteFleet::getId).toList();
    ids.forEach(id -> notes.put(id, "before", id.name()));
    notes.fleet.runFor(Duration.ofSeconds(5));
    SimulatedNode owner = notes.findOwner(ids.getFirst());
    List<ObjectId> ownedIds = ids.stream().filter(id -> notes.findOwner(id) == owner).toList();
    List<SimulatedNode> followers =
        notes.fleet.getNodes().stream()
            .filter(
                node -> node != owner && owner.getLogStatus().ensemble().contains(node.toString()))
            .toList();
    owner.getBucketFaults().conflictingPrefix = allowsCheckpoints ? null : "heads/";
    for (SimulatedNode follower : followers.subList(0, replacedFollowerCount)) {
      follower.kill();
      notes.fleet.runFor(Duration.ofSeconds(10));
    }
    ownedIds.forEach(id -> notes.put(id, "after", id.name()));
    notes.fleet.getNodes().forEach(node -> node.getBucketFaults().hasS3Latency = true);

    long earlierCount = notes.getEventCount(eventName);
    owner.kill();

    for (ObjectId id : ownedIds) {
      assertThat(notes.get(id, "before")).isEqualTo(id.name());
      assertThat(notes.get(id, "after")).isEqualTo(id.name());
    }
    return notes.getEventCount(eventName) - earlierCount;
  }
}
