package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.log.segment.Segment;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.port.BucketStore;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A recoverer's segment is damaged before its log is drained from the disks. */
class DamagedFenceTest {
  private final ObjectFleet objects = ObjectFleet.start(ScriptedObject::new);
  private final BucketStore bucket = objects.fleet.getBucket();

  @Test
  void drainEmptiesADamagedFinalSegment() {
    Segment original = fenceLog();
    String key = Segment.getKey(original.incarnation(), original.slot());

    bucket.corruptBody(key);
    objects.runFor(Duration.ofMinutes(2));

    assertThat(bucket.getBody(key)).isEqualTo(original.removeEntries().encode());
    assertThat(objects.get(FIRST, "get").body()).isEqualTo("a=2");
  }

  @Test
  void drainEmptiesAFenceThatIsRepairedBetweenItsReadAndWrite() {
    Segment original = fenceLog();
    String key = Segment.getKey(original.incarnation(), original.slot());
    bucket.corruptBody(key);
    setConflictingPrefix(key);
    objects.runFor(Duration.ofMinutes(2));
    assertThat(objects.getEventCount("log_drained")).isPositive();

    bucket.replaceKeys(key, Map.of(key, original.encode()));
    setConflictingPrefix(null);
    objects.runFor(Duration.ofMinutes(2));

    assertThat(bucket.getBody(key)).isEqualTo(original.removeEntries().encode());
  }

  private void setConflictingPrefix(String prefix) {
    objects.fleet.getNodes().forEach(node -> node.getBucketFaults().conflictingPrefix = prefix);
  }

  /** Kills an owner with a write that is not uploaded, and returns its log's final segment. */
  private Segment fenceLog() {
    objects.post(FIRST, "put a 1");
    objects.runFor(Duration.ofSeconds(5));
    SimulatedNode owner = objects.findOwner(FIRST);
    String prefix = Segment.getPrefix(owner.getLogStatus().incarnation());
    objects.setUnavailablePrefix(prefix);
    objects.post(FIRST, "put a 2");
    owner.kill();
    // An upload that is still in flight must fail too.
    objects.runFor(Duration.ofMillis(500));
    objects.setUnavailablePrefix(null);
    objects.waitUntil("the log is fenced", () -> findFinalSegment(prefix).isPresent());
    Segment original = findFinalSegment(prefix).orElseThrow();
    assertThat(original.run().entries()).isNotEmpty();
    return original;
  }

  private Optional<Segment> findFinalSegment(String prefix) {
    return bucket.listKeys(prefix).stream()
        .map(key -> Segment.decode(key, bucket.getBody(key)))
        .filter(segment -> segment.kind().isFinal())
        .findFirst();
  }
}
