package dev.tenure.core.log.journal;

import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.journal.DecodedFile.CopyKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.port.Disk;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.Ports;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.port.TimedDisk;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the copies that earlier processes left in the journal. Files are decoded off the loop,
 * and applied newest first, because later ones tell which entries of earlier ones are trimmed. It
 * only reads, so it may run while the node checks its bucket.
 *
 * <p>If the journal fits in the heap, the heap gets this disk's own logs, whose objects the node is
 * about to inherit, and only the end of each followed log, whose owner does the same. Of a longer
 * journal it gets as many files as fit, which completes the index files of the followed logs. A
 * file that the {@link JournalSummary} lists is then not read, and {@link CopyReader} finds any
 * damage of it. Entries outside the heap are only indexed.
 *
 * <p>Corruption may hide the last entries of any copy, so it damages them all. A later marker
 * states a copy's true end and clears that; entries that are missing below it show as a gap.
 *
 * <p>Thread: the log's loop.
 */
public final class JournalLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(JournalLoader.class);

  /** Entries this far below later ones are evicted, because a gap takes memory too. */
  private static final long MAX_GAP = 1 << 24;

  /** A spare, the last file that was written, and the one before it. */
  private static final int FOLLOWED_FILE_COUNT = 3;

  /** One is read while two are decoded. */
  private static final int MAX_CONCURRENT_FILES = 3;

  record Content(
      List<JournalFile> files, long nextFileNumber, long markerFileNumber, List<LogCopy> copies) {}

  /** What the files so far say about one copy. */
  private static final class LoadedCopy {
    final LogCopy copy;
    final List<EntryRun> cachedRuns = new ArrayList<>();
    long trimmedOffset;
    long evictedEnd;
    long markerPosition = -1;
    boolean isMarkedIntact;

    LoadedCopy(CopyKey key) {
      copy = new LogCopy(key.incarnation(), key.copyId(), 0);
    }
  }

  private final JournalConfig config;
  private final Scheduler scheduler;
  private final EventRecorder events;
  private final Disk disk;
  private final TimedDisk indexDisk;
  private final Pending<Supplier<Content>> result = new Pending<>();
  private final Map<CopyKey, LoadedCopy> copies = new LinkedHashMap<>();
  private final List<JournalFile> readFiles = new ArrayList<>();

  /** For each file in progress, newest first, the step that applies it. */
  private final ArrayDeque<Pending<Runnable>> applySteps = new ArrayDeque<>();

  /** New memory costs more than reading into it. */
  private final ArrayDeque<byte[]> freeBuffers = new ArrayDeque<>();

  private List<JournalFile> files = List.of();
  private int nextFileIndex;
  private Map<String, byte[]> summary = Map.of();
  private long markerFileNumber;

  /** Of the latest corruption, as {@link #getPosition} orders them. */
  private long corruptionPosition = -1;

  private long cachedWeight;
  private boolean isCacheFull;

  private JournalLoader(JournalConfig config, Ports ports) {
    this.config = config;
    scheduler = ports.scheduler();
    events = ports.events();
    disk = ports.journalDisk();
    indexDisk = new TimedDisk(scheduler, ports.indexDisk());
  }

  public static JournalLoader start(JournalConfig config, Ports ports) {
    var loader = new JournalLoader(config, ports);
    loader.listFiles();
    return loader;
  }

  Disk getDisk() {
    return disk;
  }

  /**
   * A file of an unknown format throws only from here on, so that the node can first report that
   * its cluster's format is too new.
   */
  void awaitContent(Consumer<Content> onLoaded) {
    result.await(content -> onLoaded.accept(content.get()));
  }

  private void listFiles() {
    disk.listFiles(
        listing -> {
          switch (listing) {
            case Disk.Success(List<String> names) -> loadFiles(names);
            case Disk.Failure<List<String>> failure -> {
              LOGGER.error("cannot list the journal, retrying: {}", failure.reason());
              scheduler.schedule(TimeUnit.SECONDS.toNanos(1), this::listFiles);
            }
          }
        });
  }

  private void loadFiles(List<String> names) {
    files =
        names.stream()
            .flatMap(name -> JournalFile.parseName(name).stream())
            .sorted(Comparator.comparingLong(JournalFile::getNumber).reversed())
            .toList();
    if (fitsInHeap() || files.size() <= JournalSummary.FILES_PER_WRITE) {
      continueLoading();
      return;
    }
    JournalSummary.load(
        indexDisk,
        loaded -> {
          summary = loaded;
          continueLoading();
        });
  }

  private boolean fitsInHeap() {
    return (long) files.size() * config.fileBytes() <= config.cachedBytes();
  }

  private void continueLoading() {
    long maxFileCount =
        Math.clamp(config.heapLogBytes() / 2 / config.fileBytes(), 1, MAX_CONCURRENT_FILES);
    while (nextFileIndex < files.size() && applySteps.size() < maxFileCount) {
      JournalFile file = files.get(nextFileIndex);
      byte[] rows = summary.get(file.getName());
      if (rows != null && !applySteps.isEmpty()) {
        break;
      }
      // A summary has no markers or commit marks, so intact later files must have stated them.
      if (rows != null && markerFileNumber > 0 && corruptionPosition < 0) {
        var step = new Pending<Runnable>();
        applySteps.add(step);
        scheduler.defer(() -> step.complete(() -> applySummary(file, rows)));
      } else {
        applySteps.add(decodeFile(file, selectCachedCopyIds()));
      }
      nextFileIndex++;
    }
    if (applySteps.isEmpty()) {
      completeLoading();
      return;
    }
    applySteps
        .getFirst()
        .await(
            step -> {
              applySteps.removeFirst();
              step.run();
              if (!result.isComplete()) {
                continueLoading();
              }
            });
  }

  private LongPredicate selectCachedCopyIds() {
    if (isCacheFull) {
      return _ -> false;
    }
    return fitsInHeap() && nextFileIndex >= FOLLOWED_FILE_COUNT
        ? copyId -> copyId == LogCopy.OWNER_COPY_ID
        : _ -> true;
  }

  private Pending<Runnable> decodeFile(JournalFile file, LongPredicate isCopyIdCached) {
    var step = new Pending<Runnable>();
    disk.readFile(
        file.getName(),
        freeBuffers.poll(),
        read -> {
          switch (read) {
            case Disk.Success(byte[] content) ->
                scheduler.runUrgently(
                    () -> decodeContent(file, content, isCopyIdCached),
                    apply -> {
                      if (!result.isComplete()) {
                        freeBuffers.add(content);
                      }
                      step.complete(apply);
                    });
            // The file is not in readFiles, so it is left on disk for a later start.
            case Disk.Failure<byte[]> failure ->
                step.complete(() -> recordCorruption(file, 0, failure.reason()));
          }
        });
    return step;
  }

  /** Runs off the loop, and returns the step for the loop. */
  private Runnable decodeContent(JournalFile file, byte[] content, LongPredicate isCopyIdCached) {
    try {
      var decoded = new DecodedFile(file, content, config.fileBytes(), isCopyIdCached);
      return () -> applyFile(file, decoded);
    } catch (MalformedDataException e) {
      return () ->
          result.complete(
              () -> {
                throw new MalformedDataException(
                    "cannot read " + file.getName() + ": " + e.getMessage(), e);
              });
    }
  }

  private void completeLoading() {
    freeBuffers.clear();
    summary = Map.of();
    var content =
        new Content(
            readFiles.reversed(),
            files.isEmpty() ? 1 : files.getFirst().getNumber() + 1,
            markerFileNumber,
            copies.values().stream().map(this::completeCopy).toList());
    copies.clear();
    result.complete(() -> content);
  }

  /** A copy without a marker in the later files has been dropped. */
  private void applySummary(JournalFile file, byte[] rows) {
    events.recordEvent("journal_file_skipped");
    readFiles.add(file);
    file.recordEviction();
    for (JournalSummary.Row row : JournalSummary.decodeRows(file, rows)) {
      LoadedCopy loaded = copies.get(new CopyKey(row.incarnation(), row.copyId()));
      if (loaded != null && row.extent().endOffset > loaded.trimmedOffset) {
        loaded.copy.getExtents().addExtent(row.extent());
        loaded.evictedEnd = Math.max(loaded.evictedEnd, row.extent().endOffset);
      }
    }
  }

  private void applyFile(JournalFile file, DecodedFile decoded) {
    readFiles.add(file);
    isCacheFull |= cachedWeight + decoded.framesEnd > config.cachedBytes();
    if (decoded.framesEnd > 0) {
      markerFileNumber = Math.max(markerFileNumber, file.getNumber());
    }
    if (decoded.corruptionIndex >= 0) {
      recordCorruption(file, decoded.corruptionIndex, "an invalid frame precedes a valid one");
    }
    decoded.items.forEach(this::applyItem);

    boolean hasDamagedEnd = decoded.damageEnd > decoded.framesEnd;
    if (hasDamagedEnd) {
      recordCorruption(file, decoded.framesEnd, "a damaged sector follows the last valid frame");
    }
  }

  private void applyItem(DecodedFile.MergedItem item) {
    LoadedCopy loaded = copies.computeIfAbsent(item.key, LoadedCopy::new);
    Extent extent = item.extent;
    if (item.kind == JournalFormat.Kind.TRIMMED) {
      loaded.trimmedOffset = Math.max(loaded.trimmedOffset, extent.startOffset);
      return;
    }

    loaded.copy.advanceCommitMark(item.commitMark);
    loaded.copy.recordSyncedCommitMark(item.commitMark);
    loaded.copy.recordSync(extent.endOffset);
    long position = getPosition(extent.file, extent.endIndex - 1);
    if (item.kind != JournalFormat.Kind.ENTRIES && position >= loaded.markerPosition) {
      loaded.markerPosition = position;
      loaded.isMarkedIntact = item.kind == JournalFormat.Kind.MARKER;
    }
    if (extent.endOffset <= Math.max(extent.startOffset, loaded.trimmedOffset)) {
      return;
    }

    loaded.copy.getExtents().addExtent(extent);
    EntryRun run = item.cachedRun;
    if (run != null && !isCacheFull) {
      cachedWeight += run.getWeight();
      loaded.cachedRuns.add(run);
      return;
    }
    if (run != null) {
      extent.recordCount = run.countRecords();
    }
    extent.file.recordEviction();
    loaded.evictedEnd = Math.max(loaded.evictedEnd, extent.endOffset);
  }

  /** Runs are not in offset order in the journal, because a relocation repeats old ones. */
  private LogCopy completeCopy(LoadedCopy loaded) {
    LogCopy copy = loaded.copy;
    copy.setDamaged(!loaded.isMarkedIntact || corruptionPosition > loaded.markerPosition);

    List<EntryRun> runs = loaded.cachedRuns;
    runs.sort(Comparator.comparingLong(EntryRun::startOffset));
    EntryWindow entries = copy.getEntries();
    long firstOffset = runs.isEmpty() ? copy.getSyncedEnd() : runs.getFirst().startOffset();
    entries.reset(Math.max(firstOffset, loaded.evictedEnd));
    for (EntryRun run : runs) {
      if (run.startOffset() - entries.getEndOffset() > MAX_GAP) {
        entries.trimBelow(run.startOffset());
      }
      entries.merge(run);
    }
    copy.trimBelow(Math.min(loaded.trimmedOffset, copy.getEndOffset()));
    return copy;
  }

  private static long getPosition(JournalFile file, int payloadIndex) {
    return file.getNumber() << Integer.SIZE | payloadIndex;
  }

  private void recordCorruption(JournalFile file, int payloadIndex, String reason) {
    LOGGER.error("journal file is corrupt: file={}, reason={}", file.getName(), reason);
    events.recordEvent("journal_corrupt");
    corruptionPosition = Math.max(corruptionPosition, getPosition(file, payloadIndex));
  }
}
