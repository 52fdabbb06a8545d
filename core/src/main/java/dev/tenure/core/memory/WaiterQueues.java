package dev.tenure.core.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reservations that wait for a {@link MemoryBudget}, and their order.
 *
 * <p>Invariant: a waiter precedes the later ones of its purpose. Unless its purpose is at its own
 * ceiling, it also precedes the later ones of its pool, and later pools at the common memory. One
 * that needs an eviction precedes nothing, because busy objects may prevent that for good.
 *
 * <p>Thread: any, without a lock.
 */
@SuppressWarnings("EnumOrdinal")
final class WaiterQueues {
  static final List<MemoryPurpose> PURPOSES = List.of(MemoryPurpose.values());

  /** {@code onGranted} runs on any thread. */
  record Waiter(MemoryPurpose purpose, long byteCount, long number, Runnable onGranted) {
    /** Returns what it lacks even when all transient memory is released. */
    long getMissingBytes(MemoryLedger ledger) {
      return byteCount - ledger.getAttainableBytes(purpose);
    }
  }

  /** An immutable list for each purpose. */
  private final AtomicReferenceArray<List<Waiter>> queues =
      new AtomicReferenceArray<>(PURPOSES.size());

  private final AtomicInteger waiterCount = new AtomicInteger();
  private final AtomicLong waitTotal = new AtomicLong();

  WaiterQueues() {
    PURPOSES.forEach(purpose -> queues.set(purpose.ordinal(), List.of()));
  }

  Waiter addWaiter(MemoryPurpose purpose, long byteCount, Runnable onGranted) {
    var waiter = new Waiter(purpose, byteCount, waitTotal.getAndIncrement(), onGranted);
    updateQueue(purpose, queue -> queue.add(waiter));
    waiterCount.incrementAndGet();
    return waiter;
  }

  /** Returns true to exactly one caller, which decides between a grant and a timeout. */
  boolean removeWaiter(Waiter waiter) {
    boolean wasWaiting = updateQueue(waiter.purpose(), queue -> queue.remove(waiter));
    if (wasWaiting) {
      waiterCount.decrementAndGet();
    }
    return wasWaiting;
  }

  int getWaiterCount() {
    return waiterCount.get();
  }

  long getWaitTotal() {
    return waitTotal.get();
  }

  boolean hasWaiters(MemoryPurpose purpose) {
    return !getQueue(purpose).isEmpty();
  }

  Stream<Waiter> streamWaiters() {
    return PURPOSES.stream().flatMap(purpose -> getQueue(purpose).stream());
  }

  /** Finds the first waiter of {@code purpose} that needs no eviction. */
  @Nullable Waiter findFirst(MemoryLedger ledger, MemoryPurpose purpose) {
    if (hasWaiters(purpose)) {
      for (Waiter waiter : getQueue(purpose)) {
        if (waiter.getMissingBytes(ledger) <= 0) {
          return waiter;
        }
      }
    }
    return null;
  }

  /** Whether a large reservation fits behind the waiters that precede {@code number}. */
  boolean fitsInOrder(MemoryLedger ledger, MemoryPurpose purpose, long byteCount, long number) {
    if (purpose == MemoryPurpose.ALLOWANCE) {
      return ledger.fitsAllowance(byteCount) && isNext(ledger, purpose, number);
    }
    if (purpose == MemoryPurpose.SMALL_LOAD
        && ledger.getUsedBytes(purpose) <= ledger.getHeadroomBytes()) {
      // Small objects serve however full the node is, so one of their loads always runs.
      return isNext(ledger, purpose, number);
    }
    boolean mayUseCommon = true;
    for (int index = 0; index < PURPOSES.size() && waiterCount.get() > 0; index++) {
      MemoryPurpose other = PURPOSES.get(index);
      Waiter first = findFirst(ledger, other);
      if (first == null || (other != purpose && ledger.exceedsCeiling(other, first.byteCount()))) {
        continue;
      }
      if (other.pool == purpose.pool && first.number() < number) {
        return false;
      }
      mayUseCommon &= other.pool.compareTo(purpose.pool) >= 0;
    }
    return ledger.fitsLarge(purpose, byteCount, mayUseCommon);
  }

  /** Whether work waits for memory that other purposes hold, and not for its own ceiling. */
  boolean hasWaiterBelowCeiling(MemoryLedger ledger) {
    for (MemoryPurpose purpose : PURPOSES) {
      List<Waiter> queue = getQueue(purpose);
      if (!queue.isEmpty() && !ledger.exceedsCeiling(purpose, queue.getFirst().byteCount())) {
        return true;
      }
    }
    return false;
  }

  private boolean isNext(MemoryLedger ledger, MemoryPurpose purpose, long number) {
    Waiter first = findFirst(ledger, purpose);
    return first == null || first.number() >= number;
  }

  private List<Waiter> getQueue(MemoryPurpose purpose) {
    return queues.get(purpose.ordinal());
  }

  /** Replaces a queue by a copy if {@code change} modifies that, and returns whether it did. */
  private boolean updateQueue(MemoryPurpose purpose, Predicate<List<Waiter>> change) {
    while (true) {
      List<Waiter> current = getQueue(purpose);
      var changed = new ArrayList<>(current);
      if (!change.test(changed)) {
        return false;
      } else if (queues.compareAndSet(purpose.ordinal(), current, changed)) {
        return true;
      }
    }
  }
}
