package dev.tenure.core.session.routing;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.wire.HostError;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the sessions or the invocations that one gateway forwards, by their ids. A gateway's own
 * budget does not bound them, because it may be larger, and an owner has many gateways.
 *
 * <p>Thread: the shard.
 */
final class ForwardedMemory {
  private final MemoryAccount memory;
  private final MemoryPurpose purpose;
  private final Long2LongHashMap bytesById = new Long2LongHashMap(0);

  ForwardedMemory(MemoryAccount memory, MemoryPurpose purpose) {
    this.memory = memory;
    this.purpose = purpose;
  }

  /** Returns the refusal, or null if {@code byteCount} is reserved. */
  @Nullable HostError tryReserve(long id, Object subject, long byteCount) {
    if (!memory.tryReserve(purpose.selectBySize(byteCount), byteCount)) {
      return memory.getBudget().createRefusal(subject, purpose, byteCount);
    }
    releaseBytes(bytesById.put(id, byteCount));
    return null;
  }

  /** It does nothing for an unknown {@code id}. */
  void release(long id) {
    releaseBytes(bytesById.remove(id));
  }

  void releaseAll() {
    bytesById.forEachLong((_, byteCount) -> releaseBytes(byteCount));
    bytesById.clear();
  }

  private void releaseBytes(long byteCount) {
    memory.release(purpose.selectBySize(byteCount), byteCount);
  }
}
