package dev.tenure.core.object.actor;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.wire.Limits;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Reserves the input and the result of a shard's tasks before they run. A result's size is known
 * only once it exists, so a task reserves what the recent tasks of its type have returned.
 *
 * <p>Invariant: a result is kept only with a charge. Thread: the shard, except {@link #tryKeep}.
 */
final class TaskMemory {
  private final MemoryAccount account;
  private final MemoryBudget budget;
  private final long firstEstimateBytes;
  private final Map<String, Long> estimatesByType = new HashMap<>();

  /** The memory of one attempt, and then of its result until that is applied. */
  record Grant(Reservation reservation, long inputBytes, long resultBytes) {}

  TaskMemory(MemoryAccount account) {
    this.account = account;
    budget = account.getBudget();
    firstEstimateBytes = Math.min(Limits.MAX_MESSAGE_BYTES, budget.getLimitBytes() / 64);
  }

  /** Waits for the memory of a task whose result has at least {@code minResultBytes}. */
  void reserveAttempt(
      String type, long inputBytes, long minResultBytes, Consumer<Grant> onGranted) {
    long resultBytes = Math.max(minResultBytes, getEstimateBytes(type));
    account.reserveEventually(
        MemoryPurpose.TASK,
        getTotalBytes(inputBytes, resultBytes),
        reservation -> onGranted.accept(new Grant(reservation, inputBytes, resultBytes)));
  }

  /**
   * Charges a result. One that exceeds its grant is refused if it would leave the handlers that
   * apply results too little. Thread: the task's, so that a refused result is garbage at once.
   */
  boolean tryKeep(Grant grant, long resultBytes) {
    long totalBytes = getTotalBytes(grant.inputBytes(), resultBytes);
    long addedBytes = totalBytes - grant.reservation().getByteCount();
    boolean fits =
        resultBytes <= Math.max(grant.resultBytes(), budget.getSmallBytes())
            || addedBytes + budget.getLimitBytes() / 16
                <= budget.getAvailableBytes(MemoryPurpose.HANDLER);
    if (fits) {
      grant.reservation().resizeTo(totalBytes);
    }
    return fits;
  }

  /** The estimate follows a larger result at once, and smaller ones by an eighth each. */
  void recordResult(String type, long resultBytes) {
    estimatesByType.put(type, Math.max(resultBytes, getEstimateBytes(type) / 8 * 7));
  }

  private long getEstimateBytes(String type) {
    return estimatesByType.getOrDefault(type, firstEstimateBytes);
  }

  private static long getTotalBytes(long inputBytes, long resultBytes) {
    return MemoryBudget.getArrayBytes(inputBytes) + MemoryBudget.getArrayBytes(resultBytes);
  }
}
