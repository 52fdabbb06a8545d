package dev.tenure.node.disk;

import dev.tenure.node.common.OperatorException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * A node's data directory.
 *
 * <p>Invariant: while it is open, this process holds its file lock, which is the proof that the
 * previous process on this disk has ended (R5, R7).
 */
public final class DataDirectory implements AutoCloseable {
  private static final String JOURNAL_NAME = "journal";
  private static final Set<String> MEMORY_FILE_SYSTEMS = Set.of("tmpfs", "ramfs", "devtmpfs");

  private final Path root;
  private final DirectoryLock lock;

  private DataDirectory(Path root, DirectoryLock lock) {
    this.root = root;
    this.lock = lock;
  }

  /** Creates the directory if needed, locks it, and closes its content to other users. */
  public static DataDirectory open(Path path) {
    Path root = path.toAbsolutePath();
    try {
      var directory = new DataDirectory(root, DirectoryLock.acquire(root));
      for (Path child : List.of(directory.getJournalPath(), directory.getImagePath())) {
        FileOperations.createDirectories(child);
        // It may exist with wider permissions, and hold files that have them too.
        Files.setPosixFilePermissions(child, FileOperations.PRIVATE_DIRECTORY.value());
      }
      return directory;
    } catch (IOException e) {
      throw new OperatorException("--data-dir: cannot open " + root + ": " + e, e);
    }
  }

  /** Whether the journal of the existing directory {@code root} is on a memory file system. */
  public static boolean isInMemory(Path root) throws IOException {
    Path journal = root.resolve(JOURNAL_NAME);
    return MEMORY_FILE_SYSTEMS.contains(
        Files.getFileStore(Files.exists(journal) ? journal : root).type());
  }

  public Path getJournalPath() {
    return root.resolve(JOURNAL_NAME);
  }

  public Path getImagePath() {
    return root.resolve("images");
  }

  public Path getSocketHintPath() {
    return root.resolve("socket-hints");
  }

  public long getUsableBytes() {
    return root.toFile().getUsableSpace();
  }

  public long getTotalBytes() {
    return root.toFile().getTotalSpace();
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
