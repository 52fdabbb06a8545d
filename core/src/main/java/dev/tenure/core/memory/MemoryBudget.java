package dev.tenure.core.memory;

import dev.tenure.core.memory.WaiterQueues.Waiter;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.LinkedHashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * The memory of one node, from which everything that grows with data reserves. See
 * journal/decisions/memory-budget.md.
 *
 * <p>Invariants: large reservations keep the order of {@link WaiterQueues}, and leave room for
 * small ones, which never wait behind a large one. Every wait has a timeout.
 *
 * <p>Thread: any. No method takes a lock, so a shard that is descheduled cannot delay the log. A
 * change is a compare-and-set of shared state, so a loop uses its {@link MemoryAccount} for each
 * write.
 */
public final class MemoryBudget {
  /** A write is copied into its operation and into its record. */
  public static final int WRITE_COPY_COUNT = 2;

  /** No budget counts a larger reservation as small. */
  public static final int MAX_SMALL_BYTES = 64 << 10;

  /** A source with this many waiting items gets no more small input once its pool is half full. */
  public static final int MAX_UNPIPELINED_COUNT = 16;

  /**
   * Small input fits below this share however full the node is. Pipelined and stalled sources stop
   * at {@link #isHalfFull}, an eighth at most, so the rest is left to the others.
   */
  private static final int ASSURED_INPUT_PERCENT = 15;

  /** Covers a transaction of the largest size, with the values that its handler allocates. */
  private static final long MAX_ALLOWANCE_BYTES = 48 << 20;

  /** The inline records of this many heads fit in the unused memory of a node that is half full. */
  private static final int INLINE_HEAD_COUNT = 8192;

  private static final long LARGE_ARRAY_ALIGNMENT = 2 << 20;
  private static final long ARRAY_HEADER_BYTES = 16;
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();

  private final long limitBytes;
  private final long smallBytes;
  private final long headroomBytes;
  private final long maxStateBytes;
  private final LongPredicate heapProbe;
  private final AtomicReference<MemoryLedger> ledger;
  private final WaiterQueues waiters = new WaiterQueues();

  /** Whoever raises this from 0 serves the waiters, for the threads that raise it further too. */
  private final AtomicInteger grantRequestCount = new AtomicInteger();

  private volatile EvictionRequest evictionRequest = new EvictionRequest(0, 0);
  private final AtomicLong evictionRequestTotal = new AtomicLong();
  private final AtomicLong evictingBytes = new AtomicLong();
  private final AtomicLong refusalTotal = new AtomicLong();
  private final AtomicLong allowanceGrantTotal = new AtomicLong();
  private final AtomicLong expectedCopyBytes = new AtomicLong();
  private final AtomicBoolean isOvercommitActive = new AtomicBoolean();
  private final StateOverdraft loadOverdraft;
  private final StateOverdraft writeOverdraft;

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

  /** Asks every shard for room for a state. Each request has another {@code number}. */
  public record EvictionRequest(long number, long byteCount) {}

