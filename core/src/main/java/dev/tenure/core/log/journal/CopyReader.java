package dev.tenure.core.log.journal;

import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.port.Disk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads entries of copies, from the heap or from the journal.
 *
 * <p>Invariant: an entry that the journal has lost leaves its copy's index before the read ends, so
 * that the copy has a gap and no vote (R8). Thread: the log's loop.
 */
public final class CopyReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyReader.class);

  /** The next entries of a copy: in {@code extent}, or in the heap if that is null. */
  private record Source(LogCopy copy, long startOffset, @Nullable Extent extent) {}

  private final JournalContext context;
  private final Disk disk;

  CopyReader(JournalContext context, Disk disk) {
    this.context = context;
    this.disk = disk;
  }

  /**
   * Reads the first run that {@code copies} of one log have at or after {@code fromOffset}: at most
   * {@code maxWeight}, or one entry. The run is empty if there is none, and absent if the disk
   * fails. The callback runs inside the call if the run is in the heap.
   */
  public void readRun(
      List<LogCopy> copies, long fromOffset, int maxWeight, Consumer<Optional<EntryRun>> callback) {
    extendRun(copies, new EntryRun(fromOffset, List.of()), maxWeight, callback);
  }

  private void extendRun(
      List<LogCopy> copies, EntryRun run, int maxWeight, Consumer<Optional<EntryRun>> callback) {
    long offset = run.getEndOffset();
    Source source =
        copies.stream()
            .flatMap(copy -> findSource(copy, offset).stream())
            .min(Comparator.comparingLong(Source::startOffset))
            .filter(next -> run.entries().isEmpty() || next.startOffset() == offset)
            .orElse(null);
    if (source == null) {
      callback.accept(Optional.of(run));
      return;
    }

    int remainingWeight = run.entries().isEmpty() ? maxWeight : maxWeight - run.getWeight();
    Extent extent = source.extent();
    if (extent == null) {
      EntryRun next = source.copy().getEntries().getRun(source.startOffset(), remainingWeight);
      callback.accept(Optional.of(joinRuns(run, next, maxWeight)));
      return;
    }
    readExtent(
        source.copy(),
        extent,
        entries -> {
          EntryRun next = entries.getRun(source.startOffset(), remainingWeight);
          EntryRun joined = joinRuns(run, next, maxWeight);
          if (next.entries().isEmpty() || joined.getEndOffset() >= extent.endOffset) {
            extendRun(copies, joined, maxWeight, callback);
          } else {
            callback.accept(Optional.of(joined));
          }
        },
        () -> callback.accept(Optional.empty()));
  }

  private static Optional<Source> findSource(LogCopy copy, long fromOffset) {
    long offset = Math.max(fromOffset, copy.getTrimmedOffset());
    return copy.findEvictedExtents(offset)
        .findFirst()
        .map(extent -> new Source(copy, Math.max(offset, extent.startOffset), extent))
        .or(
            () ->
                Optional.of(copy.getEntries().getNextRun(offset, 0))
                    .filter(run -> !run.entries().isEmpty())
                    .map(run -> new Source(copy, run.startOffset(), null)));
  }

  /** Leaves {@code second} out if it is one entry that exceeds {@code maxWeight}. */
  private static EntryRun joinRuns(EntryRun first, EntryRun second, int maxWeight) {
    if (first.entries().isEmpty()) {
      return second.entries().isEmpty() ? first : second;
    } else if (second.entries().size() == 1
        && (long) first.getWeight() + second.getWeight() > maxWeight) {
      return first;
    }
    var entries = new ArrayList<>(first.entries());
    entries.addAll(second.entries());
    return new EntryRun(first.startOffset(), entries);
  }

  /** The file may have been deleted or reused meanwhile, if the extent has left the index. */
  private void readExtent(
      LogCopy copy, Extent extent, Consumer<EntryWindow> onRead, Runnable onFailure) {
    int position = extent.startIndex / JournalSectors.BLOCK_PAYLOAD_BYTES * Disk.BLOCK_BYTES;
    int length = JournalSectors.getStoredSize(extent.endIndex) - position;
    var memory = new Reservation(context.memory().getBudget(), MemoryPurpose.SEGMENT);
    memory.resizeTo(2L * length);
    Consumer<EntryWindow> onDecoded =
        entries -> {
          memory.release();
          if (entries.findGap(extent.startOffset) < extent.endOffset && isIndexed(copy, extent)) {
            removeLostEntries(copy, extent, entries);
          }
          onRead.accept(entries);
        };

    disk.readRange(
        extent.file.getName(),
        position,
        length,
        result -> {
          switch (result) {
            case Disk.Success(byte[] content) ->
                context
                    .scheduler()
                    .runInBackground(() -> decodeEntries(copy, extent, content), onDecoded);
            case Disk.Failure<byte[]> failure when failure.cause() == Disk.Cause.NOT_FOUND ->
                onDecoded.accept(new EntryWindow(extent.startOffset));
            case Disk.Failure<byte[]> failure -> {
              memory.release();
              LOGGER.error("cannot read {}: {}", extent.file.getName(), failure.reason());
              context.events().recordEvent("journal_corrupt");
              onFailure.run();
            }
          }
        });
  }

  /** Runs off the loop. Each frame has its own checksum, so those of the sectors are not needed. */
  private static EntryWindow decodeEntries(LogCopy copy, Extent extent, byte[] content) {
    JournalSectors.decodeInPlace(content);
    var entries = new EntryWindow(extent.startOffset);
    JournalFormat.readFrames(content, extent.file.getSalt()).stream()
        .flatMap(frame -> frame.items().stream())
        .filter(item -> item.incarnation().equals(copy.getIncarnation()))
        .filter(item -> item.copyId() == copy.getCopyId())
        .map(JournalFormat.Item::run)
        .filter(run -> !run.entries().isEmpty() && run.startOffset() < extent.endOffset)
        .forEach(run -> entries.merge(run.copyEntries()));
    return entries;
  }

  private static boolean isIndexed(LogCopy copy, Extent extent) {
    return copy.getExtents().streamExtents().anyMatch(extent::equals);
  }

  private void removeLostEntries(LogCopy copy, Extent extent, EntryWindow intact) {
    LOGGER.error(
        "journal file is corrupt: file={}, reason=entries of log {} from offset {} are missing",
        extent.file.getName(),
        copy.getIncarnation(),
        intact.findGap(extent.startOffset));
    context.events().recordEvent("journal_corrupt");
    ExtentIndex index = copy.getExtents();
    for (EntryRun run = intact.getNextRun(0, Integer.MAX_VALUE);
        !run.entries().isEmpty();
        run = intact.getNextRun(run.getEndOffset(), Integer.MAX_VALUE)) {
      index.addRun(extent.getRange(), run, 0).recordCount = run.countRecords();
    }
    index.closeExtent();
    index.removeExtents(extent::equals);
  }
}
