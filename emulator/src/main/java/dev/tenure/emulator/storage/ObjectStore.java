package dev.tenure.emulator.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map from keys to bodies: an index in memory over an append-only log. A key is a string
 * with one character per byte, so that its natural order is S3's.
 *
 * <p>Invariant: a change is in the log before it is visible, so it survives the end of the process.
 * It is not synced, and may not survive a power loss.
 *
 * <p>Thread: reads take no lock. One lock covers a write's precondition, its append and its index
 * update. One thread at a time calls {@link #compact}.
 */
public final class ObjectStore implements Closeable {
  /** A current version and the position of its record, which ends with an inline body. */
  public static final class StoredObject {
    private final ObjectVersion version;
    private final LogFile file;
    private final int offset;
    private final int recordLength;

    private StoredObject(ObjectVersion version, LogFile file, int offset, int recordLength) {
      this.version = version;
      this.file = file;
      this.offset = offset;
      this.recordLength = recordLength;
    }

    public ObjectVersion getVersion() {
      return version;
    }
  }

  public sealed interface PutResult {}

  public record Written(ObjectVersion version) implements PutResult {}

  public record Refused(@Nullable ObjectVersion current) implements PutResult {}

  public static final int DEFAULT_LOG_FILE_BYTES = 32 << 20;
  private static final int MAX_INLINE_BYTES = 64 << 10;

  private final Path directory;
  private final int logFileBytes;
  private final FileChannel lockFile;
  private final BlobDirectory blobs;
  private final ConcurrentSkipListMap<String, StoredObject> index = new ConcurrentSkipListMap<>();
  private final ReentrantLock lock = new ReentrantLock();
  private final Deque<LogFile> files = new ArrayDeque<>();
  private long lastFileNumber;
  private long liveRecordBytes;

  /** Opens or creates the store. A log file is closed once it reaches {@code logFileBytes}. */
  public ObjectStore(Path directory, int logFileBytes) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.logFileBytes = logFileBytes;
    lockFile = FileChannel.open(directory.resolve("emulator.lock"), CREATE, WRITE);
    try {
      lockDirectory();
      blobs = new BlobDirectory(directory.resolve("blobs"));
      replayLog();
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private void lockDirectory() throws IOException {
    String message = directory + " is in use by another emulator";
    try {
      if (lockFile.tryLock() == null) {
        throw new IOException(message);
      }
    } catch (OverlappingFileLockException e) {
      throw new IOException(message, e);
    }
  }

  private void replayLog() throws IOException {
    var fileNumbers = new TreeSet<Long>();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "[0-9]*.objects")) {
      for (Path path : paths) {
        fileNumbers.add(Long.parseLong(path.getFileName().toString().replace(".objects", "")));
      }
    }
    Map<String, StoredObject> replayed = new HashMap<>();
    for (long fileNumber : fileNumbers.isEmpty() ? List.of(1L) : fileNumbers) {
      LogFile file = openFile(fileNumber);
      file.scan((record, offset, _) -> updateIndex(replayed, record, file, offset));
    }
    // Inserting in key order avoids most cache misses (journal/decisions/emulator.md).
    replayed.entrySet().parallelStream()
        .sorted(Map.Entry.comparingByKey())
        .forEachOrdered(entry -> index.put(entry.getKey(), entry.getValue()));
    blobs.retainOnly(
        index.values().stream()
            .map(object -> object.version.blobId())
            .filter(blobId -> blobId != ObjectVersion.INLINE)
            .collect(Collectors.toSet()));
  }

  private LogFile openFile(long fileNumber) throws IOException {
    files.add(new LogFile(directory.resolve(fileNumber + ".objects")));
    lastFileNumber = fileNumber;
    return files.getLast();
  }

  public @Nullable StoredObject find(String key) {
    return index.get(key);
  }

  /** Returns the keys from {@code firstKey} on. It reflects every write that ended before it. */
  public Iterator<Map.Entry<String, StoredObject>> iterateFrom(String firstKey) {
    return index.tailMap(firstKey).entrySet().iterator();
  }

  /** Reads part of {@code object}, or returns null if it was replaced or moved meanwhile. */
  public byte @Nullable [] read(String key, StoredObject object, int offset, int length)
      throws IOException {
    ObjectVersion version = object.version;
    try {
      return version.blobId() == ObjectVersion.INLINE
          ? object.file.read(object.offset + object.recordLength - version.size() + offset, length)
          : blobs.read(version.blobId(), offset, length);
    } catch (IOException e) {
      if (object.equals(index.get(key))) {
        throw e;
      }
      return null;
    }
  }

  /** Stores {@code body} if {@code precondition} accepts the current version, atomically. */
  public PutResult put(String key, byte[] body, Predicate<@Nullable ObjectVersion> precondition)
      throws IOException {
    ByteBuffer md5 = computeMd5(body);
    long blobId = body.length > MAX_INLINE_BYTES ? blobs.write(body) : ObjectVersion.INLINE;
    var version =
        new ObjectVersion(
            body.length, System.currentTimeMillis(), md5.getLong(), md5.getLong(), blobId);
    var record = new LogRecord(key, version);
    ByteBuffer encoded = record.encode(body);
    long unreferencedBlobId = blobId;
    lock.lock();
    try {
      StoredObject current = index.get(key);
      ObjectVersion currentVersion = current == null ? null : current.version;
      if (!precondition.test(currentVersion)) {
        return new Refused(currentVersion);
      }
      append(record, encoded);
      unreferencedBlobId = currentVersion == null ? ObjectVersion.INLINE : currentVersion.blobId();
      return new Written(version);
    } finally {
      lock.unlock();
      blobs.delete(unreferencedBlobId);
    }
  }

  public void delete(String key) throws IOException {
    var tombstone = new LogRecord(key, null);
    StoredObject current;
    lock.lock();
    try {
      current = index.get(key);
      if (current == null) {
        return;
      }
      append(tombstone, tombstone.encode(new byte[0]));
    } finally {
      lock.unlock();
    }
    blobs.delete(current.version.blobId());
  }

  private void append(LogRecord record, ByteBuffer encoded) throws IOException {
    LogFile file = files.getLast();
    if (file.getSize() >= logFileBytes) {
      file = openFile(lastFileNumber + 1);
    }
    updateIndex(index, record, file, file.append(encoded));
  }

  private void updateIndex(
      Map<String, StoredObject> target, LogRecord record, LogFile file, int offset) {
    ObjectVersion version = record.version();
    StoredObject previous;
    if (version == null) {
      previous = target.remove(record.key());
    } else {
      previous =
          target.put(record.key(), new StoredObject(version, file, offset, record.getLength()));
      liveRecordBytes += record.getLength();
    }
    if (previous != null) {
      liveRecordBytes -= previous.recordLength;
    }
  }

  /**
   * Moves the live records of the oldest files to the end of the log, until at most half of it is
   * garbage. Going oldest first allows dropping tombstones: no older version of their key remains.
   */
  public void compact() throws IOException {
    for (LogFile oldest; (oldest = findFileToCompact()) != null; ) {
      LogFile source = oldest;
      source.scan((record, offset, encoded) -> moveIfLive(record, source, offset, encoded));
      List<LogFile> remainingFiles;
      lock.lock();
      try {
        remainingFiles = files.stream().skip(1).toList();
      } finally {
        lock.unlock();
      }
      // Otherwise a power loss could lose objects that were written long before it.
      for (LogFile file : remainingFiles) {
        file.sync();
      }
      try (var entries = FileChannel.open(directory)) {
        entries.force(true);
      }
      lock.lock();
      try {
        files.removeFirst();
      } finally {
        lock.unlock();
      }
      source.delete();
    }
  }

  private @Nullable LogFile findFileToCompact() {
    lock.lock();
    try {
      long totalBytes = files.stream().mapToLong(LogFile::getSize).sum();
      return files.size() > 1 && totalBytes > 2 * liveRecordBytes + logFileBytes
          ? files.getFirst()
          : null;
    } finally {
      lock.unlock();
    }
  }

  private void moveIfLive(LogRecord record, LogFile source, int offset, ByteBuffer encoded)
      throws IOException {
    lock.lock();
    try {
      StoredObject current = index.get(record.key());
      if (current != null && current.file.equals(source) && current.offset == offset) {
        append(record, encoded);
      }
    } finally {
      lock.unlock();
    }
  }

  private static ByteBuffer computeMd5(byte[] body) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("MD5").digest(body));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JDK provides no MD5", e);
    }
  }

  @Override
  public void close() throws IOException {
    lock.lock();
    try (lockFile) {
      for (LogFile file : files) {
        file.close();
      }
    } finally {
      lock.unlock();
    }
  }
}
