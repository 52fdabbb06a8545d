package dev.tenure.simulation.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.simulation.fleet.SimulatedNode;
import java.time.Duration;
import java.util.List;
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
