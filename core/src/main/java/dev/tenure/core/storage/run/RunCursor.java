package dev.tenure.core.storage.run;

import dev.tenure.core.storage.run.BlockLoader.Slot;
import dev.tenure.core.storage.run.BlockSource.Range;
import dev.tenure.core.storage.run.RunEntry.Kind;
import dev.tenure.wire.MalformedDataException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Descends a run from its directory through a part's index to a block, and holds these three. */
final class RunCursor implements LayerCursor {
  /** S3 transfers this in the time of one round trip, and a descent has three. */
  private static final int MAX_WHOLE_FETCH_BYTES = 2 << 20;

  /** A longer scan would only evict what others use. */
  private static final int MAX_CACHED_SCAN_BYTES = 1 << 20;

  private final RunRef run;
  private final RunSession session;
  private final boolean isDescending;
  private final BlockLoader loader;
  private final ReadAhead readAhead;
  private final Slot directory = new Slot();
  private final Slot index = new Slot();
  private final Slot data = new Slot();
  private byte[] bound = {};
  private boolean isBoundInclusive;
  private boolean isLoaded;
  private int entryIndex;
  private boolean precedesDeletedGap;
  private @Nullable RunEntry entry;

  RunCursor(RunRef run, RunSession session, ScanRange range) {
    this.run = run;
    this.session = session;
    this.isDescending = range.isDescending();
    this.loader = new BlockLoader(run.name(), session);
    this.readAhead = new ReadAhead(session, loader, range, run.storedBytes());
    session.openRunBytes += run.storedBytes();
  }

  @Override
  public void seek(byte[] key, boolean isInclusive) {
    bound = key;
    isBoundInclusive = isInclusive;
    isLoaded = false;
  }

  @Override
  public void skipEntry() {
    int nextIndex = entryIndex + (isDescending ? -1 : 1);
    if (nextIndex >= 0 && nextIndex < data.getBlock().getEntryCount()) {
      selectEntry(nextIndex);
    } else {
      seek(Objects.requireNonNull(entry).key(), false);
    }
  }

  @Override
  public byte[] getReachedKey() {
    return isLoaded && entry != null ? entry.key() : bound;
  }

  @Override
  public Step loadEntry() {
    if (isLoaded) {
      return Step.DONE;
    }
    try {
      Step step = descendToBound();
      isLoaded = step == Step.DONE;
      return step;
    } catch (MalformedDataException e) {
      return reportDamage(e);
    }
  }

  @Override
  public Step findEntry(byte[] key) {
    isLoaded = false;
    entry = null;
    try {
      return descendToKey(key);
    } catch (MalformedDataException e) {
      return reportDamage(e);
    }
  }

  @Override
  public @Nullable RunEntry getEntry() {
    return entry;
  }

  @Override
  public void close() {
    loader.clearSlot(directory);
    loader.clearSlot(index);
    loader.clearSlot(data);
    loader.closeFetches();
    session.openRunBytes -= run.storedBytes();
  }

  private Step descendToBound() {
    entry = null;
    Step step = loadDirectory();
    int partIndex = step == Step.DONE ? selectSpan(directory.getBlock()) : -1;
    if (partIndex < 0) {
      return step;
    }
    step = loadIndex(partIndex, directory.getBlock().getSpan(partIndex));
    if (step != Step.DONE) {
      return step;
    }
    Block spans = index.getBlock();
    int blockIndex = selectSpan(spans);
    Span span = spans.getSpan(blockIndex);
    if (!data.holds(partIndex, span.extent())) {
      step =
          loader.loadBlock(
              data,
              partIndex,
              span.extent(),
              readAhead.getConsumedBytes() < MAX_CACHED_SCAN_BYTES,
              () -> readAhead.selectWindow(partIndex, spans, blockIndex));
      if (step != Step.DONE) {
        return step;
      }
      readAhead.recordBlock(directory.getBlock(), partIndex, spans, blockIndex, span.extent());
    }
    Block block = checkData(span);
    precedesDeletedGap = span.precedesDeletedGap();
    selectEntry(
        isDescending
            ? block.findFloor(bound, isBoundInclusive)
            : block.findFloor(bound, !isBoundInclusive) + 1);
    return Step.DONE;
  }

