package dev.tenure.core.memory;

/**
 * A part of a {@link MemoryBudget} that one piece of work holds. It starts empty.
 *
 * <p>Thread: any.
 */
public final class Reservation {
  private final MemoryBudget budget;
  private final MemoryPurpose purpose;
  private long byteCount;
  private long overdraftBytes;

  public Reservation(MemoryBudget budget, MemoryPurpose purpose) {
    this(budget, purpose, 0);
  }

  Reservation(MemoryBudget budget, MemoryPurpose purpose, long grantedBytes) {
    this.budget = budget;
    this.purpose = purpose;
    this.byteCount = grantedBytes;
  }

  public MemoryPurpose getPurpose() {
    return purpose;
  }

  public synchronized long getByteCount() {
    return byteCount;
  }

  /** Grows to at least {@code totalBytes} if that needs no wait. */
  public synchronized boolean tryGrowTo(long totalBytes) {
    if (totalBytes > byteCount
        && budget.tryReserve(
            purpose, totalBytes - byteCount, budget.isSmall(purpose, totalBytes))) {
      byteCount = totalBytes;
    }
    return byteCount >= totalBytes;
  }

  /** Grows a small state to {@code totalBytes} with {@link MemoryBudget#getLoadOverdraft}. */
  public synchronized boolean tryOverdrawTo(long totalBytes) {
    if (totalBytes > byteCount
        && budget.getLoadOverdraft().tryGrant(byteCount, totalBytes - byteCount)) {
      overdraftBytes += totalBytes - byteCount;
      resizeTo(totalBytes);
    }
    return byteCount >= totalBytes;
  }

  /** Passes the overdraft to the caller, which releases it with the memory. */
  public synchronized long takeOverdraftBytes() {
    long takenBytes = overdraftBytes;
    overdraftBytes = 0;
    return takenBytes;
  }

  /** Sets the size, whether or not the budget has room. */
  public synchronized void resizeTo(long totalBytes) {
    if (totalBytes != byteCount) {
      budget.addBytes(purpose, totalBytes - byteCount);
      byteCount = totalBytes;
    }
    if (byteCount == 0) {
      budget.getLoadOverdraft().releaseBytes(takeOverdraftBytes());
    }
  }

  /** Empties this reservation into {@code target}, whose caller releases the returned bytes. */
  public synchronized long transferTo(MemoryPurpose target) {
    long transferredBytes = byteCount;
    budget.transferBytes(purpose, target, transferredBytes);
    byteCount = 0;
    return transferredBytes;
  }

  /** It may be called repeatedly. */
  public void release() {
    resizeTo(0);
  }
}
