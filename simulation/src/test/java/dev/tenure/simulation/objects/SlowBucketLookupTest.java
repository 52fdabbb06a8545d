package dev.tenure.simulation.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.client.protocol.SessionListener;
import dev.tenure.simulation.fleet.SimulatedClient;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A slow bucket must not cause more requests, which would keep it slow. */
class SlowBucketLookupTest {
  @Test
  void loadsNoStateOfALiveOwner() {
    var notes = new NoteFleet(6);
    List<ObjectId> ids = IntStream.range(0, 30).mapToObj(NoteFleet::getId).toList();
    ids.forEach(id -> notes.put(id, "a", "1"));
    notes.fleet.addNode("");
    notes.fleet.runFor(Duration.ofSeconds(5));
    delayBucket(notes, Duration.ofMillis(60));

    ids.forEach(id -> assertThat(subscribeAndRead(notes, id)).isEqualTo("1"));

    assertThat(notes.getEventCount("state_prefetched")).isZero();
  }

  private static String subscribeAndRead(NoteFleet notes, ObjectId id) {
    return NoteFleet.readMirror(notes.subscribe(id, new SessionListener() {})).get("a");
  }

  @Test
  void readsNoHeadForAQueuedLookupWhoseRequestsHaveExpired() {
    var notes = new NoteFleet(1);
    delayBucket(notes, Duration.ofMillis(200));
    int socketCount = 2000;
    List<SimulatedClient> clients =
        IntStream.range(0, socketCount)
            .mapToObj(index -> notes.connect(NoteFleet.getId(index), new SessionListener() {}))
            .toList();
    notes.fleet.runFor(Duration.ofSeconds(1));
    clients.forEach(
        client ->
            client.getSession().close(HostError.of(ErrorCode.UNAVAILABLE, "closed by the test")));

    Map<String, Long> counts = notes.countRequests(() -> notes.fleet.runFor(Duration.ofMinutes(2)));

    assertThat(counts.get("GET heads")).isLessThan(socketCount);
    assertThat(notes.getEventCount("activation_abandoned")).isGreaterThan(socketCount / 2);
  }

  @Test
  void completesActivationsWhileRequestsForOthersArriveFasterThanTheBucketAnswers() {
    var notes = new NoteFleet(1);
    delayBucket(notes, Duration.ofMillis(200));
    int requestsPerSecond = 1000;
    int requestCount = 0;

    for (int second = 0; second < 30; second++) {
      for (int index = 0; index < requestsPerSecond; index++) {
        notes.submit(NoteFleet.getId(requestCount++), "PUT", "a", "1", null, _ -> {});
      }
      notes.fleet.runFor(Duration.ofSeconds(1));
    }
    notes.fleet.runFor(Duration.ofSeconds(20));

    // If all reads queue in the bucket client, each claim waits behind them, and 900 complete.
    assertThat(notes.getEventCount("object_claimed")).isGreaterThan(3000);
  }

  private static void delayBucket(NoteFleet notes, Duration oneWayDelay) {
    for (SimulatedNode node : notes.fleet.getNodes()) {
      node.getBucketFaults().addedOneWayNanos = oneWayDelay.toNanos();
    }
  }
}
