package dev.tenure.core.journal;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.journal.JournalFormat.Frame;
import dev.tenure.core.journal.JournalFormat.Item;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.EntryWindow;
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
 * Rebuilds the copies that earlier processes left in the journal.
 *
 * <p>Corruption may hide the last entries of any copy, so it damages them all. A later marker
 * states a copy's true end and clears that; entries that are missing below it show as a gap.
 */
final class JournalLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(JournalLoader.class);

  /** Entries this far below later ones are under the floor, in a file that another copy retains. */
  private static final long MAX_GAP = 1 << 24;

  record Content(
      List<JournalFile> files, long nextFileNumber, long markerFileNumber, List<LogCopy> copies) {}

  private record CopyKey(IncarnationId incarnation, long copyId) {}

  private final ClusterContext context;
  private final Disk disk;
  private final Consumer<Content> onLoaded;
  private final Map<CopyKey, LogCopy> copies = new LinkedHashMap<>();
  private final Map<LogCopy, List<EntryRun>> runsByCopy = new LinkedHashMap<>();
  private final List<JournalFile> readFiles = new ArrayList<>();
  private long nextFileNumber = 1;
  private long markerFileNumber;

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
                readNextFile(
                    names.stream()
                        .flatMap(name -> JournalFile.parseName(name).stream())
                        .sorted(Comparator.comparingLong(JournalFile::getNumber))
                        .iterator());
            case Disk.Failure<List<String>> failure -> {
              LOGGER.error("cannot list the journal, retrying: {}", failure.reason());
              context.scheduler().schedule(10 * ClusterContext.TICK_NANOS, this::load);
            }
          }
        });
  }

  private void readNextFile(Iterator<JournalFile> files) {
    if (!files.hasNext()) {
      runsByCopy.forEach(JournalLoader::mergeRuns);
      runsByCopy.clear();
      onLoaded.accept(
          new Content(readFiles, nextFileNumber, markerFileNumber, List.copyOf(copies.values())));
      return;
    }
    JournalFile file = files.next();
    nextFileNumber = file.getNumber() + 1;
    disk.readFile(
        file.getName(),
        result -> {
          switch (result) {
            case Disk.Success(byte[] content) -> applyFile(file, content);
            // The file is not in readFiles, so it is left on disk for a later start.
            case Disk.Failure<byte[]> failure -> recordCorruption(file, failure.reason());
          }
          readNextFile(files);
        });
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
    for (Frame frame : frames) {
      markerFileNumber = file.getNumber();
      if (frame.followsCorruption()) {
        recordCorruption(file, "an invalid frame precedes a valid one");
      }
      frame.items().forEach(item -> applyItem(file, item));
    }
    if (damageEnd > (frames.isEmpty() ? 0 : frames.getLast().endIndex())) {
      recordCorruption(file, "a damaged sector follows the last valid frame");
    }
  }

  private void applyItem(JournalFile file, Item item) {
    long startOffset = item.run().startOffset();
    LogCopy copy =
        copies.computeIfAbsent(
            new CopyKey(item.incarnation(), item.copyId()),
            key -> {
              var unmarked = new LogCopy(key.incarnation(), key.copyId(), startOffset);
              unmarked.setDamaged(true);
              return unmarked;
            });
    copy.advanceCommitMark(item.commitMark());
    copy.recordSyncedCommitMark(item.commitMark());
    copy.recordSync(item.run().getEndOffset());
    if (item.kind() != JournalFormat.Kind.ENTRIES) {
      copy.setDamaged(item.kind() == JournalFormat.Kind.DAMAGED_MARKER);
    } else if (!item.run().entries().isEmpty()) {
      runsByCopy.computeIfAbsent(copy, _ -> new ArrayList<>()).add(item.run());
      file.recordEntries(copy, item.run().getEndOffset());
    }
  }

  /** Runs are not in offset order in the journal, because a relocation repeats old ones. */
  private static void mergeRuns(LogCopy copy, List<EntryRun> runs) {
    runs.sort(Comparator.comparingLong(EntryRun::startOffset));
    EntryWindow entries = copy.getEntries();
    entries.reset(runs.getFirst().startOffset());
    for (EntryRun run : runs) {
      if (run.startOffset() - entries.getEndOffset() > MAX_GAP) {
        entries.trimBelow(run.startOffset());
      }
      entries.merge(run);
    }
  }

  private void recordCorruption(JournalFile file, String reason) {
    LOGGER.error("journal file is corrupt: file={}, reason={}", file.getName(), reason);
    context.events().recordEvent("journal_corrupt");
    copies.values().forEach(copy -> copy.setDamaged(true));
  }
}
