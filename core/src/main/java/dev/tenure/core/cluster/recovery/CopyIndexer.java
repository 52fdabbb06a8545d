package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.LeaseDirectory;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.LogEntry;
import dev.tenure.core.log.LogIndex;
import dev.tenure.core.log.LogIndex.HeapBlock;
import dev.tenure.core.log.SortedBlock;
import dev.tenure.core.log.journal.LogCopy;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Pending;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * Indexes this disk's copies in the background while they grow, so that a failover parses only a
 * log's last entries, however long the log is. The earliest blocks of a long log move to files, and
 * their entries then leave the heap.
 *
 * <p>Invariant: a file is deleted only below the floor, with the log's last copy, or in favor of
 * another with its entries. Thread: the log's loop.
 */
final class CopyIndexer {
  /** Bounds the work on the loop for one block. */
  private static final int BLOCK_ENTRY_COUNT = 4096;

  private static final class IndexedLog {
    LogIndex index = LogIndex.EMPTY;
    long lastBlockNanos;
    boolean isIndexing;

    /** The end of the last entries that were too few for a block. No tick weighs them again. */
    long weighedEndOffset;

    /** It stays set for a while after a failure. */
    boolean isWriting;

    IndexedLog(long nowNanos) {
      lastBlockNanos = nowNanos;
    }
  }

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final IndexFiles files;
  private final Map<IncarnationId, IndexedLog> logs = new LinkedHashMap<>();
  private final Pending<Boolean> loaded = new Pending<>();

  CopyIndexer(RecoveryContext context, IndexFiles files) {
    this.context = context;
    this.cluster = context.cluster();
    this.files = files;
    files.loadBlocks(
        blocks -> {
          blocks.forEach(this::addFile);
          loaded.complete(true);
        });
  }

  /** Runs {@code onLoaded} once the indexes have the files of earlier processes. */
  void awaitFiles(Runnable onLoaded) {
    loaded.await(_ -> onLoaded.run());
  }

  boolean areFilesLoaded() {
    return loaded.isComplete();
  }

  LogIndex getIndex(IncarnationId incarnation) {
    IndexedLog log = logs.get(incarnation);
    return log == null ? LogIndex.EMPTY : log.index;
  }

  /** Trims all indexes, and extends each log's from the newest of its {@code copies}. */
  void indexCopies(List<LogCopy> copies) {
    if (!loaded.isComplete()) {
      return;
    }
    List.copyOf(logs.keySet()).forEach(this::trimIndex);
    var newestCopies = new LinkedHashMap<IncarnationId, LogCopy>();
    copies.forEach(
        copy ->
            newestCopies.merge(
                copy.getIncarnation(),
                copy,
                BinaryOperator.maxBy(Comparator.comparingLong(LogCopy::getCopyId))));
    for (LogCopy copy : newestCopies.values()) {
      IndexedLog log = getLog(copy.getIncarnation());
      indexNextBlock(log, copy);
      writeNextFile(log, copy);
    }
  }

  private IndexedLog getLog(IncarnationId incarnation) {
    return logs.computeIfAbsent(incarnation, _ -> new IndexedLog(cluster.getNowNanos()));
  }

  /** A heap block retains its entries, without a reservation, until the last has left the heap. */
  private void trimIndex(IncarnationId incarnation) {
    List<LogCopy> copies = context.copies().getCopies(incarnation);
    long floorOffset =
        copies.stream().mapToLong(LogCopy::getTrimmedOffset).max().orElse(Long.MAX_VALUE);
    long heapOffset =
        copies.stream()
            .mapToLong(copy -> copy.getEntries().getStartOffset())
            .max()
            .orElse(Long.MAX_VALUE);
    IndexedLog log = getLog(incarnation);
    replaceIndex(
        log,
        log.index.selectBlocks(
            block -> block.endOffset() > (block instanceof HeapBlock ? heapOffset : floorOffset)));
    if (copies.isEmpty()) {
      logs.remove(incarnation);
    }
  }

