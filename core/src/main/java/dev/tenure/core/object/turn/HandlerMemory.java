package dev.tenure.core.object.turn;

import static dev.tenure.core.memory.MemoryBudget.WRITE_COPY_COUNT;

import dev.tenure.api.ObjectId;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.storage.state.ObjectState;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import dev.tenure.wire.Limits;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reserves what the host allocates for an object's handlers: copies that they read, JSON that they
 * encode, their writes and their output. A handler that needs little reserves nothing.
 *
 * <p>Thread: the running turn. Every method that counts bytes may throw a {@link MemoryShortage}.
 */
public final class HandlerMemory {
  /** About the heap of a state's entry beside its key and value. */
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /** Bound during a turn, for code that an application may share between objects. */
  static final ScopedValue<HandlerMemory> CURRENT = ScopedValue.newInstance();

  /** Unreserved reads last only while a handler runs, so they may be this much larger. */
  private static final int UNRESERVED_SCRATCH_FACTOR = 16;

  /** A handler that lists its whole state as JSON needs about this multiple of it. */
  private static final int STATE_LISTING_FACTOR = 4;

  /** A connection's state or a stored reply up to this size is never refused. */
  private static final int SMALL_HOST_STATE_BYTES = 1024;

  /** Exceeds the heap of a deduplication entry with a small reply. */
  private static final int MAX_ENTRY_BYTES = 4096;

  /** Exceeds what the host allocates for one small write, most of it briefly. */
  private static final long WRITE_GARBAGE_BYTES = 1024;

  private static final long RETRYABLE_GROWTH_MILLIS = 15_000;

  private final ObjectId objectId;
  private final MemoryBudget budget;
  private final Scheduler scheduler;
  private ObjectState state;
  private long unreservedBytes;
  private long scratchBytes;
  private long coveredScratchBytes;
  private long applicationBytes;
  private long outputBytes;
  private long writtenBytes;
  private int writeCount;
  private long overdraftBytes;

  /** The smallest size to which the state could not grow in the current shortage, or 0. */
  private long refusedStateBytes;

  private long shortageMillis;
  private long lastRefusalMillis;
  private boolean hasOvercommit;

  /** Whether a shortage would discard the instance. Otherwise the work can wait for its memory. */
  private boolean isInApplicationCode;

  private boolean isOverMemoryLimit;
  private @Nullable Reservation handlerReservation;
  private @Nullable Reservation writeReservation;

  /** The room for its state's growth that the work has waited for. */
  private @Nullable Reservation growthReservation;

  private volatile @Nullable TurnAllowance allowance;
  private @Nullable MemoryShortage shortage;

  HandlerMemory(ObjectId objectId, MemoryBudget budget, Scheduler scheduler, ObjectState state) {
    this.scheduler = scheduler;
    this.objectId = objectId;
    this.budget = budget;
    this.state = state;
  }

  MemoryBudget getBudget() {
    return budget;
  }

  void startTurn(ObjectState turnState) {
    state = turnState;
  }

  ObjectId getObjectId() {
    return objectId;
  }

  void beginTransaction() {
    unreservedBytes = budget.getSmallBytes() / (budget.isOverLimit() ? 16 : 1);
    coveredScratchBytes = UNRESERVED_SCRATCH_FACTOR * unreservedBytes;
    scratchBytes = 0;
    applicationBytes = 0;
    outputBytes = 0;
    writtenBytes = 0;
    writeCount = 0;
    shortage = null;
  }

  /** Gives the turn an allowance unless it has one, and returns false if that needs a wait. */
  boolean tryReserveAllowance() {
    if (allowance != null) {
      return true;
    }
    allowance =
        new TurnAllowance(budget, scheduler, new Reservation(budget, MemoryPurpose.ALLOWANCE));
    return allowance.tryReserve();
  }

  long getAllowanceBytes() {
    return budget.getAllowanceBytes();
  }

  /** Thread: any. */
  @Nullable TurnAllowance getAllowance() {
    return allowance;
  }

  void beginHandler() {
    isInApplicationCode = true;
  }