  /** A wait for memory. */
  public interface PendingReservation {
    /** Ends the wait, and returns false if it has been granted. */
    boolean tryCancel();
  }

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
    this.heapProbe = heapProbe;
    var empty = new MemoryLedger(limitBytes, socketLimitBytes);
    this.ledger = new AtomicReference<>(empty);
    this.headroomBytes = empty.getHeadroomBytes();
    this.loadOverdraft = new StateOverdraft(this, headroomBytes);
    this.writeOverdraft = new StateOverdraft(this, headroomBytes);
    this.maxStateBytes = empty.getAvailableStateBytes() - 2 * headroomBytes - getLoadBufferBytes();
  }

  /** Returns the heap that an array takes: a collector gives a large one whole pages of its own. */
  public static long getArrayBytes(long length) {
    return getArrayBytes(length, MAX_HEAP_BYTES);
  }

  /** Returns what {@link #getArrayBytes(long)} adds to {@code length}. */
  public static long getPaddingBytes(long length) {
    return getArrayBytes(length) - length;
  }

  /** ZGC's shared pages have up to a 32nd of the heap, and take arrays of an eighth of a page. */
  static long getArrayBytes(long length, long maxHeapBytes) {
    long maxSharedBytes =
        Math.clamp(Long.highestOneBit(maxHeapBytes / 256), 256 << 10, LARGE_ARRAY_ALIGNMENT);
    long objectBytes = length + ARRAY_HEADER_BYTES;
    return objectBytes <= maxSharedBytes
        ? length
        : Math.ceilDiv(objectBytes, LARGE_ARRAY_ALIGNMENT) * LARGE_ARRAY_ALIGNMENT;
  }

  /** Reserves {@code byteCount} if that needs no wait. */
  public boolean tryReserve(MemoryPurpose purpose, long byteCount) {
    return tryReserve(purpose, byteCount, isSmall(purpose, byteCount));
  }

  /**
   * Waits in turn for {@code byteCount}. The caller cancels the wait after {@link
   * MemoryAccount#WAIT_TIMEOUT_NANOS}.
   *
   * @param onGranted runs on any thread, possibly inside this call, and only queues a task
   */
  public PendingReservation reserveLater(
      MemoryPurpose purpose, long byteCount, Consumer<Reservation> onGranted) {
    Waiter waiter =
        waiters.addWaiter(
            purpose, byteCount, () -> onGranted.accept(new Reservation(this, purpose, byteCount)));
    grantWaiters();
    return () -> {
      boolean wasWaiting = waiters.removeWaiter(waiter);
      grantWaiters();
      return wasWaiting;
    };
  }

  /** Counts memory that cannot be refused, or with a negative {@code difference} releases any. */
  public void addBytes(MemoryPurpose purpose, long difference) {
    MemoryLedger updated =
        ledger.updateAndGet(current -> current.withAddedBytes(purpose, difference));
    if (updated.getAvailableStateBytes() >= 0) {
      loadOverdraft.releaseBytes(Long.MAX_VALUE);
      writeOverdraft.releaseBytes(Long.MAX_VALUE);
    }
    grantWaiters();
  }

  /** Whether caches should shrink, because little is unused or work waits for what they hold. */
  public boolean isUnderPressure() {
    MemoryLedger current = getLedger();
    return current.getUnusedBytes() < limitBytes / 10
        || (waiters.getWaiterCount() > 0 && waiters.hasWaiterBelowCeiling(current));
  }

  /** Whether the pool of {@code purpose} holds more than half of what it can get. */
  public boolean isHalfFull(MemoryPurpose purpose) {
    return isHalfFull(purpose, 0);
  }

  /** The same, if the pool held {@code addedBytes} more. */
  public boolean isHalfFull(MemoryPurpose purpose, long addedBytes) {
    MemoryLedger current = getLedger();
    return current.getUsedBytes(purpose.pool) + addedBytes
        >= current.getAvailableBytes(purpose.pool, true) - addedBytes;
  }

  /**
   * Counts the copies that links may make of waiting requests, or with a negative {@code
   * difference} ends that. They only limit further input: a reservation would keep their memory
   * from the load that the requests wait for.
   */
  public void addExpectedCopyBytes(long difference) {
    expectedCopyBytes.addAndGet(difference);
  }

  public long getExpectedCopyBytes() {
    return expectedCopyBytes.get();
  }

  /** Whether output that clients have not read holds memory that other work needs. */
  public boolean isOutputCongested() {
    return hasWaiters(MemoryPurpose.RESPONSE)
        || hasWaiters(MemoryPurpose.SOCKET)
        || isSocketOutputExcessive()
        || (isUnderPressure()
            && getLedger().getUnusedGuarantee(MemoryPool.OUTPUT) < 2 * headroomBytes);
  }

  /**
   * Whether sockets have to be closed instead of queueing more. Nothing else bounds their sum,
   * because an owner does not know the memory of a gateway.
   */
  public boolean isSocketOutputExcessive() {
    MemoryLedger current = getLedger();
    return current.getUsedBytes(MemoryPurpose.SOCKET)
        > limitBytes / (current.getUnusedBytes() < limitBytes / 10 ? 4 : 2);
  }

  /** Whether the states of connections, which a gateway gets from their owners, fill their pool. */
  public boolean isConnectionPoolFull() {
    return getUsedBytes(MemoryPurpose.CONNECTION) > getCapacityBytes(MemoryPurpose.CONNECTION);
  }

  /** Whether memory that could not be refused exceeds the budget. */
  public boolean isOverLimit() {
    return getUnusedBytes() < 0;
  }

  public boolean hasWaiters(MemoryPurpose purpose) {
    return waiters.hasWaiters(purpose);
  }

  /**
   * Whether a state of {@code stateBytes} may grow by {@code addedBytes}. The last of the memory is
   * left to small writes, and then to small objects. Other work only delays growth, through {@link
   * MemoryPurpose#WRITE}.
   */
  public boolean allowsGrowth(long stateBytes, long addedBytes) {
    MemoryLedger current = getLedger();
    long newBytes = stateBytes + addedBytes;
    if (isSmall(MemoryPurpose.STATE, newBytes)) {
      return hasRoomForSmallState(current, addedBytes);
    }
    long keptBytes = addedBytes <= smallBytes / 16 ? headroomBytes / 2 : headroomBytes;
    // Large writes in progress, which their states may not count yet.
    long uncommittedBytes = current.getUsedBytes(MemoryPurpose.WRITE) / WRITE_COPY_COUNT;
    return addedBytes + keptBytes + uncommittedBytes <= current.getAvailableStateBytes()
        && newBytes <= maxStateBytes;
  }

  /** It is separate from {@link #getWriteOverdraft}, which a resident object can use up. */
  public StateOverdraft getLoadOverdraft() {
    return loadOverdraft;
  }

  public StateOverdraft getWriteOverdraft() {
    return writeOverdraft;
  }

  /** Whether a connection may get a large state, which leaves half of the pool to others. */
  public boolean allowsLargeConnection() {
    return getUsedBytes(MemoryPurpose.CONNECTION) < getCapacityBytes(MemoryPurpose.CONNECTION) / 2;
  }

  /** Returns the size up to which an object's storage may grow. */
  public long getMaxStateBytes() {
    return maxStateBytes;
  }

  /**
   * Returns the largest state that an empty node can load. It exceeds {@link #getMaxStateBytes} by
   * more than the host's tables of a full object may add.
   */
  public long getMaxLoadableBytes() {
    return getLedger().getCapacityBytes(MemoryPool.STATE) + 4 * headroomBytes;
  }

  /** Whether a deletion may store a deduplication entry that is larger than what it has freed. */
  public boolean allowsDeletionEntry() {
    return getLedger().getAvailableStateBytes() + 2 * headroomBytes > 0;
  }

  /** Returns what one load may hold beside its state. */
  public long getLoadBufferBytes() {
    return limitBytes / 32;
  }

  /**
   * Returns how many bytes of records may stay in a head, of {@code maxBytes}. The owner holds them
   * for as long as it has the claim, so a node with little unused memory uploads them instead.
   */
  public long limitInlineBytes(long maxBytes) {
    long unusedBytes = getUnusedBytes();
    return unusedBytes >= limitBytes / 2
        ? maxBytes
        : Math.clamp(unusedBytes / INLINE_HEAD_COUNT, 0, maxBytes);
  }

  /** Returns the memory of resident and loading states. */
  public long getStateBytes() {
    MemoryLedger current = getLedger();
    return current.getUsedBytes(MemoryPurpose.STATE) + current.getUsedBytes(MemoryPurpose.LOAD);
  }

  /** Returns the size of a reservation for {@link MemoryPurpose#ALLOWANCE}. */
  public long getAllowanceBytes() {
    return Math.min(MAX_ALLOWANCE_BYTES, limitBytes / 16);
  }

  /** Returns what no purpose holds, apart from the share of replication. It may be negative. */
  public long getUnusedBytes() {
    return getLedger().getUnusedBytes();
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
    return getLedger().getCapacityBytes(purpose);
  }

  /** Returns the largest reservation that needs no eviction, once other work has ended. */
  public long getAttainableBytes(MemoryPurpose purpose) {
    return getLedger().getAttainableBytes(purpose);
  }

  /** Returns the largest reservation that fits now, if none waits. */
  public long getAvailableBytes(MemoryPurpose purpose) {
    return Math.max(0, getSmallAvailableBytes(getLedger(), purpose) - headroomBytes);
  }

  public long getUsedBytes(MemoryPurpose purpose) {
    return getLedger().getUsedBytes(purpose);
  }

  /** Returns what all purposes hold, apart from {@link MemoryPurpose#UNTRACKED}. */
  public long getTrackedBytes() {
    MemoryLedger current = getLedger();
    return current.getUsedTotal() - current.getUsedBytes(MemoryPurpose.UNTRACKED);
  }

  /**
   * Returns how many bytes of states the shards have to evict, so that every waiter can fit and
   * states can grow.
   */
  public long getEvictionBytes() {
    MemoryLedger current = getLedger();
    long stateBytes = limitBytes / 16 - headroomBytes;
    return waiters
        .streamWaiters()
        .mapToLong(waiter -> waiter.getMissingBytes(current))
        .reduce(
            Math.max(0, stateBytes - current.getAttainableBytes(MemoryPurpose.STATE)), Math::max);
  }

  /**
   * Returns how many bytes of states the shards have to evict for the loads among the first {@code
   * waitCount} waits, if other work keeps its memory, as a log's backlog does.
   *
   * @param isOutage whether the loads in progress keep theirs too
   */
  public long getOverdueLoadBytes(long waitCount, boolean isOutage) {
    MemoryLedger current = getLedger();
    LongSummaryStatistics loads =
        waiters
            .streamWaiters()
            .filter(waiter -> waiter.purpose() == MemoryPurpose.LOAD && waiter.number() < waitCount)
            .mapToLong(Waiter::byteCount)
            .summaryStatistics();
    if (loads.getCount() == 0) {
      return 0;
    }
    long requiredBytes = Math.max(loads.getMax(), Math.min(loads.getSum(), limitBytes / 10));
    long transientBytes =
        current.getUsedBytes(MemoryPurpose.IMAGE)
            + (isOutage ? 0 : current.getUsedBytes(MemoryPurpose.LOAD));
    return requiredBytes + headroomBytes - current.getCommonBytes() - transientBytes;
  }

  /**
   * Counts states that leave memory once their image is stored, or with a negative value ends that.
   */
  public void addEvictingBytes(long difference) {
    evictingBytes.addAndGet(difference);
  }

  /** Whether the evictions in progress make room for a large reservation of {@code byteCount}. */
  public boolean isEvictingFor(long byteCount) {
    long freedBytes = evictingBytes.get();
    return freedBytes > 0
        && byteCount + headroomBytes <= getLedger().getAvailableStateBytes() + freedBytes;
  }

  /** Returns how many waits have started. */
  public long getWaitTotal() {
    return waiters.getWaitTotal();
  }

  /** Returns how many waits for an allowance have been granted, which happens in their order. */
  public long getAllowanceGrantTotal() {
    return allowanceGrantTotal.get();
  }

  public void requestEviction(long byteCount) {
    evictionRequest = new EvictionRequest(evictionRequestTotal.incrementAndGet(), byteCount);
  }

  public EvictionRequest getLastEvictionRequest() {
    return evictionRequest;
  }

  public Status getStatus() {
    MemoryLedger current = getLedger();
    var usedBytes = new LinkedHashMap<String, Long>();
    for (MemoryPurpose purpose : WaiterQueues.PURPOSES) {
      usedBytes.put(purpose.getLabel(), current.getUsedBytes(purpose));
    }
    return new Status(
        limitBytes,
        usedBytes,
        waiters.getWaiterCount(),
        waiters.getWaitTotal(),
        refusalTotal.get());
  }

  /** Counts a refusal, and returns its retryable error. */
  public HostError createRefusal(String message) {
    refusalTotal.incrementAndGet();
    return HostError.of(ErrorCode.OVERLOADED, message);
  }

  public HostError createRefusal(Object subject, MemoryPurpose purpose, long byteCount) {
    return createRefusal(
        "%s needs %d bytes of memory (%s); the node has %d available for that, at most %d, of a budget of %d"
            .formatted(
                subject,
                byteCount,
                purpose.getLabel(),
                getAvailableBytes(purpose),
                getCapacityBytes(purpose),
                limitBytes));
  }

  /**
   * Lets one handler at a time exceed its reservation, because most of what a handler has read may
   * be garbage already. It then asks {@link #hasHeapRoomForOvercommit} instead.
   */
  public boolean tryStartOvercommit() {
    return isOvercommitActive.compareAndSet(false, true);
  }

  public void endOvercommit() {
    isOvercommitActive.set(false);
  }

  /** The heap must also have room for the unused share of replication, which cannot wait. */
  public boolean hasHeapRoomForOvercommit(long byteCount) {
    return hasHeapRoom(byteCount + getLedger().getUnusedGuarantee(MemoryPool.REPLICATION));
  }

  /** Tells the heap's probe that the calling handler's allocations so far are separate copies. */
  public void sampleHeap() {
    var _ = heapProbe.test(0);
  }

  /** Measures the heap, which may take a collection. */
  public boolean hasHeapRoom(long byteCount) {
    return heapProbe.test(byteCount);
  }

  boolean tryReserve(MemoryPurpose purpose, long byteCount, boolean isSmall) {
    return tryAddBytes(
        purpose, byteCount, current -> fitsWithoutWait(current, purpose, byteCount, isSmall));
  }

  /** Whether {@link #tryReserve(MemoryPurpose, long)} would succeed. */
  public boolean canReserve(MemoryPurpose purpose, long byteCount) {
    return fitsWithoutWait(getLedger(), purpose, byteCount, isSmall(purpose, byteCount));
  }

  /** Whether a reservation of {@code byteCount} may overtake the waiting ones. */
  public boolean isSmall(MemoryPurpose purpose, long byteCount) {
    return byteCount <= (purpose.pool == MemoryPool.STATE ? headroomBytes / 4 : smallBytes);
  }

  /** Changes the purpose of reserved memory, without a moment in which a waiter could take it. */
  void transferBytes(MemoryPurpose source, MemoryPurpose target, long byteCount) {
    ledger.updateAndGet(
        current -> current.withAddedBytes(source, -byteCount).withAddedBytes(target, byteCount));
    grantWaiters();
  }

  private MemoryLedger getLedger() {
    return Objects.requireNonNull(ledger.get());
  }

  private boolean tryAddBytes(MemoryPurpose purpose, long byteCount, Predicate<MemoryLedger> fits) {
    for (MemoryLedger current = getLedger(); fits.test(current); current = getLedger()) {
      if (ledger.compareAndSet(current, current.withAddedBytes(purpose, byteCount))) {
        return true;
      }
    }
    return false;
  }

  /** Strokes go on for a while after what cannot be refused has taken the room for small states. */
  private boolean hasRoomForSmallState(MemoryLedger current, long addedBytes) {
    return addedBytes
        <= current.getAvailableStateBytes() + (addedBytes <= smallBytes ? 4 * headroomBytes : 0);
  }

  private boolean fitsWithoutWait(
      MemoryLedger current, MemoryPurpose purpose, long byteCount, boolean isSmall) {
    return isSmall
        ? fitsSmall(current, purpose, byteCount)
        : waiters.fitsInOrder(current, purpose, byteCount, Long.MAX_VALUE);
  }

  private boolean fitsSmall(MemoryLedger current, MemoryPurpose purpose, long byteCount) {
    return switch (purpose.pool) {
      case REPLICATION -> true;
      // The heap beyond the budget must also hold the logs and output that cannot be refused.
      case CONNECTION ->
          current.getUsedBytes(purpose) + byteCount
              <= current.getCapacityBytes(purpose.pool)
                  / (byteCount <= current.getUnusedBytes() ? 1 : 2);
      case SMALL_INPUT ->
          byteCount <= getSmallAvailableBytes(current, purpose)
              || current.getUsedBytes(purpose) + byteCount
                  <= limitBytes / 100 * ASSURED_INPUT_PERCENT;
      case STATE ->
          hasRoomForSmallState(current, byteCount)
              && (byteCount <= smallBytes || current.getUnusedBytes() >= 0);
      default -> byteCount <= getSmallAvailableBytes(current, purpose);
    };
  }

  private static long getSmallAvailableBytes(MemoryLedger current, MemoryPurpose purpose) {
    return Math.min(
        current.getAvailableBytes(purpose.pool, true), current.getBytesBelowCeiling(purpose));
  }

  private void grantWaiters() {
    if (waiters.getWaiterCount() == 0 || grantRequestCount.getAndIncrement() > 0) {
      return;
    }
    for (int requestCount = 1; requestCount > 0; ) {
      boolean hasGranted = false;
      for (MemoryPurpose purpose : WaiterQueues.PURPOSES) {
        hasGranted |= tryGrantFirst(purpose);
      }
      if (!hasGranted) {
        requestCount = grantRequestCount.addAndGet(-requestCount);
      }
    }
  }

  private boolean tryGrantFirst(MemoryPurpose purpose) {
    Waiter waiter = waiters.findFirst(getLedger(), purpose);
    if (waiter == null
        || !tryAddBytes(
            purpose,
            waiter.byteCount(),
            current ->
                waiters.fitsInOrder(current, purpose, waiter.byteCount(), waiter.number()))) {
      return false;
    }
    if (waiters.removeWaiter(waiter)) {
      if (purpose == MemoryPurpose.ALLOWANCE) {
        allowanceGrantTotal.incrementAndGet();
      }
      waiter.onGranted().run();
    } else {
      // Its timeout came first.
      addBytes(purpose, -waiter.byteCount());
    }
    return true;
  }
}
