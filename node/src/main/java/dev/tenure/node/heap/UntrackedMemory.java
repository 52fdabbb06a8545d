package dev.tenure.node.heap;

/**
 * Computes by how much measurements lower the budget.
 *
 * <p>Thread: one.
 */
final class UntrackedMemory {
  /** Between these shares of its limit, a process gives up all that no stage is guaranteed. */
  private static final double FIRST_SHEDDING_SHARE = 0.92;

  private static final double FULL_SHEDDING_SHARE = 0.98;
  private static final double MAX_BUDGET_SHARE = 0.6;

  private final long budgetBytes;

  /** Of the heap beyond the budget, what pages that are partly garbage may take: three quarters. */
  private final long toleratedBytes;

  private long peakTrackedBytes;
  private long lastExcessBytes;
  private long heapBytes;
  private long processBytes;

  UntrackedMemory(long budgetBytes, long maxHeapBytes) {
    this.budgetBytes = budgetBytes;
    toleratedBytes = (maxHeapBytes - budgetBytes) / 4 * 3;
  }

  /**
   * Records a sample.
   *
   * @param usedShare the process's or the container's memory, as a share of its limit
   */
  void recordSample(long trackedBytes, double usedShare) {
    peakTrackedBytes = Math.max(peakTrackedBytes, trackedBytes);
    double severity =
        (usedShare - FIRST_SHEDDING_SHARE) / (FULL_SHEDDING_SHARE - FIRST_SHEDDING_SHARE);
    processBytes = (long) (Math.clamp(severity, 0, 1) * getMaxBytes());
  }

  /**
   * Records what survived a major collection. That includes what died during it, so it is compared
   * with the peak of the reservations, and an excess counts only if two collections show it.
   */
  void recordCollection(long survivingBytes, long trackedBytes) {
    long excessBytes = Math.max(0, survivingBytes - peakTrackedBytes - toleratedBytes);
    heapBytes = Math.min(excessBytes, lastExcessBytes);
    lastExcessBytes = excessBytes;
    peakTrackedBytes = trackedBytes;
  }

  /** Whether the last collection showed an excess, which the next one confirms or ends. */
  boolean needsCollection() {
    return lastExcessBytes > 0;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  /** It never takes the guaranteed shares, so replication and small work go on. */
  long getByteCount() {
    return Math.min(heapBytes + processBytes, getMaxBytes());
  }

  private long getMaxBytes() {
    return (long) (MAX_BUDGET_SHARE * budgetBytes);
  }
}
