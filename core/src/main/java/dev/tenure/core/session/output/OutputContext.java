package dev.tenure.core.session.output;

import dev.tenure.core.memory.MemoryAccount;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.session.endpoint.EncodedFrame;

/**
 * What the sockets of one shard share.
 *
 * @param maxBacklogBytes how far a blocked socket may be behind its feed, and separately how much
 *     of its own output may wait
 */
public record OutputContext(
    OutputStage stage, MemoryAccount memory, DelaySampler delays, long maxBacklogBytes) {
  /** What a blocked socket may be behind however little memory there is. */
  private static final long GUARANTEED_BACKLOG_BYTES = 256 << 10;

  /** One commit can release this much more, which a socket has had no chance to take. */
  private static final long MAX_BURST_BYTES = 32 << 20;

  /** Whether a socket that is {@code backlogBytes} behind has to be closed. */
  public boolean isOverLimit(long backlogBytes, boolean isBlocked) {
    if (!isBlocked) {
      return backlogBytes > maxBacklogBytes + MAX_BURST_BYTES;
    }
    return backlogBytes > maxBacklogBytes
        || (backlogBytes > GUARANTEED_BACKLOG_BYTES && isMemoryExhausted());
  }

  boolean isMemoryExhausted() {
    return memory.getBudget().isOverLimit() && memory.getBudget().isOutputCongested();
  }

  /** Charges a frame until {@link #releaseFrame}. */
  public void retainFrame(EncodedFrame frame) {
    frame.retain(memory);
    memory.addBytes(MemoryPurpose.SOCKET, frame.getUnsharedBytes());
  }

  public void releaseFrame(EncodedFrame frame) {
    frame.release(memory);
    memory.release(MemoryPurpose.SOCKET, frame.getUnsharedBytes());
  }
}
