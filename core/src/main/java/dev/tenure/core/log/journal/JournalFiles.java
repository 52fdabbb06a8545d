package dev.tenure.core.log.journal;

import dev.tenure.core.port.Disk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Allocates journal files ahead of their use, and deletes those that hold nothing above a floor. A
 * sync into a zero-filled file needs no metadata update, which halves its time. An obsolete file
 * that is needed again soon is renamed instead, which halves the bytes written; its old frames have
 * another salt.
 *
 * <p>Thread: the log's loop.
 */
final class JournalFiles {
  private static final int RETIRED_FILE_ALLOWANCE = 2;
  private static final int MAX_REUSABLE_FILES = 16;

  record Spare(JournalFile file, int size) {}

  private record ObsoleteFile(JournalFile file, long sinceNanos) {}

  private final JournalContext context;
  private final Disk disk;
  private final Runnable onAllocated;
  private final Consumer<Disk.Failure<?>> onFailure;
  private final JournalSummary summary;
  private final List<JournalFile> retiredFiles;
  private final ArrayDeque<ObsoleteFile> reusableFiles = new ArrayDeque<>();
  private long nextFileNumber;
  private long markerFileNumber;
  private @Nullable Spare spare;
  private boolean allocating;

  JournalFiles(
      JournalContext context,
      Disk disk,
      JournalLoader.Content content,
      Runnable onAllocated,
      Consumer<Disk.Failure<?>> onFailure) {
    this.context = context;
    this.disk = disk;
    this.onAllocated = onAllocated;
    this.onFailure = onFailure;
    this.summary = new JournalSummary(context);
    this.retiredFiles = new ArrayList<>(content.files());
    this.nextFileNumber = content.nextFileNumber();
    this.markerFileNumber = content.markerFileNumber();
  }

  /** Returns an empty file of at least {@code minBytes}, or null until one is allocated. */
  @Nullable Spare takeSpare(int minBytes) {
    Spare taken = spare;
    spare = null;
    if (taken != null && taken.size() >= minBytes) {
      return taken;
    }
    if (taken != null) {
      retire(taken.file());
    }
    allocateSpare(minBytes);
    return null;
  }

  void allocateSpare(int minBytes) {
    if (allocating || spare != null) {
      return;
    }
    allocating = true;
    int size = Journal.alignUp(Math.max(minBytes, context.config().fileBytes()));
    // The top bit keeps the first byte of a frame distinct from the zeros that fill a file.
    var file = new JournalFile(nextFileNumber++, context.random().nextLong() | Long.MIN_VALUE);
    ObsoleteFile reused = size == getStandardSize() ? reusableFiles.poll() : null;
    Consumer<Disk.Result<Disk.Done>> onResult =
        result -> {
          allocating = false;
          if (result instanceof Disk.Failure<?> failure) {
            // A failed operation may have left a file under either name.
            retire(file);
            if (reused != null) {
              deleteFile(reused.file());
            }
            onFailure.accept(failure);
          } else {
            file.setReusable(size == getStandardSize());
            spare = new Spare(file, size);
            onAllocated.run();
          }
        };
    if (reused == null) {
      disk.allocateFile(file.getName(), size, onResult);
    } else {
      context.events().recordEvent("journal_file_reused");
      disk.renameFile(reused.file().getName(), file.getName(), onResult);
    }
  }

  private int getStandardSize() {
    return Journal.alignUp(context.config().fileBytes());
  }

  void retire(JournalFile file) {
    retiredFiles.add(file);
  }

  /** Names the newest file with a synced frame. It holds the marker of every copy, so it stays. */
  void setMarkerFile(JournalFile file) {
    markerFileNumber = file.getNumber();
  }

  /**
   * Returns a relocation if the retired files are more than twice the size of the entries that
   * {@code copies} retain. It picks the smallest copy in the oldest file, among those that are
   * whole in the heap.
   */
  @Nullable Relocation planRelocation(List<LogCopy> copies) {
    long retainedBytes = copies.stream().mapToLong(LogCopy::getWeight).sum();
    long excessFileCount = (long) retiredFiles.size() - RETIRED_FILE_ALLOWANCE;
    if (excessFileCount * context.config().fileBytes() <= 2 * retainedBytes) {
      return null;
    }
    Set<JournalFile> oldFiles = Set.copyOf(retiredFiles);
    ToLongFunction<LogCopy> getOldestFileNumber =
        copy ->
            copy.getExtents()
                .streamExtents()
                .filter(extent -> oldFiles.contains(extent.file))
                .mapToLong(extent -> extent.file.getNumber())
                .min()
                .orElse(Long.MAX_VALUE);
    return copies.stream()
        .filter(copy -> !copy.hasEvictedEntries())
        .filter(copy -> getOldestFileNumber.applyAsLong(copy) < Long.MAX_VALUE)
        .min(Comparator.comparingLong(getOldestFileNumber).thenComparingLong(LogCopy::getWeight))
        .map(copy -> new Relocation(copy, oldFiles))
        .orElse(null);
  }

  void updateSummary(List<LogCopy> copies) {
    summary.update(retiredFiles, copies);
  }

  void deleteObsoleteFiles() {
    for (JournalFile file :
        retiredFiles.stream()
            .filter(retired -> retired.getNumber() != markerFileNumber && retired.isObsolete())
            .toList()) {
      retiredFiles.remove(file);
      if (file.isReusable() && reusableFiles.size() < MAX_REUSABLE_FILES) {
        reusableFiles.add(new ObsoleteFile(file, context.getNowNanos()));
      } else {
        deleteFile(file);
      }
    }
    long oldestNanos = context.getNowNanos() - context.config().maxReuseAgeNanos();
    while (!reusableFiles.isEmpty() && reusableFiles.getFirst().sinceNanos() - oldestNanos < 0) {
      deleteFile(reusableFiles.remove().file());
    }
  }

  private void deleteFile(JournalFile file) {
    file.setReusable(false);
    disk.deleteFile(
        file.getName(),
        result -> {
          if (result instanceof Disk.Failure<?>) {
            retire(file);
          }
        });
  }
}
