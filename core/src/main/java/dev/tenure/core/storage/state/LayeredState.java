package dev.tenure.core.storage.state;

import dev.tenure.api.Position;
import dev.tenure.core.model.InvariantViolationException;
import dev.tenure.core.storage.run.Compactor;
import dev.tenure.core.storage.run.Layer;
import dev.tenure.core.storage.run.RunRef;
import dev.tenure.core.storage.run.ScanRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An application's keys as a memtable over older layers: memtables that wait for their flush, a
 * {@link PendingLayer}, and sorted runs. A write never reads the older layers, so it cannot miss.
 * {@link LayeredReader} and {@link LayeredScanner} read it. No object uses it yet:
 * journal/decisions/sorted-runs.md has the plan.
 *
 * <p>Thread: one at a time. Any may read the older layers, and a {@link #fork} that nobody changes.
 */
public final class LayeredState {
  private final boolean isFork;
  private Memtable memtable;
  private List<Layer> olderLayers;
  private List<Layer> layers = List.of();
  private long modificationCount;
  private boolean isInTransaction;
  private boolean isPurging;

  /** {@code olderLayers} starts with the newest. */
  public LayeredState(List<? extends Layer> olderLayers) {
    this(new Memtable(!olderLayers.isEmpty()), List.copyOf(olderLayers), false);
  }

  private LayeredState(Memtable memtable, List<Layer> olderLayers, boolean isFork) {
    this.isFork = isFork;
    this.memtable = memtable;
    this.olderLayers = olderLayers;
    updateLayers();
  }

  /** Returns an independent state with the same entries, in constant time. It shares the runs. */
  public LayeredState fork() {
    checkNoTransaction();
    return new LayeredState(memtable.fork(), olderLayers, true);
  }

  /**
   * Applies an operation for which {@link Operation#changesValue} holds.
   *
   * <p>It cannot check an append or an overwrite against a value in an older layer. A transaction
   * reads that value's length first, because an overwrite beyond it would make the key unreadable.
   *
   * @throws IllegalArgumentException for an invalid operation; nothing changes then
   */
  public void apply(Operation operation, Position position) {
    modificationCount++;
    switch (operation) {
      case Operation.Put(String key, byte[] value) ->
          memtable.putValue(Keys.encode(key), value, position);
      case Operation.Append(String key, byte[] suffix) ->
          memtable.appendValue(Keys.encode(key), suffix, position);
      case Operation.Overwrite overwrite ->
          memtable.overwriteValue(Keys.encode(overwrite.key()), overwrite, position);
      case Operation.Delete(String key) -> memtable.deleteKey(Keys.encode(key));
      case Operation.DeleteRange(String startKey, String endKey) -> {
        ScanRange range = createRange(startKey, endKey, false);
        memtable.deleteRange(range.startKey(), range.endKey());
      }
      default ->
          throw new IllegalArgumentException(
              "expected a change of a value, got " + operation.getClass().getSimpleName());
    }
  }

  public void beginTransaction() {
    checkNoTransaction();
    isInTransaction = true;
    memtable.startUndoLog();
  }

  /** Keeps or reverts the operations since {@link #beginTransaction}. */
  public void endTransaction(boolean shouldRevert) {
    isInTransaction = false;
    modificationCount++;
    memtable.endUndoLog(shouldRevert);
  }

  /** Makes the memtable the newest of the older layers, unless it is empty. */
  public void freezeMemtable() {
    checkNoTransaction();
    if (!memtable.isEmpty()) {
      var frozen = new ArrayList<>(olderLayers);
      frozen.addFirst(memtable);
      olderLayers = List.copyOf(frozen);
      memtable = new Memtable(true);
      updateLayers();
    }
  }

  /**
   * Freezes the memtable, and returns the merge after which no layer has a key or a value that is
   * deleted or replaced now. No other compaction may be in progress.
   */
  public Compactor.Input beginPurge() {
    freezeMemtable();
    isPurging = !olderLayers.isEmpty();
    return new Compactor.Input(olderLayers, true);
  }

  /** Returns the immutable layers, the newest first. */
  public List<Layer> getOlderLayers() {
    return olderLayers;
  }

  /**
   * Returns the memtable and the older layers. It is a new list after each change of the latter.
   */
  public List<Layer> getLayers() {
    return layers;
  }

  /**
   * Puts the result of a compaction in the place of its input, which changes no entry. Forks, and
   * readers until their next call, still use the input.
   */
  public void replaceLayers(Compactor.Input input, Optional<RunRef> result) {
    int startIndex = Collections.indexOfSubList(olderLayers, input.layers());
    int endIndex = startIndex + input.layers().size();
    if (startIndex < 0 || (input.includesOldest() && endIndex != olderLayers.size())) {
      throw new InvariantViolationException(
          "a compaction's input is not in the state: input=%s, layers=%s"
              .formatted(input, olderLayers));
    }
    isPurging &= !input.includesOldest();
    var replaced = new ArrayList<>(olderLayers.subList(0, startIndex));
    result.ifPresent(replaced::add);
    replaced.addAll(olderLayers.subList(endIndex, olderLayers.size()));
    olderLayers = List.copyOf(replaced);
    updateLayers();
  }

  /** Returns the {@link Layer#contentBytes} of the memtable, by which a flush is due. */
  public long getMemtableBytes() {
    return memtable.contentBytes();
  }

  /** Returns the heap of all its memtables, which its owner reserves. */
  public long getHeapBytes() {
    long byteCount = 0;
    for (Layer layer : layers) {
      byteCount +=
          switch (layer) {
            case Memtable table -> table.getHeapBytes();
            case PendingLayer pending -> pending.getHeapBytes();
            default -> 0;
          };
    }
    return byteCount;
  }

  /** Returns what was applied to this state, if its memtable was never frozen. */
  Memtable forkMemtable() {
    checkNoTransaction();
    return memtable.fork();
  }

  /**
   * Hides the deletions in a range without a live key behind one, which changes no entry. Otherwise
   * each scan for the first item of a queue would pass all items that it ever had. A fork stays as
   * it is, because several threads may scan it.
   */
  void joinDeletions(ScanRange emptyRange) {
    // The range names deleted keys, which would outlive a purge in the memtable.
    if (!isFork && !isPurging) {
      modificationCount++;
      memtable.deleteRange(emptyRange.startKey(), emptyRange.endKey());
    }
  }

  long getModificationCount() {
    return modificationCount;
  }

  static ScanRange createRange(String startKey, @Nullable String endKey, boolean isDescending) {
    return ScanRange.create(
        Keys.encode(startKey), endKey == null ? null : Keys.encode(endKey), isDescending);
  }

  private void updateLayers() {
    var all = new ArrayList<>(olderLayers);
    all.addFirst(memtable);
    layers = List.copyOf(all);
    modificationCount++;
  }

  private void checkNoTransaction() {
    if (isInTransaction) {
      throw new InvariantViolationException("a transaction is open");
    }
  }
}
