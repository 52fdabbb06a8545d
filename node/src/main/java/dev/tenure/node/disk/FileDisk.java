package dev.tenure.node.disk;

import dev.tenure.core.port.Disk;
import dev.tenure.node.loop.ThreadClass;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Disk} port on one directory.
 *
 * <p>Invariant: a file appears under its name only when its content is synced, and an operation
 * succeeds only after its syncs have. A failed sync is reported and never retried.
 *
 * <p>Thread: called on the loop, where the callbacks run. One thread runs the ordered operations,
 * another allocates files, and a few read ranges. The callers bound the operations in flight.
 */
public final class FileDisk implements Disk, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);
  private static final Done DONE = new Done();
  private static final int READ_THREAD_COUNT = 4;
  private static final int MAX_PENDING_CLOSES = 32;

  /** From this mean on, new files get no zero fill. See journal/decisions/journal-zero-fill.md. */
  private static final int MIN_LARGE_SYNC_BYTES = 128 << 10;

  private static final int SYNC_SMOOTHING_FACTOR = 64;

  private final Path directory;
  private final SyncMode syncMode;
  private final Executor loop;
  private final LongConsumer syncNanosRecorder;
  private final BlockWriter blockWriter;
  private final ExecutorService orderedThread;
  private final ExecutorService allocationThread;
  private final ThreadPoolExecutor readThreads;
  private final AtomicInteger pendingCloseCount = new AtomicInteger();
  private final AtomicLong syncedByteTotal = new AtomicLong();

  /** A moving average, which only the loop uses. */
  private int meanSyncBytes;

  private @Nullable OriginMarker copiedMarker;

  private volatile long freeBytes = Long.MAX_VALUE;

  private interface FileAction {
    void run() throws IOException;
  }

  /**
   * Opens an existing, locked directory, and deletes the temporary files of an earlier process.
   *
   * @param syncNanosRecorder receives the duration of each {@link #writeAndSync}, on a disk thread
   */
  public FileDisk(Path directory, SyncMode syncMode, Executor loop, LongConsumer syncNanosRecorder)
      throws IOException {
    this.directory = directory;
    this.loop = loop;
    this.syncNanosRecorder = syncNanosRecorder;
    for (String name : listNames()) {
      if (isTemporary(name)) {
        Files.delete(directory.resolve(name));
      }
    }
    // An earlier process may have ended between a rename and the sync of the directory.
    FileOperations.syncPath(directory);
    this.syncMode = selectSyncMode(directory, syncMode);
    blockWriter = new BlockWriter(this.syncMode);
    orderedThread =
        createThread(ThreadClass.LATENCY_CRITICAL, "tenure-disk-" + directory.getFileName());
    allocationThread =
        createThread(ThreadClass.BACKGROUND, "tenure-allocate-" + directory.getFileName());
    readThreads =
        new ThreadPoolExecutor(
            READ_THREAD_COUNT,
            READ_THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            ThreadClass.BACKGROUND.createFactory("tenure-read-" + directory.getFileName()));
    readThreads.allowCoreThreadTimeOut(true);
  }

  private FileDisk(FileDisk source, Executor loop) {
    this.loop = loop;
    directory = source.directory;
    syncMode = source.syncMode;
    syncNanosRecorder = source.syncNanosRecorder;
    blockWriter = source.blockWriter;
    orderedThread = source.orderedThread;
    allocationThread = source.allocationThread;
    readThreads = source.readThreads;
  }

  /** Marks the directory, so that {@link #isFileCopy} is true for a copy of it. */
  public void enableCopyDetection() throws IOException {
    var marker = new OriginMarker(directory.resolve("origin"));
    if (marker.detectCopy()) {
      LOG.warn(
          "{} is a copy, which may lack writes; a recovery that needs its vote waits for all disks",
          directory);
      copiedMarker = marker;
    }
  }

  @Override
  public boolean isFileCopy() {
    return copiedMarker != null;
  }

  @Override
  public void adoptFileCopy() {
    if (copiedMarker != null) {
      allocationThread.execute(copiedMarker::replaceFile);
      copiedMarker = null;
    }
  }

  /** Returns a port on the same directory and threads, whose callbacks run on {@code otherLoop}. */
  public Disk bindToLoop(Executor otherLoop) {
    return new FileDisk(this, otherLoop);
  }

  private static SyncMode selectSyncMode(Path directory, SyncMode requested) {
    Path probePath = directory.resolve("direct-io" + FileOperations.TEMPORARY_SUFFIX);
    if (requested == SyncMode.DIRECT && !BlockWriter.supportsDirectIo(probePath)) {
      LOG.info("Direct I/O is not available in {}; using fdatasync", directory);
      return SyncMode.BUFFERED;
    }
    return requested;
  }

  private static ExecutorService createThread(ThreadClass threadClass, String name) {
    return Executors.newSingleThreadExecutor(threadClass.createFactory(name));
  }

  @Override
  public void listFiles(Consumer<Result<List<String>>> callback) {
    submitOperation(
        orderedThread,
        () -> listNames().stream().filter(name -> !isTemporary(name)).toList(),
        callback);
  }

  @Override
  public void readFile(String name, Consumer<Result<byte[]>> callback) {
    readFile(name, null, callback);
  }

  @Override
  public void readFile(String name, byte @Nullable [] buffer, Consumer<Result<byte[]>> callback) {
    submitOperation(
        orderedThread, () -> FileOperations.syncAndRead(directory.resolve(name), buffer), callback);
  }

  @Override
  public void readRange(String name, long offset, int length, Consumer<Result<byte[]>> callback) {
    submitOperation(
        readThreads,
        () -> BlockWriter.readRange(directory.resolve(name), offset, length, syncMode),
        callback);
  }

  @Override
  public long pollFreeBytes() {
    long measuredBytes = freeBytes;
    allocationThread.execute(() -> freeBytes = directory.toFile().getUsableSpace());
    return measuredBytes;
  }

  @Override
  public void writeFile(String name, byte[] content, Consumer<Result<Done>> callback) {
    Path path = directory.resolve(name);
    submitAction(
        orderedThread,
        () -> {
          blockWriter.releaseFile(path);
          FileOperations.replaceFile(path, content);
        },
        callback);
  }

  @Override
  public void allocateFile(String name, int size, Consumer<Result<Done>> callback) {
    Path path = directory.resolve(name);
    // The journal asks for a file when it starts the previous one, and waits when that is full.
    long urgentByteTotal =
        syncedByteTotal.get() + (meanSyncBytes < MIN_LARGE_SYNC_BYTES ? size / 2 : 0);
    submitAction(
        allocationThread,
        () -> {
          FileOperations.replaceFile(
              path,
              temporary ->
                  BlockWriter.createZeroFilled(
                      temporary, size, syncMode, () -> syncedByteTotal.get() >= urgentByteTotal));
          submitAction(orderedThread, () -> blockWriter.releaseFile(path), _ -> {});
        },
        callback);
  }

  @Override
  public void renameFile(String name, String newName, Consumer<Result<Done>> callback) {
    submitAction(
        allocationThread,
        () -> FileOperations.renameFile(directory.resolve(name), directory.resolve(newName)),
        callback);
  }

  @Override
  public void writeAndSync(
      String name, long offset, byte[] content, int length, Consumer<Result<Done>> callback) {
    if (offset % BLOCK_BYTES != 0 || length % BLOCK_BYTES != 0 || length > content.length) {
      throw new IllegalArgumentException(
          "write is not aligned or exceeds its array: offset=%d, length=%d, content.length=%d"
              .formatted(offset, length, content.length));
    }
    syncedByteTotal.addAndGet(length);
    meanSyncBytes += (length - meanSyncBytes) / SYNC_SMOOTHING_FACTOR;
    submitAction(
        orderedThread,
        () -> {
          long startNanos = System.nanoTime();
          blockWriter.writeAndSync(directory.resolve(name), offset, content, length);
          syncNanosRecorder.accept(System.nanoTime() - startNanos);
        },
        callback);
  }

  @Override
  public void deleteFile(String name, Consumer<Result<Done>> callback) {
    Path path = directory.resolve(name);
    submitAction(
        orderedThread,
        () -> {
          blockWriter.releaseFile(path);
          unlinkFile(path);
        },
        callback);
  }

  /**
   * Freeing a journal file's blocks takes about 8 ms, for which syncs must not wait. The file
   * system frees them at the last close, so the file stays open until the allocation thread closes
   * it.
   */
  private void unlinkFile(Path path) throws IOException {
    if (!Files.isReadable(path) || pendingCloseCount.get() >= MAX_PENDING_CLOSES) {
      Files.deleteIfExists(path);
      return;
    }
    FileChannel file = FileChannel.open(path);
    pendingCloseCount.incrementAndGet();
    try {
      Files.delete(path);
    } finally {
      try {
        submitAction(allocationThread, file::close, _ -> pendingCloseCount.decrementAndGet());
      } catch (RejectedExecutionException _) {
        file.close();
      }
    }
  }

  private List<String> listNames() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> String.valueOf(path.getFileName())).sorted().toList();
    } catch (UncheckedIOException e) {
      throw new IOException("cannot list " + directory, e);
    }
  }

  private static boolean isTemporary(String name) {
    return name.endsWith(FileOperations.TEMPORARY_SUFFIX);
  }

  private void submitAction(Executor thread, FileAction action, Consumer<Result<Done>> callback) {
    submitOperation(
        thread,
        () -> {
          action.run();
          return DONE;
        },
        callback);
  }

  private <T> void submitOperation(
      Executor thread, Callable<T> operation, Consumer<Result<T>> callback) {
    thread.execute(
        () -> {
          try {
            Result<T> result = runOperation(operation);
            loop.execute(() -> callback.accept(result));
          } catch (Error e) {
            // The callback would never run, so the node has to stop.
            loop.execute(
                () -> {
                  throw e;
                });
          }
        });
  }

  private static <T> Result<T> runOperation(Callable<T> operation) {
    try {
      return new Success<>(operation.call());
    } catch (Exception e) {
      return new Failure<>(classifyFailure(e), e.toString());
    }
  }

  /** The JDK reports ENOSPC and EDQUOT only as text. */
  public static Cause classifyFailure(Exception error) {
    if (error instanceof NoSuchFileException) {
      return Cause.NOT_FOUND;
    }
    String message = String.valueOf(error.getMessage());
    return message.contains("No space left") || message.contains("quota exceeded")
        ? Cause.FULL
        : Cause.IO_ERROR;
  }

  /** Waits for the submitted operations. */
  @Override
  public void close() throws IOException {
    readThreads.close();
    allocationThread.close();
    orderedThread.close();
    blockWriter.close();
  }
}
