package dev.tenure.simulation.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.client.protocol.CallResult;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.simulation.fleet.SimulatedClient;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A failover serves the objects with waiting writes before those with idle sockets. */
class TakeoverOrderScenarioTest {
  @ParameterizedTest(name = "the sockets are at the dead node: {0}; it has heirs: {1}")
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void writesPassTheIdleObjectsOfADeadNode(boolean areSocketsAtOwner, boolean hasHeirs) {
    var notes = new NoteFleet(3);
    SimulatedNode dead = notes.fleet.getNodes().getFirst();
    var clients = new LinkedHashMap<ObjectId, SimulatedClient>();
    // An heir waits for no bucket write, and starts 300 objects in the time of one failover.
    int objectCount = hasHeirs ? 900 : 300;
    for (int index = 0; clients.size() < objectCount; index++) {
      ObjectId id = NoteFleet.getId(index);
      notes.put(id, "a", "1");
      if (notes.findOwner(id).equals(dead)) {
        SimulatedClient client = notes.subscribe(id, new SessionListener() {});
        client.setNodeFilter(node -> node.equals(dead) == (areSocketsAtOwner && dead.isRunning()));
        client.breakSocket(0);
        clients.put(id, client);
      }
    }
    notes.fleet.runFor(Duration.ofSeconds(5));
    // The recovery is held until every socket waits for its object.
    for (SimulatedNode node : notes.fleet.getNodes()) {
      node.getBucketFaults().hasS3Latency = true;
      node.getBucketFaults().conflictingPrefix =
          Segment.getPrefix(dead.getLogStatus().incarnation());
    }
    // Some objects have moved toward their sockets by now.
    int lostCount = NoteFleet.getStatus(dead).residentCount();
    clients.keySet().removeIf(id -> !notes.findOwner(id).equals(dead));
    String leaseKey = Lease.getKey(dead.getLogStatus().incarnation());
    dead.kill();
    if (!hasHeirs) {
      forbidHeirs(notes.fleet.getBucket(), leaseKey);
    }
    notes.fleet.runFor(Duration.ofSeconds(3));
    long startedCount = notes.getEventCount("state_prefetched");
    assertThat(startedCount).isLessThanOrEqualTo(64);
    var results = new ArrayList<CallResult>();
    clients.sequencedValues().reversed().stream()
        .limit(30)
        .forEach(client -> client.getSession().send(new byte[1], results::add));
    notes.fleet.runFor(Duration.ofMillis(50));
    // Up to a third of these objects are among those that have started already.
    assertThat(notes.getEventCount("state_prefetched") - startedCount).isBetween(15L, 30L);

    for (SimulatedNode node : notes.fleet.getNodes()) {
      node.getBucketFaults().clear();
      // With S3's latency, one slow request of a write would outlast all starts of the heirs.
      node.getBucketFaults().hasS3Latency = !hasHeirs;
      node.getBucketFaults().addedOneWayNanos = Duration.ofMillis(hasHeirs ? 20 : 0).toNanos();
    }

    // An heir starts all idle objects without the bucket, while a few writes still need a read.
    notes.waitUntil("the writes are answered", () -> results.size() >= (hasHeirs ? 24 : 30));

    String startEvent = hasHeirs ? "object_inherited" : "object_claimed_with_tail";
    assertThat(notes.getEventCount(startEvent)).isLessThan(lostCount);
    notes.fleet.runFor(Duration.ofSeconds(2));
    assertThat(notes.getEventCount(startEvent)).isEqualTo(lostCount);
    assertThat(results).hasSize(30);
  }

  private static void forbidHeirs(BucketStore bucket, String leaseKey) {
    Lease lease = Lease.decode(leaseKey, bucket.getBody(leaseKey));
    bucket.put(
        leaseKey,
        bucket.getEtag(leaseKey),
        lease.transitionTo(lease.state(), lease.writerId(), lease.closure(), null).encode());
  }
}
