package dev.tenure.simulation.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Nothing that a node starts by choice during a bucket outage makes a resident object wait. */
class OutageScenarioTest {
  private static final int OBJECT_COUNT = 300;

  @ParameterizedTest
  @EnumSource(names = {"ERROR", "HANG", "WRITES"})
  void rebalancingStopsNoObject(BucketFaults.Outage outage) {
    NoteFleet notes = openObjects(ActivationConfig.create(Duration.ofDays(1), null, 1L << 30, 0));
    notes.fleet.runFor(Duration.ofSeconds(20));
    notes.fleet.addNode("zone-0");
    notes.fleet.runFor(Duration.ofSeconds(3));
    assertThat(notes.getEventCount("object_handed_over")).isZero();

    startOutage(notes, outage);

    checkThatObjectsConfirmWrites(notes, OBJECT_COUNT);
    notes.waitUntil("objects move", () -> notes.getEventCount("object_handed_over") > 0);
  }

  @ParameterizedTest
  @EnumSource(names = {"ERROR", "HANG", "WRITES"})
  void shutdownStopsNoObject(BucketFaults.Outage outage) {
    NoteFleet notes = openObjects(ActivationConfig.createDefault());
    SimulatedNode node = notes.fleet.getNodes().getFirst();

    startOutage(notes, outage);
    node.shutDown(() -> {});

    checkThatObjectsConfirmWrites(notes, OBJECT_COUNT);
    notes.waitUntil("the node has left", () -> !node.isRunning());
  }

  @ParameterizedTest
  @EnumSource(names = {"ERROR", "HANG", "WRITES"})
  void idleTimeoutStopsNoObject(BucketFaults.Outage outage) {
    NoteFleet notes = openObjects(ActivationConfig.createDefault());
    notes.fleet.runFor(Duration.ofSeconds(59).minusNanos(notes.world.getNowNanos()));

    startOutage(notes, outage);

    checkThatObjectsConfirmWrites(notes, OBJECT_COUNT);
    notes.waitUntilReleased();
  }

  @ParameterizedTest
  @EnumSource(names = {"ERROR", "HANG", "WRITES"})
  void memoryPressureStopsNoObject(BucketFaults.Outage outage) {
    var notes = new NoteFleet(3, ActivationConfig.create(Duration.ofDays(1), null, 16 << 20, 0));
    IntStream.range(0, 30).forEach(index -> notes.put(NoteFleet.getId(index), "a", "1"));

    startOutage(notes, outage);
    IntStream.range(0, 14)
        .forEach(index -> notes.put(NoteFleet.getId(0), "k" + index, "x".repeat(1 << 20)));

    checkThatObjectsConfirmWrites(notes, 30);
    notes.waitUntil("an object is evicted", () -> notes.getEventCount("object_released") > 0);
  }

