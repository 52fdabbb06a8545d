package dev.tenure.node.disk;

import dev.tenure.core.port.Disk;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes aligned blocks into existing files, and syncs them. The last file stays open.
 *
 * <p>Thread: one disk thread.
 */
final class BlockWriter {
  private static final OpenOption DIRECT = findDirectOption();
  private static final int BUFFER_BYTES = 4 << 20;

  /** Small, because a sync on the same device waits behind one such write. */
  private static final int ZERO_FILL_BYTES = 256 << 10;

  private final SyncMode mode;
  private @Nullable ByteBuffer buffer;
  private @Nullable Path openPath;
  private @Nullable FileChannel openFile;

  BlockWriter(SyncMode mode) {
    this.mode = mode;
  }

  /** By reflection, because naming the class causes a warning that cannot be suppressed. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the JDK module jdk.unsupported is missing", e);
    }
  }

  /** Tests direct I/O with a temporary file at {@code probePath}. */
  static boolean supportsDirectIo(Path probePath) {
    // On macOS, O_DSYNC does not flush the device's cache; FileChannel.force does.
    if (!System.getProperty("os.name").equals("Linux")) {
      return false;
    }
    try (var file =
        FileChannel.open(probePath, StandardOpenOption.CREATE, StandardOpenOption.WRITE, DIRECT)) {
      return file.isOpen() && Disk.BLOCK_BYTES % Files.getFileStore(probePath).getBlockSize() == 0;
    } catch (IOException | UnsupportedOperationException e) {
      return false;
    } finally {
      probePath.toFile().delete();
    }
  }

  /**
   * Creates {@code path} with {@code size} zero bytes, and syncs it. They are written until {@code
   * isUrgent}, and the rest is a hole, into which a sync also has to update metadata.
   */
  static void createZeroFilled(Path path, int size, SyncMode mode, BooleanSupplier isUrgent)
      throws IOException {
    Set<OpenOption> options = new HashSet<>(FileOperations.CREATE_OPTIONS);
    if (mode == SyncMode.DIRECT && size % Disk.BLOCK_BYTES == 0) {
      options.add(DIRECT);
    }
    ByteBuffer zeros = allocateAligned(ZERO_FILL_BYTES);
    try (var file = FileChannel.open(path, options, FileOperations.PRIVATE_FILE)) {
      for (long offset = 0; offset < size; offset += ZERO_FILL_BYTES) {
        if (offset + ZERO_FILL_BYTES >= size || !isUrgent.getAsBoolean()) {
          zeros.clear().limit((int) Math.min(ZERO_FILL_BYTES, size - offset));
          FileOperations.writeFully(file, zeros, offset);
        }
      }
      file.force(true);
    }
  }

  /** Bypasses the page cache if the writes do, so that no cached page can precede a write. */
  static byte[] readRange(Path path, long offset, int length, SyncMode mode) throws IOException {
    int skippedBytes = (int) (offset % Disk.BLOCK_BYTES);
    int blockCount = Math.ceilDiv(skippedBytes + length, Disk.BLOCK_BYTES);
    try (var arena = Arena.ofConfined();
        var file =
            mode == SyncMode.DIRECT ? FileChannel.open(path, DIRECT) : FileChannel.open(path)) {
      ByteBuffer blocks =
          arena.allocate((long) blockCount * Disk.BLOCK_BYTES, Disk.BLOCK_BYTES).asByteBuffer();
      long startOffset = offset - skippedBytes;
      while (blocks.hasRemaining() && startOffset + blocks.position() < file.size()) {
        file.read(blocks, startOffset + blocks.position());
      }
      var content = new byte[Math.clamp(blocks.position() - skippedBytes, 0, length)];
      blocks.get(skippedBytes, content);
      return content;
    }
  }

  void writeAndSync(Path path, long offset, byte[] content, int length) throws IOException {
    if (buffer == null) {
      buffer = allocateAligned(BUFFER_BYTES);
    }
    FileChannel file = openFile(path);
    for (int index = 0; index < length; index += BUFFER_BYTES) {
      buffer.clear().put(content, index, Math.min(BUFFER_BYTES, length - index)).flip();
      FileOperations.writeFully(file, buffer, offset + index);
    }
    if (mode == SyncMode.BUFFERED) {
      file.force(false);
    }
  }

  private FileChannel openFile(Path path) throws IOException {
    if (openFile == null || !path.equals(openPath)) {
      close();
      openFile =
          mode == SyncMode.DIRECT
              ? FileChannel.open(path, StandardOpenOption.WRITE, StandardOpenOption.DSYNC, DIRECT)
              : FileChannel.open(path, StandardOpenOption.WRITE);
      openPath = path;
    }
    return openFile;
  }

  /** Closes {@code path} if it is open, because it was replaced or is about to be deleted. */
  void releaseFile(Path path) throws IOException {
    if (path.equals(openPath)) {
      close();
    }
  }

  void close() throws IOException {
    FileChannel file = openFile;
    openFile = null;
    openPath = null;
    if (file != null) {
      file.close();
    }
  }

  private static ByteBuffer allocateAligned(int size) {
    return Arena.ofAuto().allocate(size, Disk.BLOCK_BYTES).asByteBuffer();
  }
}
