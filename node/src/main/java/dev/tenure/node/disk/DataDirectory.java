package dev.tenure.node.disk;

import dev.tenure.node.common.OperatorException;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A node's data directory.
 *
 * <p>Invariant: while it is open, this process holds its file lock, which is the proof that the
 * previous process on this disk has ended (R5, R7).
 */
public final class DataDirectory implements AutoCloseable {
  private final Path root;
  private final DirectoryLock lock;

  private DataDirectory(Path root, DirectoryLock lock) {
    this.root = root;
    this.lock = lock;
  }

  /** Creates the directory if needed, and locks it. */
  public static DataDirectory open(Path path) {
    Path root = path.toAbsolutePath();
    try {
      var directory = new DataDirectory(root, DirectoryLock.acquire(root));
      FileOperations.createDirectories(directory.getJournalPath());
      FileOperations.createDirectories(directory.getImagePath());
      return directory;
    } catch (IOException e) {
      throw new OperatorException("--data-dir: cannot open " + root + ": " + e, e);
    }
  }

  public Path getJournalPath() {
    return root.resolve("journal");
  }

  public Path getImagePath() {
    return root.resolve("images");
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
