package dev.tenure.simulation.actor;

import static dev.tenure.simulation.actor.ObjectFleet.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.segment.Segment;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.object.model.ActorConfig;
import dev.tenure.core.object.model.ObjectDefinition;
import dev.tenure.simulation.fleet.Fleet;
import dev.tenure.simulation.fleet.SimulatedNode;
import dev.tenure.simulation.objects.BucketAccess;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log closes as complete, although only a damaged segment has its first entries (R6, R10). */
class CompleteLogRepairTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void declaresTheLossOnANodeThatGetsItsTailFromAPeer(long seed) {
    var objects =
        new ObjectFleet(
            seed, ActorConfig.createDefault(), ObjectDefinition.of("test", ScriptedObject::new));
    Fleet fleet = objects.fleet;
    objects.post(FIRST, "put a 1");
    objects.runFor(Duration.ofSeconds(5));
    SimulatedNode owner = objects.findOwner(FIRST);
    IncarnationId log = owner.getLogStatus().incarnation();
    List<String> segmentKeys = fleet.getBucket().listKeys(Segment.getPrefix(log));
    // The floor stays while no checkpoint is stored.
    owner.getBucketFaults().unavailablePrefix = "heads/";
    List<SimulatedNode> followers = fleet.getFollowers(owner);
    IntStream.range(0, 6).forEach(index -> fleet.addNode("zone-" + index % 3));
    for (SimulatedNode follower : followers) {
      objects.runFor(Duration.ofSeconds(5));
      follower.kill();
    }
    objects.runFor(Duration.ofSeconds(5));
    assertThat(objects.findOwner(FIRST)).isSameAs(owner);
    segmentKeys.forEach(fleet.getBucket()::corruptBody);
    List<SimulatedNode> servers = fleet.getFollowers(owner);
    owner.kill();
    objects.runFor(Duration.ofSeconds(5));
    objects.submit(FIRST, "GET", "get", null, null);
    objects.runFor(Duration.ofSeconds(5));
    assertThat(objects.getEventCount("loss_declared")).isZero();
    fleet.getNodes().stream()
        .filter(node -> !servers.contains(node))
        .forEach(node -> node.getBucketFaults().unavailablePrefix = Lease.getKey(log));

    new BucketAccess(fleet.getBucket()).repairLog(log);
    objects.runFor(Duration.ofMinutes(1));
    fleet.getNodes().forEach(node -> node.getBucketFaults().clear());

    assertThat(objects.get(FIRST, "get").body()).isEmpty();
    assertThat(objects.readHead(FIRST).claim().losses()).as("the loss entries").hasSize(1);
  }
}
