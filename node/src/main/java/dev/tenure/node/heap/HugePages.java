package dev.tenure.node.heap;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/**
 * Backs a range of a memory file with huge pages. Most systems give such files none by default, but
 * from Linux 6.1 on a process may ask for them with MADV_COLLAPSE. See
 * journal/decisions/heap-sizing.md.
 *
 * <p>Thread: any.
 */
final class HugePages {
  private static final long PAGE_BYTES = 2L << 20;
  private static final int PROT_NONE = 0;
  private static final int PROT_READ = 1;
  private static final int MAP_SHARED_FIXED = 0x01 | 0x10;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x02 | 0x20;
  private static final int MADV_POPULATE_READ = 22;
  private static final int MADV_COLLAPSE = 25;
  private static final long MAP_FAILED = -1;

  private static final MethodHandle MMAP =
      link("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final MethodHandle MUNMAP = link("munmap", JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle MADVISE =
      link("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  private HugePages() {}

  /** Returns false if the system refuses. Both {@code offset} and {@code byteCount} are aligned. */
  static boolean tryAllocate(int descriptor, long offset, long byteCount) {
    try {
      // The kernel needs an aligned mapping, so a larger area is reserved first.
      long areaBytes = byteCount + PAGE_BYTES;
      long area = (long) MMAP.invokeExact(0L, areaBytes, PROT_NONE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
      if (area == MAP_FAILED) {
        return false;
      }
      long address = Math.ceilDiv(area, PAGE_BYTES) * PAGE_BYTES;
      boolean isAllocated =
          (long)
                  MMAP.invokeExact(
                      address, byteCount, PROT_READ, MAP_SHARED_FIXED, descriptor, offset)
              == address;
      for (long page = address; isAllocated && page < address + byteCount; page += PAGE_BYTES) {
        // A range without any page is not collapsed.
        isAllocated =
            (int) MADVISE.invokeExact(page, 1L, MADV_POPULATE_READ) == 0
                && (int) MADVISE.invokeExact(page, PAGE_BYTES, MADV_COLLAPSE) == 0;
      }
      return (int) MUNMAP.invokeExact(area, areaBytes) == 0 && isAllocated;
    } catch (Throwable e) {
      throw new LinkageError("cannot call mmap or madvise", e);
    }
  }

  private static MethodHandle link(String name, MemoryLayout result, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
  }
}
