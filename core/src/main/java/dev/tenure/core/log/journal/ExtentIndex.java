package dev.tenure.core.log.journal;

import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.journal.Extent.FileRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the journal holds the entries of one copy. Extents overlap if entries were written twice.
 *
 * <p>Invariant: each extent in an index keeps its file from being deleted. Thread: the log's loop.
 */
final class ExtentIndex {
  private static final Comparator<Extent> ORDER =
      Comparator.comparingLong(extent -> extent.startOffset);

  private final List<Extent> extents = new ArrayList<>();
  private @Nullable Extent openExtent;

  /** Adds a run that is not empty, and returns its extent. */
  Extent addRun(FileRange range, EntryRun run, int fileBytes) {
    if (openExtent != null && openExtent.canAdd(range, run, fileBytes)) {
      openExtent.addRun(range, run);
      return openExtent;
    }

    var extent = new Extent(range, run);
    addExtent(extent);
    openExtent = extent;
    return extent;
  }

  void addExtent(Extent extent) {
    int index = Collections.binarySearch(extents, extent, ORDER);
    extents.add(index < 0 ? -index - 1 : index, extent);
    extent.file.addExtent();
  }

  /** Makes the next run start a new extent. */
  void closeExtent() {
    openExtent = null;
  }

  void removeExtents(Predicate<Extent> filter) {
    extents.stream().filter(filter).forEach(extent -> extent.file.removeExtent());
    extents.removeIf(filter);
    if (openExtent != null && filter.test(openExtent)) {
      closeExtent();
    }
  }

  /** Returns the extents in the order of their first offsets. */
  Stream<Extent> streamExtents() {
    return extents.stream();
  }

  /** Returns the first offset from {@code fromOffset} on that no extent has. */
  long findGap(long fromOffset) {
    long offset = fromOffset;
    for (Extent extent : extents) {
      if (extent.startOffset <= offset) {
        offset = Math.max(offset, extent.endOffset);
      }
    }
    return offset;
  }
}
