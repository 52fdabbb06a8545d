package dev.tenure.node.heap;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.node.loop.ThreadClass;
import java.lang.management.MemoryUsage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the budget against the live heap and against the kernel's figures, and reserves the
 * difference as {@link MemoryPurpose#UNTRACKED}. The node then sheds load as in any other shortage.
 * See journal/decisions/memory-by-construction.md.
 *
 * <p>Thread: one of its own, until the process ends.
 */
public final class MemoryMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(MemoryMonitor.class);
  private static final Duration INTERVAL = Duration.ofMillis(250);
  private static final int SAMPLES_BETWEEN_COLLECTIONS = 20;
  private static final int SAMPLES_BETWEEN_WARNINGS = 240;
  private static final String OLD_GENERATION = "ZGC Old Generation";

  /** Below this share of the limit, with a full heap, malloc may keep what is freed. */
  private static final double TRIM_SHARE = 0.75;

  private static final long TRIM_STEP_BYTES = 8 << 20;

  private final MemoryBudget budget;
  private final ProcessMemory limits;
  private final KernelMemory kernel = new KernelMemory(Path.of("/"));
  private final long containerLimitBytes = ProcessMemory.readTotalBytes();
  private final boolean isInContainer = containerLimitBytes < kernel.readMachineBytes();
  private final Optional<NativeAllocator> allocator = NativeAllocator.link();
  private final Optional<GarbageCollectorMXBean> collector = HeapSizer.findMajorCollector();
  private final UntrackedMemory untracked;
  private final Reservation reservation;
  private long trimmedBytes;
  private long lastCollectionId;
  private long sampleNumber;
  private long nextCollectionNumber;
  private long nextWarningNumber;

  private MemoryMonitor(MemoryBudget budget, ProcessMemory limits) {
    this.budget = budget;
    this.limits = limits;
    untracked = new UntrackedMemory(budget.getLimitBytes(), limits.getUsableHeapBytes());
    reservation = new Reservation(budget, MemoryPurpose.UNTRACKED);
  }

  /** Returns at once. */
  public static void start(MemoryBudget budget) {
    Runnable task = () -> new MemoryMonitor(budget, ProcessMemory.readFromProcess()).run();
    ThreadClass.BACKGROUND.createThread("memory-monitor", task).start();
  }

  private void run() {
    for (; ; sampleNumber++) {
      trimNativeMemory();
      double usedShare =
          Math.max(
              (double) kernel.readProcessBytes() / (double) limits.processBytes(),
              isInContainer
                  ? (double) kernel.readContainerBytes() / (double) containerLimitBytes
                  : 0);
      untracked.recordSample(budget.getTrackedBytes(), usedShare);
      collector.map(GarbageCollectorMXBean::getLastGcInfo).ifPresent(this::checkHeap);
      reservation.resizeTo(untracked.getByteCount());
      if (untracked.getByteCount() > budget.getLimitBytes() / 8
          && sampleNumber >= nextWarningNumber) {
        nextWarningNumber = sampleNumber + SAMPLES_BETWEEN_WARNINGS;
        logExcess(usedShare);
      }
      LockSupport.parkNanos(INTERVAL.toNanos());
    }
  }

  /** A trim locks each arena in turn, so it runs only after growth, and not on a large machine. */
  private void trimNativeMemory() {
    long nativeBytes = kernel.readAnonymousBytes();
    trimmedBytes = Math.min(trimmedBytes, nativeBytes);
    if (nativeBytes + limits.getUsableHeapBytes() > TRIM_SHARE * (double) limits.processBytes()
        && nativeBytes > trimmedBytes + TRIM_STEP_BYTES) {
      allocator.ifPresent(NativeAllocator::releaseFreeMemory);
      trimmedBytes = kernel.readAnonymousBytes();
    }
  }

  private void checkHeap(GcInfo collection) {
    MemoryUsage surviving = collection.getMemoryUsageAfterGc().get(OLD_GENERATION);
    if (collection.getId() != lastCollectionId && surviving != null) {
      lastCollectionId = collection.getId();
      nextCollectionNumber = sampleNumber + SAMPLES_BETWEEN_COLLECTIONS;
      untracked.recordCollection(surviving.getUsed(), budget.getTrackedBytes());
    } else if (untracked.needsCollection() && sampleNumber >= nextCollectionNumber) {
      // A node that sheds load allocates little, and would not collect by itself.
      nextCollectionNumber = Long.MAX_VALUE;
      ThreadClass.BACKGROUND.createThread("memory-collection", System::gc).start();
    }
  }

  private void logExcess(double usedShare) {
    LOG.warn(
        "The node uses memory that it has not reserved, for example in the application's fields,"
            + " native libraries or socket buffers, and sheds load: untrackedBytes={},"
            + " budgetBytes={}, excessHeapBytes={}, nativeBytes={}, usedPercentOfLimit={}",
        untracked.getByteCount(),
        budget.getLimitBytes(),
        untracked.getHeapBytes(),
        kernel.readAnonymousBytes(),
        Math.round(100 * usedShare));
  }
}
