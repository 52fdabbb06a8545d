package dev.tenure.core.log.journal;

import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.journal.JournalFormat.Item;
import dev.tenure.core.log.journal.JournalFormat.Kind;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.port.Disk;
import dev.tenure.wire.ByteWriter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Syncs the unsynced entries of all copies in one write, and starts the next when it completes.
 *
 * <p>Invariants: the first frame of each file holds a marker for every copy, so older files are
 * needed only for their entries. After a failed write the file is abandoned and the entries are
 * written again from memory, so nothing depends on its unsynced part. Thread: the log's loop.
 */
final class Journal {
  private static final Logger LOGGER = LoggerFactory.getLogger(Journal.class);

  /** With its checksums, such a write fits the capacity that a {@link ByteWriter} keeps. */
  private static final int MAX_WRITE_BYTES = 3_900_000;

  private static final int MIN_RESERVED_WRITE_BYTES = 1 << 20;
  private static final int SYNC_SMOOTHING_FACTOR = 16;
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private record CopyItem(LogCopy copy, Item item, boolean relocated) {}

  private final JournalContext context;
  private final Disk disk;
  private final JournalFiles files;
  private final UnprovenCopies unprovenCopies;
  private final Supplier<List<LogCopy>> allCopies;
  private final Runnable onDiskFull;
  private final Runnable deferredWrite = this::runDeferredWrite;
  private final SequencedSet<LogCopy> dirtyCopies = new LinkedHashSet<>();

  /** Starts with the part of the last block that is already synced, which a write repeats. */
  private final ByteWriter buffer = new ByteWriter(16 * Disk.BLOCK_BYTES);

  /** The stored form of {@link #buffer}. */
  private final ByteWriter blocks = new ByteWriter(16 * Disk.BLOCK_BYTES);

  /** The two buffers, while a large write is in progress. */
  private final Reservation bufferMemory;

  private JournalFiles.@Nullable Spare current;
  private @Nullable Relocation relocation;
  private String currentName = "";
  private long currentSinceNanos;
  private long meanSyncNanos;
  private int payloadPosition;
  private boolean hasCurrentEntries;
  private boolean writeDeferred;
  private boolean writing;
  private boolean backingOff;
  private boolean failing;

  Journal(
      JournalContext context,
      Disk disk,
      JournalLoader.Content content,
      UnprovenCopies unprovenCopies,
      Supplier<List<LogCopy>> allCopies,
      Runnable onDiskFull) {
    this.context = context;
    this.disk = disk;
    this.unprovenCopies = unprovenCopies;
    this.allCopies = allCopies;
    this.onDiskFull = onDiskFull;
    this.bufferMemory = new Reservation(context.memory().getBudget(), MemoryPurpose.LOG);
    this.files = new JournalFiles(context, disk, content, this::startWrite, this::handleFailure);
  }

  static int alignUp(int byteCount) {
    return Math.ceilDiv(byteCount, Disk.BLOCK_BYTES) * Disk.BLOCK_BYTES;
  }

  void markDirty(LogCopy copy) {
    dirtyCopies.add(copy);
    if (!writeDeferred && !writing) {
      writeDeferred = true;
      context.scheduler().defer(deferredWrite);
    }
  }

  long getMeanSyncNanos() {
    return meanSyncNanos;
  }

  boolean isFailing() {
    return failing;
  }

  /** Deletes obsolete files, and leaves an old file so that its entries can be deleted in time. */
  void collectGarbage() {
    files.deleteObsoleteFiles();
    files.updateSummary(allCopies.get());
    if (relocation == null && !failing) {
      relocation = files.planRelocation(allCopies.get());
      if (relocation != null) {
        context.events().recordEvent("journal_relocation");
      }
    }
    continueRelocation();
    if (!writing
        && current != null
        && hasCurrentEntries
        && context.getNowNanos() - currentSinceNanos > context.config().maxFileAgeNanos()) {
      retireCurrentFile();
      allCopies.get().stream().findAny().ifPresent(this::markDirty);
    }
  }

  private void continueRelocation() {
    if (relocation == null || writing) {
      return;
    }
    if (relocation.releaseFilesIfComplete()) {
      relocation = null;
    } else {
      markDirty(relocation.getCopy());
    }
  }

