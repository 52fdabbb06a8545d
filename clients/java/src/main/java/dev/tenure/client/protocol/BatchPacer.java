package dev.tenure.client.protocol;

/**
 * Keeps an interval between two batches of one kind of frame, so that an overloaded node gets
 * fewer, fuller packets.
 *
 * <p>Thread: the session's.
 */
final class BatchPacer {
  private final SessionTransport transport;
  private final Runnable onReleased;
  private boolean isBatchOpen;
  private boolean isHolding;
  private long releaseCount;

  BatchPacer(SessionTransport transport, Runnable onReleased) {
    this.transport = transport;
    this.onReleased = onReleased;
  }

  boolean isHolding() {
    return isHolding;
  }

  void recordFrame() {
    isBatchOpen = true;
  }

  /** If frames were sent since the last call, holds the next ones for {@code intervalMillis}. */
  void finishBatch(long intervalMillis) {
    if (isBatchOpen && intervalMillis > 0) {
      isHolding = true;
      long expectedCount = releaseCount;
      transport.schedule(
          intervalMillis,
          () -> {
            if (releaseCount == expectedCount) {
              release();
              onReleased.run();
            }
          });
    }
    isBatchOpen = false;
  }

  void release() {
    releaseCount++;
    isHolding = false;
  }
}
