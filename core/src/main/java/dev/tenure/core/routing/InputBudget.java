package dev.tenure.core.routing;

import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;

/**
 * Counts the client input that a gateway holds for resending, so that overload is refused at the
 * edge and memory stays bounded however long an owner stalls.
 *
 * <p>Thread: the loop.
 */
final class InputBudget {
  /** Approximates the memory around one payload, here and in the owner's mailbox. */
  private static final int OVERHEAD_BYTES = 256;

  static final HostError EXHAUSTED =
      HostError.of(ErrorCode.OVERLOADED, "the node holds too much unanswered input");

  private final long maxBytes;
  private long usedBytes;

  InputBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  static int getCost(byte[] payload) {
    return payload.length + OVERHEAD_BYTES;
  }

  boolean isExhausted() {
    return usedBytes >= maxBytes;
  }

  /** Adds {@code byteCount}, which is negative when input is released. */
  void add(long byteCount) {
    usedBytes += byteCount;
  }

  long getUsedBytes() {
    return usedBytes;
  }
}
