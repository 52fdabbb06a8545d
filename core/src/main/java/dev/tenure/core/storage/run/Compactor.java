package dev.tenure.core.storage.run;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes adjacent layers as one run: a flush, a merge, or both at once. With the state's oldest
 * layer among them, the run has neither a deleted or replaced value, nor the key of one.
 */
public final class Compactor implements AutoCloseable {
  /**
   * What a compactor replaces.
   *
   * @param layers the newest first. They must not change.
   * @param includesOldest whether the state has no older layer
   */
  public record Input(List<Layer> layers, boolean includesOldest) {}

  private final MergingScanner scanner;
  private final RunWriter writer;
  private @Nullable RunEntry pendingEntry;
  private boolean hasScannedAll;
  private boolean isFinished;

  /** {@code progress} is empty, or that of an earlier compactor of the same input and layout. */
  public Compactor(RunSession session, Input input, RunLayout layout, RunProgress progress) {
    this.scanner =
        new MergingScanner(session, input.layers(), ScanRange.ALL_ENTRIES, input.includesOldest());
    this.writer = new RunWriter(session, layout, progress);
    this.hasScannedAll = progress.directory != null;
    if (!progress.parts.isEmpty()) {
      scanner.seek(progress.parts.getLast().lastKey(), false);
    }
  }

  /** After DONE, {@link #takePart} has the next part, or null if the run is complete. */
  public Step writePart() {
    while (!isFinished && !writer.hasPart()) {
      Step step;
      if (pendingEntry != null) {
        step = writer.addEntry(pendingEntry);
        pendingEntry = step == Step.DONE ? null : pendingEntry;
      } else if (hasScannedAll) {
        step = writer.finish();
        isFinished = step == Step.DONE;
      } else {
        step = scanner.advance();
        pendingEntry = scanner.getEntry();
        hasScannedAll = step == Step.DONE && pendingEntry == null;
      }
      if (step != Step.DONE && !writer.hasPart()) {
        return step;
      }
    }
    return Step.DONE;
  }

  public @Nullable RunPart takePart() {
    return writer.takePart();
  }

  /** Covers the parts that {@link #writePart} has finished. */
  public RunProgress getProgress() {
    return writer.getProgress();
  }

  @Override
  public void close() {
    scanner.close();
    writer.close();
  }
}
