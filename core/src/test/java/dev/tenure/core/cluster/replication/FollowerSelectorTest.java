package dev.tenure.core.cluster.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.core.model.Peer;
import java.util.HashMap;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FollowerSelectorTest {
  @ParameterizedTest
  @CsvSource({"3, 1", "60, 1", "3, 3", "60, 3", "60, 2", "40, 4"})
  void spreadsCopiesOverZonesAndEvenlyOverNodes(int nodeCount, int zoneCount) {
    List<Peer> peers =
        IntStream.range(0, nodeCount)
            .mapToObj(
                index ->
                    new Peer(
                        new UUID(0, index),
                        new UUID(1, index),
                        "node-" + index,
                        "zone-" + index % zoneCount,
                        "",
                        ""))
            .toList();
    var followedCounts = new HashMap<Peer, Integer>();

    for (Peer owner : peers) {
      List<Peer> followers = FollowerSelector.rankFollowers(owner, peers, _ -> true).subList(0, 2);
      followers.forEach(follower -> followedCounts.merge(follower, 1, Integer::sum));
      assertThat(followers).doesNotContain(owner);
      assertThat(
              List.of(owner, followers.get(0), followers.get(1)).stream()
                  .map(Peer::zone)
                  .distinct())
          .hasSize(Math.min(3, zoneCount));
    }

    assertThat(followedCounts).hasSize(nodeCount);
    assertThat(followedCounts.values()).containsOnly(2);
  }
}
