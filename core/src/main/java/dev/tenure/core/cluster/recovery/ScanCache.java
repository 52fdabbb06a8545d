package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.TaskLimiter;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Bounds the memory of all closed logs that a node has read, however many logs it recovers.
 *
 * <p>Thread: the log's loop.
 */
final class ScanCache {
  private static final int MAX_CONCURRENT_SCANS = 2;

  private final ClusterContext cluster;
  private final TaskLimiter scans = new TaskLimiter(MAX_CONCURRENT_SCANS);

  /** In the order of their loads. */
  private final SequencedSet<ScannedLog> loadedLogs = new LinkedHashSet<>();

  private final Reservation reservation;

  /** The blocks of {@link ClosedLog}s, which cannot be unloaded. */
  private long retainedBytes;

  ScanCache(ClusterContext cluster) {
    this.cluster = cluster;
    this.reservation = new Reservation(cluster.memory().getBudget(), MemoryPurpose.RECOVERY);
  }

  /** Returns how much of a log one scan may retain. */
  long getPartitionBytes() {
    return (cluster.config().heapLogBytes() - retainedBytes) / MAX_CONCURRENT_SCANS;
  }

  void submitScan(Consumer<Runnable> scan) {
    scans.submit(scan);
  }

  /** Counts a change of a partition's size, and unloads earlier partitions to make room. */
  void addBytes(long difference) {
    reservation.resizeTo(reservation.getByteCount() + difference);
    while (difference > 0
        && reservation.getByteCount() > cluster.config().heapLogBytes()
        && !loadedLogs.isEmpty()) {
      loadedLogs.getFirst().unloadPartition();
    }
  }

  /** Counts a block that stays in the heap, unless half of the memory would be in use. */
  boolean tryRetainBytes(long byteCount) {
    boolean fits = reservation.getByteCount() + byteCount <= cluster.config().heapLogBytes() / 2;
    if (fits) {
      retainedBytes += byteCount;
      addBytes(byteCount);
    }
    return fits;
  }

  void releaseBytes(long byteCount) {
    retainedBytes -= byteCount;
    addBytes(-byteCount);
  }

  void addLoaded(ScannedLog log) {
    loadedLogs.add(log);
  }

  void removeLoaded(ScannedLog log) {
    loadedLogs.remove(log);
  }
}
