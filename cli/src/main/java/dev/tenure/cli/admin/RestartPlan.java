package dev.tenure.cli.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The node names of a rolling restart, in batches.
 *
 * <p>Invariant: a batch is within one zone, so it holds at most one copy of a log that is spread
 * over three zones.
 */
record RestartPlan(List<List<String>> batches) {
  /** The remaining nodes then carry at most 1.5 times their load. */
  private static final int MIN_BATCH_COUNT = 3;

  /** A null {@code maxBatchSize} means a third of the nodes, or 1 if they are all in one zone. */
  static RestartPlan create(Map<String, String> zonesByName, @Nullable Integer maxBatchSize) {
    var namesByZone = new TreeMap<String, List<String>>();
    new TreeMap<>(zonesByName)
        .forEach(
            (name, zone) -> namesByZone.computeIfAbsent(zone, _ -> new ArrayList<>()).add(name));
    int defaultSize = namesByZone.size() > 1 ? zonesByName.size() / MIN_BATCH_COUNT : 1;
    int size = maxBatchSize != null ? maxBatchSize : Math.max(1, defaultSize);
    var batches = new ArrayList<List<String>>();
    for (List<String> names : namesByZone.values()) {
      for (int index = 0; index < names.size(); index += size) {
        batches.add(names.stream().skip(index).limit(size).toList());
      }
    }
    return new RestartPlan(batches);
  }
}
