package dev.tenure.core.storage.run;

import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.storage.run.BlockSource.Fetched;
import dev.tenure.core.storage.run.BlockSource.Range;
import dev.tenure.wire.MalformedDataException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads the blocks of one cursor: from the cache, its own fetches, a local copy, or the bucket.
 *
 * <p>Invariant: a slot has a block only if its stored bytes had the checksum of their reference.
 */
final class BlockLoader {
  /** The block that a cursor uses at one level of its run, or the progress of its load. */
  static final class Slot {
    private int partIndex;
    private @Nullable Extent extent;
    private @Nullable Block block;
    private @Nullable BlockDecoder decoder;
    private long blockBytes;
    private long localBytes;
    private boolean skipsLocalCopy;
    private boolean hasInvalidFetch;
    private boolean hasFailedFetch;

    Block getBlock() {
      return Objects.requireNonNull(block);
    }

    boolean holds(int otherPartIndex, Extent otherExtent) {
      return block != null && partIndex == otherPartIndex && otherExtent.equals(extent);
    }
  }

  private final String runName;
  private final RunSession session;

  /** In the order of the scan. The first holds the last block that came from the bucket. */
  private final ArrayDeque<Fetch> fetches = new ArrayDeque<>(4);

  BlockLoader(String runName, RunSession session) {
    this.runName = runName;
    this.session = session;
  }

  /**
   * Makes {@code slot} hold the block of {@code extent}.
   *
   * @param window returns what a miss fetches, which contains the extent; null for just that
   */
  Step loadBlock(
      Slot slot,
      int partIndex,
      Extent extent,
      boolean fillsCache,
      Supplier<@Nullable Range> window) {
    if (slot.partIndex != partIndex || !extent.equals(slot.extent)) {
      clearSlot(slot);
      if (!session.tryReserve(Block.getHeapBytes(extent))) {
        return Step.FAILED;
      }
      slot.blockBytes = Block.getHeapBytes(extent);
      slot.partIndex = partIndex;
      slot.extent = extent;
      slot.block = session.cache.findBlock(runName, partIndex, extent);
    }
    while (slot.block == null) {
      if (session.shouldYield()) {
        return Step.YIELD;
      }
      Step step =
          slot.decoder == null
              ? startDecoder(slot, extent, window)
              : decodeFrame(slot, extent, slot.decoder, fillsCache);
      if (step != Step.DONE) {
        return step;
      }
    }
    return Step.DONE;
  }

  Range createRange(int partIndex, int startOffset, int endOffset) {
    return new Range(RunRef.getPartKey(runName, partIndex), startOffset, endOffset - startOffset);
  }

  /** Returns the fetches, if the first contains {@code extent}; otherwise none. */
  Iterable<Fetch> listFetchesFrom(int partIndex, Extent extent) {
    Fetch first = fetches.peekFirst();
    return first != null && first.contains(partIndex, extent) ? fetches : List.of();
  }

  /** Fetches a range that follows the others, unless memory is short. */
  void startReadAhead(int partIndex, Range range) {
    if (session.hasSpareMemory(range.length())) {
      tryAddFetch(partIndex, range);
    }
  }

  void clearSlot(Slot slot) {
    session.release(slot.blockBytes + slot.localBytes);
    slot.blockBytes = 0;
    slot.localBytes = 0;
    slot.extent = null;
    slot.block = null;
    slot.decoder = null;
    slot.skipsLocalCopy = false;
    slot.hasInvalidFetch = false;
    slot.hasFailedFetch = false;
  }

  void closeFetches() {
    fetches.forEach(Fetch::close);
    fetches.clear();
  }

