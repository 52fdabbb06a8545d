package dev.tenure.core.routing;

import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;

/**
 * Counts the client input that a gateway holds for resending, so that overload is refused at the
 * edge and memory stays bounded however long an owner stalls.
 *
 * <p>Invariant: sources that are stalled get only the first half of the budget, and large payloads
 * only the first three quarters, so objects without an owner cannot crowd out the others.
 *
 * <p>Thread: the loop.
 */
final class InputBudget {
  /** Approximates the memory around one payload, here and in the owner's mailbox. */
  private static final int OVERHEAD_BYTES = 256;

  private static final int SMALL_PAYLOAD_BYTES = 64 << 10;

  /** A source is stalled if it has waited this long for an answer. */
  static final long STALL_NANOS = 250_000_000;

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

  /** Whether input is admitted only from sources whose earlier input is being answered. */
  boolean isScarce() {
    return usedBytes >= maxBytes / 2;
  }

  boolean hasRoomFor(byte[] payload) {
    return usedBytes < (payload.length <= SMALL_PAYLOAD_BYTES ? maxBytes : maxBytes / 4 * 3);
  }

  /** Input that cannot be refused, such as a plain socket's, may exceed the budget this far. */
  boolean isOverdrawn() {
    return usedBytes >= 2 * maxBytes;
  }

  /** Adds {@code byteCount}, which is negative when input is released. */
  void add(long byteCount) {
    usedBytes += byteCount;
  }

  long getUsedBytes() {
    return usedBytes;
  }
}
