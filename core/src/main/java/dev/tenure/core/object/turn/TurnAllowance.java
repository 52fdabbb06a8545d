package dev.tenure.core.object.turn;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.port.Scheduler;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The memory that one turn reserves before its first handler, because a {@link MemoryShortage}
 * would discard an instance with waiting continuations. See journal/decisions/turn-allowance.md.
 *
 * <p>Invariant: an overdrawn allowance is released only after the turn's writes and output, so the
 * overdrafts of a full node do not add up.
 *
 * <p>Thread: the turn, except where a method says otherwise.
 */
final class TurnAllowance {
  static final long IDLE_CHECK_NANOS = Duration.ofMillis(100).toNanos();

  /** A handler that allocates much may pause this many checks for the collector. */
  private static final int IDLE_CHECKS_AFTER_USE = 20;

  private static final long OUTPUT_POLL_NANOS = Duration.ofMillis(20).toNanos();

  private final MemoryBudget budget;
  private final Scheduler scheduler;
  private final AtomicInteger remainingIdleChecks = new AtomicInteger();
  private final AtomicInteger waitPeriodCount = new AtomicInteger();
  private volatile Reservation reservation;
  private volatile boolean isStopping;
  private boolean isOverdrawn;

  /** The node's replies, and up to an allowance of its other output, at the first overdraft. */
  private long earlierOutputBytes;

  /** {@code reservation} is empty if the wait for it has timed out. */
  TurnAllowance(MemoryBudget budget, Scheduler scheduler, Reservation reservation) {
    this.scheduler = scheduler;
    this.budget = budget;
    this.reservation = reservation;
  }

  boolean tryReserve() {
    return reservation.tryGrowTo(budget.getAllowanceBytes());
  }

  /**
   * Grows {@code target} to {@code byteCount} from its pool, or else from this allowance and the
   * node's unused memory. The turn's handlers hold {@code turnBytes} so far.
   */
  boolean tryGrow(Reservation target, long byteCount, long turnBytes) {
    remainingIdleChecks.set(IDLE_CHECKS_AFTER_USE);
    if (target.tryGrowTo(byteCount)) {
      return true;
    }
    long addedBytes = byteCount - target.getByteCount();
    if (turnBytes + addedBytes <= budget.getAllowanceBytes()
        && budget.getUnusedBytes() < addedBytes
        && waitPeriodCount.get() == 0
        && !tryReserve()) {
      waitForReservation();
    }
    if (!budget.hasHeapRoom(addedBytes)) {
      return false;
    }
    long heldBytes = tryReserve() ? budget.getAllowanceBytes() : 0;
    target.resizeTo(byteCount);
    if (turnBytes + addedBytes > heldBytes && heldBytes + budget.getUnusedBytes() < 0) {
      target.resizeTo(byteCount - addedBytes);
      return false;
    }
    if (!isOverdrawn) {
      isOverdrawn = true;
      earlierOutputBytes =
          budget.getUsedBytes(MemoryPurpose.REPLY)
              + Math.min(budget.getAllowanceBytes(), budget.getUsedBytes(MemoryPurpose.OUTPUT));
    }
    return true;
  }

  /**
   * A handler without its allowance cannot return to the mailbox, so it waits on its thread. It
   * gives up after a period in which no earlier waiter was served, because the holder of the
   * reserve may wait for that thread.
   */
  private void waitForReservation() {
    var granted = new AtomicReference<Reservation>();
    MemoryBudget.PendingReservation wait =
        budget.reserveLater(MemoryPurpose.ALLOWANCE, budget.getAllowanceBytes(), granted::set);
    long grantTotal;
    do {
      grantTotal = budget.getAllowanceGrantTotal();
      waitPeriodCount.incrementAndGet();
      scheduler.blockTurnUntil(() -> granted.get() != null, MemoryAccount.WAIT_TIMEOUT_NANOS);
    } while (granted.get() == null && !isStopping && budget.getAllowanceGrantTotal() != grantTotal);
    if (!wait.tryCancel()) {
      // Another thread may be between the grant and its callback.
      while (granted.get() == null) {
        scheduler.blockTurnUntil(() -> granted.get() != null, MemoryAccount.WAIT_TIMEOUT_NANOS);
      }
      remainingIdleChecks.set(IDLE_CHECKS_AFTER_USE);
      reservation = Objects.requireNonNull(granted.get());
    }
  }

  /** Returns how many periods of its one wait on a thread the turn has started. Thread: any. */
  int getWaitPeriodCount() {
    return waitPeriodCount.get();
  }

  /** Ends a wait after its current period, because the object's stop waits for it. Thread: any. */
  void markStopping() {
    isStopping = true;
  }

  boolean isOverdrawn() {
    return isOverdrawn;
  }

  /**
   * Keeps a blocked handler from delaying other objects. Thread: the shard, while the turn runs.
   */
  void releaseIfIdle() {
    if (remainingIdleChecks.decrementAndGet() < 0) {
      release();
    }
  }

  /**
   * Waits while output keeps the node over its budget. Earlier replies do not count, because their
   * object's handler may wait for this allowance. Thread: the shard, after the commit.
   */
  void releaseAfterOutput() {
    long outputBytes =
        budget.getUsedBytes(MemoryPurpose.OUTPUT) + budget.getUsedBytes(MemoryPurpose.REPLY);
    if (budget.isOverLimit()
        && outputBytes > Math.max(budget.getAllowanceBytes(), earlierOutputBytes)) {
      scheduler.schedule(OUTPUT_POLL_NANOS, this::releaseAfterOutput);
    } else {
      release();
    }
  }

  /** Thread: any. */
  void release() {
    reservation.release();
  }
}
