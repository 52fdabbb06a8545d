package dev.tenure.simulation.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.claim.ActivationConfig;
import dev.tenure.core.session.endpoint.InvocationResult;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketFaults;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An activation that waits for a recovery, a disk or a bucket key blocks no other object. */
class BlockedActivationTest {
  private static final ObjectId HEALTHY_ID = NoteFleet.getId(0);
  private static final String LARGE_VALUE = "x".repeat(400_000);
  private static final double STALL_MILLIS = 1e8;

  @Test
  void activatesAnObjectWhileRecoveriesWaitForDisks() {
    NoteFleet notes = startFleet(3, 0);
    List<ObjectId> ids = IntStream.rangeClosed(1, 18).mapToObj(NoteFleet::getId).toList();
    ids.forEach(id -> writeAndRelease(notes, id, 1));
    ids.forEach(id -> notes.put(id, "a", "1"));
    notes.fleet.getNodes().stream().skip(1).forEach(SimulatedNode::kill);
    notes.fleet.runFor(Duration.ofSeconds(90));

    for (ObjectId id : ids) {
      notes.submit(id, "GET", "a", "", null, _ -> {});
      notes.fleet.runFor(Duration.ofMillis(100));
    }
    notes.fleet.runFor(Duration.ofSeconds(25));

    assertThat(notes.getEventCount("state_prefetched")).isPositive();
    assertHealthyObjectAnswers(notes);
  }

  @Test
  void activatesAnObjectWhileTheHistoryOfAnotherIsUnreadable() {
    NoteFleet notes = startFleet(1, 0);
    ObjectId unreadableId = NoteFleet.getId(1);
    writeAndRelease(notes, unreadableId, 8);
    BucketFaults faults = notes.fleet.getNodes().getFirst().getBucketFaults();
    String prefix = HistoryKeys.getBlobPrefix(ObjectKey.of(unreadableId));
    faults.unavailablePrefix = prefix;

    InvocationResult.Final outcome = notes.request(unreadableId, "GET", "a", "", null);
    notes.fleet.runFor(Duration.ofSeconds(5));

    assertHealthyObjectAnswers(notes);
    assertThat(outcome).asString().contains("unavailable", prefix);
    faults.clear();
    notes.waitUntilReleased();
    assertThat(notes.get(unreadableId, "k0")).isEqualTo(LARGE_VALUE);
  }

  @Test
  void continuesALoadInTheSameEpochAfterABucketOutage() {
    NoteFleet notes = startFleet(1, 0);
    BucketFaults faults = notes.fleet.getNodes().getFirst().getBucketFaults();
    faults.unavailablePrefix = HistoryKeys.getBlobPrefix(ObjectKey.of(HEALTHY_ID));
    notes.submit(HEALTHY_ID, "GET", "a", "", null, _ -> {});
    notes.waitUntil(
        "the object is claimed", () -> notes.access.readHead(HEALTHY_ID).head().owner() != null);
    long epoch = notes.access.readHead(HEALTHY_ID).head().epoch();

    faults.outage = BucketFaults.Outage.ERROR;
    notes.fleet.runFor(Duration.ofSeconds(20));
    faults.clear();
    notes.waitUntil(
        "the node no longer refuses lookups",
        () -> !notes.fleet.getNodes().getFirst().getLogStatus().bucketFailing());

    assertThat(notes.put(HEALTHY_ID, "a", "1").epoch()).isEqualTo(epoch);
  }

  @Test
  void loadsFromTheBucketWhileTheImageDiskIsStalled() {
    NoteFleet notes = startFleet(1, 1L << 30);
    notes.fleet.getNodes().getFirst().getDirectory().getImages().maxLatencyMillis = STALL_MILLIS;

    assertHealthyObjectAnswers(notes);
  }

  @Test
  void releasesTheMemoryOfImageWritesWhileTheDiskIsStalled() {
    NoteFleet notes = startFleet(1, 1L << 30);
    SimulatedNode node = notes.fleet.getNodes().getFirst();
    node.getDirectory().getImages().maxLatencyMillis = STALL_MILLIS;

    IntStream.rangeClosed(1, 5).forEach(index -> writeAndRelease(notes, NoteFleet.getId(index), 1));
    notes.fleet.runFor(Duration.ofSeconds(5));

    var budget = node.getCore().getShard(HEALTHY_ID).getContext().memory().getBudget();
    assertThat(budget.getUsedBytes(MemoryPurpose.IMAGE)).as("the memory of image writes").isZero();
  }

  private static NoteFleet startFleet(int nodeCount, long imageCapacityBytes) {
    var notes =
        new NoteFleet(
            nodeCount,
            ActivationConfig.create(Duration.ofSeconds(5), null, 4 << 20, imageCapacityBytes));
    writeAndRelease(notes, HEALTHY_ID, 6);
    return notes;
  }

  private static void writeAndRelease(NoteFleet notes, ObjectId id, int valueCount) {
    IntStream.range(0, valueCount).forEach(index -> notes.put(id, "k" + index, LARGE_VALUE));
    notes.waitUntilReleased();
    notes.fleet.runFor(Duration.ofSeconds(1));
  }

  private static void assertHealthyObjectAnswers(NoteFleet notes) {
    assertThat(notes.request(HEALTHY_ID, "PUT", "a", "1", null))
        .as("the healthy object answers")
        .isInstanceOf(InvocationResult.Answered.class);
    assertThat(notes.get(HEALTHY_ID, "k0")).isEqualTo(LARGE_VALUE);
  }
}
