package dev.tenure.core.memory;

import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one node, from which everything that grows with data reserves. See
 * journal/memory-budget.md.
 *
 * <p>Invariants: a large reservation never overtakes a waiter of its pool, and leaves room for
 * small ones, which never wait behind a large one. Every wait has a timeout.
 *
 * <p>Thread: any. Most methods take a lock, so a loop uses its {@link MemoryAccount} for each
 * write.
 */
public final class MemoryBudget {
  /** A write is copied into its operation and into its record. */
  public static final int WRITE_COPY_COUNT = 2;

  private static final int MAX_SMALL_BYTES = 64 << 10;

  private static final long LARGE_ARRAY_ALIGNMENT = 2 << 20;

  private final long limitBytes;
  private final long smallBytes;
  private final long headroomBytes;
  private final long stateCapacityBytes;
  private final LongPredicate heapProbe;
  private final MemoryLedger ledger;
  private final TreeSet<Waiter> waiters =
      new TreeSet<>(
          Comparator.comparing((Waiter waiter) -> waiter.purpose().pool)
              .thenComparingLong(Waiter::number));
  private long waitTotal;
  private long refusalTotal;
  private boolean isOvercommitActive;
  private volatile boolean isUnderPressure;
  private volatile boolean isOverLimit;
  private volatile boolean isInputUnderPressure;
  private volatile long availableStateBytes;

  /** Large writes in progress, which their states may not count yet. */
  private volatile long uncommittedBytes;

  /** {@code onGranted} runs on any thread, under the lock. */
  record Waiter(MemoryPurpose purpose, long byteCount, long number, Runnable onGranted) {}

  /**
   * The gauges and counters of the budget.
   *
   * @param usedBytes by the label of each {@link MemoryPurpose}
   */
  public record Status(
      long limitBytes,
      Map<String, Long> usedBytes,
      int waiterCount,
      long waitTotal,
      long refusalTotal) {}

  /** Creates a budget for a heap that cannot be measured, as in a simulation. */
  public MemoryBudget(long limitBytes) {
    this(limitBytes, limitBytes, _ -> true);
  }

  /**
   * Creates a budget of {@code limitBytes}, on and off the heap.
   *
   * @param socketLimitBytes the part that may be outside the heap
   * @param heapProbe measures whether the calling thread may allocate that many more bytes
   */
  public MemoryBudget(long limitBytes, long socketLimitBytes, LongPredicate heapProbe) {
    this.limitBytes = limitBytes;
    this.smallBytes = Math.min(MAX_SMALL_BYTES, limitBytes / 2048);
    this.headroomBytes = limitBytes / 128;
    this.heapProbe = heapProbe;
    this.ledger = new MemoryLedger(limitBytes, socketLimitBytes);
    this.stateCapacityBytes = ledger.getCapacityBytes(MemoryPool.STATE);
    publishPressure();
  }

  /** Returns the heap that an array takes: a collector gives a large one whole pages of its own. */
  public static long getArrayBytes(long length) {
    return length < LARGE_ARRAY_ALIGNMENT
        ? length
        : (length / LARGE_ARRAY_ALIGNMENT + 1) * LARGE_ARRAY_ALIGNMENT;
  }

  /** Reserves {@code byteCount} if that needs no wait. */
  public boolean tryReserve(MemoryPurpose purpose, long byteCount) {
    return tryReserve(purpose, byteCount, isSmall(purpose, byteCount));
  }

  /** Counts memory that cannot be refused, or with a negative {@code difference} releases any. */
  public synchronized void addBytes(MemoryPurpose purpose, long difference) {
    ledger.addBytes(purpose, difference);
    grantWaiters();
  }

  /** Whether caches should shrink, because little is unused or work waits. It takes no lock. */
  public boolean isUnderPressure() {
    return isUnderPressure;
  }

  /** Whether input holds more than half of what it can get. It takes no lock. */
  public boolean isInputUnderPressure() {
    return isInputUnderPressure;
  }

  /** Whether output that clients have not read holds memory that other work needs. */
  public synchronized boolean isOutputCongested() {
    return isUnderPressure && ledger.getUnusedGuarantee(MemoryPool.OUTPUT) < 2 * headroomBytes;
  }

  /** Whether memory that could not be refused exceeds the budget. It takes no lock. */
  public boolean isOverLimit() {
    return isOverLimit;
  }

