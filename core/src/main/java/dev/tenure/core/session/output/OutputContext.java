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
  /** What a socket may be behind while memory is exhausted. */
  private static final long SMALL_BACKLOG_BYTES = 256 << 10;

  /** A socket without a backlog takes such a frame however little memory there is. */
  private static final int SMALL_FRAME_BYTES = 17 << 10;

  /** One commit can release this much more, which a socket has had no chance to take. */
  private static final long MAX_BURST_BYTES = 32 << 20;

  /** Whether a socket that is {@code backlogBytes} behind has to be closed. */
  public boolean isOverLimit(long backlogBytes, boolean isBlocked) {
    if (!isBlocked) {
      return backlogBytes > maxBacklogBytes + MAX_BURST_BYTES
          || (backlogBytes > SMALL_BACKLOG_BYTES && memory.getBudget().isSocketOutputExcessive());
    }
    return backlogBytes > maxBacklogBytes
        || (backlogBytes > SMALL_BACKLOG_BYTES && isMemoryExhausted())
        || (backlogBytes > 0 && memory.getBudget().isSocketOutputExcessive());
  }

  /** Whether the sockets that {@code frame} is for have to be closed, whatever their backlog. */
  boolean lacksRoomFor(EncodedFrame frame) {
    return frame.getLength() > SMALL_FRAME_BYTES && memory.getBudget().isSocketOutputExcessive();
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
