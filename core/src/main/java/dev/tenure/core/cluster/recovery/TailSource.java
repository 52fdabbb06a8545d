package dev.tenure.core.cluster.recovery;

import dev.tenure.api.Position;
import dev.tenure.core.log.LogIndex;
import dev.tenure.core.model.ObjectKey;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The records of a closed log. A hash is the high half of an object key. */
sealed interface TailSource permits ClosedLog, ScannedLog {
  /**
   * An index that is complete for the objects from the requested hash through {@code lastHash},
   * apart from those in {@code oversizedEpochEnds}, of which it has no records.
   */
  record Loaded(LogIndex index, long lastHash, Map<ObjectKey, List<Position>> oversizedEpochEnds) {
    static final Loaded DRAINED = new Loaded(LogIndex.EMPTY, Long.MAX_VALUE, Map.of());
  }

  /** Runs {@code callback} once the records for {@code hash} are loaded, which may be at once. */
  void loadIndex(long hash, Consumer<Loaded> callback);

  /** Whether the whole log is indexed. */
  boolean isLoaded();

  void handleDrained();
}
