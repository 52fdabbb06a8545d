package dev.tenure.core.storage.run;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a run that a writer has given out. Once they are stored, another writer can continue
 * from here. The same entries give the same parts, so a repeated upload does no harm.
 */
public final class RunProgress {
  final String name;
  final List<Span> parts;
  final long entryCount;
  final long contentBytes;
  final long storedBytes;

  /** Set with the last part. */
  final @Nullable Extent directory;

  RunProgress(
      String name,
      List<Span> parts,
      long entryCount,
      long contentBytes,
      long storedBytes,
      @Nullable Extent directory) {
    this.name = name;
    this.parts = parts;
    this.entryCount = entryCount;
    this.contentBytes = contentBytes;
    this.storedBytes = storedBytes;
    this.directory = directory;
  }

  /** Starts the run whose parts have the bucket keys {@code NAME.INDEX}. */
  public static RunProgress createEmpty(String name) {
    return new RunProgress(name, List.of(), 0, 0, 0, null);
  }

  public int getPartCount() {
    return parts.size();
  }

  /** Returns the run once it is complete. A run without entries has no part, and no reference. */
  public Optional<RunRef> findRun() {
    return Optional.ofNullable(directory)
        .map(
            extent ->
                new RunRef(name, parts.size(), extent, entryCount, contentBytes, storedBytes));
  }
}
