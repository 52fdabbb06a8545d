package dev.tenure.core.memory;

import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import dev.tenure.wire.HostError;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One loop's access to the {@link MemoryBudget}. It holds a little more than it uses for each
 * purpose, so most small reservations touch nothing that another thread shares.
 *
 * <p>Thread: its loop.
 */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box a number for each write.
public final class MemoryAccount {
  /** How long work waits for memory: a third of the deadline of a request. */
  public static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final MemoryBudget budget;
  private final Scheduler scheduler;
  private final long refillBytes;
  private final long[] spareBytes = new long[MemoryPurpose.values().length];

  public MemoryAccount(MemoryBudget budget, Scheduler scheduler) {
    this.budget = budget;
    this.scheduler = scheduler;
    this.refillBytes = budget.getSmallBytes();
  }

  public MemoryBudget getBudget() {
    return budget;
  }

  /** Reserves {@code byteCount} if that needs no wait. {@link #release} returns it. */
  public boolean tryReserve(MemoryPurpose purpose, long byteCount) {
    int index = purpose.ordinal();
    if (byteCount <= spareBytes[index]) {
      spareBytes[index] -= byteCount;
      return true;
    }
    boolean isReserved =
        budget.tryReserve(
            purpose, byteCount - spareBytes[index] + refillBytes, byteCount <= refillBytes);
    if (isReserved) {
      spareBytes[index] = refillBytes;
    }
    return isReserved;
  }

  /** Whether {@link #tryReserve} would succeed. */
  public boolean hasRoomFor(MemoryPurpose purpose, long byteCount) {
    boolean hasRoom = tryReserve(purpose, byteCount);
    if (hasRoom) {
      release(purpose, byteCount);
    }
    return hasRoom;
  }

  /** Counts memory that cannot be refused, or with a negative {@code difference} releases any. */
  public void addBytes(MemoryPurpose purpose, long difference) {
    int index = purpose.ordinal();
    spareBytes[index] -= difference;
    if (spareBytes[index] < 0 || spareBytes[index] > 2 * refillBytes) {
      budget.addBytes(purpose, refillBytes - spareBytes[index]);
      spareBytes[index] = refillBytes;
    }
  }

  public void release(MemoryPurpose purpose, long byteCount) {
    addBytes(purpose, -byteCount);
  }

  /** Returns what this account has taken from the budget and does not use. */
  public long getSpareBytes(MemoryPurpose purpose) {
    return spareBytes[purpose.ordinal()];
  }

  /**
   * Reserves {@code byteCount}, and waits in turn if necessary. Exactly one callback runs, on this
   * loop, possibly inside this call.
   *
   * @param subject names the work in the refusal
   * @param onRefused gets a retryable error after {@link #WAIT_TIMEOUT_NANOS}, or at once if the
   *     node can never have that much
   */
  public void reserve(
      Object subject,
      MemoryPurpose purpose,
      long byteCount,
      Consumer<Reservation> onGranted,
      Consumer<HostError> onRefused) {
    var reservation = new Reservation(budget, purpose);
    if (reservation.tryGrowTo(byteCount)) {
      onGranted.accept(reservation);
      return;
    }
    Runnable refuse = () -> onRefused.accept(budget.createRefusal(subject, purpose, byteCount));
    if (byteCount > budget.getCapacityBytes(purpose)) {
      refuse.run();
      return;
    }
    var timeout = new Cancellable[1];
    Consumer<Reservation> grant =
        granted -> {
          timeout[0].cancel();
          onGranted.accept(granted);
        };
    MemoryBudget.PendingReservation wait =
        budget.reserveLater(
            purpose, byteCount, granted -> scheduler.execute(() -> grant.accept(granted)));
    timeout[0] =
        scheduler.schedule(
            WAIT_TIMEOUT_NANOS,
            () -> {
              if (wait.tryCancel()) {
                refuse.run();
              }
            });
  }

  /**
   * Like {@link #reserve}, for work that cannot be refused. It takes at most what is attainable.
   */
  public void reserveEventually(
      MemoryPurpose purpose, long byteCount, Consumer<Reservation> onGranted) {
    reserve(
        purpose,
        purpose,
        Math.min(byteCount, budget.getAttainableBytes(purpose)),
        onGranted,
        _ -> reserveEventually(purpose, byteCount, onGranted));
  }
}