  /** Counts memory that the handler may or may not keep until it returns. */
  void addScratch(long byteCount) {
    scratchBytes += byteCount;
    if (scratchBytes <= coveredScratchBytes) {
      return;
    }
    budget.sampleHeap();
    long nextBytes = scratchBytes + UNRESERVED_SCRATCH_FACTOR * unreservedBytes;
    if (!tryGrow(getHandlerReservation(), nextBytes + outputBytes)) {
      hasOvercommit = hasOvercommit || budget.tryStartOvercommit();
      if (!hasOvercommit) {
        long expectedBytes =
            Math.max(
                2 * nextBytes, Math.min(8 * nextBytes, STATE_LISTING_FACTOR * state.getByteSize()));
        throw recordShortage(
            MemoryPurpose.HANDLER,
            Math.min(expectedBytes, budget.getAttainableBytes(MemoryPurpose.HANDLER)));
      } else if (!budget.hasHeapRoomForOvercommit(byteCount)) {
        throw recordShortage(MemoryPurpose.HANDLER, 2 * nextBytes - byteCount);
      }
      // Other work must not be granted the heap that this handler is about to use.
      Reservation held = getHandlerReservation();
      held.resizeTo(
          Math.min(
              nextBytes + outputBytes,
              held.getByteCount() + budget.getAvailableBytes(MemoryPurpose.HANDLER)));
    }
    coveredScratchBytes = nextBytes;
  }

  /**
   * Returns a handler's own copy of {@code input}. The host needs the original for deduplication,
   * and whenever the work runs again.
   */
  byte[] copyInput(byte[] input) {
    addInput(MemoryBudget.getArrayBytes(input.length));
    return input.clone();
  }

  /** Counts a copy that is made before the application's code starts. */
  void addInput(long byteCount) {
    isInApplicationCode = false;
    try {
      addScratch(byteCount);
    } catch (MemoryShortage inputShortage) {
      inputShortage.precedesHandler = true;
      throw inputShortage;
    }
    isInApplicationCode = true;
  }

  /** A handler that no node could serve is left to the heap's guard, which fails it for good. */
  void addApplicationArray(long byteCount) {
    applicationBytes += byteCount;
    if (!isRunaway()) {
      addScratch(MemoryBudget.getArrayBytes(byteCount));
    }
  }

  /** Throws a shortage, unless a handler with {@code allocatedBytes} is the likely cause itself. */
  void handleFullHeap(long allocatedBytes) {
    long hostBytes = 2 * scratchBytes + writeCount * WRITE_GARBAGE_BYTES;
    if (!isRunaway() && allocatedBytes - hostBytes < budget.getLimitBytes() / 3) {
      throw recordShortage(
          MemoryPurpose.HANDLER,
          Math.min(2 * allocatedBytes, budget.getAttainableBytes(MemoryPurpose.HANDLER)));
    }
  }

  /** Counts a message or a response, which outlives the handler. */
  void addOutput(long byteCount) {
    reserveOutput(byteCount);
    outputBytes += MemoryBudget.getArrayBytes(byteCount);
  }

  /** Reserves what {@link #addOutput} will count, which may wait for the allowance. */
  void reserveOutput(long byteCount) {
    long totalBytes = outputBytes + MemoryBudget.getArrayBytes(byteCount);
    if (totalBytes > unreservedBytes && !tryGrow(getHandlerReservation(), totalBytes)) {
      long expectedBytes = coveredScratchBytes + (totalBytes > 2 * byteCount ? 4 : 1) * totalBytes;
      throw recordShortage(
          MemoryPurpose.HANDLER,
          Math.max(
              totalBytes,
              Math.min(expectedBytes, budget.getAttainableBytes(MemoryPurpose.HANDLER))));
    }
  }

  void addWrite(long byteCount) {
    reserveWrite(byteCount);
    writtenBytes += byteCount;
    writeCount++;
  }

  /** Reserves what {@link #addWrite} will count, which may wait for the allowance. */
  void reserveWrite(long byteCount) {
    long totalBytes = writtenBytes + byteCount;
    if (totalBytes <= unreservedBytes) {
      return;
    }
    if (writeReservation == null) {
      writeReservation = new Reservation(budget, MemoryPurpose.WRITE);
    }
    long stepBytes = allowance != null ? unreservedBytes : budget.getSmallBytes();
    long neededBytes = WRITE_COPY_COUNT * Math.ceilDiv(totalBytes, stepBytes) * stepBytes;
    if (!tryGrow(writeReservation, neededBytes)) {
      // A transaction of several large writes may go on up to its limit.
      boolean isSingleWrite = writtenBytes <= stepBytes / 16;
      throw recordShortage(
          MemoryPurpose.WRITE,
          isSingleWrite
              ? neededBytes + WRITE_COPY_COUNT * stepBytes
              : WRITE_COPY_COUNT * (Limits.MAX_TRANSACTION_BYTES + stepBytes));
    }
  }

  /** Thread: the shard, between turns. */
  public void setOverMemoryLimit(boolean isOver) {
    isOverMemoryLimit = isOver;
  }

  boolean allowsGrowth(long addedBytes) {
    return !wouldOvertakeWaiters(addedBytes) && hasRoomForGrowth(addedBytes);
  }