  private Step descendToKey(byte[] key) {
    Step step = loadDirectory();
    int partIndex = step == Step.DONE ? directory.getBlock().findFloor(key, true) : -1;
    if (partIndex < 0) {
      return step;
    }
    Span part = directory.getBlock().getSpan(partIndex);
    if (Arrays.compareUnsigned(key, part.lastKey()) > 0) {
      return selectGap(key, part.precedesDeletedGap());
    }
    step = loadIndex(partIndex, part);
    if (step != Step.DONE) {
      return step;
    }
    Span span = index.getBlock().getSpan(index.getBlock().findFloor(key, true));
    if (Arrays.compareUnsigned(key, span.lastKey()) > 0) {
      return selectGap(key, span.precedesDeletedGap());
    }
    if (!BloomFilter.mayContain(span.filter(), BloomFilter.hashKey(key))) {
      return Step.DONE;
    }
    step = loader.loadBlock(data, partIndex, span.extent(), true, this::selectWholeRun);
    if (step != Step.DONE) {
      return step;
    }
    Block block = checkData(span);
    int floorIndex = block.findFloor(key, true);
    if (block.compareKey(floorIndex, key) != 0) {
      return selectGap(key, block.followsDeletedGap(floorIndex + 1));
    }
    entry = block.getEntry(floorIndex);
    return Step.DONE;
  }

  private Step loadDirectory() {
    Step step =
        loader.loadBlock(
            directory, run.partCount() - 1, run.directory(), true, this::selectWholeRun);
    if (step == Step.DONE && directory.getBlock().getEntryCount() != run.partCount()) {
      throw new MalformedDataException("the directory does not list " + run.partCount() + " parts");
    }
    return step;
  }

  private Step loadIndex(int partIndex, Span part) {
    Step step = loader.loadBlock(index, partIndex, part.extent(), true, this::selectWholeRun);
    if (step == Step.DONE) {
      Block spans = index.getBlock();
      if (spans.compareKey(0, part.firstKey()) != 0
          || !Arrays.equals(spans.getSpan(spans.getEntryCount() - 1).lastKey(), part.lastKey())) {
        throw new MalformedDataException("part " + partIndex + " has other keys than its span");
      }
    }
    return step;
  }

  private Block checkData(Span span) {
    Block block = data.getBlock();
    if (block.compareKey(0, span.firstKey()) != 0
        || block.compareKey(block.getEntryCount() - 1, span.lastKey()) != 0) {
      throw new MalformedDataException(
          "the block of " + span.extent() + " has other keys than its span");
    }
    return block;
  }

  private @Nullable Range selectWholeRun() {
    int end = run.directory().getEnd();
    return run.partCount() == 1 && end <= MAX_WHOLE_FETCH_BYTES
        ? loader.createRange(0, 0, end)
        : null;
  }

  /** Returns the index of the first span that has an entry from the bound on, or -1. */
  private int selectSpan(Block spans) {
    if (isDescending) {
      return spans.findFloor(bound, isBoundInclusive);
    }
    int floorIndex = spans.findFloor(bound, !isBoundInclusive);
    if (floorIndex >= 0) {
      int order = Arrays.compareUnsigned(spans.getSpan(floorIndex).lastKey(), bound);
      if (order > 0 || (order == 0 && isBoundInclusive)) {
        return floorIndex;
      }
    }
    return floorIndex + 1 < spans.getEntryCount() ? floorIndex + 1 : -1;
  }

  private void selectEntry(int selectedIndex) {
    Block block = data.getBlock();
    entryIndex = selectedIndex;
    RunEntry stored = block.getEntry(selectedIndex);
    if (!isDescending) {
      entry = stored;
      return;
    }
    boolean isGapDeleted =
        selectedIndex + 1 < block.getEntryCount()
            ? block.followsDeletedGap(selectedIndex + 1)
            : precedesDeletedGap;
    entry =
        new RunEntry(stored.key(), stored.kind(), stored.position(), stored.value(), isGapDeleted);
  }

  private Step selectGap(byte[] key, boolean isDeleted) {
    entry = isDeleted ? RunEntry.createMarker(key, Kind.DELETE, false) : null;
    return Step.DONE;
  }

  private Step reportDamage(MalformedDataException cause) {
    return session.fail(
        new RunFailure.Damaged(
            "cannot read the run %s: %s".formatted(run.name(), cause.getMessage())));
  }
}
