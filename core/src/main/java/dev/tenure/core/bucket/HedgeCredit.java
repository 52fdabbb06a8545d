package dev.tenure.core.bucket;

/**
 * Limits the second attempts that gain nothing to a fifth of a client's operations. A bucket that
 * is slower than the hedge delay would otherwise get every request twice, just when it is
 * congested.
 *
 * <p>Thread: the client's loop.
 */
final class HedgeCredit {
  private static final int OPERATIONS_PER_HEDGE = 5;
  private static final int MAX_CREDIT = 64 * OPERATIONS_PER_HEDGE;

  private int credit = MAX_CREDIT;

  void recordOperation() {
    addCredit(1);
  }

  boolean tryStartHedge() {
    if (credit < OPERATIONS_PER_HEDGE) {
      return false;
    }
    credit -= OPERATIONS_PER_HEDGE;
    return true;
  }

  /** A hedge that was answered before the first attempt costs nothing. */
  void refundHedge() {
    addCredit(OPERATIONS_PER_HEDGE);
  }

  private void addCredit(int amount) {
    credit = Math.min(MAX_CREDIT, credit + amount);
  }
}