  /**
   * Large writes could otherwise take each evicted state's memory before a waiter has enough. An
   * instance with an allowance is exempt, because a wait would discard its continuations.
   */
  private boolean wouldOvertakeWaiters(long addedBytes) {
    return writtenBytes + addedBytes > budget.getSmallBytes()
        && growthReservation == null
        && allowance == null
        && budget.hasWaiters(MemoryPurpose.LOAD)
        && !budget.allowsGrowth(0, getRoomBytes(addedBytes))
        && canWaitForRoom(addedBytes);
  }

  private boolean canWaitForRoom(long addedBytes) {
    return !isOverMemoryLimit
        && state.getHeapBytes() + addedBytes <= budget.getMaxStateBytes()
        && budget.isEvictingFor(getRoomBytes(addedBytes));
  }

  /** The transaction may write more, and a further shortage would run it again. */
  private long getRoomBytes(long addedBytes) {
    return Math.max(
        2 * (writtenBytes + addedBytes),
        Math.min(budget.getLimitBytes() / 64, Limits.MAX_TRANSACTION_BYTES));
  }

  /** It also ends a shortage, if the state could now reach the size that was refused. */
  private boolean hasRoomForGrowth(long addedBytes) {
    long heapBytes = state.getHeapBytes();
    boolean isAllowed =
        !isOverMemoryLimit
            && (budget.allowsGrowth(heapBytes, addedBytes)
                || (writtenBytes + addedBytes <= getByteCount(growthReservation)
                    && heapBytes + addedBytes <= budget.getMaxStateBytes()));
    if (isAllowed
        && refusedStateBytes > 0
        && budget.allowsGrowth(heapBytes, Math.max(addedBytes, refusedStateBytes - heapBytes))) {
      refusedStateBytes = 0;
    }
    return isAllowed;
  }

  /** They count as a state of their own, so a large object on a full node can still be emptied. */
  boolean allowsHostTables(long byteCount, long addedBytes) {
    return byteCount <= budget.getSmallBytes() || budget.allowsGrowth(byteCount, addedBytes);
  }

  /**
   * Refuses a transaction whose deduplication entry has no memory, unless it has deleted data. One
   * that has freed more than any entry takes is never refused.
   */
  void recordShortageUnlessFreed(long freedBytes) {
    if (freedBytes <= 0 || (freedBytes < MAX_ENTRY_BYTES && !budget.allowsDeletionEntry())) {
      shortage = new MemoryShortage(MemoryPurpose.STATE, state.getHeapBytes() + MAX_ENTRY_BYTES);
    }
  }

  /**
   * The work waits for evictions that only wait for the disk. A refusal is retryable while a later
   * eviction or a move may still make room. It is then final, so that a client's later deletions do
   * not wait behind the write for good. Memory may have been free between two distant refusals, so
   * only a part of that time counts.
   */
  void checkGrowth(long addedBytes) {
    if (addedBytes <= 0 || allowsGrowth(addedBytes) || tryOverdraw(addedBytes)) {
      return;
    } else if (canWaitForRoom(addedBytes)) {
      throw recordShortage(MemoryPurpose.LOAD, getRoomBytes(addedBytes));
    } else if (hasRoomForGrowth(addedBytes)) {
      // The evictions have just ended on another shard.
      return;
    }
    long newBytes = state.getHeapBytes() + addedBytes;

    long nowMillis = TimeUnit.NANOSECONDS.toMillis(scheduler.getMonotonicNanos());
    long gapMillis = nowMillis - lastRefusalMillis;
    lastRefusalMillis = nowMillis;
    if (refusedStateBytes == 0 || gapMillis > 3 * RETRYABLE_GROWTH_MILLIS) {
      refusedStateBytes = newBytes;
      shortageMillis = 0;
    } else {
      refusedStateBytes = Math.min(refusedStateBytes, newBytes);
      shortageMillis += Math.min(gapMillis, RETRYABLE_GROWTH_MILLIS / 3);
    }
    throw shortageMillis < RETRYABLE_GROWTH_MILLIS
        ? recordShortage(MemoryPurpose.STATE, newBytes)
        : new HostRefusedException(
            ErrorCode.LIMIT_EXCEEDED, createGrowthRefusal("the state", newBytes).message());
  }

  private boolean tryOverdraw(long addedBytes) {
    long byteCount = addedBytes + ENTRY_OVERHEAD_BYTES;
    boolean isGranted =
        !isOverMemoryLimit
            && writtenBytes + addedBytes <= budget.getSmallBytes()
            && budget.getWriteOverdraft().tryGrant(state.getHeapBytes(), byteCount);
    overdraftBytes += isGranted ? byteCount : 0;
    return isGranted;
  }