  /**
   * Whether a state of {@code stateBytes} may grow by {@code addedBytes}. The last of the memory is
   * left to small writes, and then to small objects. Other work only delays growth, through {@link
   * MemoryPurpose#WRITE}. It takes no lock.
   */
  public boolean allowsGrowth(long stateBytes, long addedBytes) {
    long newBytes = stateBytes + addedBytes;
    if (isSmall(MemoryPurpose.STATE, newBytes)) {
      return hasRoomForSmallState(addedBytes);
    }
    long keptBytes = addedBytes <= smallBytes / 16 ? headroomBytes / 2 : headroomBytes;
    return addedBytes + keptBytes + uncommittedBytes <= availableStateBytes
        && newBytes <= getMaxStateBytes();
  }

  /** Whether a connection may get a large state, which leaves half of the pool to others. */
  public boolean allowsLargeConnection() {
    return getUsedBytes(MemoryPurpose.CONNECTION) < getCapacityBytes(MemoryPurpose.CONNECTION) / 2;
  }

  /** Returns the largest state that an empty node can load. */
  public long getMaxStateBytes() {
    return stateCapacityBytes - 2 * headroomBytes - getLoadBufferBytes();
  }

  /** Returns what one load may hold beside its state. */
  public long getLoadBufferBytes() {
    return limitBytes / 32;
  }

