package dev.tenure.core.log.journal;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.journal.JournalFormat.Frame;
import dev.tenure.core.log.journal.JournalFormat.Item;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.port.Disk;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the copies that earlier processes left in the journal. Files are read newest first,
 * because later ones tell which entries of earlier ones are trimmed. The heap gets the entries of
 * as many files as fit, and the others are only indexed. A file that the {@link JournalSummary}
 * lists is not read, and {@link CopyReader} finds any damage of it.
 *
 * <p>Corruption may hide the last entries of any copy, so it damages them all. A later marker
 * states a copy's true end and clears that; entries that are missing below it show as a gap.
 */
final class JournalLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(JournalLoader.class);

  /** Entries this far below later ones are evicted, because a gap takes memory too. */
  private static final long MAX_GAP = 1 << 24;

  record Content(
      List<JournalFile> files, long nextFileNumber, long markerFileNumber, List<LogCopy> copies) {}

  private record CopyKey(IncarnationId incarnation, long copyId) {}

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

  private final ClusterContext context;
  private final Disk disk;
  private final Consumer<Content> onLoaded;
  private final Map<CopyKey, LoadedCopy> copies = new LinkedHashMap<>();
  private final List<JournalFile> readFiles = new ArrayList<>();
  private Map<String, byte[]> summary = Map.of();
  private long nextFileNumber = 1;
  private long markerFileNumber;

  /** Of the latest corruption, as {@link #getPosition} orders them. */
  private long corruptionPosition = -1;

  private long cachedWeight;
  private boolean isCacheFull;

  JournalLoader(ClusterContext context, Disk disk, Consumer<Content> onLoaded) {
    this.context = context;
    this.disk = disk;
    this.onLoaded = onLoaded;
  }

  void load() {
    disk.listFiles(
        result -> {
          switch (result) {
            case Disk.Success(List<String> names) ->
                readFiles(
                    names.stream()
                        .flatMap(name -> JournalFile.parseName(name).stream())
                        .sorted(Comparator.comparingLong(JournalFile::getNumber).reversed())
                        .toList());
            case Disk.Failure<List<String>> failure -> {
              LOGGER.error("cannot list the journal, retrying: {}", failure.reason());
              context.scheduler().schedule(10 * ClusterContext.TICK_NANOS, this::load);
            }
          }
        });
  }

  private void readFiles(List<JournalFile> files) {
    if (files.size() <= JournalSummary.FILES_PER_WRITE) {
      readNextFile(files.iterator());
      return;
    }
    JournalSummary.load(
        context,
        loaded -> {
          summary = loaded;
          readNextFile(files.iterator());
        });
  }

  private void readNextFile(Iterator<JournalFile> files) {
    if (!files.hasNext()) {
      List<LogCopy> completed = copies.values().stream().map(this::completeCopy).toList();
      copies.clear();
      onLoaded.accept(
          new Content(readFiles.reversed(), nextFileNumber, markerFileNumber, completed));
      return;
    }

    JournalFile file = files.next();
    nextFileNumber = Math.max(nextFileNumber, file.getNumber() + 1);
    byte[] rows = summary.get(file.getName());
    // A summary has no markers or commit marks, so intact later files must have stated them.
    if (rows != null && markerFileNumber > 0 && corruptionPosition < 0) {
      applySummary(file, rows);
      context.scheduler().defer(() -> readNextFile(files));
      return;
    }
    disk.readFile(
        file.getName(),
        result -> {
          switch (result) {
            case Disk.Success(byte[] content) -> applyFile(file, content);
            // The file is not in readFiles, so it is left on disk for a later start.
            case Disk.Failure<byte[]> failure -> recordCorruption(file, 0, failure.reason());
          }
          readNextFile(files);
        });
  }

  /** A copy without a marker in the later files has been dropped. */
  private void applySummary(JournalFile file, byte[] rows) {
    context.events().recordEvent("journal_file_skipped");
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

  private void applyFile(JournalFile file, byte[] content) {
    int damageEnd = JournalSectors.decodeInPlace(content);
    List<Frame> frames;
    try {
      frames = JournalFormat.readFrames(content, file.getSalt());
    } catch (MalformedDataException e) {
      throw new MalformedDataException("cannot read " + file.getName() + ": " + e.getMessage(), e);
    }

    readFiles.add(file);
    int framesEnd = frames.isEmpty() ? 0 : frames.getLast().endIndex();
    isCacheFull |= cachedWeight + framesEnd > context.config().getCachedLogBytes();
    int startIndex = 0;
    for (Frame frame : frames) {
      markerFileNumber = Math.max(markerFileNumber, file.getNumber());
      if (frame.followsCorruption()) {
        recordCorruption(file, startIndex, "an invalid frame precedes a valid one");
      }
      var range = new Extent.FileRange(file, startIndex, frame.endIndex());
      frame.items().forEach(item -> applyItem(range, item));
      startIndex = frame.endIndex();
    }

    boolean hasDamagedEnd = damageEnd > framesEnd;
    if (hasDamagedEnd) {
      recordCorruption(file, framesEnd, "a damaged sector follows the last valid frame");
    }
  }

  private void applyItem(Extent.FileRange range, Item item) {
    LoadedCopy loaded =
        copies.computeIfAbsent(new CopyKey(item.incarnation(), item.copyId()), LoadedCopy::new);
    EntryRun run = item.run();
    if (item.kind() == JournalFormat.Kind.TRIMMED) {
      loaded.trimmedOffset = Math.max(loaded.trimmedOffset, run.startOffset());
      return;
    }

    loaded.copy.advanceCommitMark(item.commitMark());
    loaded.copy.recordSyncedCommitMark(item.commitMark());
    loaded.copy.recordSync(run.getEndOffset());
    long position = getPosition(range.file(), range.endIndex() - 1);
    if (item.kind() != JournalFormat.Kind.ENTRIES && position >= loaded.markerPosition) {
      loaded.markerPosition = position;
      loaded.isMarkedIntact = item.kind() == JournalFormat.Kind.MARKER;
    }
    if (run.entries().isEmpty() || run.getEndOffset() <= loaded.trimmedOffset) {
      return;
    }

    Extent extent =
        loaded.copy.getExtents().addRun(range, run, context.config().journalFileBytes());
    if (isCacheFull) {
      range.file().recordEviction();
      extent.recordCount += run.countRecords();
      loaded.evictedEnd = Math.max(loaded.evictedEnd, run.getEndOffset());
    } else {
      cachedWeight += run.getWeight();
      loaded.cachedRuns.add(run.copyEntries());
    }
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
    context.events().recordEvent("journal_corrupt");
    corruptionPosition = Math.max(corruptionPosition, getPosition(file, payloadIndex));
  }
}