  /** Passes the grants of the write overdraft to the caller. Thread: the shard, between turns. */
  long takeOverdraftBytes() {
    long takenBytes = overdraftBytes;
    overdraftBytes = 0;
    return takenBytes;
  }

  void checkConnectionGrowth(long oldBytes, long newBytes) {
    if (newBytes > Math.max(oldBytes, SMALL_HOST_STATE_BYTES) && !budget.allowsLargeConnection()) {
      throw recordShortage(MemoryPurpose.CONNECTION, newBytes);
    }
  }

  /** Counts a reply that is also stored for deduplication. */
  void checkStoredReply(long byteCount) {
    if (byteCount > SMALL_HOST_STATE_BYTES) {
      checkGrowth(byteCount);
      addOutput(byteCount);
    }
  }

  /** Returns the shortage of the handler that has just ended, even if the handler caught it. */
  @Nullable MemoryShortage endHandler() {
    isInApplicationCode = false;
    if (hasOvercommit) {
      hasOvercommit = false;
      budget.endOvercommit();
    }
    return shortage;
  }

  Refusal createRefusal(MemoryShortage cause) {
    if (cause.purpose == MemoryPurpose.STATE) {
      return Refusal.of(createGrowthRefusal(objectId, cause.byteCount));
    }
    return Refusal.of(budget.createRefusal(objectId, cause.purpose, cause.byteCount));
  }

  /** Uses what work has waited for. A turn has no other reservation when such work starts. */
  void adopt(Reservation granted) {
    releaseAll();
    if (granted.getPurpose() == MemoryPurpose.WRITE) {
      writeReservation = granted;
    } else if (granted.getPurpose() == MemoryPurpose.LOAD) {
      growthReservation = granted;
    } else if (granted.getPurpose() == MemoryPurpose.ALLOWANCE) {
      allowance = new TurnAllowance(budget, scheduler, granted);
    } else {
      handlerReservation = granted;
    }
  }

  /** A turn ends once this is true, so that a reservation belongs to one item. */
  boolean hasReservation() {
    return handlerReservation != null || writeReservation != null || growthReservation != null;
  }

  /**
   * Hands over the reservations that last until the turn's commit, as a task that releases them.
   * Thread: the shard.
   */
  @Nullable Runnable takeReleaseTask() {
    Reservation written = writeReservation;
    TurnAllowance overdrawn = allowance;
    writeReservation = null;
    if (overdrawn == null || !overdrawn.isOverdrawn()) {
      return written == null ? null : written::release;
    }
    allowance = null;
    boolean hasLargeOutput = outputBytes > unreservedBytes;
    return () -> {
      if (written != null) {
        written.release();
      }
      if (hasLargeOutput) {
        overdrawn.releaseAfterOutput();
      } else {
        overdrawn.release();
      }
    };
  }

  /** Ends a turn. Thread: the shard, once the turn's thread has returned. */
  void releaseAll() {
    endHandler();
    if (hasReservation()) {
      Stream.of(handlerReservation, writeReservation, growthReservation)
          .filter(Objects::nonNull)
          .forEach(Reservation::release);
      handlerReservation = null;
      writeReservation = null;
      growthReservation = null;
    }
    if (allowance != null) {
      allowance.release();
      allowance = null;
    }
  }

  private HostError createGrowthRefusal(Object subject, long byteCount) {
    return budget.createRefusal(
        "%s cannot grow to %d bytes, because its node is out of memory: its objects have %d bytes, and its budget is %d"
            .formatted(subject, byteCount, budget.getStateBytes(), budget.getLimitBytes()));
  }

  private boolean tryGrow(Reservation reservation, long byteCount) {
    return (allowance == null || !isInApplicationCode)
        ? reservation.tryGrowTo(byteCount)
        : allowance.tryGrow(
            reservation,
            byteCount,
            getByteCount(handlerReservation) + getByteCount(writeReservation));
  }

  private static long getByteCount(@Nullable Reservation reservation) {
    return reservation == null ? 0 : reservation.getByteCount();
  }

  private boolean isRunaway() {
    return applicationBytes >= budget.getCapacityBytes(MemoryPurpose.HANDLER);
  }

  private Reservation getHandlerReservation() {
    if (handlerReservation == null) {
      handlerReservation = new Reservation(budget, MemoryPurpose.HANDLER);
    }
    return handlerReservation;
  }

  private MemoryShortage recordShortage(MemoryPurpose purpose, long byteCount) {
    shortage = new MemoryShortage(purpose, byteCount);
    return shortage;
  }
}