  /** After DONE the slot has a decoder, or the next call tries another origin. */
  private Step startDecoder(Slot slot, Extent extent, Supplier<@Nullable Range> window) {
    for (Fetch fetch : fetches) {
      if (fetch.contains(slot.partIndex, extent)) {
        return decodeFetch(slot, extent, fetch);
      }
    }
    Range exactRange = createRange(slot.partIndex, extent.offset(), extent.getEnd());
    if (!slot.skipsLocalCopy) {
      return decodeLocalCopy(slot, extent, exactRange);
    }
    closeFetches();
    Range wideRange = slot.hasInvalidFetch ? null : window.get();
    if (wideRange != null) {
      startReadAhead(slot.partIndex, wideRange);
    }
    return !fetches.isEmpty() || tryAddFetch(slot.partIndex, exactRange)
        ? Step.MISS
        : session.fail(new RunFailure.MemoryShortage(exactRange.length()));
  }

  private Step decodeLocalCopy(Slot slot, Extent extent, Range range) {
    long byteCount = MemoryBudget.getArrayBytes(range.length());
    if (!session.tryReserve(byteCount)) {
      return Step.FAILED;
    }
    slot.skipsLocalCopy = true;
    byte[] bytes = session.source.readLocal(range);
    if (bytes != null) {
      session.addWork(5000L + bytes.length / 4);
      try {
        slot.decoder = new BlockDecoder(extent, Slice.wrap(bytes));
        slot.localBytes = byteCount;
        return Step.DONE;
      } catch (MalformedDataException _) {
        session.source.discardLocal(range);
      }
    }
    session.release(byteCount);
    return Step.DONE;
  }

  private Step decodeFetch(Slot slot, Extent extent, Fetch fetch) {
    while (!fetch.equals(fetches.getFirst())) {
      fetches.removeFirst().close();
    }
    BlockSource.FetchResult result = fetch.getResult();
    if (!(result instanceof Fetched(byte[] bytes))) {
      return result == null ? Step.MISS : handleFailedFetch(slot, (RunFailure) result);
    }
    int start = Math.min(bytes.length, extent.offset() - fetch.range.offset());
    int length = Math.min(bytes.length - start, extent.storedBytes());
    try {
      slot.decoder = new BlockDecoder(extent, new Slice(bytes, start, length));
    } catch (MalformedDataException e) {
      session.source.discardLocal(fetch.range);
      closeFetches();
      // A second read tells damage in the bucket from damage on the way.
      if (slot.hasInvalidFetch) {
        return reportDamage(slot, extent, e);
      }
      slot.hasInvalidFetch = true;
      slot.skipsLocalCopy = true;
    }
    return Step.DONE;
  }

  /** The first failure may be that of a read-ahead, in an outage that has ended since. */
  private Step handleFailedFetch(Slot slot, RunFailure failure) {
    closeFetches();
    if (failure instanceof RunFailure.Unavailable && !slot.hasFailedFetch) {
      slot.hasFailedFetch = true;
      return Step.DONE;
    }
    clearSlot(slot);
    return session.fail(failure);
  }

  private Step decodeFrame(Slot slot, Extent extent, BlockDecoder decoder, boolean fillsCache) {
    Block block;
    try {
      block = decoder.decodeFrame(session);
    } catch (MalformedDataException e) {
      return reportDamage(slot, extent, e);
    }
    if (block != null) {
      slot.block = block;
      slot.decoder = null;
      session.release(slot.localBytes);
      slot.localBytes = 0;
      if (fillsCache) {
        session.cache.addBlock(runName, slot.partIndex, extent, block);
      }
    }
    return Step.DONE;
  }

  private Step reportDamage(Slot slot, Extent extent, MalformedDataException cause) {
    clearSlot(slot);
    return session.fail(
        new RunFailure.Damaged(
            "cannot read the block at offset %d of %s: %s"
                .formatted(
                    extent.offset(),
                    RunRef.getPartKey(runName, slot.partIndex),
                    cause.getMessage())));
  }

  private boolean tryAddFetch(int partIndex, Range range) {
    Fetch fetch = Fetch.tryStart(session, partIndex, range);
    return fetch != null && fetches.add(fetch);
  }
}
