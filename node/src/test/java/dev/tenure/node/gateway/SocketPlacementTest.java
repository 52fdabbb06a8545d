package dev.tenure.node.gateway;

import static dev.tenure.node.gateway.SocketPlacement.SOCKETS_PER_SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tenure.api.ObjectId;
import dev.tenure.core.model.ObjectKey;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SocketPlacementTest {
  private static final ObjectId BOARD = new ObjectId("board", "crowded");
  private static final int HOME_INDEX = ObjectKey.getShardIndex(BOARD, 4);

  private final SocketPlacement placement = new SocketPlacement(4);

  @Test
  void fillsTheObjectsShardFirstAndThenGivesItASmallerShare() {
    List<Integer> indexes =
        Stream.generate(() -> placement.addSocket(BOARD, HOME_INDEX)).limit(99 + 3 * 298).toList();

    assertThat(indexes.subList(0, SOCKETS_PER_SHARD)).containsOnly(HOME_INDEX);
    assertThat(indexes.subList(SOCKETS_PER_SHARD, 2 * SOCKETS_PER_SHARD))
        .containsOnly((HOME_INDEX + 1) % 4);
    assertThat(List.of(0, 1, 2, 3))
        .allMatch(
            index -> Collections.frequency(indexes, index) == (index == HOME_INDEX ? 99 : 298));

    indexes.forEach(index -> placement.removeSocket(BOARD, index));
    assertThat(placement.addSocket(BOARD, HOME_INDEX)).isEqualTo(HOME_INDEX);
  }
}
