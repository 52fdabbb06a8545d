package dev.tenure.node.heap;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Optional;

/**
 * Makes glibc's malloc return free memory to the kernel. By default it raises its mmap threshold up
 * to 32 MiB, and each of its arenas then keeps the largest buffers that its threads ever had.
 *
 * <p>Thread: any.
 */
record NativeAllocator(MethodHandle mallopt, MethodHandle mallocTrim) {
  private static final int M_MMAP_THRESHOLD = -3;
  private static final int M_TRIM_THRESHOLD = -1;

  /** The initial value of both thresholds. Setting one ends their adjustment; see mallopt(3). */
  private static final int THRESHOLD_BYTES = 128 << 10;

  /** Returns nothing with another C library. */
  static Optional<NativeAllocator> link() {
    Linker linker = Linker.nativeLinker();
    Optional<MemorySegment> mallopt = linker.defaultLookup().find("mallopt");
    Optional<MemorySegment> mallocTrim = linker.defaultLookup().find("malloc_trim");
    return mallopt.isEmpty() || mallocTrim.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new NativeAllocator(
                linker.downcallHandle(
                    mallopt.get(), FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT)),
                linker.downcallHandle(
                    mallocTrim.get(), FunctionDescriptor.of(JAVA_INT, JAVA_LONG))));
  }

  /** Returns the free pages now, and from now on every large buffer when it is freed. */
  void releaseFreeMemory() {
    try {
      var _ = (int) mallopt.invokeExact(M_MMAP_THRESHOLD, THRESHOLD_BYTES);
      var _ = (int) mallopt.invokeExact(M_TRIM_THRESHOLD, THRESHOLD_BYTES);
      var _ = (int) mallocTrim.invokeExact(0L);
    } catch (Throwable e) {
      throw new LinkageError("cannot call mallopt and malloc_trim", e);
    }
  }
}
