package dev.tenure.core.log.journal;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.journal.JournalFormat.Frame;
import dev.tenure.core.log.journal.JournalFormat.Item;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.port.Disk;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the copies that earlier processes left in the journal. Files are read newest first,
 * because later ones tell which entries of earlier ones need no memory.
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

  /** A file, with only those of its items that matter. */
  private record ParsedFile(JournalFile file, List<Frame> frames, boolean hasDamagedEnd) {}

  private final ClusterContext context;
  private final Disk disk;
  private final long maxEntryBytes;
  private final Consumer<String> onRefused;
  private final Consumer<Content> onLoaded;
  private final Map<CopyKey, LogCopy> copies = new LinkedHashMap<>();
  private final Map<LogCopy, List<EntryRun>> runsByCopy = new LinkedHashMap<>();
  private final List<JournalFile> readFiles = new ArrayList<>();
  private final Map<CopyKey, Long> trimmedOffsets = new HashMap<>();

  /** Applies each file that has been read, oldest first. */
  private final ArrayDeque<Runnable> fileActions = new ArrayDeque<>();

  private long nextFileNumber = 1;
  private long markerFileNumber;

  /** The memory that the entries need. Beyond {@link #maxEntryBytes} they are only counted. */
  private long entryBytes;

  JournalLoader(
      ClusterContext context, Disk disk, Consumer<String> onRefused, Consumer<Content> onLoaded) {
    this.context = context;
    this.disk = disk;
    this.maxEntryBytes =
        Math.max(
            context.memory().getBudget().getLimitBytes(),
            context.config().maxLogBytes() + context.config().getFollowedLogBytes());
    this.onRefused = onRefused;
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
                        .sorted(Comparator.comparingLong(JournalFile::getNumber).reversed())
                        .iterator());
            case Disk.Failure<List<String>> failure -> {
              LOGGER.error("cannot list the journal, retrying: {}", failure.reason());
              context.scheduler().schedule(10 * ClusterContext.TICK_NANOS, this::load);
            }
          }
        });
  }

  private void readNextFile(Iterator<JournalFile> files) {
    if (!files.hasNext() && entryBytes > maxEntryBytes) {
      // A budget is at least half of its heap.
      onRefused.accept(
          "the logs in the journal need %d MiB of memory, and the budget is %d MiB. Start the node with a heap of %d MiB or more, and lower it only after a clean shutdown"
              .formatted(
                  entryBytes >> 20, maxEntryBytes >> 20, Math.ceilDiv(2 * entryBytes, 1 << 20)));
      return;
    }
    if (!files.hasNext()) {
      fileActions.forEach(Runnable::run);
      fileActions.clear();
      runsByCopy.forEach(JournalLoader::mergeRuns);
      copies.forEach(
          (key, copy) ->
              copy.getEntries()
                  .trimBelow(Math.min(trimmedOffsets.getOrDefault(key, 0L), copy.getEndOffset())));
      runsByCopy.clear();
      onLoaded.accept(
          new Content(readFiles, nextFileNumber, markerFileNumber, List.copyOf(copies.values())));
      return;
    }
    JournalFile file = files.next();
    nextFileNumber = Math.max(nextFileNumber, file.getNumber() + 1);
    disk.readFile(
        file.getName(),
        result -> {
          switch (result) {
            case Disk.Success(byte[] content) -> {
              ParsedFile parsed = parseFile(file, content);
              fileActions.addFirst(() -> applyFile(parsed));
            }
            // The file is not in readFiles, so it is left on disk for a later start.
            case Disk.Failure<byte[]> failure ->
                fileActions.addFirst(() -> recordCorruption(file, failure.reason()));
          }
          readNextFile(files);
        });
  }

  private ParsedFile parseFile(JournalFile file, byte[] content) {
    int damageEnd = JournalSectors.decodeInPlace(content);
    List<Frame> frames;
    try {
      frames = JournalFormat.readFrames(content, file.getSalt());
    } catch (MalformedDataException e) {
      throw new MalformedDataException("cannot read " + file.getName() + ": " + e.getMessage(), e);
    }
    var retainedFrames = new ArrayList<Frame>();
    for (Frame frame : frames) {
      markerFileNumber = Math.max(markerFileNumber, file.getNumber());
      List<Item> items = selectItems(frame.items());
      if (!items.isEmpty() || frame.followsCorruption()) {
        retainedFrames.add(new Frame(frame.followsCorruption(), items, frame.endIndex()));
      }
    }
    return new ParsedFile(
        file, retainedFrames, damageEnd > (frames.isEmpty() ? 0 : frames.getLast().endIndex()));
  }

  /**
   * Drops the entries that a later file states as trimmed. That file has a marker of their copy.
   */
  private List<Item> selectItems(List<Item> items) {
    var selected = new ArrayList<Item>(items.size());
    for (Item item : items) {
      var key = new CopyKey(item.incarnation(), item.copyId());
      if (item.kind() == JournalFormat.Kind.TRIMMED) {
        trimmedOffsets.merge(key, item.run().startOffset(), Math::max);
      } else if (item.run().entries().isEmpty()
          || item.run().getEndOffset() > trimmedOffsets.getOrDefault(key, 0L)) {
        entryBytes += item.run().getWeight();
        if (entryBytes <= maxEntryBytes) {
          selected.add(
              new Item(
                  item.kind(),
                  item.incarnation(),
                  item.copyId(),
                  item.commitMark(),
                  item.run().copyEntries()));
        }
      }
    }
    return selected;
  }

  private void applyFile(ParsedFile parsed) {
    JournalFile file = parsed.file;
    readFiles.add(file);
    for (Frame frame : parsed.frames) {
      if (frame.followsCorruption()) {
        recordCorruption(file, "an invalid frame precedes a valid one");
      }
      frame.items().forEach(item -> applyItem(file, item));
    }
    if (parsed.hasDamagedEnd) {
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
