package dev.tenure.core.log.journal;

import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.port.Disk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The copies of logs on this node's disk: its own, those that it follows, and those of earlier
 * processes.
 *
 * <p>Invariant: a sealed log is never opened or appended to again in this process. A seal needs no
 * disk write, because a later process never appends to an earlier one's copy (R7). Thread: the
 * log's loop.
 */
public final class CopyStore {
  private static final long MAX_UNCOUNTED_BYTES = 1 << 20;

  /** A backlog leaves this much of the disk free, in journal files. */
  private static final int RESERVED_FILE_COUNT = 16;

  private final JournalContext context;
  private final Disk disk;
  private final CopyReader reader;
  private final List<LogCopy> copies;
  private final Set<IncarnationId> sealedLogs = new HashSet<>();
  private final UnprovenCopies unprovenCopies;
  private final Journal journal;
  private final Reservation reservation;
  private final DiskForecast forecast = new DiskForecast();

  private CopyStore(
      JournalContext context, Disk disk, JournalLoader.Content content, Runnable onDiskFull) {
    this.context = context;
    this.disk = disk;
    this.reader = new CopyReader(context, disk);
    this.copies = new ArrayList<>(content.copies());
    this.unprovenCopies = new UnprovenCopies(disk);
    this.reservation = new Reservation(context.memory().getBudget(), MemoryPurpose.LOG);
    this.journal = new Journal(context, disk, content, unprovenCopies, this::getCopies, onDiskFull);
    measureDisk();
  }

  public static void load(
      JournalContext context,
      JournalLoader loader,
      Runnable onDiskFull,
      Consumer<CopyStore> onLoaded) {
    loader.awaitContent(
        content -> {
          var store = new CopyStore(context, loader.getDisk(), content, onDiskFull);
          store.unprovenCopies.load(content.copies(), () -> onLoaded.accept(store));
        });
  }

  /**
   * Adds a new copy, and syncs its open marker. The log's lease must exist: a later process keeps
   * the copy until that lease says otherwise.
   */
  public void openCopy(LogCopy copy) {
    if (isSealed(copy.getIncarnation())) {
      throw new InvariantViolationException(
          "cannot open a copy of sealed log " + copy.getIncarnation());
    }
    copies.add(copy);
    journal.markDirty(copy);
  }

  /** Syncs the entries that were added to {@code copy}, and then runs its sync listener. */
  public void syncCopy(LogCopy copy) {
    long weight = getWeight();
    // The next tick counts less, which keeps the budget's shared state off the path of a write.
    if (weight > reservation.getByteCount() + MAX_UNCOUNTED_BYTES) {
      reservation.resizeTo(weight);
    }
    journal.markDirty(copy);
  }

  public void seal(IncarnationId incarnation) {
    sealedLogs.add(incarnation);
  }

  public boolean isSealed(IncarnationId incarnation) {
    return sealedLogs.contains(incarnation);
  }

  public List<LogCopy> getCopies() {
    return List.copyOf(copies);
  }

  public List<LogCopy> getCopies(IncarnationId incarnation) {
    return copies.stream().filter(copy -> copy.getIncarnation().equals(incarnation)).toList();
  }

  /** Returns the union of a log's entries in the heap, from {@code startOffset} on. */
  public EntryWindow mergeEntries(IncarnationId incarnation, long startOffset) {
    var merged = new EntryWindow(startOffset);
    getCopies(incarnation).forEach(copy -> merged.merge(copy.getEntries()));
    return merged;
  }

  public CopyReader getReader() {
    return reader;
  }

  public void dropCopy(LogCopy copy) {
    copy.markDropped();
    copies.remove(copy);
  }

  /** Returns the memory that the entries of all copies take. */
  public long getWeight() {
    long weight = 0;
    for (int index = 0; index < copies.size(); index++) {
      weight += copies.get(index).getEntries().getWeight();
    }
    return weight;
  }

  /** Whether the original of this directory may have had more entries of {@code copy}. */
  public boolean isUnproven(LogCopy copy) {
    return unprovenCopies.containsCopy(copy);
  }

  /** Returns the moving average of the time from a journal write's start to its callback. */
  public long getMeanSyncNanos() {
    return journal.getMeanSyncNanos();
  }

  public boolean isDiskFailing() {
    return journal.isFailing();
  }

  /** Returns how much more the logs' backlogs may take of the disk. */
  public long getSpareDiskBytes() {
    return isDiskFailing() ? 0 : forecast.getSpareBytes();
  }

  /** Whether a recovery may take more of the disk: three quarters of what a backlog leaves free. */
  public boolean hasRecoveryDiskSpace() {
    return !isDiskFailing() && disk.pollFreeBytes() > getReservedDiskBytes() / 4;
  }

  public DiskForecast.Status getDiskStatus() {
    return forecast.getStatus();
  }

  /**
   * Evicts entries of the largest copy if the heap holds too many, which slows its failover. A
   * sealed log is left alone: it does not grow, and its recovery may hold the entries.
   */
  public void evictEntries() {
    long excessWeight = getWeight() - context.config().cachedBytes();
    if (excessWeight > 0) {
      context.events().recordEvent("log_copy_evicted");
      copies.stream()
          .filter(copy -> !isSealed(copy.getIncarnation()))
          .max(Comparator.comparingLong(copy -> copy.getEntries().getWeight()))
          .ifPresent(copy -> copy.evictEntries(copy.getEntries().getWeight() - excessWeight));
    }
  }

  /**
   * Counts the copies in the memory budget, and syncs the commit marks that no later entry has
   * taken to the disk. Without its mark, a copy that returns after a restart could not show that
   * its last entries were acknowledged (R11).
   */
  public void tick() {
    reservation.resizeTo(getWeight());
    for (LogCopy copy : copies) {
      if (copy.pollUnsyncedCommitMark()) {
        journal.markDirty(copy);
      }
    }
  }

  public void collectGarbage() {
    journal.collectGarbage();
    unprovenCopies.collectGarbage(copies);
    measureDisk();
  }

  private void measureDisk() {
    forecast.addSample(
        context.getNowNanos(), Math.max(0, disk.pollFreeBytes() - getReservedDiskBytes()));
  }

  private long getReservedDiskBytes() {
    return (long) RESERVED_FILE_COUNT * context.config().fileBytes();
  }
}
