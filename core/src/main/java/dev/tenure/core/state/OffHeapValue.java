package dev.tenure.core.state;

import java.nio.ByteBuffer;

/** A value in a slab of native memory. A slab is freed when no value refers to it any more. */
final class OffHeapValue extends StoredValue {
  /** An experiment, off until it is measured; see journal/state-memory.md. */
  static final boolean IS_ENABLED = Boolean.getBoolean("tenure.experiment.offHeapValues");

  private final ByteBuffer slab;
  private final int offset;
  private final int length;

  /** Appends one state's values to slabs that double in size. */
  static final class Allocator {
    private static final int MIN_SLAB_BYTES = 4 << 10;
    private static final int MAX_SLAB_BYTES = 1 << 20;
    private static final ByteBuffer NO_SLAB = ByteBuffer.allocate(0);

    private ByteBuffer slab = NO_SLAB;
    private int usedBytes;

    OffHeapValue copyValue(byte[] value) {
      if (value.length > slab.capacity() - usedBytes) {
        int size = Math.clamp(2L * slab.capacity(), MIN_SLAB_BYTES, MAX_SLAB_BYTES);
        slab = ByteBuffer.allocateDirect(Math.max(size, value.length));
        usedBytes = 0;
      }
      slab.put(usedBytes, value);
      usedBytes += value.length;
      return new OffHeapValue(slab, usedBytes - value.length, value.length);
    }
  }

  private OffHeapValue(ByteBuffer slab, int offset, int length) {
    this.slab = slab;
    this.offset = offset;
    this.length = length;
  }

  @Override
  int getLength() {
    return length;
  }

  @Override
  byte[] toBytes() {
    byte[] bytes = new byte[length];
    slab.get(offset, bytes);
    return bytes;
  }
}
