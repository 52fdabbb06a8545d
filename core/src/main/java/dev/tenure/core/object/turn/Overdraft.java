package dev.tenure.core.object.turn;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.wire.Limits;

/**
 * Grows the reservations of a handler beyond their pool, because a shortage would discard its
 * instance with the continuations. See journal/memory-shortage-discarded-instances.md.
 *
 * <p>Invariant: one turn of a node at a time holds the exclusive overdraft, until its writes are
 * committed. So handlers that wait while they hold memory cannot deadlock, and their writes reach
 * the followers one after another.
 *
 * <p>Thread: the running turn, and the shard between turns.
 */
final class Overdraft {
  /** Any such handler may exceed the budget while its purpose holds at most this part of it. */
  private static final int SHARED_BUDGET_DIVISOR = 16;

  /** Followers cannot refuse writes, so those take at most this part even of a free budget. */
  private static final int WRITE_BUDGET_DIVISOR = 4;

  /** Exceeds the reservation of the largest transaction. */
  private static final long MAX_EXCLUSIVE_BYTES = 3L * Limits.MAX_TRANSACTION_BYTES;

  private final MemoryBudget budget;
  private boolean isExclusive;

  Overdraft(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Takes what the node has free, or a little beyond its budget. */
  boolean tryGrowShared(Reservation reservation, long byteCount) {
    long addedBytes = byteCount - reservation.getByteCount();
    if (!fitsShared(reservation.getPurpose(), addedBytes) || !budget.hasHeapRoom(addedBytes)) {
      return false;
    }
    reservation.resizeTo(byteCount);
    // Another thread may have taken the same memory.
    boolean isGranted = fitsShared(reservation.getPurpose(), 0);
    if (!isGranted) {
      reservation.resizeTo(byteCount - addedBytes);
    }
    return isGranted;
  }

  /** Takes heap beyond the budget, whatever other work has reserved. */
  boolean tryGrowExclusive(Reservation reservation, long byteCount) {
    if (byteCount > MAX_EXCLUSIVE_BYTES || !(isExclusive || budget.tryStartOverdraft())) {
      return false;
    }
    if (budget.hasHeapRoomForOvercommit(byteCount - reservation.getByteCount())) {
      isExclusive = true;
      reservation.resizeTo(byteCount);
      return true;
    }
    if (!isExclusive) {
      budget.endOverdraft();
    }
    return false;
  }

  /** Makes an exclusive overdraft last until {@code written} is released. */
  void transferTo(Reservation written) {
    if (isExclusive) {
      isExclusive = false;
      written.setReleaseListener(budget::endOverdraft);
    }
  }

  private boolean fitsShared(MemoryPurpose purpose, long addedBytes) {
    long newBytes = budget.getUsedBytes(purpose) + addedBytes;
    long limitBytes = budget.getLimitBytes();
    return newBytes <= limitBytes / SHARED_BUDGET_DIVISOR
        || (addedBytes <= budget.getUnusedBytes()
            && (purpose != MemoryPurpose.WRITE || newBytes <= limitBytes / WRITE_BUDGET_DIVISOR));
  }

  void release() {
    if (isExclusive) {
      isExclusive = false;
      budget.endOverdraft();
    }
  }
}
