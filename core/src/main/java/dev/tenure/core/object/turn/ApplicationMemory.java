package dev.tenure.core.object.turn;

/** Lets the checks that a node adds to application classes reserve from the memory budget. */
public final class ApplicationMemory {
  private ApplicationMemory() {}

  /**
   * Counts an array that the calling handler is about to create. Outside a turn it does nothing.
   */
  public static void reserveArray(long byteCount) {
    if (HandlerMemory.CURRENT.isBound()) {
      HandlerMemory.CURRENT.get().addApplicationArray(byteCount);
    }
  }

  /** Makes the calling handler wait for memory, if others have filled the heap. */
  public static void reportFullHeap(long allocatedBytes) {
    if (HandlerMemory.CURRENT.isBound()) {
      HandlerMemory.CURRENT.get().handleFullHeap(allocatedBytes);
    }
  }
}
