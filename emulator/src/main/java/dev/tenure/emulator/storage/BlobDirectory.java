package dev.tenure.emulator.storage;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Large bodies, one immutable file each, so that they are written outside the store's lock, are
 * never copied by compaction, and free their space when they are deleted.
 *
 * <p>Thread: safe for any thread.
 */
final class BlobDirectory {
  private final Path directory;
  private final AtomicLong lastId = new AtomicLong();

  BlobDirectory(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
  }

  /** Deletes the files that a crash left unreferenced. It runs before the first write. */
  void retainOnly(Set<Long> referencedIds) throws IOException {
    Set<Long> missingIds = new HashSet<>(referencedIds);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "[0-9]*.blob")) {
      for (Path file : files) {
        long id = Long.parseLong(file.getFileName().toString().replace(".blob", ""));
        lastId.accumulateAndGet(id, Math::max);
        if (!missingIds.remove(id)) {
          Files.delete(file);
        }
      }
    }
    if (!missingIds.isEmpty()) {
      throw new IOException(getPath(missingIds.iterator().next()) + " is missing");
    }
  }

  long write(byte[] body) throws IOException {
    long id = lastId.incrementAndGet();
    try (var output = new FileOutputStream(getPath(id).toFile())) {
      output.write(body);
    } catch (IOException e) {
      delete(id);
      throw e;
    }
    return id;
  }

  byte[] read(long id, int offset, int length) throws IOException {
    try (var file = new RandomAccessFile(getPath(id).toFile(), "r")) {
      byte[] bytes = new byte[length];
      file.seek(offset);
      file.readFully(bytes);
      return bytes;
    }
  }

  void delete(long id) throws IOException {
    if (id != ObjectVersion.INLINE) {
      Files.deleteIfExists(getPath(id));
    }
  }

  private Path getPath(long id) {
    return directory.resolve(id + ".blob");
  }
}
