package dev.tenure.core.memory;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;

/**
 * Lets small states grow although {@link MemoryBudget#allowsGrowth} is false. Memory that cannot be
 * refused may exceed the share of states by any amount, so this counts only its own grants since
 * the states last fitted in their share.
 *
 * <p>Thread: any.
 */
public final class StateOverdraft {
  private final MemoryBudget budget;
  private final long limitBytes;
  private final AtomicLong grantedBytes = new AtomicLong();

  StateOverdraft(MemoryBudget budget, long limitBytes) {
    this.budget = budget;
    this.limitBytes = limitBytes;
  }

  /** A step beyond {@link MemoryBudget#getSmallBytes} leaves half of the limit to smaller ones. */
  public boolean tryGrant(long stateBytes, long addedBytes) {
    if (!budget.isSmall(MemoryPurpose.STATE, stateBytes + addedBytes)) {
      return false;
    }
    long maxBytes = addedBytes > budget.getSmallBytes() ? limitBytes / 2 : limitBytes;
    LongPredicate fits = current -> current + addedBytes <= maxBytes;
    return fits.test(
        grantedBytes.getAndUpdate(current -> fits.test(current) ? current + addedBytes : current));
  }

  /** Returns grants whose memory is free again. */
  public void releaseBytes(long byteCount) {
    if (byteCount > 0 && grantedBytes.get() > 0) {
      grantedBytes.updateAndGet(current -> Math.max(0, current - byteCount));
    }
  }
}
