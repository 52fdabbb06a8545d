package dev.tenure.node.gateway;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import java.util.IdentityHashMap;

/**
 * Counts the arrays of large frames that a shard's sockets have queued, each once however many
 * sockets share it.
 *
 * <p>Thread: the shard.
 */
final class QueuedArrays {
  static final int MIN_FRAME_BYTES = 16 << 10;

  private final MemoryBudget budget;
  private final IdentityHashMap<byte[], Integer> referenceCounts = new IdentityHashMap<>();

  QueuedArrays(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Adds a reference with a {@code sign} of 1, and removes one with -1. */
  void addReference(byte[] array, int sign) {
    int count = referenceCounts.merge(array, sign, Integer::sum);
    if (count == 0) {
      referenceCounts.remove(array);
    }
    if (count == 0 || count == sign) {
      budget.addBytes(MemoryPurpose.SOCKET, sign * MemoryBudget.getArrayBytes(array.length));
    }
  }

  /** Whether the frames of other nodes' objects, which nothing reserves, exceed the budget. */
  boolean isOverLimit() {
    return budget.isOverLimit()
        && budget.getUsedBytes(MemoryPurpose.SOCKET)
            > budget.getCapacityBytes(MemoryPurpose.SOCKET);
  }
}
