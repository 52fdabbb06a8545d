package dev.tenure.node.gateway;

import dev.tenure.api.ObjectId;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Chooses the shard of each WebSocket. It is the object's own, until that has many sockets of the
 * object. Further ones fill the next shards, which relay for it, so a crowded object uses all
 * cores.
 *
 * <p>Thread: any.
 */
final class SocketPlacement {
  /** One round of writes to this many sockets takes under a millisecond. */
  static final int SOCKETS_PER_SHARD = 64;

  private static final int HOME_SOCKET_WEIGHT = 3;

  private final int shardCount;
  private final ConcurrentHashMap<ObjectId, int[]> socketCounts = new ConcurrentHashMap<>();

  SocketPlacement(int shardCount) {
    this.shardCount = shardCount;
  }

  /** Returns the index of the shard, which counts the socket until {@link #removeSocket}. */
  int addSocket(ObjectId objectId, int homeIndex) {
    int[] chosenIndex = {homeIndex};
    socketCounts.compute(
        objectId,
        (_, existing) -> {
          int[] counts = existing != null ? existing : new int[shardCount];
          chosenIndex[0] = selectShard(counts, homeIndex);
          counts[chosenIndex[0]]++;
          return counts;
        });
    return chosenIndex[0];
  }

  void removeSocket(ObjectId objectId, int shardIndex) {
    socketCounts.computeIfPresent(
        objectId,
        (_, counts) -> {
          counts[shardIndex]--;
          return Arrays.stream(counts).allMatch(count -> count == 0) ? null : counts;
        });
  }

  /** Returns the objects that have sockets. */
  List<ObjectId> listObjects() {
    return List.copyOf(socketCounts.keySet());
  }

  private int selectShard(int[] counts, int homeIndex) {
    int bestIndex = homeIndex;
    for (int offset = 1; offset < shardCount && counts[bestIndex] >= SOCKETS_PER_SHARD; offset++) {
      int index = (homeIndex + offset) % shardCount;
      // The object's shard also runs its handlers and its links, so it takes a smaller share.
      int weight = bestIndex == homeIndex ? HOME_SOCKET_WEIGHT : 1;
      bestIndex = counts[index] <= weight * counts[bestIndex] ? index : bestIndex;
    }
    return bestIndex;
  }
}
