package dev.tenure.harness.bench;

import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Hands out each board of a run once: new ones, or those of an existing range. Thread: any. */
final class BoardSource {
  private static final Pattern RANGE = Pattern.compile("([0-9]{1,15}):([0-9]{1,15})");

  private final String runPrefix = "bench-" + UUID.randomUUID().toString().substring(0, 13) + "-";
  private final AtomicLong freshCount = new AtomicLong();
  private final AtomicLong nextExistingIndex = new AtomicLong();
  private final @Nullable String existingPrefix;
  private final long rangeStart;
  private final long rangeSize;
  private final long firstOffset;
  private final int processCount;

  BoardSource(LoadOptions options) {
    existingPrefix = options.boardPrefix;
    processCount = options.getProfileProcessCount();
    nextExistingIndex.set(options.processIndex);
    Matcher range = RANGE.matcher(options.boardRange == null ? "0:0" : options.boardRange);
    if (!range.matches()) {
      throw new IllegalArgumentException("--board-range must be FROM:TO: " + options.boardRange);
    }
    rangeStart = Long.parseLong(range.group(1));
    rangeSize = Long.parseLong(range.group(2)) - rangeStart;
    if (existingPrefix != null && rangeSize < options.getBoardCount()) {
      throw new IllegalArgumentException(
          "--board-range has %d boards, but %d are live"
              .formatted(rangeSize, options.getBoardCount()));
    }
    firstOffset = Math.floorMod(Digests.mix(options.seed), Math.max(1, rangeSize));
  }

  String getRunPrefix() {
    return runPrefix;
  }

  boolean hasExistingBoards() {
    return existingPrefix != null;
  }

  Board createFreshBoard() {
    return new Board(runPrefix + freshCount.getAndIncrement(), true);
  }

  /** Returns an unused board of the range, or null if there is none. */
  @Nullable Board takeExistingBoard() {
    long index = nextExistingIndex.getAndAdd(processCount);
    return index < rangeSize
        ? new Board(existingPrefix + (rangeStart + (firstOffset + index) % rangeSize), false)
        : null;
  }

  /** Returns a board of the range if there is one, and otherwise a new board. */
  Board takeBoard() {
    Board existing = takeExistingBoard();
    return existing != null ? existing : createFreshBoard();
  }
}
