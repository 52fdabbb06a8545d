package dev.tenure.node.app;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Fails application code that is about to exhaust the heap. The JVM's own {@link OutOfMemoryError}
 * can strike any thread, so it has to stop the node; this one is thrown only in the code at fault,
 * at the calls that {@link HeapCheckInserter} adds. See journal/heap-exhaustion.md.
 *
 * <p>Invariant: nothing fails unless the heap is still nearly full after a collection.
 *
 * <p>Thread: any. One thread samples the heap, and parks while no thread is watched.
 */
public final class HeapGuard {
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long COLLECTION_THRESHOLD_BYTES = MAX_HEAP_BYTES / 100 * 85;
  private static final long FAILURE_THRESHOLD_BYTES = MAX_HEAP_BYTES / 100 * 75;

  /** Code that has allocated less is not the cause of a full heap. */
  private static final long MIN_SUSPECT_BYTES = MAX_HEAP_BYTES / 32;

  private static final long MIN_CHECKED_ARRAY_BYTES = 256 << 10;
  private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The bytes that each watched thread had allocated when it was last known to be harmless. */
  private static final Map<Thread, Long> BASELINES = new ConcurrentHashMap<>();

  private static volatile boolean isHeapLow;

  private HeapGuard() {}

  /** Holds what is created with the first watch, so that start-up does not wait for it. */
  private static final class Sampler {
    static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final Thread THREAD =
        Thread.ofPlatform().name("tenure-heap-guard").daemon().start(HeapGuard::sampleHeap);
  }

  /** Starts to count the allocations of {@code thread}, which runs application code for long. */
  public static void watchThread(Thread thread) {
    BASELINES.put(thread, Sampler.THREADS.getThreadAllocatedBytes(thread.threadId()));
    LockSupport.unpark(Sampler.THREAD);
  }

  public static void unwatchThread(Thread thread) {
    BASELINES.remove(thread);
  }

  /** Application code calls this on entering a method and on repeating a loop. */
  public static void checkHeap() {
    if (isHeapLow) {
      checkAllocation(0);
    }
  }

  /** Application code calls this before it creates an array. */
  public static void checkArray(int length, int elementBytes) {
    long byteCount = (long) length * elementBytes;
    if (byteCount >= MIN_CHECKED_ARRAY_BYTES) {
      if (length > MAX_ARRAY_LENGTH) {
        throw new OutOfMemoryError("array length %d exceeds the JVM's limit".formatted(length));
      }
      checkAllocation(byteCount);
    }
  }

  private static void checkAllocation(long requestedBytes) {
    Thread thread = Thread.currentThread();
    Long baseline = BASELINES.get(thread);
    long allocatedBytes =
        baseline == null ? 0 : Sampler.THREADS.getCurrentThreadAllocatedBytes() - baseline;
    if (allocatedBytes + requestedBytes < MIN_SUSPECT_BYTES
        || getUsedBytes() + requestedBytes < COLLECTION_THRESHOLD_BYTES) {
      return;
    }
    if (requestedBytes < FAILURE_THRESHOLD_BYTES) {
      System.gc();
    }
    long usedBytes = getUsedBytes();
    if (usedBytes + requestedBytes >= FAILURE_THRESHOLD_BYTES) {
      throw new OutOfMemoryError(
          "stopped before the heap is full: allocatedBytes=%d, requestedBytes=%d, usedBytes=%d, maxBytes=%d"
              .formatted(allocatedBytes, requestedBytes, usedBytes, MAX_HEAP_BYTES));
    }
    BASELINES.computeIfPresent(thread, (_, previous) -> previous + allocatedBytes);
  }

  private static void sampleHeap() {
    while (true) {
      if (BASELINES.isEmpty()) {
        isHeapLow = false;
        LockSupport.park();
      } else {
        isHeapLow = getUsedBytes() >= COLLECTION_THRESHOLD_BYTES;
        LockSupport.parkNanos(SAMPLE_INTERVAL_NANOS);
      }
    }
  }

  private static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
