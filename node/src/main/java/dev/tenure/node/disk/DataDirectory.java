package dev.tenure.node.disk;

import dev.tenure.node.config.OperatorException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A node's data directory.
 *
 * <p>Invariant: while it is open, this process holds its file lock, which is the proof that the
 * previous process on this disk has ended (R5, R7).
 */
public final class DataDirectory implements AutoCloseable {
  private final Path root;
  private final FileChannel lockFile;

  private DataDirectory(Path root, FileChannel lockFile) {
    this.root = root;
    this.lockFile = lockFile;
  }

  /** Creates the directory if needed, and locks it. */
  public static DataDirectory open(Path path) {
    Path root = path.toAbsolutePath();
    try {
      createDurably(root);
      FileChannel lockFile =
          FileChannel.open(
              root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (!tryLock(lockFile)) {
        lockFile.close();
        throw new OperatorException("data directory " + root + " is in use by another process");
      }
      var directory = new DataDirectory(root, lockFile);
      createDurably(directory.getJournalPath());
      createDurably(directory.getImagePath());
      return directory;
    } catch (IOException e) {
      throw new OperatorException("cannot open data directory " + root + ": " + e, e);
    }
  }

  private static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  private static void createDurably(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurably(parent);
      Files.createDirectories(directory);
      FileOperations.syncPath(parent);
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
  public void close() {
    try {
      lockFile.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
