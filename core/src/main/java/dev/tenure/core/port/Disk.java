package dev.tenure.core.port;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One flat directory. Operations run and complete in submission order.
 *
 * <p>After a power loss, a write that has not completed may be absent, present, or present in any
 * subset of its 512-byte sectors.
 */
public interface Disk {
  /** The alignment of the offset and length of every {@link #writeAndSync}. */
  int BLOCK_BYTES = 4096;

  void listFiles(Consumer<Result<List<String>>> callback);

  /** Syncs a file and reads all of it, so that the content survives a later power loss. */
  void readFile(String name, Consumer<Result<byte[]>> callback);

  /** The same, but the result may be {@code buffer} if that has the file's size. */
  default void readFile(String name, byte @Nullable [] buffer, Consumer<Result<byte[]>> callback) {
    readFile(name, callback);
  }

  /**
   * Reads {@code length} bytes from {@code offset}, or fewer if the file ends before. This
   * operation is not ordered with the others, and does not delay them.
   */
  void readRange(String name, long offset, int length, Consumer<Result<byte[]>> callback);

  /** Returns the space that the previous call has measured, or the maximum long at the first. */
  long pollFreeBytes();

  /** Creates or replaces a file atomically, and syncs the file and the directory. */
  void writeFile(String name, byte[] content, Consumer<Result<Done>> callback);

  /**
   * Creates a file of {@code size} zero bytes atomically, and syncs the file and the directory.
   * This operation is not ordered with the others, and does not delay them.
   */
  void allocateFile(String name, int size, Consumer<Result<Done>> callback);

  /** Renames a file that is not in use, and syncs the directory. It is unordered too. */
  void renameFile(String name, String newName, Consumer<Result<Done>> callback);

  /**
   * Writes the first {@code length} bytes of {@code content} into an allocated file, and syncs
   * them. The caller does not modify {@code content} until the callback runs.
   */
  void writeAndSync(
      String name, long offset, byte[] content, int length, Consumer<Result<Done>> callback);

  /** Deletes a file if it exists. It may reappear after a power loss. */
  void deleteFile(String name, Consumer<Result<Done>> callback);

  /**
   * Whether the files were copied from another directory, which may have had later writes. A copy
   * of a whole file system is not recognized.
   */
  boolean isFileCopy();

  /** Makes later processes take the files for originals. It may fail without a report. */
  void adoptFileCopy();

  sealed interface Result<T> {}

  record Success<T>(T value) implements Result<T> {}

  record Failure<T>(Cause cause, String reason) implements Result<T> {}

  enum Cause {
    NOT_FOUND,
    FULL,
    IO_ERROR
  }

  record Done() {}
}
