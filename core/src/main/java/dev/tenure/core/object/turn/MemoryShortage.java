package dev.tenure.core.object.turn;

import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.wire.ErrorCode;

/**
 * Ends a transaction for which the node has no memory now. Unlike other failures it is not stored
 * as the outcome: the work runs again, or gets a retryable refusal.
 */
final class MemoryShortage extends HostRefusedException {
  private static final long serialVersionUID = 1L;

  final MemoryPurpose purpose;

  /** What the work should hold before it runs again. */
  final long byteCount;

  /** Whether no code of the handler has run, so that its instance is intact. */
  boolean precedesHandler;

  MemoryShortage(MemoryPurpose purpose, long byteCount) {
    super(ErrorCode.OVERLOADED, "the node is short of memory (" + purpose.getLabel() + ")");
    this.purpose = purpose;
    this.byteCount = byteCount;
  }

  /** Whether the memory is held by work that will end. */
  boolean isWorthWaiting() {
    return purpose == MemoryPurpose.HANDLER
        || purpose == MemoryPurpose.WRITE
        || purpose == MemoryPurpose.LOAD;
  }
}
