package dev.tenure.core.log.journal;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.port.Disk;
import java.util.ArrayList;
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

  private final List<LogCopy> copies;
  private final Set<IncarnationId> sealedLogs = new HashSet<>();
  private final UnprovenCopies unprovenCopies;
  private final Journal journal;
  private final Reservation reservation;

  private CopyStore(
      ClusterContext context, Disk disk, JournalLoader.Content content, Runnable onDiskFull) {
    this.copies = new ArrayList<>(content.copies());
    this.unprovenCopies = new UnprovenCopies(disk);
    this.reservation = new Reservation(context.memory().getBudget(), MemoryPurpose.LOG);
    this.journal = new Journal(context, disk, content, unprovenCopies, this::getCopies, onDiskFull);
  }

  public static void load(
      ClusterContext context,
      Disk disk,
      Runnable onDiskFull,
      Consumer<String> onRefused,
      Consumer<CopyStore> onLoaded) {
    new JournalLoader(
            context,
            disk,
            onRefused,
            content -> {
              var store = new CopyStore(context, disk, content, onDiskFull);
              store.unprovenCopies.load(content.copies(), () -> onLoaded.accept(store));
            })
        .load();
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

  /** Returns the union of this disk's entries of a log, from {@code startOffset} on. */
  public EntryWindow mergeEntries(IncarnationId incarnation, long startOffset) {
    var merged = new EntryWindow(startOffset);
    getCopies(incarnation).forEach(copy -> merged.merge(copy.getEntries()));
    return merged;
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

  public boolean isDiskFailing() {
    return journal.isFailing();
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
  }
}
