package dev.tenure.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.LogPoint;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Peer;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ZoneSpreadTest {
  @Test
  void reportsALogThatLacksAZoneWithAnActiveNode() {
    FleetStatus fleet =
        createStatus(
            createLease("a1", "a2", "b1"),
            createLease("b1", "a1", "c1"),
            createLease("c1", "a1", "b1"));

    assertThat(ZoneSpread.create(fleet)).isEqualTo(new ZoneSpread(true, List.of("a1")));
    assertThat(fleet.health().problems())
        .containsExactly("a1: the copies of the log are not yet spread over the zones");
  }

  @Test
  void expectsNoMoreZonesThanTheFleetHas() {
    FleetStatus fleet = createStatus(createLease("a1", "a2", "b1"), createLease("b1", "a1", "a2"));

    assertThat(fleet.unspreadLogOwners()).isEmpty();
  }

  private static FleetStatus createStatus(Lease... leases) {
    var bucket = new BucketStatus(List.of(leases), List.of(), List.of(), List.of());
    return FleetStatus.create(bucket, List.of(), List.of(), List.of());
  }

  /** The first of {@code nodeNames} is the owner, and the first letter of a name is its zone. */
  private static Lease createLease(String... nodeNames) {
    List<Lease.Copy> copies =
        Stream.of(nodeNames)
            .map(
                name ->
                    new Peer(
                        UUID.randomUUID(),
                        UUID.randomUUID(),
                        name,
                        name.substring(0, 1),
                        name + ":1",
                        "0".repeat(64)))
            .map(peer -> new Lease.Copy(1, peer, 0))
            .toList();
    Peer owner = copies.getFirst().peer();
    return new Lease(
        new IncarnationId(UUID.randomUUID()),
        owner,
        "",
        30_000,
        Lease.State.ACTIVE,
        owner.processId(),
        1,
        copies,
        3,
        LogPoint.START,
        LogPoint.START,
        0,
        0,
        null,
        null);
  }
}
