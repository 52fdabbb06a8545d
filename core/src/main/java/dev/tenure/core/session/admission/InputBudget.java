package dev.tenure.core.session.admission;

import dev.tenure.core.memory.ChargedQueue;
import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.wire.ErrorCode;
import dev.tenure.wire.HostError;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * Counts the client input that a gateway holds for resending, so that overload is refused at the
 * edge and memory stays bounded however long an owner stalls.
 *
 * <p>Invariant: sources that are stalled or pipeline get only the first half of the memory that
 * input can have, so objects without an owner cannot crowd out the others.
 *
 * <p>Thread: the shard.
 */
public final class InputBudget {
  /** Approximates the memory around one payload, here and in the owner's mailbox. */
  private static final int OVERHEAD_BYTES = 256;

  /** A source is stalled if it has waited this long for an answer. */
  public static final long STALL_NANOS = 250_000_000;

  public static final HostError EXHAUSTED =
      HostError.of(ErrorCode.OVERLOADED, "the node holds too much unanswered input");

  private final MemoryAccount memory;
  private long usedBytes;

  InputBudget(MemoryAccount memory) {
    this.memory = memory;
  }

  public static int getCost(byte[] payload) {
    return (int) MemoryBudget.getArrayBytes(payload.length) + OVERHEAD_BYTES;
  }

  /**
   * Whether such input is admitted only from sources with little input, which is being answered.
   */
  public boolean isUnderPressure(byte[] payload) {
    return memory
        .getBudget()
        .isHalfFull(selectPurpose(getCost(payload)), getExpectedCopyBytes(payload));
  }

  boolean hasRoomFor(byte[] payload) {
    long copyBytes = getExpectedCopyBytes(payload);
    return copyBytes == 0
        ? memory.hasRoomFor(selectPurpose(getCost(payload)), getCost(payload))
        : memory.getBudget().canReserve(MemoryPurpose.REQUEST, getCost(payload) + copyBytes);
  }

  /** Returns what the admission of {@code payload} leaves to the copies of waiting requests. */
  private long getExpectedCopyBytes(byte[] payload) {
    return payload.length > MemoryBudget.MAX_SMALL_BYTES
        ? memory.getBudget().getExpectedCopyBytes()
        : 0;
  }

  /** Input that cannot be refused, such as a plain socket's, is taken until this is true. */
  public boolean isOverLimit(byte[] payload) {
    return isUnderPressure(payload) && memory.getBudget().isOverLimit();
  }

  /** Adds the {@code cost} of one item, which is negative when the item is released. */
  public void add(long cost) {
    usedBytes += cost;
    memory.addBytes(selectPurpose(cost), cost);
  }

  /** Returns a queue of input that counts here. {@code onResized} gets each change of its bytes. */
  public <T> ChargedQueue<T> createQueue(Function<T, byte[]> getPayload, LongConsumer onResized) {
    return new ChargedQueue<>(
        memory,
        InputBudget::selectPurpose,
        item -> getCost(getPayload.apply(item)),
        difference -> {
          usedBytes += difference;
          onResized.accept(difference);
        });
  }

  private static MemoryPurpose selectPurpose(long cost) {
    return MemoryPurpose.REQUEST.selectBySize(Math.abs(cost));
  }

  public long getUsedBytes() {
    return usedBytes;
  }
}