  private void runDeferredWrite() {
    writeDeferred = false;
    startWrite();
  }

  private void startWrite() {
    dirtyCopies.removeIf(LogCopy::isDropped);
    if (failing && dirtyCopies.isEmpty()) {
      // Only a write ends the failure, so one is made even if no entry waits.
      allCopies.get().stream().findAny().ifPresent(dirtyCopies::add);
    }
    if (writing || backingOff || dirtyCopies.isEmpty()) {
      return;
    }
    if (unprovenCopies.needsStoring()) {
      storeUnprovenCopies();
      return;
    }
    var items = new ArrayList<CopyItem>();
    int frameBytes = JournalFormat.HEADER_BYTES + 1 + collectDirtyItems(items);
    if (current != null
        && JournalSectors.getStoredSize(payloadPosition + frameBytes) > current.size()) {
      retireCurrentFile();
    }
    if (current == null) {
      List<LogCopy> copies = allCopies.get();
      items.addAll(0, copies.stream().map(Journal::createTrimmedItem).toList());
      items.addAll(0, copies.stream().map(Journal::createMarker).toList());
      current =
          files.takeSpare(
              JournalSectors.getStoredSize(
                  frameBytes + 2 * copies.size() * JournalFormat.ITEM_BYTES));
      if (current == null) {
        return;
      }
      currentName = current.file().getName();
      currentSinceNanos = context.getNowNanos();
      files.allocateSpare(0);
    }
    if (frameBytes > MIN_RESERVED_WRITE_BYTES) {
      reserveBuffers(items);
    }
    writeItems(current.file(), items);
  }

  private void reserveBuffers(List<CopyItem> items) {
    long payloadBytes = buffer.size() + JournalFormat.HEADER_BYTES + 1L;
    for (CopyItem copyItem : items) {
      payloadBytes += JournalFormat.ITEM_BYTES + copyItem.item().run().getEncodedSize();
    }
    int storedBytes = JournalSectors.getStoredSize(Math.toIntExact(payloadBytes));
    bufferMemory.resizeTo(2 * MemoryBudget.getArrayBytes(storedBytes));
    buffer.ensureCapacity(storedBytes);
    blocks.ensureCapacity(storedBytes);
  }

  /** Precedes the first marker, so that a copy that this process opens keeps its vote (R8). */
  private void storeUnprovenCopies() {
    writing = true;
    unprovenCopies.storeNames(
        result -> {
          writing = false;
          if (result instanceof Disk.Failure<?> failure) {
            handleFailure(failure);
          } else {
            startWrite();
          }
        });
  }

  /** Returns an upper bound of the items' size. */
  private int collectDirtyItems(List<CopyItem> items) {
    int maxBytes = Math.min(MAX_WRITE_BYTES, context.config().fileBytes() / 2);
    int byteCount = 0;
    for (LogCopy copy : dirtyCopies) {
      if (byteCount >= maxBytes) {
        break;
      }
      if (!copy.isMarkerSynced()) {
        items.add(createMarker(copy));
      }
      EntryWindow entries = copy.getEntries();
      EntryRun run =
          entries.getRun(
              Math.max(copy.getSyncedEnd(), entries.getStartOffset()), maxBytes - byteCount);
      items.add(createItem(copy, Kind.ENTRIES, run));
      byteCount += run.getWeight() + 2 * JournalFormat.ITEM_BYTES;
    }
    EntryRun oldRun = relocation == null ? null : relocation.getNextRun();
    if (relocation != null && oldRun != null && !oldRun.entries().isEmpty()) {
      LogCopy copy = relocation.getCopy();
      items.add(new CopyItem(copy, createItem(copy, Kind.ENTRIES, oldRun).item(), true));
      byteCount += oldRun.getWeight() + JournalFormat.ITEM_BYTES;
    }
    return byteCount;
  }

  private static CopyItem createMarker(LogCopy copy) {
    Kind kind = copy.isDamaged() ? Kind.DAMAGED_MARKER : Kind.MARKER;
    return createItem(copy, kind, new EntryRun(copy.getSyncedEnd(), List.of()));
  }