  /** Returns the memory of resident and loading states. It takes no lock. */
  public long getStateBytes() {
    return stateCapacityBytes - availableStateBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Returns the size up to which a reservation counts as small. */
  public long getSmallBytes() {
    return smallBytes;
  }

  /** Returns the largest reservation that an otherwise empty node grants. */
  public long getCapacityBytes(MemoryPurpose purpose) {
    return Math.min(ledger.getCapacityBytes(purpose.pool), ledger.getCeilingBytes(purpose))
        - headroomBytes;
  }

  /** Returns the largest reservation that needs no eviction, once other work has ended. */
  public synchronized long getAttainableBytes(MemoryPurpose purpose) {
    return Math.min(ledger.getAttainableBytes(purpose) - headroomBytes, getCapacityBytes(purpose));
  }

  public synchronized long getUsedBytes(MemoryPurpose purpose) {
    return ledger.getUsedBytes(purpose);
  }

  /**
   * Returns how many bytes of states the shards have to evict, so that every waiter can fit and
   * states can grow.
   */
  public synchronized long getEvictionBytes() {
    long byteCount = limitBytes / 16 - ledger.getAttainableBytes(MemoryPurpose.STATE);
    for (Waiter waiter : waiters) {
      byteCount = Math.max(byteCount, getMissingBytes(waiter));
    }
    return Math.max(0, byteCount);
  }

  public synchronized Status getStatus() {
    var usedBytes = new LinkedHashMap<String, Long>();
    for (MemoryPurpose purpose : MemoryPurpose.values()) {
      usedBytes.put(purpose.getLabel(), ledger.getUsedBytes(purpose));
    }
    return new Status(limitBytes, usedBytes, waiters.size(), waitTotal, refusalTotal);
  }

  /** Counts a refusal, and returns its retryable error. */
  public synchronized HostError createRefusal(String message) {
    refusalTotal++;
    return HostError.of(ErrorCode.OVERLOADED, message);
  }

  public synchronized HostError createRefusal(
      Object subject, MemoryPurpose purpose, long byteCount) {
    return createRefusal(
        "%s needs %d bytes of memory (%s); the node has %d available for that, at most %d, of a budget of %d"
            .formatted(
                subject,
                byteCount,
                purpose.getLabel(),
                Math.max(0, ledger.getAvailableBytes(purpose, true) - headroomBytes),
                getCapacityBytes(purpose),
                limitBytes));
  }

  /**
   * Lets one handler at a time exceed its reservation, because most of what a handler has read may
   * be garbage already. It then asks {@link #hasHeapRoom} instead.
   */
  public synchronized boolean tryStartOvercommit() {
    boolean wasTaken = isOvercommitActive;
    isOvercommitActive = true;
    return !wasTaken;
  }

  public synchronized void endOvercommit() {
    isOvercommitActive = false;
  }

  /** Measures the heap, which may take a collection. */
  public boolean hasHeapRoom(long byteCount) {
    return heapProbe.test(byteCount);
  }

  synchronized boolean tryReserve(MemoryPurpose purpose, long byteCount, boolean isSmall) {
    if (isSmall ? !fitsSmall(purpose, byteCount) : !fitsBehindWaiters(purpose, byteCount)) {
      return false;
    }
    ledger.addBytes(purpose, byteCount);
    publishPressure();
    return true;
  }

  boolean isSmall(MemoryPurpose purpose, long byteCount) {
    return byteCount <= (purpose.pool == MemoryPool.STATE ? headroomBytes / 4 : smallBytes);
  }

  /** Changes the purpose of reserved memory, without a moment in which a waiter could take it. */
  synchronized void transferBytes(MemoryPurpose source, MemoryPurpose target, long byteCount) {
    ledger.addBytes(source, -byteCount);
    addBytes(target, byteCount);
  }

  synchronized Waiter addWaiter(MemoryPurpose purpose, long byteCount, Runnable onGranted) {
    var waiter = new Waiter(purpose, byteCount, waitTotal++, onGranted);
    waiters.add(waiter);
    grantWaiters();
    return waiter;
  }

  /** Returns false if {@code waiter} has been granted. */
  synchronized boolean removeWaiter(Waiter waiter) {
    boolean wasWaiting = waiters.remove(waiter);
    grantWaiters();
    return wasWaiting;
  }

  /** Strokes go on for a while after what cannot be refused has taken the room for small states. */
  private boolean hasRoomForSmallState(long addedBytes) {
    return addedBytes <= availableStateBytes + (addedBytes <= smallBytes ? 4 * headroomBytes : 0);
  }

  private boolean fitsSmall(MemoryPurpose purpose, long byteCount) {
    return switch (purpose.pool) {
      case REPLICATION -> true;
      case CONNECTION ->
          ledger.getUsedBytes(purpose) + byteCount <= ledger.getCapacityBytes(purpose.pool);
      case STATE -> hasRoomForSmallState(byteCount) && (byteCount <= smallBytes || !isOverLimit);
      default -> byteCount <= ledger.getAvailableBytes(purpose, true);
    };
  }

  private boolean fitsBehindWaiters(MemoryPurpose purpose, long byteCount) {
    Waiter first = findFirstWaiter(null);
    return findFirstWaiter(purpose) == null
        && fits(
            purpose, byteCount, first == null || first.purpose().pool.compareTo(purpose.pool) > 0);
  }

  private boolean fits(MemoryPurpose purpose, long byteCount, boolean mayUseCommon) {
    // A checkpoint or a recovery frees the logs that may have filled its pool, so one always runs.
    if (purpose.pool == MemoryPool.REPLICATION && ledger.getUsedBytes(purpose) <= headroomBytes) {
      return true;
    }
    return byteCount + headroomBytes <= ledger.getAvailableBytes(purpose, mayUseCommon)
        && (purpose.pool == MemoryPool.REPLICATION || byteCount <= ledger.getUnusedBytes());
  }

  /**
   * Finds the first waiter in the pool of {@code purpose}, or with null in any pool. One that needs
   * an eviction is skipped, because busy objects may prevent that for good.
   */
  private @Nullable Waiter findFirstWaiter(@Nullable MemoryPurpose purpose) {
    for (Waiter waiter :
        purpose == null
            ? waiters
            : waiters.subSet(createBound(purpose, -1), createBound(purpose, Long.MAX_VALUE))) {
      if (getMissingBytes(waiter) <= 0) {
        return waiter;
      }
    }
    return null;
  }

  private void grantWaiters() {
    boolean mayUseCommon = true;
    Waiter waiter = waiters.isEmpty() ? null : waiters.first();
    while (waiter != null) {
      if (fits(waiter.purpose(), waiter.byteCount(), mayUseCommon)) {
        waiters.remove(waiter);
        ledger.addBytes(waiter.purpose(), waiter.byteCount());
        waiter.onGranted().run();
      } else if (getMissingBytes(waiter) <= 0) {
        mayUseCommon = false;
        waiter = createBound(waiter.purpose(), Long.MAX_VALUE);
      }
      waiter = waiters.higher(waiter);
    }
    publishPressure();
  }

  /** Returns what {@code waiter} lacks even when all transient memory is released. */
  private long getMissingBytes(Waiter waiter) {
    return waiter.byteCount() - getAttainableBytes(waiter.purpose());
  }

  private static Waiter createBound(MemoryPurpose purpose, long number) {
    return new Waiter(purpose, 0, number, () -> {});
  }

  private void publishPressure() {
    isOverLimit = ledger.getUnusedBytes() < 0;
    uncommittedBytes = ledger.getUsedBytes(MemoryPurpose.WRITE) / WRITE_COPY_COUNT;
    isInputUnderPressure =
        ledger.getUsedBytes(MemoryPool.INPUT)
            >= ledger.getAvailableBytes(MemoryPurpose.REQUEST, true);
    isUnderPressure = !waiters.isEmpty() || ledger.getUnusedBytes() < limitBytes / 10;
    availableStateBytes =
        ledger.getCapacityBytes(MemoryPool.STATE) - ledger.getUsedBytes(MemoryPool.STATE);
  }
}
