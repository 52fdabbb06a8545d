package dev.tenure.core.session.endpoint;

import dev.tenure.core.memory.ChargedQueue;
import dev.tenure.core.memory.MemoryAccount;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Weighs items that may hold a frame, whose large array is charged once for all queues. */
public record FrameWeigher<T>(Function<T, @Nullable EncodedFrame> findFrame)
    implements ChargedQueue.Weigher<T> {
  private static final int FRAMELESS_ITEM_BYTES = 64;

  @Override
  public long getHeapBytes(T item) {
    EncodedFrame frame = findFrame.apply(item);
    return frame == null ? FRAMELESS_ITEM_BYTES : frame.getUnsharedBytes();
  }

  @Override
  public void countHolder(T item, MemoryAccount memory, int sign) {
    EncodedFrame frame = findFrame.apply(item);
    if (frame != null && sign > 0) {
      frame.retain(memory);
    } else if (frame != null) {
      frame.release(memory);
    }
  }
}
