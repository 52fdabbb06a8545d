package dev.tenure.core.cluster.recovery;

import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.log.EntryRun;
import dev.tenure.core.log.EntryWindow;
import dev.tenure.core.log.LogIndex;
import dev.tenure.core.log.LogIndex.HeapBlock;
import dev.tenure.core.log.SortedBlock;
import dev.tenure.core.log.segment.SegmentScan;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The records of a closed log, indexed by object. It starts from the index of this disk's copies,
 * and reads what that lacks in one pass, and again if a file of the copies is unreadable. The
 * blocks that exceed the memory go to files. If those cannot be written or read, a {@link
 * ScannedLog} takes over.
 *
 * <p>Invariant: a published index covers the floor through the closed end, or is empty because the
 * log is drained. Thread: the log's loop.
 */
final class ClosedLog implements TailSource {
  private record Waiter(long hash, Consumer<Loaded> callback) {}

  private sealed interface State {}

  private record Loading(List<Waiter> waiters) implements State {}

  private record Published(Loaded loaded) implements State {}

  /** The index has lost the files of the copies, and the next request fills their gaps. */
  private record Incomplete() implements State {}

  private record Scanning(ScannedLog log) implements State {}

  private final RecoveryContext context;
  private final ClusterContext cluster;
  private final Lease lease;
  private final IndexFiles files;
  private final ScanCache cache;
  private final EntryWindow localEntries;
  private final GapReader reader;
  private final List<SortedBlock> writtenBlocks = new ArrayList<>();
  private final Reservation lastBlockMemory;
  private LogIndex index;
  private long cachedBytes;
  private State state = new Loading(new ArrayList<>());

  /** Ends this log's turn among the long reads, while it has one. */
  private @Nullable Runnable endTurn;

  ClosedLog(
      RecoveryContext context,
      Lease closed,
      LogIndex copyIndex,
      IndexFiles files,
      ScanCache cache) {
    this.context = context;
    this.cluster = context.cluster();
    this.lease = closed;
    this.files = files;
    this.cache = cache;
    long floorOffset = closed.floor().offset();
    this.localEntries = context.copies().mergeEntries(closed.incarnation(), floorOffset);
    this.reader = new GapReader(context, closed, files.getBlockWeight());
    this.lastBlockMemory = new Reservation(cluster.memory().getBudget(), MemoryPurpose.LOG);
    this.index = copyIndex.selectBlocks(block -> block.endOffset() > floorOffset);
  }

  @Override
  public void loadIndex(long hash, Consumer<Loaded> callback) {
    switch (state) {
      case Loading(List<Waiter> waiters) -> waiters.add(new Waiter(hash, callback));
      case Published(Loaded loaded) -> callback.accept(loaded);
      case Incomplete _ -> {
        state = new Loading(new ArrayList<>(List.of(new Waiter(hash, callback))));
        load();
      }
      case Scanning(ScannedLog log) -> log.loadIndex(hash, callback);
    }
  }

  @Override
  public boolean isLoaded() {
    return state instanceof Published || (state instanceof Scanning(var log) && log.isLoaded());
  }

  @Override
  public void handleDrained() {
    if (state instanceof Scanning(ScannedLog log)) {
      log.handleDrained();
    } else {
      discardIndex();
      transitionTo(new Published(Loaded.DRAINED));
    }
  }

  /** Replaces {@code unreadable}, unless an earlier report has done so. */
  void handleUnreadableFile(Loaded unreadable) {
    if (!(state instanceof Published(Loaded loaded) && loaded.index().equals(unreadable.index()))) {
      return;
    }
    Set<SortedBlock> ownBlocks = Set.copyOf(writtenBlocks);
    if (ownBlocks.containsAll(index.listBlocks(SortedBlock.class))) {
      abandonFiles();
    } else {
      index = index.selectBlocks(block -> block instanceof HeapBlock || ownBlocks.contains(block));
      transitionTo(new Incomplete());
    }
  }

  /** Continues without the disk. */
  private void abandonFiles() {
    if (!(state instanceof Scanning)) {
      discardIndex();
      transitionTo(new Scanning(new ScannedLog(context, cache, lease, localEntries)));
    }
  }

