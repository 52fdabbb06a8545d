package dev.tenure.node.heap;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The memory file that backs ZGC's heap on Linux, which the collector uses from its lowest offset
 * up. Reading a page makes the kernel, and a hypervisor, allocate and clear it.
 *
 * <p>Invariant: the file is opened read-only, so no content changes. Thread: any.
 */
public record HeapFile(int descriptor, FileChannel channel) {
  private static final Path DESCRIPTOR_DIRECTORY = Path.of("/proc/self/fd");
  private static final String LINK_TARGET = "/memfd:java_heap (deleted)";

  /** Returns nothing on another system, or with another collector. */
  static Optional<HeapFile> open() {
    List<Integer> descriptors = listDescriptors();
    try {
      return descriptors.isEmpty()
          ? Optional.empty()
          : Optional.of(
              new HeapFile(
                  descriptors.getFirst(),
                  FileChannel.open(DESCRIPTOR_DIRECTORY.resolve("" + descriptors.getFirst()))));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Returns this process's descriptors of the file, which include the collector's own. */
  public static List<Integer> listDescriptors() {
    try (Stream<Path> descriptors = Files.list(DESCRIPTOR_DIRECTORY)) {
      return descriptors
          .filter(HeapFile::isHeapDescriptor)
          .map(descriptor -> Integer.parseInt(descriptor.getFileName().toString()))
          .toList();
    } catch (IOException e) {
      return List.of();
    }
  }

  private static boolean isHeapDescriptor(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).toString().equals(LINK_TARGET);
    } catch (IOException e) {
      // It was closed after the listing.
      return false;
    }
  }

  void allocatePages(long offset, long byteCount) {
    if (HugePages.tryAllocate(descriptor, offset, byteCount)) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      channel.map(FileChannel.MapMode.READ_ONLY, offset, byteCount, arena).load();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
