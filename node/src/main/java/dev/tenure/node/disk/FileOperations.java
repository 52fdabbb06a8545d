package dev.tenure.node.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Blocking file operations that survive a power loss once they return. */
public final class FileOperations {
  /** The permissions of a new file that holds users' data. */
  public static final FileAttribute<Set<PosixFilePermission>> PRIVATE_FILE =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  static final FileAttribute<Set<PosixFilePermission>> PRIVATE_DIRECTORY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

  static final String TEMPORARY_SUFFIX = ".tmp";
  static final Set<OpenOption> CREATE_OPTIONS =
      Set.of(
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.WRITE);

  /** The JDK copies each heap buffer into a native one of the same size, and caches that. */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  interface FileCreator {
    void createAndSync(Path path) throws IOException;
  }

  private FileOperations() {}

  /** Creates or replaces {@code path} atomically. */
  public static void replaceFile(Path path, byte[] content) throws IOException {
    replaceFile(
        path,
        temporary -> {
          try (var file = FileChannel.open(temporary, CREATE_OPTIONS, PRIVATE_FILE)) {
            for (int index = 0; index < content.length; index += MAX_TRANSFER_BYTES) {
              if (index > 0) {
                // A journal sync on the same device then waits behind one part at most.
                file.force(false);
              }
              int length = Math.min(MAX_TRANSFER_BYTES, content.length - index);
              writeFully(file, ByteBuffer.wrap(content, index, length).slice(), index);
            }
            file.force(true);
          }
        });
  }

  static void replaceFile(Path path, FileCreator creator) throws IOException {
    Path temporary = path.resolveSibling(path.getFileName() + TEMPORARY_SUFFIX);
    try {
      creator.createAndSync(temporary);
      renameFile(temporary, path);
    } catch (IOException e) {
      temporary.toFile().delete();
      throw e;
    }
  }

  static void renameFile(Path path, Path newPath) throws IOException {
    Files.move(path, newPath, StandardCopyOption.ATOMIC_MOVE);
    syncPath(Objects.requireNonNull(newPath.toAbsolutePath().getParent()));
  }

  /** Syncs a file, which an earlier process may have left in the page cache, and reads it. */
  static byte[] syncAndRead(Path path, byte @Nullable [] buffer) throws IOException {
    try (var file = FileChannel.open(path, StandardOpenOption.READ)) {
      file.force(true);
      if (file.size() > Integer.MAX_VALUE - Long.BYTES) {
        throw new IOException(path + " is too large: size=" + file.size());
      }
      byte[] content =
          buffer != null && buffer.length == file.size() ? buffer : new byte[(int) file.size()];
      for (int index = 0; index < content.length; ) {
        int length = Math.min(MAX_TRANSFER_BYTES, content.length - index);
        int readBytes = file.read(ByteBuffer.wrap(content, index, length));
        if (readBytes < 0) {
          throw new IOException(path + " was truncated while being read: offset=" + index);
        }
        index += readBytes;
      }
      return content;
    }
  }

  /**
   * Creates an absolute path's missing directories, and syncs their parents. The nearest existing
   * one is included, because its creator may have ended before that sync.
   */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent == null) {
      return;
    }
    if (!Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory, PRIVATE_DIRECTORY);
      syncPath(parent);
    } else if (Files.isWritable(parent) && Files.isReadable(parent)) {
      syncPath(parent);
    }
  }

  /** Syncs a file, or the entries of a directory. */
  public static void syncPath(Path path) throws IOException {
    try (var file = FileChannel.open(path, StandardOpenOption.READ)) {
      file.force(true);
    }
  }

  /** Writes {@code content}, whose position is 0, at {@code offset}. */
  static void writeFully(FileChannel file, ByteBuffer content, long offset) throws IOException {
    while (content.hasRemaining()) {
      file.write(content, offset + content.position());
    }
  }

  /** Deletes {@code directory} with its content, if it exists. It follows no link. */
  public static void deleteRecursively(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }
}
