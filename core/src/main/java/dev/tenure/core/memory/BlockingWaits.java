package dev.tenure.core.memory;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Lets running handlers wait for memory on their own threads, and bounds what they hold meanwhile.
 *
 * <p>Thread: any.
 */
public final class BlockingWaits {
  /** Leaves most of the node's threads to slow handlers and tasks. */
  private static final int MAX_THREAD_COUNT = 256;

  private final long maxUnreservedBytes;
  private final BooleanSupplier sleeper;
  private final AtomicLong unreservedTotal = new AtomicLong();

  BlockingWaits(long maxUnreservedBytes, BooleanSupplier sleeper) {
    this.maxUnreservedBytes = maxUnreservedBytes;
    this.sleeper = sleeper;
  }

  /**
   * Repeats {@code attempt} until it succeeds or {@code isOverdue}, and returns its last result.
   *
   * @param unreservedBytes what the caller has allocated and no reservation covers yet
   */
  public boolean repeatAttempt(
      BooleanSupplier attempt, long unreservedBytes, BooleanSupplier isOverdue) {
    long chargedBytes = Math.max(unreservedBytes, maxUnreservedBytes / MAX_THREAD_COUNT);
    boolean mayWait = unreservedTotal.addAndGet(chargedBytes) <= maxUnreservedBytes;
    try {
      while (!attempt.getAsBoolean()) {
        if (!mayWait || isOverdue.getAsBoolean() || !sleeper.getAsBoolean()) {
          return false;
        }
      }
      return true;
    } finally {
      unreservedTotal.addAndGet(-chargedBytes);
    }
  }
}
