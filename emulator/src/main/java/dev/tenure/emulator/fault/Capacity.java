package dev.tenure.emulator.fault;

import java.util.concurrent.TimeUnit;

/**
 * The rates of requests and bytes that all clients share. Excess load waits. A body queues a piece
 * at a time, so concurrent transfers share the bandwidth, as on a network.
 *
 * <p>Thread: safe for any thread.
 */
public final class Capacity {
  public static final Capacity UNLIMITED = new Capacity(0, 0);

  private static final int LIMITED_PIECE_BYTES = 16 << 10;
  private static final int UNLIMITED_PIECE_BYTES = 1 << 20;

  private final ServiceQueue requests;
  private final ServiceQueue bytes;

  private Capacity(int requestsPerSecond, int bytesPerSecond) {
    requests = new ServiceQueue(requestsPerSecond);
    bytes = new ServiceQueue(bytesPerSecond);
  }

  static Capacity parse(FaultFields fields) {
    var capacity =
        new Capacity(
            fields.readInt("requestsPerSecond", 0, 1), fields.readInt("bytesPerSecond", 0, 1));
    fields.rejectUnknownFields();
    return capacity;
  }

  public boolean limitsBytes() {
    return bytes.isLimited();
  }

  /** Returns the most that a caller passes to {@link #waitForTransfer} at once. */
  public int getPieceBytes() {
    return limitsBytes() ? LIMITED_PIECE_BYTES : UNLIMITED_PIECE_BYTES;
  }

  public void waitForAdmission() throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(requests.enqueue(1, System.nanoTime()));
  }

  public void waitForTransfer(int byteCount) throws InterruptedException {
    if (byteCount > 0) {
      TimeUnit.NANOSECONDS.sleep(bytes.enqueue(byteCount, System.nanoTime()));
    }
  }
}
