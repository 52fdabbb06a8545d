package dev.tenure.core.memory;

import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.wire.Limits;
import java.util.List;

/**
 * One state of a {@link MemoryBudget}: what is in use, and what more would fit.
 *
 * <p>Thread: any. It is immutable, so the budget replaces it with a compare-and-set.
 */
@SuppressWarnings("EnumOrdinal")
final class MemoryLedger {
  private static final List<MemoryPool> POOLS = List.of(MemoryPool.values());
  private static final int PURPOSE_COUNT = MemoryPurpose.values().length;
  private static final int GUARANTEED_PERCENT =
      POOLS.stream().mapToInt(pool -> pool.guaranteedPercent).sum();

  private final long limitBytes;
  private final long socketLimitBytes;

  /** The bytes of each purpose, followed by those of each pool. */
  private final long[] usedBytes;

  private final long usedTotal;
  private final long unusedGuaranteeTotal;

  MemoryLedger(long limitBytes, long socketLimitBytes) {
    this.limitBytes = limitBytes;
    this.socketLimitBytes = socketLimitBytes;
    usedBytes = new long[PURPOSE_COUNT + POOLS.size()];
    usedTotal = 0;
    unusedGuaranteeTotal = limitBytes / 100 * GUARANTEED_PERCENT;
  }

  private MemoryLedger(MemoryLedger previous, MemoryPurpose purpose, long difference) {
    limitBytes = previous.limitBytes;
    socketLimitBytes = previous.socketLimitBytes;
    usedBytes = previous.usedBytes.clone();
    usedBytes[purpose.ordinal()] += difference;
    usedBytes[PURPOSE_COUNT + purpose.pool.ordinal()] += difference;
    usedTotal = previous.usedTotal + difference;
    unusedGuaranteeTotal =
        previous.unusedGuaranteeTotal
            - previous.getUnusedGuarantee(purpose.pool)
            + getUnusedGuarantee(purpose.pool);
  }

  MemoryLedger withAddedBytes(MemoryPurpose purpose, long difference) {
    if (getUsedBytes(purpose) + difference < 0) {
      throw new InvariantViolationException(
          "more memory is released than was reserved: purpose=%s, usedBytes=%d, difference=%d"
              .formatted(purpose, getUsedBytes(purpose), difference));
    }
    return new MemoryLedger(this, purpose, difference);
  }

  long getUsedBytes(MemoryPurpose purpose) {
    return usedBytes[purpose.ordinal()];
  }

  long getUsedBytes(MemoryPool pool) {
    return usedBytes[PURPOSE_COUNT + pool.ordinal()];
  }

  long getUsedTotal() {
    return usedTotal;
  }

  /** Returns what large reservations leave to small ones. */
  long getHeadroomBytes() {
    return limitBytes / 128;
  }

  long getUnusedGuarantee(MemoryPool pool) {
    return Math.max(0, getGuaranteedBytes(pool) - getUsedBytes(pool));
  }

  /** Returns what is really unused, apart from the share of replication. */
  long getUnusedBytes() {
    return limitBytes - usedTotal - getUnusedGuarantee(MemoryPool.REPLICATION);
  }

  /** Returns what no pool uses or is guaranteed. What could not be refused makes it negative. */
  long getCommonBytes() {
    return limitBytes - usedTotal - unusedGuaranteeTotal;
  }

  /** Returns how much more {@code pool} may reserve now. */
  long getAvailableBytes(MemoryPool pool, boolean mayUseCommon) {
    return Math.min(
        getUnusedGuarantee(pool) + (mayUseCommon ? Math.max(0, getCommonBytes()) : 0),
        getCapacityBytes(pool) - getUsedBytes(pool));
  }

  /** Returns what states may add. Other work only delays them, so it does not count. */
  long getAvailableStateBytes() {
    return getCapacityBytes(MemoryPool.STATE) - getUsedBytes(MemoryPool.STATE);
  }

  /**
   * Returns how much more {@code purpose} may reserve under its own ceiling. A long-lived purpose
   * leaves as much to the rest of its pool as it takes, and its first reservation is exempt.
   */
  long getBytesBelowCeiling(MemoryPurpose purpose) {
    long ownBytes = getUsedBytes(purpose);
    return purpose.isLongLived() && ownBytes > getHeadroomBytes()
        ? (getAvailableBytes(purpose.pool, true) - ownBytes) / 2
        : getFixedCeilingBytes(purpose) - ownBytes;
  }

  /** Followers cannot refuse a write, so few large ones are in flight: at least one of any size. */
  long getFixedCeilingBytes(MemoryPurpose purpose) {
    return switch (purpose) {
      case SOCKET -> socketLimitBytes;
      case CHECKPOINT -> limitBytes / 16;
      case WRITE -> Math.max(limitBytes / 16, 3L * Limits.MAX_TRANSACTION_BYTES);
      default -> limitBytes;
    };
  }

  /** Returns the largest reservation that needs no eviction, once other work has ended. */
  long getAttainableBytes(MemoryPurpose purpose) {
    long residentBytes =
        getUsedBytes(MemoryPurpose.STATE)
            + getUsedBytes(MemoryPurpose.OUTBOX)
            + getUsedBytes(MemoryPurpose.UNTRACKED)
            + getUsedBytes(MemoryPool.CONNECTION);
    long byteCount =
        getGuaranteedBytes(purpose.pool)
            + Math.max(0, getCapacityBytes(MemoryPool.STATE) - residentBytes);
    return Math.min(byteCount - getHeadroomBytes(), getCapacityBytes(purpose));
  }

  /** Returns the largest reservation that an otherwise empty node grants. */
  long getCapacityBytes(MemoryPurpose purpose) {
    return Math.min(getCapacityBytes(purpose.pool), getFixedCeilingBytes(purpose))
        - getHeadroomBytes();
  }

  /** Returns the most that {@code pool} can hold on an otherwise empty node. */
  long getCapacityBytes(MemoryPool pool) {
    long byteCount = limitBytes - limitBytes / 100 * GUARANTEED_PERCENT + getGuaranteedBytes(pool);
    return Math.min(byteCount, limitBytes / 100 * pool.maxPercent);
  }

  /** Whether {@code byteCount} fits, and leaves the headroom. */
  boolean fitsLarge(MemoryPurpose purpose, long byteCount, boolean mayUseCommon) {
    // A checkpoint or a recovery frees the logs that may have filled its pool, so one always runs.
    if (purpose.pool == MemoryPool.REPLICATION && getUsedBytes(purpose) <= getHeadroomBytes()) {
      return true;
    }
    return !exceedsCeiling(purpose, byteCount)
        && byteCount + getHeadroomBytes() <= getAvailableBytes(purpose.pool, mayUseCommon)
        && (purpose.pool == MemoryPool.REPLICATION || byteCount <= getUnusedBytes());
  }

  /**
   * Allowances leave as much unused as they hold. One always fits: the heap beyond the budget has a
   * reserve for it, because the replies that wait for continuations may be what fills the budget.
   */
  boolean fitsAllowance(long byteCount) {
    long heldBytes = getUsedBytes(MemoryPurpose.ALLOWANCE);
    return heldBytes == 0 || heldBytes + 2 * byteCount <= getUnusedBytes();
  }

  boolean exceedsCeiling(MemoryPurpose purpose, long byteCount) {
    return purpose == MemoryPurpose.ALLOWANCE
        ? !fitsAllowance(byteCount)
        : byteCount + getHeadroomBytes() > getBytesBelowCeiling(purpose);
  }

  private long getGuaranteedBytes(MemoryPool pool) {
    return limitBytes / 100 * pool.guaranteedPercent;
  }
}
