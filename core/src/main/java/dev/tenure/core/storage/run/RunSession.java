package dev.tenure.core.storage.run;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The memory, the time and the waits of one operation on sorted runs. It never waits for memory
 * while it holds some: a shortage fails the operation. Its owner closes the readers and the writers
 * that use it, and then the session.
 *
 * <p>Thread: one at a time, but fetches end on any.
 */
public final class RunSession implements AutoCloseable {
  /** The estimated work after which a step ends. The last unit of work may add 0.25 ms. */
  private static final long STEP_NANOS = 300_000;

  /** Most changes of the reserved bytes stay within this, and touch no shared counter. */
  private static final int SLACK_BYTES = 32 << 10;

  final BlockSource source;
  final BlockCache cache;
  private final MemoryBudget budget;
  private final MemoryPurpose purpose;
  private final Reservation reservation;
  private long usedBytes;
  private long reservedBytes;
  private long workNanos;
  private @Nullable RunFailure failure;

  /** The stored size of the runs that have an open cursor, which share the read-ahead. */
  long openRunBytes;

  private boolean hasEndedFetch;
  private @Nullable Runnable onFetched;

  public RunSession(
      BlockSource source, BlockCache cache, MemoryBudget budget, MemoryPurpose purpose) {
    this.source = source;
    this.cache = cache;
    this.budget = budget;
    this.purpose = purpose;
    this.reservation = createReservation();
  }

  /** Returns the cause of the last {@link Step#FAILED}. */
  public RunFailure getFailure() {
    return Objects.requireNonNull(failure, "no step has failed");
  }

  /**
   * Runs {@code task} once a call that has returned {@link Step#MISS} may get further: inside this
   * call, or on the thread that ends a fetch.
   */
  public void whenFetched(Runnable task) {
    synchronized (this) {
      if (!hasEndedFetch) {
        onFetched = task;
        return;
      }
      hasEndedFetch = false;
    }
    task.run();
  }

  /** Reserves {@code byteCount} more. After a false result, the caller returns FAILED. */
  public boolean tryReserve(long byteCount) {
    long totalBytes = usedBytes + byteCount;
    if (totalBytes > reservedBytes) {
      if (!reservation.tryGrowTo(totalBytes + SLACK_BYTES)) {
        fail(new RunFailure.MemoryShortage(totalBytes + SLACK_BYTES));
        return false;
      }
      reservedBytes = totalBytes + SLACK_BYTES;
    }
    usedBytes = totalBytes;
    return true;
  }

  public void release(long byteCount) {
    usedBytes -= byteCount;
    if (reservedBytes > usedBytes + 4 * SLACK_BYTES) {
      reservedBytes = usedBytes + SLACK_BYTES;
      reservation.resizeTo(reservedBytes);
    }
  }

  public void addWork(long estimatedNanos) {
    workNanos += estimatedNanos;
  }

  /** Whether the step has used its time. The caller then returns YIELD, and a new step begins. */
  public boolean shouldYield() {
    boolean isOver = workNanos >= STEP_NANOS;
    if (isOver) {
      workNanos = 0;
    }
    return isOver;
  }

  @Override
  public void close() {
    reservation.release();
  }

  /** Returns FAILED. */
  public Step fail(RunFailure cause) {
    failure = cause;
    return Step.FAILED;
  }

  /** For memory that may outlive the session. */
  Reservation createReservation() {
    return new Reservation(budget, purpose);
  }

  /** Whether {@code byteCount} may be spent on work that nothing needs yet. */
  boolean hasSpareMemory(long byteCount) {
    return !budget.isHalfFull(purpose, byteCount);
  }

  /** Tells {@link #whenFetched} that something which the session has missed has ended. */
  public void recordEndedFetch() {
    Runnable task;
    synchronized (this) {
      task = onFetched;
      onFetched = null;
      hasEndedFetch = task == null;
    }
    if (task != null) {
      task.run();
    }
  }
}
