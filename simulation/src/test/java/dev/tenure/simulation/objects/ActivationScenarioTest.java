package dev.tenure.simulation.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.object.host.ObjectHost;
import dev.tenure.core.object.lifecycle.ObjectCommand;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.session.endpoint.ObjectDirectory;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.simulation.fleet.SimulatedClient;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ActivationScenarioTest {
  private static final ObjectId ID = NoteFleet.getId(0);
  private static final String LARGE_VALUE = "x".repeat(400_000);

  @Test
  void limitsTheLookupsOfANodeWhateverItsShardCount() {
    var notes = new NoteFleet(0);
    notes.fleet.setShardCounts(List.of(16));
    SimulatedNode node = notes.fleet.addNode("zone-0");
    notes.fleet.runUntilSettled(NoteFleet.TIMEOUT);
    node.getBucketFaults().outage = BucketFaults.Outage.HANG;

    for (int index = 0; index < 45_000; index++) {
      ObjectId id = NoteFleet.getId(index);
      ObjectHost<?> host = node.getCore().getShard(id).getObjectHost();
      node.getLoop(id).runTask(() -> host.locate(id, ObjectDirectory.Hints.NONE, _ -> {}));
    }

    assertThat(NoteFleet.getStatus(node).activatingCount()).isEqualTo(40_000);
  }

  @Test
  void opensAndReleasesASmallObjectWithTwoRequestsForTheHeadEach() {
    var notes = new NoteFleet(3);
    notes.put(ID, "a", "1");
    notes.waitUntilReleased();

    assertThat(notes.countRequests(() -> notes.put(ID, "b", "2")))
        .isEqualTo(Map.of("GET heads", 1L, "PUT heads", 1L));
    assertThat(notes.countRequests(notes::waitUntilReleased)).isEqualTo(Map.of("PUT heads", 2L));

    Head head = notes.access.readHead(ID).head();
    assertThat(head.getLastPosition()).isEqualTo(new Position(head.epoch(), 2));
    assertThat(notes.access.verify(ID)).isEqualTo(Map.of("a", "1", "b", "2"));
  }

  @Test
  void reopensFromItsImageWithoutReadingBlobs() {
    var notes = new NoteFleet(3);
    IntStream.range(0, 5).forEach(index -> notes.put(ID, "k" + index, LARGE_VALUE));
    notes.waitUntilReleased();
    notes.fleet.runFor(Duration.ofSeconds(1));

    assertThat(notes.countRequests(() -> assertThat(notes.get(ID, "k4")).isEqualTo(LARGE_VALUE)))
        .doesNotContainKey("GET history");
  }

  @Test
  void rollsAnOldImageForwardAfterARestart() {
    var notes = new NoteFleet(3);
    notes.put(ID, "large", LARGE_VALUE);
    SimulatedNode first = notes.findOwner(ID);
    notes.shutDown(first);
    notes.put(ID, "later", "1");
    notes.waitUntilReleased();
    first.start();
    notes.fleet.runUntilSettled(NoteFleet.TIMEOUT);
    notes.fleet.runFor(Duration.ofSeconds(15));
    long imageCount = notes.getEventCount("image_used");

    assertThat(notes.get(ID, "later")).isEqualTo("1");

    assertThat(notes.findOwner(ID)).isSameAs(first);
    assertThat(notes.getEventCount("image_used")).isEqualTo(imageCount + 1);
  }

  @Test
  void refusesADamagedObjectByNameAndServesItOnceItIsRepaired() {
    var notes = new NoteFleet(3, ActivationConfig.create(Duration.ofSeconds(1), null, 1L << 30, 0));
    notes.put(ID, "large", LARGE_VALUE);
    notes.waitUntilReleased();
    String key = notes.access.listBlobs(ID).getFirst();
    byte[] intact = notes.access.bucket.getBody(key);
    notes.access.overwrite(key, Arrays.copyOf(intact, intact.length - 1));

    HostError error =
        ((InvocationResult.Failed) notes.request(ID, "GET", "large", "", null)).error();

    assertThat(error.hasCode(ErrorCode.CORRUPT_DATA)).isTrue();
    assertThat(error.message()).contains(key);
    notes.access.overwrite(key, intact);
    notes.fleet.runFor(Duration.ofSeconds(2));
    assertThat(notes.get(ID, "large")).isEqualTo(LARGE_VALUE);
  }

  @Test
  void reportsDamageThatAHistoryReadMeets() {
    var notes = new NoteFleet(3);
    Position first = notes.put(ID, "large", LARGE_VALUE);
    notes.waitUntilReleased();
    notes.put(ID, "large", "replaced");
    notes.access.listBlobs(ID).forEach(key -> notes.access.overwrite(key, new byte[] {1}));

    assertThat(notes.execute(ID, new ObjectCommand.Restore(new HistoryPoint.AtPosition(first))))
        .isInstanceOf(ObjectCommand.Failed.class);

    assertThat(notes.getEventCount("history_damaged")).isPositive();
  }

  @Test
  void checkpointsAnObjectWhoseRecordsAreLarge() {
    var notes = new NoteFleet(3);
    IntStream.range(0, 25).forEach(_ -> notes.put(ID, "large", LARGE_VALUE));

    notes.fleet.runFor(Duration.ofSeconds(1));

    Head head = notes.access.readHead(ID).head();
    assertThat(head.owner()).isNotNull();
    assertThat(head.getLastPosition().sequence()).isGreaterThan(20);
  }

  @Test
  void keepsIdleObjectsThroughALongBucketOutage() {
    var notes = new NoteFleet(3);
    long epoch = notes.put(ID, "a", "1").epoch();

    notes
        .fleet
        .getNodes()
        .forEach(node -> node.getBucketFaults().outage = BucketFaults.Outage.ERROR);
    notes.fleet.runFor(Duration.ofMinutes(2));
    notes.fleet.getNodes().forEach(node -> node.getBucketFaults().clear());
    notes.fleet.runFor(Duration.ofSeconds(5));

    assertThat(notes.put(ID, "a", "2")).isEqualTo(new Position(epoch, 2));
  }

  @Test
  void staysWithinItsMemoryLimitByReleasingIdleObjects() {
    long limitBytes = 4 << 20;
    var notes = new NoteFleet(1, ActivationConfig.create(Duration.ofHours(1), null, limitBytes, 0));
    for (int index = 0; index < 30; index++) {
      notes.put(NoteFleet.getId(index), "large", LARGE_VALUE);
      notes.fleet.runFor(Duration.ofSeconds(1));
      assertThat(NoteFleet.getStatus(notes.fleet.getNodes().getFirst()).memoryBytes())
          .isLessThan(limitBytes);
    }

    assertThat(notes.get(NoteFleet.getId(0), "large")).isEqualTo(LARGE_VALUE);
  }

  @Test
  void refusesAnActivationWhileBusyObjectsFillTheMemory() {
    var notes = new NoteFleet(1, ActivationConfig.create(Duration.ofHours(1), null, 300_000, 0));
    notes.put(ID, "large", LARGE_VALUE);
    notes.fleet.runFor(Duration.ofMillis(300));

    InvocationResult.Final outcome = notes.request(NoteFleet.getId(1), "PUT", "a", "1", null);

    assertThat(((InvocationResult.Failed) outcome).error().hasCode(ErrorCode.OVERLOADED)).isTrue();
    notes.waitUntilReleased();
    assertThat(notes.put(NoteFleet.getId(1), "a", "1").sequence()).isEqualTo(1);
  }

  @ParameterizedTest(name = "an idle state of {0} bytes, and an activation of {1} bytes")
  @CsvSource({"100000, 250000", "1, 400000"})
  void evictsAnIdleConnectedObjectForAnActivationThatDoesNotFit(int idleBytes, int activatedBytes) {
    var notes = new NoteFleet(1, ActivationConfig.create(Duration.ofSeconds(5), null, 300_000, 0));
    String value = "x".repeat(activatedBytes);
    notes.put(ID, "large", value);
    notes.waitUntilReleased();
    notes.subscribe(NoteFleet.getId(1), new SessionListener() {});
    notes.put(NoteFleet.getId(1), "a", "x".repeat(idleBytes));
    notes.fleet.runFor(Duration.ofMinutes(11));

    assertThat(notes.request(ID, "GET", "large", "", null)).asString().contains("overloaded");
    notes.fleet.runFor(Duration.ofSeconds(1));

    assertThat(notes.get(ID, "large")).isEqualTo(value);
  }

  @Test
  void refusesGrowthButNotReadsWhenABusyObjectExhaustsTheMemory() {
    var notes = new NoteFleet(1, ActivationConfig.create(Duration.ofHours(1), null, 300_000, 0));
    notes.put(ID, "large", LARGE_VALUE);
    var outcomes = new ArrayList<InvocationResult.Final>();

    for (int index = 0; index < 10; index++) {
      outcomes.add(notes.request(ID, "PUT", "k" + index, "x".repeat(2 << 20), null));
      notes.fleet.runFor(Duration.ofMillis(300));
    }

    assertThat(outcomes.getLast()).asString().contains("out of memory");
    assertThat(notes.get(ID, "large")).isEqualTo(LARGE_VALUE);
    notes.put(ID, "large", "smaller");
  }

  @Test
  void hibernatesAnObjectWithAnIdleSocketAndKeepsItsSubscription() {
    var notes =
        new NoteFleet(1, ActivationConfig.create(Duration.ofHours(1), null, 300_000, 1 << 20));
    SimulatedClient client = notes.subscribe(ID, new SessionListener() {});
    long epoch = notes.put(ID, "large", LARGE_VALUE).epoch();
    notes.fleet.runFor(Duration.ofSeconds(5));
    assertThat(NoteFleet.getStatus(notes.fleet.getNodes().getFirst()).memoryBytes())
        .isLessThan(50_000);

    assertThat(notes.put(ID, "a", "1").epoch()).isEqualTo(epoch);

    notes.fleet.runFor(Duration.ofSeconds(1));
    assertThat(NoteFleet.readMirror(client)).isEqualTo(Map.of("large", LARGE_VALUE, "a", "1"));
  }

  @Test
  void cutsTheHistoryOfAResidentObjectAtItsRetention() {
    var notes =
        new NoteFleet(
            1, ActivationConfig.create(Duration.ofHours(1), Duration.ofSeconds(10), 1L << 30, 0));
    for (int count = 0; count < 100; count++) {
      notes.put(ID, "large", LARGE_VALUE);
      notes.fleet.runFor(Duration.ofMillis(500));
    }

    assertThat(notes.access.readHead(ID).head().manifest().getStart().sequence())
        .isBetween(40L, 80L);
    assertThat(notes.access.listBlobs(ID)).hasSizeLessThan(10);
    assertThat(notes.access.verify(ID)).isEqualTo(Map.of("large", LARGE_VALUE));
  }

  @Test
  void verifiesWritesThatAreOnlyInSegmentsWithEveryNodeDead() {
    var notes = new NoteFleet(3);
    notes.put(ID, "a", "1");
    notes.fleet.runFor(Duration.ofSeconds(3));

    notes.fleet.getNodes().forEach(SimulatedNode::kill);

    assertThat(notes.access.readHead(ID).head().getLastPosition()).isEqualTo(Position.START);
    assertThat(notes.access.verify(ID)).isEqualTo(Map.of("a", "1"));
  }
}
