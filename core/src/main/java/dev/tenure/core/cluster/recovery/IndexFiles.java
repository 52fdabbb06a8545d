package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.log.LogIndex.HeapBlock;
import dev.tenure.core.log.SortedBlock;
import dev.tenure.core.log.SortedBlock.Slice;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.port.Disk;
import dev.tenure.core.port.TimedDisk;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes, reads and deletes the files of {@link SortedBlock}s, and bounds their directories.
 *
 * <p>Invariant: the receiver of a block deletes it exactly once. Thread: the log's loop.
 */
final class IndexFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexFiles.class);

  private static final int BLOCKS_PER_HEAP_LOG = 32;
  private static final int MAX_CONCURRENT_LOADS = 16;

  /** The directories of a small heap's many blocks may take this much all the same. */
  private static final long MIN_DIRECTORY_LIMIT_BYTES = 1 << 20;

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final TimedDisk disk;
  private final Reservation directoryMemory;

  IndexFiles(RecoveryContext context) {
    this.context = context;
    this.cluster = context.cluster();
    this.disk = cluster.indexDisk();
    this.directoryMemory = new Reservation(cluster.memory().getBudget(), MemoryPurpose.LOG);
  }

  /** Returns the weight of the entries from which on a block is full. */
  int getBlockWeight() {
    return Math.clamp(cluster.config().heapLogBytes() / BLOCKS_PER_HEAP_LOG, 1, 32 << 20);
  }

  /**
   * Passes on the intact blocks of earlier processes, and deletes the others. A new disk has none.
   */
  void loadBlocks(Consumer<List<SortedBlock>> callback) {
    var blocks = new ArrayList<SortedBlock>();
    if (context.copies().getCopies().isEmpty()) {
      callback.accept(blocks);
      return;
    }
    disk.listFiles(
        result ->
            Countdown.<SortedBlock.File>runAll(
                result instanceof Disk.Success(List<String> names)
                    ? names.stream()
                        .flatMap(name -> SortedBlock.File.parseName(name).stream())
                        .toList()
                    : List.of(),
                MAX_CONCURRENT_LOADS,
                (file, onDone) ->
                    loadBlock(
                        file,
                        block -> {
                          block.ifPresent(blocks::add);
                          onDone.run();
                        }),
                () -> callback.accept(blocks)));
  }

  private void loadBlock(SortedBlock.File file, Consumer<Optional<SortedBlock>> callback) {
    disk.readRange(
        file.getName(),
        file.recordBytes(),
        file.directoryBytes(),
        result ->
            cluster
                .scheduler()
                .runUrgently(
                    () ->
                        getValue(file.getName(), result)
                            .flatMap(bytes -> decode(() -> SortedBlock.decode(file, bytes))),
                    block -> adoptBlock(file, block.filter(_ -> hasDirectoryMemory()), callback)));
  }

  /** The journal needs the space more than these files do. */
  boolean isWritable() {
    return isWritableForRecovery() && context.copies().getSpareDiskBytes() > 0;
  }

  /** A closed log may use the reserve of the disk, because only its drain frees the journal. */
  boolean isWritableForRecovery() {
    return context.copies().hasRecoveryDiskSpace() && hasDirectoryMemory();
  }

  private boolean hasDirectoryMemory() {
    return directoryMemory.getByteCount()
        < Math.max(MIN_DIRECTORY_LIMIT_BYTES, cluster.config().heapLogBytes() / 2);
  }

  /** Merges consecutive blocks into a file. The result is empty if the disk fails. */
  void writeBlock(
      IncarnationId incarnation, List<HeapBlock> blocks, Consumer<Optional<SortedBlock>> callback) {
    var memory = new Reservation(cluster.memory().getBudget(), MemoryPurpose.LOG);
    memory.resizeTo(2 * HeapBlock.sumWeights(blocks));
    cluster
        .scheduler()
        .runInBackground(
            () -> SortedBlock.encode(incarnation, blocks),
            encoded -> {
              SortedBlock block = encoded.block();
              String name = block.getFile().getName();
              disk.writeFile(
                  name,
                  encoded.content(),
                  result -> {
                    memory.release();
                    Optional<SortedBlock> written = getValue(name, result).map(_ -> block);
                    cluster
                        .events()
                        .recordEvent(
                            written.isPresent() ? "index_file_written" : "index_file_failed");
                    adoptBlock(block.getFile(), written, callback);
                  });
            });
  }

  private void adoptBlock(
      SortedBlock.File file,
      Optional<SortedBlock> block,
      Consumer<Optional<SortedBlock>> callback) {
    block.ifPresentOrElse(
        intact -> directoryMemory.resizeTo(directoryMemory.getByteCount() + intact.getHeapBytes()),
        () -> disk.deleteFile(file.getName()));
    callback.accept(block);
  }

  void deleteBlock(SortedBlock block) {
    directoryMemory.resizeTo(directoryMemory.getByteCount() - block.getHeapBytes());
    disk.deleteFile(block.getFile().getName());
  }

  /** A slice that cannot be read has no bytes, which its checksum shows. */
  void readSlices(List<Slice> slices, Consumer<Map<Slice, byte[]>> callback) {
    var contents = new HashMap<Slice, byte[]>();
    Countdown.runAll(
        slices,
        (slice, onRead) ->
            disk.readRange(
                slice.fileName(),
                slice.filePosition(),
                slice.length(),
                result -> {
                  contents.put(
                      slice, result instanceof Disk.Success(byte[] bytes) ? bytes : new byte[0]);
                  onRead.run();
                }),
        () -> callback.accept(contents));
  }

  /** The result is empty if {@code decoder} meets a damaged file. Any thread may call it. */
  static <T> Optional<T> decode(Supplier<T> decoder) {
    try {
      return Optional.of(decoder.get());
    } catch (MalformedDataException e) {
      LOGGER.warn("ignoring an unreadable index file: {}", e.getMessage());
      return Optional.empty();
    }
  }

  private static <T> Optional<T> getValue(String name, Disk.Result<T> result) {
    return switch (result) {
      case Disk.Success<T>(T value) -> Optional.of(value);
      case Disk.Failure<T> failure -> {
        LOGGER.warn("cannot use index file {}: {}", name, failure.reason());
        yield Optional.empty();
      }
    };
  }
}
