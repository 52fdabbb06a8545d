package dev.tenure.simulation.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.wire.HostError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementScenarioTest {
  private static final ActivationConfig NEVER_IDLE =
      ActivationConfig.create(Duration.ofDays(1), null, 1L << 30, 0);

  @Test
  void givesANewNodeItsShareAtABoundedRateAndThenStopsMoving() {
    var notes = new NoteFleet(3, NEVER_IDLE);
    openObjects(notes, 600);
    notes.fleet.runFor(Duration.ofSeconds(40));
    assertThat(notes.getEventCount("object_handed_over")).isZero();

    SimulatedNode added = notes.fleet.addNode("zone-0");
    notes.fleet.runFor(Duration.ofSeconds(20));
    assertThat(notes.getEventCount("object_handed_over")).isBetween(20L, 4L * 20);
    notes.fleet.runFor(Duration.ofMinutes(2));

    int addedCount = NoteFleet.getStatus(added).residentCount();
    assertThat(addedCount).isBetween(110, 151);
    notes.fleet.runFor(Duration.ofMinutes(5));
    assertThat(notes.getEventCount("object_handed_over")).isEqualTo(addedCount);
    IntStream.range(0, 600)
        .forEach(
            index -> assertThat(notes.get(NoteFleet.getId(index), "index")).isEqualTo("" + index));
  }

  @Test
  void movesTheNeighboursOfAHotObjectAway() {
    var notes = new NoteFleet(3, NEVER_IDLE);
    openObjects(notes, 30);
    ObjectId hot = NoteFleet.getId(0);
    SimulatedNode owner = notes.findOwner(hot);
    long epoch = notes.access.readHead(hot).head().epoch();
    notes.fleet.runFor(Duration.ofSeconds(30));

    sendReads(notes, hot, 15, Duration.ofSeconds(25));

    assertThat(notes.findOwner(hot)).isSameAs(owner);
    assertThat(NoteFleet.getStatus(owner).residentCount()).isEqualTo(1);
    assertThat(notes.put(hot, "a", "1").epoch()).isEqualTo(epoch);
  }

  @Test
  void movesNothingWhileShortBurstsOverloadOneNodeAfterAnother() {
    var notes = new NoteFleet(3, NEVER_IDLE);
    openObjects(notes, 150);
    notes.fleet.runFor(Duration.ofSeconds(30));

    for (int index = 0; index < 3; index++) {
      sendReads(notes, NoteFleet.getId(index), 15, Duration.ofSeconds(12));
      notes.fleet.runFor(Duration.ofSeconds(12));
    }

    assertThat(notes.getEventCount("object_handed_over")).isZero();
  }

  @Test
  void spreadsADeadNodesObjectsOverTheOtherZones() {
    var notes = new NoteFleet(6, NEVER_IDLE);
    openObjects(notes, 240);
    SimulatedNode dead = notes.fleet.getNodes().getFirst();
    List<SimulatedNode> others =
        notes.fleet.getNodes().stream()
            .filter(node -> !node.getZone().equals(dead.getZone()))
            .toList();
    List<Integer> before =
        others.stream().map(node -> NoteFleet.getStatus(node).residentCount()).toList();

    dead.kill();
    IntStream.range(0, 240)
        .forEach(
            index -> assertThat(notes.get(NoteFleet.getId(index), "index")).isEqualTo("" + index));

    for (int index = 0; index < others.size(); index++) {
      assertThat(NoteFleet.getStatus(others.get(index)).residentCount() - before.get(index))
          .isBetween(2, 25);
    }
  }

  @Test
  void handsTheStateOverDirectlyInADrain() {
    var notes = new NoteFleet(3, NEVER_IDLE);
    ObjectId id = NoteFleet.getId(0);
    String value = "x".repeat(1 << 20);
    IntStream.range(0, 6).forEach(index -> notes.put(id, "k" + index, value));

    Map<String, Long> requests =
        notes.countRequests(
            () -> {
              notes.shutDown(notes.findOwner(id));
              notes.fleet.runFor(Duration.ofSeconds(1));
            });

    assertThat(requests).doesNotContainKey("GET history");
    assertThat(NoteFleet.getStatus(notes.findOwner(id)).memoryBytes()).isGreaterThan(6 << 20);
    assertThat(notes.get(id, "k5")).isEqualTo(value);
    assertThat(notes.getEventCount("object_claimed")).isEqualTo(1);
    assertThat(notes.getEventCount("object_transferred")).isEqualTo(1);
    assertThat(notes.getEventCount("object_claimed_with_tail")).isZero();
  }

  @Test
  void socketsFollowAHandoverWithoutWaitingForBucketReads() {
    var notes = new NoteFleet(3, NEVER_IDLE);
    String value = "x".repeat(64 << 10);
    List<ObjectId> ids = IntStream.range(0, 60).mapToObj(NoteFleet::getId).toList();
    for (ObjectId id : ids) {
      notes.put(id, "k", value);
      notes.subscribe(id, new SessionListener() {});
    }

    Map<String, Long> requests =
        notes.countRequests(() -> notes.shutDown(notes.findOwner(ids.getFirst())));

    assertThat(requests).doesNotContainKey("GET history");
    assertThat(requests.getOrDefault("GET heads", 0L))
        .as("head reads, of sockets that reach the target before the released head does")
        .isEqualTo(notes.getEventCount("search_replaced_by_handover"))
        .isLessThan(notes.getEventCount("object_handed_over") / 2);
    assertThat(ids).allSatisfy(id -> assertThat(notes.get(id, "k")).isEqualTo(value));
  }

  @Test
  void neverPlacesAnObjectOnCodeOlderThanItsSchemaVersion() {
    var notes = new NoteFleet(2, NEVER_IDLE);
    notes.fleet.setApplicationFactory(_ -> NoteFleet.createApplication(2));
    SimulatedNode upgraded = notes.fleet.addNode("zone-2");
    notes.fleet.runUntilSettled(NoteFleet.TIMEOUT);
    notes.fleet.runFor(Duration.ofSeconds(5));
    openObjects(notes, 20);
    ObjectId id =
        IntStream.range(0, 20)
            .mapToObj(NoteFleet::getId)
            .filter(each -> notes.findOwner(each) == upgraded)
            .findFirst()
            .orElseThrow();

    notes.shutDown(upgraded);
    HostError error =
        ((InvocationResult.Failed) notes.request(id, "GET", "index", "", null)).error();

    assertThat(error.isRetryable()).isTrue();
    assertThat(notes.access.readHead(id).head().owner()).isNull();
    SimulatedNode replacement = notes.fleet.addNode("zone-2");
    notes.fleet.runFor(Duration.ofSeconds(5));
    assertThat(notes.get(id, "index")).isNotEmpty();
    assertThat(notes.findOwner(id)).isSameAs(replacement);
  }

  @Test
  void findsAMovedObjectWithoutTheBucket() {
    var notes = new NoteFleet(3, NEVER_IDLE);
    openObjects(notes, 20);
    SimulatedNode added = notes.fleet.addNode("zone-0");
    notes.fleet.runUntilSettled(NoteFleet.TIMEOUT);
    notes.fleet.runFor(Duration.ofSeconds(5));

    notes
        .fleet
        .getNodes()
        .forEach(node -> node.getBucketFaults().outage = BucketFaults.Outage.HANG);

    // The new node is now the placement target of some objects that it does not hold.
    IntStream.range(0, 20)
        .forEach(
            index -> assertThat(notes.get(NoteFleet.getId(index), "index")).isEqualTo("" + index));
    assertThat(notes.getEventCount("owner_found_by_search")).isPositive();
    assertThat(NoteFleet.getStatus(added).residentCount()).isZero();
  }

  @Test
  void activatesEveryObjectAfterAFullRestartWhileTheBucketThrottles() {
    var notes = new NoteFleet(3, NEVER_IDLE);
    openObjects(notes, 2000);
    notes.fleet.getNodes().forEach(SimulatedNode::kill);
    for (SimulatedNode node : notes.fleet.getNodes()) {
      node.getBucketFaults().hasS3Latency = true;
      node.getBucketFaults().slowDownRate = 0.2;
      node.start();
    }
    notes.fleet.runUntilSettled(NoteFleet.TIMEOUT);
    var outcomes = new ArrayList<InvocationResult.Final>();

    IntStream.range(0, 2000)
        .forEach(
            index -> notes.submit(NoteFleet.getId(index), "GET", "index", "", null, outcomes::add));
    notes.waitUntil("every request is answered", () -> outcomes.size() == 2000);

    assertThat(outcomes)
        .allMatch(
            outcome ->
                outcome instanceof InvocationResult.Answered answer && answer.body().length > 0);
    assertThat(notes.fleet.getBucket().listKeys("leases/")).hasSize(6);
  }

  @Test
  void raisesTheFloorWithoutPassingAWriteWhenMaintenanceTakesSeveralSlices() {
    var notes = new NoteFleet(3, NEVER_IDLE);
    openObjects(notes, 900);
    List<String> firstSegmentKeys = notes.fleet.getBucket().listKeys("logs/");
    for (int index = 0; index < 900; index++) {
      notes.put(NoteFleet.getId(index), "second", "" + index);
      notes.fleet.runFor(Duration.ofMillis(1200));
    }

    assertThat(notes.fleet.getBucket().listKeys("logs/"))
        .doesNotContainAnyElementsOf(firstSegmentKeys);
    notes.fleet.getNodes().getFirst().kill();
    IntStream.range(0, 900)
        .forEach(
            index -> assertThat(notes.get(NoteFleet.getId(index), "second")).isEqualTo("" + index));
  }

  private static void sendReads(
      NoteFleet notes, ObjectId id, int countPer10Millis, Duration duration) {
    for (int millis = 0; millis < duration.toMillis(); millis += 10) {
      IntStream.range(0, countPer10Millis)
          .forEach(_ -> notes.submit(id, "GET", "index", "", null, _ -> {}));
      notes.fleet.runFor(Duration.ofMillis(10));
    }
  }

  private static void openObjects(NoteFleet notes, int count) {
    IntStream.range(0, count)
        .forEach(index -> notes.put(NoteFleet.getId(index), "index", "" + index));
  }
}
