package dev.tenure.core.storage.run;

import java.util.List;
import java.util.Optional;

/**
 * Selects the next merge of a state's layers. The measurements behind it are in
 * journal/decisions/sorted-runs.md.
 *
 * @param mergeCount this many adjacent layers of similar size are merged
 * @param maxLayerCount beyond it, layers are merged whatever their sizes
 * @param maxSpacePercent all layers are merged when they reach this share of the state's size
 */
public record CompactionPolicy(int mergeCount, int maxLayerCount, int maxSpacePercent) {
  public static final CompactionPolicy DEFAULT = new CompactionPolicy(4, 16, 150);

  /** A layer is similar to the newer ones before it if it is at most this times the largest. */
  private static final int SIMILAR_SIZE_FACTOR = 2;

  /**
   * Returns what to merge, if anything.
   *
   * @param layers all that are immutable, the newest first. A memtable among them is merged without
   *     a flush of its own.
   * @param idleCount how many of them, from the newest on, are newer than any merge in progress
   * @param stateBytes the {@link Layer#contentBytes} that a merge of all would have
   */
  public Optional<Compactor.Input> selectMerge(List<Layer> layers, int idleCount, long stateBytes) {
    if (idleCount == layers.size()
        && idleCount > 1
        && 100 * sumBytes(layers) >= maxSpacePercent * stateBytes) {
      return selectLayers(layers, 0, idleCount);
    }
    for (int start = 0; start + mergeCount <= idleCount; start++) {
      int end = findEndOfSimilarLayers(layers.subList(0, idleCount), start);
      if (end > start) {
        return selectLayers(layers, start, end);
      }
    }
    if (layers.size() <= maxLayerCount || idleCount < mergeCount) {
      return Optional.empty();
    }
    int cheapest = 0;
    for (int start = 1; start + mergeCount <= idleCount; start++) {
      if (sumBytes(layers.subList(start, start + mergeCount))
          < sumBytes(layers.subList(cheapest, cheapest + mergeCount))) {
        cheapest = start;
      }
    }
    return selectLayers(layers, cheapest, cheapest + mergeCount);
  }

  /**
   * Returns {@code start} if too few are similar. If the result of a merge would be merged again at
   * once, it includes those layers too, which saves writing it.
   */
  private int findEndOfSimilarLayers(List<Layer> layers, int start) {
    int mergedEnd = start;
    long largestBytes = layers.get(start).contentBytes();
    for (int end = start + 1; ; ) {
      int firstIndex = end;
      while (end < layers.size()
          && layers.get(end).contentBytes() <= SIMILAR_SIZE_FACTOR * largestBytes) {
        largestBytes = Math.max(largestBytes, layers.get(end++).contentBytes());
      }
      if (1 + end - firstIndex < mergeCount) {
        return mergedEnd;
      }
      mergedEnd = end;
      largestBytes = sumBytes(layers.subList(start, end));
    }
  }

  private static Optional<Compactor.Input> selectLayers(List<Layer> layers, int start, int end) {
    return Optional.of(
        new Compactor.Input(List.copyOf(layers.subList(start, end)), end == layers.size()));
  }

  private static long sumBytes(List<Layer> layers) {
    return layers.stream().mapToLong(Layer::contentBytes).sum();
  }
}
