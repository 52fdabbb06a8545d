package dev.tenure.core.storage.history;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import java.util.function.Consumer;

/** Reserves memory for a large head before its body is read. Thread: the event loop. */
public interface HeadMemory {
  /** A head is decoded and encoded again, and each form has about twice its stored size. */
  int STORED_SIZE_FACTOR = 4;

  /**
   * Waits for up to {@code byteCount}. {@code onGranted} gets a task to run once the head is
   * decoded. It is not called if this has ended the work that needs the head.
   */
  void reserveHead(long byteCount, Consumer<Runnable> onGranted);

  /** Returns the stored size up to which a head is read without a reservation. */
  static long getUnreservedBytes(MemoryBudget budget) {
    return Math.max(256 << 10, budget.getLimitBytes() / 512);
  }

  /** Covers only the read, and never refuses it. */
  static HeadMemory createForReads(MemoryAccount account) {
    return (byteCount, onGranted) ->
        account.reserveEventually(
            MemoryPurpose.HISTORY, byteCount, granted -> onGranted.accept(granted::release));
  }
}