  private static CopyItem createTrimmedItem(LogCopy copy) {
    return createItem(copy, Kind.TRIMMED, new EntryRun(copy.getTrimmedOffset(), List.of()));
  }

  private static CopyItem createItem(LogCopy copy, Kind kind, EntryRun run) {
    return new CopyItem(
        copy,
        new Item(kind, copy.getIncarnation(), copy.getCopyId(), copy.getCommitMark(), run),
        false);
  }

  private void writeItems(JournalFile file, List<CopyItem> copyItems) {
    var items = new ArrayList<Item>(copyItems.size());
    for (CopyItem copyItem : copyItems) {
      items.add(copyItem.item());
    }
    int blockPosition = payloadPosition - buffer.size();
    int offset = JournalSectors.getStoredSize(blockPosition);
    JournalFormat.writeFrame(buffer, file.getSalt(), items);
    JournalSectors.encodeBlocks(buffer, offset, blocks);
    writing = true;
    long startNanos = context.getNowNanos();
    disk.writeAndSync(
        currentName,
        offset,
        blocks.getBuffer(),
        blocks.size(),
        result -> {
          writing = false;
          bufferMemory.release();
          if (result instanceof Disk.Failure<?> failure) {
            file.recordFailedWrite();
            retireCurrentFile();
            handleFailure(failure);
          } else {
            long syncNanos = context.getNowNanos() - startNanos;
            meanSyncNanos += (syncNanos - meanSyncNanos) / SYNC_SMOOTHING_FACTOR;
            var range = new Extent.FileRange(file, payloadPosition, blockPosition + buffer.size());
            payloadPosition = range.endIndex();
            completeWrite(range, copyItems);
          }
        });
  }

  private void completeWrite(Extent.FileRange range, List<CopyItem> copyItems) {
    failing = false;
    files.setMarkerFile(range.file());
    int partialBytes = buffer.size() % JournalSectors.BLOCK_PAYLOAD_BYTES;
    byte[] bytes = buffer.getBuffer();
    System.arraycopy(bytes, buffer.size() - partialBytes, bytes, 0, partialBytes);
    buffer.truncateAndShrink(partialBytes);
    blocks.truncateAndShrink(0);
    for (CopyItem copyItem : copyItems) {
      if (copyItem.item().kind() == Kind.ENTRIES) {
        LogCopy copy = copyItem.copy();
        EntryRun run = copyItem.item().run();
        hasCurrentEntries |= !run.entries().isEmpty();
        if (run.getEndOffset() > Math.max(run.startOffset(), copy.getTrimmedOffset())
            && !copy.isDropped()) {
          copy.getExtents().addRun(range, run, context.config().fileBytes());
        }
        copy.recordSyncedCommitMark(copyItem.item().commitMark());
        if (copyItem.relocated()) {
          Objects.requireNonNull(relocation).completeRun(run);
          continue;
        }
        // A copy with entries left goes to the back, so that one busy log cannot starve another.
        dirtyCopies.remove(copy);
        if (run.getEndOffset() < copy.getEntries().getEndOffset()) {
          dirtyCopies.add(copy);
        }
        copy.recordSync(run.getEndOffset());
      }
    }
    continueRelocation();
    if (!dirtyCopies.isEmpty()) {
      markDirty(dirtyCopies.getFirst());
    }
  }

  private void retireCurrentFile() {
    if (current != null) {
      files.retire(current.file());
    }
    current = null;
    hasCurrentEntries = false;
    payloadPosition = 0;
    buffer.truncate(0);
  }

  private void handleFailure(Disk.Failure<?> failure) {
    if (!failing) {
      LOGGER.error(
          "the journal cannot be written, other disks acknowledge meanwhile: cause={}, reason={}",
          failure.cause(),
          failure.reason());
    }
    // A spare that cannot be allocated is tried again when the current file is full.
    failing |= current == null;
    context.events().recordEvent("journal_write_failed");
    if (failure.cause() == Disk.Cause.FULL) {
      onDiskFull.run();
    }
    if (!backingOff && current == null) {
      backingOff = true;
      context
          .scheduler()
          .schedule(
              RETRY_NANOS,
              () -> {
                backingOff = false;

                startWrite();
              });
    }
  }
}