  private void addFile(SortedBlock block) {
    IndexedLog log = getLog(block.getFile().incarnation());
    replaceIndex(log, log.index.addBlock(block));
  }

  private void replaceIndex(IndexedLog log, LogIndex index) {
    var removed = new LinkedHashSet<>(log.index.listBlocks(SortedBlock.class));
    index.listBlocks(SortedBlock.class).forEach(removed::remove);
    removed.forEach(files::deleteBlock);
    log.index = index;
  }

  /** An entry that is not in a segment may be above the end at which the log closes. */
  private void indexNextBlock(IndexedLog log, LogCopy copy) {
    EntryWindow entries = copy.getEntries();
    long startOffset = Math.max(log.index.getEndOffset(), entries.getStartOffset());
    long entryCount = Math.min(BLOCK_ENTRY_COUNT, getUploadedOffset(copy) - startOffset);
    long endOffset = startOffset + entryCount;
    boolean isDue =
        cluster.getNowNanos() - log.lastBlockNanos >= cluster.config().getRenewalIntervalNanos();
    if (log.isIndexing || entryCount < 1 || (endOffset == log.weighedEndOffset && !isDue)) {
      return;
    }
    List<LogEntry> unindexed = entries.listEntries(startOffset, endOffset);
    List<LogEntry> block = limitBlockWeight(unindexed);
    boolean isFull = block.size() == BLOCK_ENTRY_COUNT || block.size() < unindexed.size();
    if (block.isEmpty() || !(isFull || isDue)) {
      log.weighedEndOffset = startOffset + block.size();
      return;
    }
    log.isIndexing = true;
    log.lastBlockNanos = cluster.getNowNanos();
    cluster
        .scheduler()
        .runInBackground(
            () -> HeapBlock.parse(new EntryRun(startOffset, block)),
            parsed -> {
              log.index = log.index.addBlock(parsed);
              log.isIndexing = false;
              indexNextBlock(log, copy);
            });
  }

  private List<LogEntry> limitBlockWeight(List<LogEntry> entries) {
    int count = 0;
    for (long weight = 0; count < entries.size() && weight <= files.getBlockWeight(); count++) {
      weight += entries.get(count).getWeight();
    }
    return List.copyOf(entries.subList(0, count));
  }

  /** A sealed log does not grow, and its recovery may hold the entries. */
  private void writeNextFile(IndexedLog log, LogCopy copy) {
    if (log.isWriting
        || copy.getEntries().getWeight() <= cluster.config().getLatestLogBytes()
        || context.copies().isSealed(copy.getIncarnation())
        || !files.isWritable()) {
      return;
    }
    List<HeapBlock> blocks = selectEarliestBlocks(log.index);
    if (blocks.isEmpty()) {
      return;
    }
    log.isWriting = true;
    files.writeBlock(
        copy.getIncarnation(),
        blocks,
        written -> {
          if (written.isEmpty()) {
            cluster
                .scheduler()
                .schedule(cluster.config().getRevocationNanos(), () -> log.isWriting = false);
            return;
          }
          log.isWriting = false;
          addFile(written.get());
          if (!context.copies().isSealed(copy.getIncarnation())) {
            copy.evictEntriesBelow(written.get().endOffset());
            writeNextFile(log, copy);
          }
        });
  }

  /** Returns the first consecutive heap blocks that fill a file, or none. */
  private List<HeapBlock> selectEarliestBlocks(LogIndex index) {
    var selected = new ArrayList<HeapBlock>();
    for (HeapBlock block : index.listBlocks(HeapBlock.class)) {
      if (!selected.isEmpty() && selected.getLast().endOffset() != block.startOffset()) {
        return selected;
      }
      selected.add(block);
      if (HeapBlock.sumWeights(selected) >= files.getBlockWeight()) {
        return selected;
      }
    }
    return List.of();
  }

  private long getUploadedOffset(LogCopy copy) {
    LeaseDirectory.Observation known = context.leases().find(copy.getIncarnation());
    return Math.max(
        copy.getUploaded().offset(), known == null ? 0 : known.getLease().uploaded().offset());
  }
}