  /** Fills the next gap of the index. An operator may lower the end between any two steps. */
  void load() {
    if (!(state instanceof Loading)) {
      return;
    }
    long endOffset = context.getEndOffset(lease);
    index = index.selectBlocks(block -> block.endOffset() <= endOffset);
    long gapOffset = index.findGap(lease.floor().offset());
    if (gapOffset >= endOffset) {
      transitionTo(new Published(new Loaded(index, Long.MAX_VALUE, Map.of())));
      return;
    }

    long gapEnd = Math.min(endOffset, index.findGapEnd(gapOffset));
    if (localEntries.findGap(gapOffset) == gapOffset) {
      readBlock(gapOffset, Math.min(gapEnd, findHeapStart(gapOffset)));
    } else {
      // Nothing modifies the entries from here on, so another thread may read them.
      parseBlock(
          () -> new EntryRun(gapOffset, localEntries.listEntries(gapOffset, gapEnd)),
          this::addBlock);
    }
  }

  /** Returns the first offset above {@code gapOffset} at which a copy's heap entries start. */
  private long findHeapStart(long gapOffset) {
    return context.copies().getCopies(lease.incarnation()).stream()
        .map(copy -> copy.getEntries().getNextRun(gapOffset + 1, 0))
        .filter(run -> !run.entries().isEmpty())
        .mapToLong(EntryRun::startOffset)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The last segments are read at once. Longer reads take turns, which bounds their memory. */
  private void readBlock(long fromOffset, long toOffset) {
    Lease.Closure closure = lease.getClosure();
    boolean isLong =
        fromOffset < lease.uploaded().offset() || closure.finalSlot() > closure.fenceSlot();
    if (isLong && endTurn == null) {
      cluster.events().recordEvent("closed_log_read");
      cache.submitScan(
          onEnded -> {
            endTurn = onEnded;
            if (state instanceof Loading) {
              load();
            } else {
              stopReading();
            }
          });
    } else {
      reader.readBlock(fromOffset, toOffset, this::handleRead);
    }
  }

  private void handleRead(GapReader.Result result) {
    EntryRun run = result.run();
    SegmentScan.End damage = result.damage();
    if (damage != null && run.getEndOffset() < context.getEndOffset(lease)) {
      stopReading();
      context.retryUnlessDrained(this, lease, damage, this::load);
    } else if (run.entries().isEmpty()) {
      load();
    } else {
      parseBlock(() -> run, this::storeBlock);
    }
  }

  private void parseBlock(Supplier<EntryRun> getRun, Consumer<HeapBlock> onParsed) {
    cluster
        .scheduler()
        .runUrgently(
            () -> HeapBlock.parse(getRun.get()),
            block -> {
              if (state instanceof Loading) {
                onParsed.accept(block);
              }
            });
  }

  /** A copy usually lacks its log's last entries, which must need neither a turn nor the disk. */
  private void storeBlock(HeapBlock block) {
    if (endTurn == null && block.endOffset() >= context.getEndOffset(lease)) {
      lastBlockMemory.resizeTo(block.weight());
      addBlock(block);
    } else if (cache.tryRetainBytes(block.weight())) {
      cachedBytes += block.weight();
      addBlock(block);
    } else if (files.isWritableForRecovery()) {
      files.writeBlock(
          lease.incarnation(),
          List.of(block),
          written -> {
            written.ifPresent(writtenBlocks::add);
            if (state instanceof Loading) {
              written.ifPresentOrElse(this::addBlock, this::abandonFiles);
            } else {
              discardIndex();
            }
          });
    } else {
      abandonFiles();
    }
  }

  private void addBlock(LogIndex.Block block) {
    index = index.addBlock(block);
    load();
  }

  private void discardIndex() {
    index = LogIndex.EMPTY;
    writtenBlocks.forEach(files::deleteBlock);
    writtenBlocks.clear();
    cache.releaseBytes(cachedBytes);
    cachedBytes = 0;
    lastBlockMemory.release();
  }

  private void stopReading() {
    reader.cancel();
    Runnable onEnded = endTurn;
    endTurn = null;
    if (onEnded != null) {
      onEnded.run();
    }
  }

  private void transitionTo(State next) {
    State previous = state;
    state = next;
    context.damagedLogs().recordSuccess(this);
    stopReading();
    if (previous instanceof Loading(List<Waiter> waiters)) {
      waiters.forEach(waiter -> loadIndex(waiter.hash, waiter.callback));
    }
  }
}
