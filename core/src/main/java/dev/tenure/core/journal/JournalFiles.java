package dev.tenure.core.journal;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.port.Disk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Allocates journal files ahead of their use, and deletes those that hold nothing above a floor. A
 * sync into a zero-filled file needs no metadata update, which halves its time.
 *
 * <p>Thread: the loop.
 */
final class JournalFiles {
  private static final int RETIRED_FILE_ALLOWANCE = 2;

  record Spare(JournalFile file, int size) {}

  private final ClusterContext context;
  private final Disk disk;
  private final Runnable onAllocated;
  private final Consumer<Disk.Failure<?>> onFailure;
  private final List<JournalFile> retiredFiles;
  private long nextFileNumber;
  private long markerFileNumber;
  private @Nullable Spare spare;
  private boolean allocating;

  JournalFiles(
      ClusterContext context,
      Disk disk,
      JournalLoader.Content content,
      Runnable onAllocated,
      Consumer<Disk.Failure<?>> onFailure) {
    this.context = context;
    this.disk = disk;
    this.onAllocated = onAllocated;
    this.onFailure = onFailure;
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
    int size = Journal.alignUp(Math.max(minBytes, context.config().journalFileBytes()));
    // The top bit keeps the first byte of a frame distinct from the zeros that fill a file.
    var file = new JournalFile(nextFileNumber++, context.random().nextLong() | Long.MIN_VALUE);
    disk.allocateFile(
        file.getName(),
        size,
        result -> {
          allocating = false;
          if (result instanceof Disk.Failure<?> failure) {
            onFailure.accept(failure);
          } else {
            spare = new Spare(file, size);
            onAllocated.run();
          }
        });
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
   * {@code copies} retain. It picks the smallest copy in the oldest file.
   */
  @Nullable Relocation planRelocation(List<LogCopy> copies) {
    long retainedBytes = copies.stream().mapToLong(copy -> copy.getEntries().getWeight()).sum();
    long excessFileCount = (long) retiredFiles.size() - RETIRED_FILE_ALLOWANCE;
    if (excessFileCount * context.config().journalFileBytes() <= 2 * retainedBytes) {
      return null;
    }
    return retiredFiles.stream()
        .filter(file -> !file.isObsolete())
        .min(Comparator.comparingLong(JournalFile::getNumber))
        .flatMap(
            file ->
                file.getRetainingCopies().stream()
                    .min(Comparator.comparingLong(copy -> copy.getEntries().getWeight())))
        .map(copy -> new Relocation(copy, List.copyOf(retiredFiles)))
        .orElse(null);
  }

  void deleteObsoleteFiles() {
    for (JournalFile file :
        retiredFiles.stream()
            .filter(retired -> retired.getNumber() != markerFileNumber && retired.isObsolete())
            .toList()) {
      retiredFiles.remove(file);
      disk.deleteFile(
          file.getName(),
          result -> {
            if (result instanceof Disk.Failure<?>) {
              retire(file);
            }
          });
    }
  }
}
