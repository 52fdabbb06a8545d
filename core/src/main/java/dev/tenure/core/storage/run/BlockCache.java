package dev.tenure.core.storage.run;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The most recently used decoded blocks. It takes only memory that the budget grants at once. No
 * reader depends on it for progress, since each holds the blocks that it is using.
 *
 * <p>Thread: any.
 */
public final class BlockCache {
  /** For a session whose blocks nobody reads again, such as a merge. */
  public static final BlockCache NONE = new BlockCache(new MemoryBudget(1), MemoryPurpose.STATE, 0);

  /** No block takes more than this share of the capacity. */
  private static final int MAX_BLOCK_DIVISOR = 8;

  private record Key(String runName, int partIndex, Extent extent) {}

  private final LinkedHashMap<Key, Block> blocks = new LinkedHashMap<>(16, 0.75f, true);
  private final Reservation reservation;
  private final long capacityBytes;
  private long usedBytes;

  public BlockCache(MemoryBudget budget, MemoryPurpose purpose, long capacityBytes) {
    this.reservation = new Reservation(budget, purpose);
    this.capacityBytes = capacityBytes;
  }

  /** Evicts blocks until at most {@code maxBytes} remain. With 0, no erased value stays in it. */
  public synchronized void shrinkTo(long maxBytes) {
    while (usedBytes > maxBytes && !blocks.isEmpty()) {
      usedBytes -= Block.getHeapBytes(blocks.pollFirstEntry().getKey().extent());
    }
    reservation.resizeTo(usedBytes);
  }

  @Nullable Block findBlock(String runName, int partIndex, Extent extent) {
    if (capacityBytes == 0) {
      return null;
    }
    synchronized (this) {
      return blocks.get(new Key(runName, partIndex, extent));
    }
  }

  void addBlock(String runName, int partIndex, Extent extent, Block block) {
    long byteCount = Block.getHeapBytes(extent);
    if (byteCount > capacityBytes / MAX_BLOCK_DIVISOR) {
      return;
    }
    synchronized (this) {
      if (blocks.put(new Key(runName, partIndex, extent), block) == null) {
        usedBytes += byteCount;
        reservation.tryGrowTo(Math.min(usedBytes, capacityBytes));
        shrinkTo(reservation.getByteCount());
      }
    }
  }
}