  /** If its peers fail the bucket probe too, the node does not withdraw, and gets offers. */
  @ParameterizedTest
  @CsvSource({"false,node_withdrawn", "true,handover_declined"})
  void nodeWithoutTheBucketIsGivenNoObject(boolean failsProbes, String expectedEvent) {
    NoteFleet notes = openObjects(ActivationConfig.create(Duration.ofDays(1), null, 1L << 30, 0));
    notes.fleet.runFor(Duration.ofSeconds(20));
    SimulatedNode added = notes.fleet.addNode("zone-0");
    notes.fleet.runFor(Duration.ofSeconds(3));

    if (failsProbes) {
      notes.fleet.failBucketProbes();
    }
    added.getBucketFaults().outage = BucketFaults.Outage.HANG;
    notes.fleet.runFor(Duration.ofSeconds(22));

    assertThat(notes.getEventCount(expectedEvent)).isPositive();
    assertThat(notes.getEventCount("object_handed_over")).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"ERROR", "HANG", "WRITES"})
  void coldObjectsAreRefusedQuicklyAndLeaveNoLookupsBehind(BucketFaults.Outage outage) {
    NoteFleet notes = openObjects(ActivationConfig.createDefault());
    startOutage(notes, outage);
    notes.fleet.runFor(Duration.ofSeconds(5));

    for (int index = OBJECT_COUNT; index < OBJECT_COUNT + 300; index++) {
      long startNanos = notes.world.getNowNanos();
      InvocationResult.Final outcome = notes.request(NoteFleet.getId(index), "GET", "a", "", null);
      assertThat(Duration.ofNanos(notes.world.getNowNanos() - startNanos))
          .isLessThan(Duration.ofMillis(index < OBJECT_COUNT + 200 ? 1500 : 50));
      assertThat(outcome.toString())
          .contains("unavailable", "REFUSED", "until the bucket works again");
    }

    assertThat(notes.fleet.getNodes())
        .allMatch(node -> NoteFleet.getStatus(node).activatingCount() <= 8);
    notes.fleet.getNodes().forEach(node -> node.getBucketFaults().clear());
    notes.fleet.runFor(Duration.ofSeconds(12));
    assertThat(notes.get(NoteFleet.getId(OBJECT_COUNT + 299), "a")).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"ERROR", "HANG", "WRITES"})
  void runningObjectsAreJoinedThroughAnyNodeAfterAnotherIsLost(BucketFaults.Outage outage) {
    var notes = new NoteFleet(5);
    // A socket makes its gateway the owner, which is often not the placement target.
    List<ObjectId> ids = IntStream.range(0, 40).mapToObj(NoteFleet::getId).toList();
    ids.forEach(id -> notes.subscribe(id, new SessionListener() {}));
    notes.fleet.runFor(Duration.ofSeconds(20));
    SimulatedNode lost = notes.findOwner(ids.getFirst());
    List<ObjectId> survivors = ids.stream().filter(id -> notes.findOwner(id) != lost).toList();

    startOutage(notes, outage);
    lost.kill();
    notes.fleet.runFor(Duration.ofSeconds(5));

    var outcomes = new ArrayList<InvocationResult.Final>();
    for (int round = 0; round < 10; round++) {
      survivors.forEach(id -> notes.submit(id, "PUT", "a", "2", null, outcomes::add));
    }
    notes.fleet.runFor(Duration.ofSeconds(2));
    assertThat(outcomes)
        .hasSize(10 * survivors.size())
        .hasOnlyElementsOfType(InvocationResult.Answered.class);
    assertThat(notes.request(ids.getFirst(), "GET", "a", "", null).toString())
        .contains("until the bucket works again");
  }

  @ParameterizedTest
  @EnumSource(names = {"ERROR", "HANG"})
  void runningObjectsAreJoinedThroughAnyNodeBesideAFailedLink(BucketFaults.Outage outage) {
    var notes = new NoteFleet(5);
    IntStream.range(0, 40)
        .forEach(index -> notes.subscribe(NoteFleet.getId(index), new SessionListener() {}));
    startOutage(notes, outage);
    notes.fleet.getNetwork().blockLinks(List.of(0), List.of(1));
    notes.fleet.getNetwork().blockLinks(List.of(1), List.of(0));
    notes.fleet.runFor(Duration.ofSeconds(5));

    var outcomes = new ArrayList<InvocationResult.Final>();
    for (int index = 0; index < 400; index++) {
      notes.submit(NoteFleet.getId(index % 40), "PUT", "a", "2", null, outcomes::add);
    }
    notes.fleet.runFor(Duration.ofSeconds(5));

    assertThat(outcomes).hasSize(400).hasOnlyElementsOfType(InvocationResult.Answered.class);
  }

  private static NoteFleet openObjects(ActivationConfig config) {
    var notes = new NoteFleet(3, config);
    IntStream.range(0, OBJECT_COUNT).forEach(index -> notes.put(NoteFleet.getId(index), "a", "1"));
    return notes;
  }

  private static void startOutage(NoteFleet notes, BucketFaults.Outage outage) {
    notes.fleet.getNodes().forEach(node -> node.getBucketFaults().outage = outage);
  }

  /** Writes to each object late in the outage, and then ends the outage. */
  private static void checkThatObjectsConfirmWrites(NoteFleet notes, int objectCount) {
    notes.fleet.runFor(Duration.ofSeconds(20));
    var outcomes = new ArrayList<InvocationResult.Final>();
    IntStream.range(0, objectCount)
        .forEach(
            index -> notes.submit(NoteFleet.getId(index), "PUT", "a", "2", null, outcomes::add));
    notes.fleet.runFor(Duration.ofSeconds(2));

    assertThat(outcomes.stream().filter(InvocationResult.Answered.class::isInstance).count())
        .as("confirmed writes")
        .isEqualTo(objectCount);
    notes.fleet.getNodes().forEach(node -> node.getBucketFaults().clear());
  }
}
