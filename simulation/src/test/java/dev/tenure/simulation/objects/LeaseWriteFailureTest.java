package dev.tenure.simulation.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.cluster.ClusterConfig;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.object.claim.ActivationConfig;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idle node writes only its lease, whose failures say nothing about the other keys. */
class LeaseWriteFailureTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void createsObjectsOnIdleNodesWhileOnlyLeaseWritesFail(int nodeCount) {
    // The lease outlasts the test, because its expiry would pause the node (R3).
    Duration leaseDuration = Duration.ofSeconds(ClusterConfig.NODE_LEASE_SECONDS);
    ClusterConfig cluster =
        ClusterConfig.create("", leaseDuration, Duration.ofMinutes(10), 1L << 30);
    var notes = new NoteFleet(nodeCount, cluster, ActivationConfig.createDefault());
    notes.fleet.getNodes().forEach(node -> node.getBucketFaults().unwritablePrefix = Lease.PREFIX);

    for (int index = 0; index < 4; index++) {
      notes.fleet.runFor(Duration.ofSeconds(10L << index));
      notes.put(NoteFleet.getId(index), "a", "1");

      assertThat(notes.get(NoteFleet.getId(index), "a")).isEqualTo("1");
    }
  }
}
