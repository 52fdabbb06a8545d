package dev.tenure.node.app;

import com.sun.management.ThreadMXBean;
import dev.tenure.core.object.turn.ApplicationMemory;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Fails application code that is about to exhaust the heap. The JVM's own {@link OutOfMemoryError}
 * can strike any thread, so it has to stop the node; this one is thrown only in the code at fault,
 * at the calls that {@link HeapCheckInserter} adds. See journal/decisions/heap-exhaustion.md.
 *
 * <p>Invariant: nothing fails unless the heap is about to be full even after a collection.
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
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final Map<Thread, Watch> WATCHES = new ConcurrentHashMap<>();

  private static volatile boolean isHeapLow;

  private HeapGuard() {}

  /** One thread's allocations since they were last found harmless. */
  private static final class Watch {
    final Thread thread;
    final long baselineBytes;

    /** What the thread allocated in its turn before this watch. */
    final long earlierBytes;

    /**
     * The most that one sample interval added without a check. A collection that grows needs twice
     * that next.
     */
    volatile long largestStepBytes;

    /** Arrays that were checked one by one, which a late sample must not take for one step. */
    final AtomicLong checkedBytes = new AtomicLong();

    private long sampledBytes;

    Watch(Thread thread, long earlierBytes) {
      this.earlierBytes = earlierBytes;
      this.thread = thread;
      baselineBytes = Sampler.THREADS.getThreadAllocatedBytes(thread.threadId());
    }

    long getAllocatedBytes() {
      return Sampler.THREADS.getThreadAllocatedBytes(thread.threadId()) - baselineBytes;
    }

    /** Returns the largest step. The caller holds the lock of {@link HeapGuard}. */
    long sampleStep() {
      long uncheckedBytes = getAllocatedBytes() - checkedBytes.get();
      long stepBytes = Math.max(largestStepBytes, uncheckedBytes - sampledBytes);
      sampledBytes = Math.max(sampledBytes, uncheckedBytes);
      largestStepBytes = stepBytes;
      return stepBytes;
    }
  }

  /** Holds what is created with the first watch, so that start-up does not wait for it. */
  private static final class Sampler {
    static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final Thread THREAD =
        Thread.ofPlatform().name("tenure-heap-guard").daemon().start(HeapGuard::sampleHeap);
  }

  /** Starts to count the allocations of {@code thread}, which runs application code for long. */
  public static void watchThread(Thread thread) {
    WATCHES.put(thread, new Watch(thread, 0));
    LockSupport.unpark(Sampler.THREAD);
  }

  public static void unwatchThread(Thread thread) {
    WATCHES.remove(thread);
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
      checkLength(length);
      ApplicationMemory.reserveArray(byteCount);
      checkAllocation(byteCount);
    }
  }

  /** Application code calls this before it creates an array of several dimensions. */
  public static void checkMultiArray(int[] lengths, int elementBytes) {
    double arrayCount = 1;
    double totalBytes = 0;
    for (int index = 0; index < lengths.length; index++) {
      double slotBytes = index == lengths.length - 1 ? elementBytes : Integer.BYTES;
      int length = Math.max(0, lengths[index]);
      totalBytes += arrayCount * (ARRAY_HEADER_BYTES + length * slotBytes);
      arrayCount *= length;
      checkLength(length);
    }
    if (totalBytes >= MIN_CHECKED_ARRAY_BYTES) {
      long byteCount = Math.min((long) totalBytes, MAX_HEAP_BYTES);
      ApplicationMemory.reserveArray(byteCount);
      checkAllocation(byteCount);
    }
  }

  private static void checkLength(int length) {
    if (length > MAX_ARRAY_LENGTH) {
      throw new OutOfMemoryError("array length %d exceeds the JVM's limit".formatted(length));
    }
  }

  private static void checkAllocation(long requestedBytes) {
    boolean hasRoom = hasRoomFor(requestedBytes, FAILURE_THRESHOLD_BYTES);
    Watch watch = WATCHES.get(Thread.currentThread());
    if (!hasRoom) {
      ApplicationMemory.reportFullHeap(
          requestedBytes + (watch == null ? 0 : watch.earlierBytes + watch.getAllocatedBytes()));
      throw new OutOfMemoryError(
          "stopped before the heap is full: requestedBytes=%d, usedBytes=%d, maxBytes=%d"
              .formatted(requestedBytes, getUsedBytes(), MAX_HEAP_BYTES));
    }
    if (watch != null) {
      watch.checkedBytes.addAndGet(requestedBytes);
    }
  }

  /**
   * Whether the host may allocate {@code requestedBytes} for the calling handler. It may run a
   * collection. The host's own copies are sampled as steps although nothing grows, so the margin
   * for a step may reach the same threshold after a collection as without one. Each call ends a
   * step, so that a late sampler does not take many copies for one. A request of 0 does only that.
   */
  public static boolean hasRoomFor(long requestedBytes) {
    Watch watch = WATCHES.get(Thread.currentThread());
    if (watch != null) {
      sampleStep(watch);
    }
    return requestedBytes == 0 || hasRoomFor(requestedBytes, COLLECTION_THRESHOLD_BYTES);
  }

  /** {@code stepLimitBytes} bounds the live heap with the request and the margin for a step. */
  private static boolean hasRoomFor(long requestedBytes, long stepLimitBytes) {
    Thread thread = Thread.currentThread();
    Watch watch = WATCHES.get(thread);
    long allocatedBytes = watch == null ? 0 : watch.getAllocatedBytes();
    long stepBytes = watch == null ? 0 : watch.largestStepBytes;
    if (allocatedBytes + requestedBytes < MIN_SUSPECT_BYTES
        || getUsedBytes() + requestedBytes + 2 * stepBytes < COLLECTION_THRESHOLD_BYTES) {
      return true;
    }
    if (requestedBytes < FAILURE_THRESHOLD_BYTES) {
      System.gc();
    }
    long usedBytes = getUsedBytes();
    if (usedBytes + requestedBytes >= FAILURE_THRESHOLD_BYTES
        || usedBytes + requestedBytes + 2 * Math.min(stepBytes, usedBytes) >= stepLimitBytes) {
      return false;
    }
    WATCHES.computeIfPresent(
        thread, (_, old) -> new Watch(thread, old.earlierBytes + allocatedBytes));
    return true;
  }

  private static void sampleHeap() {
    while (true) {
      if (WATCHES.isEmpty()) {
        isHeapLow = false;
        LockSupport.park();
      } else {
        long stepBytes = WATCHES.values().stream().mapToLong(HeapGuard::sampleStep).max().orElse(0);
        isHeapLow = getUsedBytes() + 2 * stepBytes >= COLLECTION_THRESHOLD_BYTES;
        LockSupport.parkNanos(SAMPLE_INTERVAL_NANOS);
      }
    }
  }

  private static synchronized long sampleStep(Watch watch) {
    return watch.sampleStep();
  }

  private static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
