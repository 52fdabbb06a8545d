package dev.tenure.node.heap;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import dev.tenure.node.loop.ThreadClass;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps first-touch page faults off the write path. ZGC would fill its whole maximum heap with
 * garbage before it reuses a page. This class lowers its soft limit to what the load needs, and
 * allocates the pages up to that limit in the background. See journal/decisions/heap-sizing.md.
 *
 * <p>Thread: one of its own, until the process ends.
 */
public final class HeapSizer {
  private static final String SOFT_LIMIT_OPTION = "SoftMaxHeapSize";
  private static final Duration INTERVAL = Duration.ofMillis(200);
  private static final long CHUNK_BYTES = 4L << 20;

  private final GarbageCollectorMXBean majorCollector;
  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final HeapPolicy policy =
      new HeapPolicy(
          readOption("InitialHeapSize"),
          Math.min(
              readOption(SOFT_LIMIT_OPTION), ProcessMemory.readFromProcess().getUsableHeapBytes()));
  private final Optional<HeapFile> file = HeapFile.open();
  private final Executor pageAllocators =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4),
          ThreadClass.BACKGROUND.createFactory("heap-pages"));
  private long allocatedEndOffset;
  private long lastCommittedBytes;

  private HeapSizer(GarbageCollectorMXBean majorCollector) {
    this.majorCollector = majorCollector;
  }

  /** Returns at once. With a collector other than ZGC, nothing happens. */
  public static void start() {
    Runnable task =
        () -> findMajorCollector().ifPresent(collector -> new HeapSizer(collector).run());
    ThreadClass.BACKGROUND.createThread("heap-sizer", task).start();
  }

  /** Returns nothing with a collector other than ZGC. */
  static Optional<GarbageCollectorMXBean> findMajorCollector() {
    return ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
        .filter(collector -> collector.getName().equals("ZGC Major Cycles"))
        .findAny();
  }

  private void run() {
    long lastTotalBytes = threads.getTotalThreadAllocatedBytes();
    long lastNanos = System.nanoTime();
    while (true) {
      LockSupport.parkNanos(INTERVAL.toNanos());
      long totalBytes = threads.getTotalThreadAllocatedBytes();
      long nowNanos = System.nanoTime();
      policy.recordAllocation(totalBytes - lastTotalBytes, Duration.ofNanos(nowNanos - lastNanos));
      lastTotalBytes = totalBytes;
      lastNanos = nowNanos;
      resizeHeap();
    }
  }

  private void resizeHeap() {
    GcInfo collection = majorCollector.getLastGcInfo();
    long liveBytes =
        collection == null
            ? 0
            : collection.getMemoryUsageAfterGc().values().stream()
                .mapToLong(MemoryUsage::getUsed)
                .sum();
    options.setVMOption(SOFT_LIMIT_OPTION, Long.toString(policy.getTargetBytes(liveBytes)));

    long committedBytes = Runtime.getRuntime().totalMemory();
    if (committedBytes < lastCommittedBytes) {
      // The collector has freed pages, at offsets that it does not report.
      allocatedEndOffset = 0;
    }
    lastCommittedBytes = committedBytes;
    long expectedBytes = policy.getExpectedBytes(liveBytes, committedBytes);
    if (file.isPresent() && expectedBytes > committedBytes) {
      for (; allocatedEndOffset + CHUNK_BYTES <= expectedBytes; allocatedEndOffset += CHUNK_BYTES) {
        long offset = allocatedEndOffset;
        pageAllocators.execute(() -> file.get().allocatePages(offset, CHUNK_BYTES));
      }
    }
  }

  private long readOption(String name) {
    return Long.parseLong(options.getVMOption(name).getValue());
  }
}
