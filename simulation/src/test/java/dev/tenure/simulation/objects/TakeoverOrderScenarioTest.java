package dev.tenure.simulation.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.client.protocol.CallResult;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.object.ownership.ActivationConfig;
import dev.tenure.simulation.fleet.SimulatedClient;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.FormatVersion;
import java.time.Duration;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A failover serves the objects with waiting writes before those with idle sockets. */
class TakeoverOrderScenarioTest {
  @ParameterizedTest(name = "the sockets are at the dead node: {0}; it has heirs: {1}")
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void writesPassTheIdleObjectsOfADeadNode(boolean areSocketsAtOwner, boolean hasHeirs) {
    int format = hasHeirs ? FormatVersion.SUCCESSION : FormatVersion.MIN_ENABLED;
    var notes = new NoteFleet(3, ActivationConfig.createDefault(), format);
    SimulatedNode dead = notes.fleet.getNodes().getFirst();
    var clients = new ArrayList<SimulatedClient>();
    for (int index = 0; clients.size() < 300; index++) {
      ObjectId id = NoteFleet.getId(index);
      notes.put(id, "a", "1");
      if (notes.findOwner(id).equals(dead)) {
        SimulatedClient client = notes.subscribe(id, new SessionListener() {});
        client.setNodeFilter(node -> node.equals(dead) == (areSocketsAtOwner && dead.isRunning()));
        client.breakSocket(0);
        clients.add(client);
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
    dead.kill();
    notes.fleet.runFor(Duration.ofSeconds(3));
    long startedCount = notes.getEventCount("state_prefetched");
    assertThat(startedCount).isLessThanOrEqualTo(64);
    var results = new ArrayList<CallResult>();
    clients
        .subList(290, 300)
        .forEach(client -> client.getSession().send(new byte[1], results::add));
    notes.fleet.runFor(Duration.ofMillis(50));
    assertThat(notes.getEventCount("state_prefetched") - startedCount).isBetween(5L, 10L);

    notes.fleet.getNodes().forEach(node -> node.getBucketFaults().clear());

    notes.waitUntil("the writes are answered", () -> results.size() == 10);

    // An heir waits for no bucket write, so its idle objects may have started by now.
    if (!hasHeirs) {
      assertThat(notes.getEventCount("object_claimed_with_tail")).isLessThan(lostCount);
    }
    notes.fleet.runFor(Duration.ofSeconds(2));
    assertThat(notes.getEventCount(hasHeirs ? "object_inherited" : "object_claimed_with_tail"))
        .isEqualTo(lostCount);
  }
}
