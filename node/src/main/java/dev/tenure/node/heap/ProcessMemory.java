package dev.tenure.node.heap;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The memory that a node really has, and the budget that follows from it.
 *
 * @param processBytes the machine's memory, the container's limit or {@link #LIMIT_PROPERTY}
 */
public record ProcessMemory(long maxHeapBytes, long processBytes) {
  public static final long MIN_WORKER_BYTES = 256 << 20;

  /** The machine's other memory may belong to other programs. */
  private static final long MAX_SPARE_WORKER_BYTES = 4L << 30;

  /** A system property that lowers {@code processBytes}, for tests that have no container. */
  private static final String LIMIT_PROPERTY = "tenure.processMemoryBytes";

  /** Code, class metadata, thread stacks and the pools of direct buffers. */
  private static final long NATIVE_BYTES = 256 << 20;

  /** The rest of the heap is for garbage, and for what the application allocates itself. */
  private static final int HEAP_PERCENT = 75;

  private static final long IDLE_HEAP_BYTES = 28 << 20;

  public static ProcessMemory readFromProcess() {
    long totalBytes = readTotalBytes();
    return new ProcessMemory(
        Runtime.getRuntime().maxMemory(),
        Math.min(totalBytes, Long.getLong(LIMIT_PROPERTY, totalBytes)));
  }

  /** Returns the machine's memory, or the container's limit. */
  static long readTotalBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  public long getBudgetBytes() {
    long heapBytes = getUsableHeapBytes();
    return Math.max(heapBytes / 2, heapBytes / 100 * HEAP_PERCENT - IDLE_HEAP_BYTES);
  }

  /** Socket buffers get half of what the heap leaves, since their pools keep what is freed. */
  public long getSocketBytes() {
    return Math.clamp(
        (processBytes - getUsableHeapBytes() - NATIVE_BYTES) / 2,
        getBudgetBytes() / 16,
        getBudgetBytes() / 4);
  }

  /**
   * Returns what the workers of a TypeScript application share: half of the budget, or the half of
   * what the heap leaves that sockets do not get.
   */
  public long getWorkerBytes() {
    long spareBytes = (processBytes - getUsableHeapBytes() - NATIVE_BYTES) / 2;
    return Math.max(
        getBudgetBytes() / 2, Math.clamp(spareBytes, MIN_WORKER_BYTES, MAX_SPARE_WORKER_BYTES));
  }

  long getUsableHeapBytes() {
    return Math.min(maxHeapBytes, Math.max(processBytes / 2, processBytes - NATIVE_BYTES));
  }
}
