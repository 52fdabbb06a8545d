package dev.tenure.core.object.salvage;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.Positions;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The newest change since a loss of each key and range that the lost writes overwrite. It holds
 * nothing for other keys, so its size does not depend on the history.
 */
final class KeyConflicts {
  private record Change(Position position, String key) {}

  private final TreeMap<String, Position> changesByKey = new TreeMap<>();
  private final Map<Operation.DeleteRange, Change> changesByRange = new HashMap<>();

  void trackOverwrites(WriteRecord lost) {
    for (Operation operation : lost.operations()) {
      findOverwrittenKey(operation).ifPresent(key -> changesByKey.put(key, Position.START));
      findDeletedRange(operation)
          .ifPresent(range -> changesByRange.put(range, new Change(Position.START, "")));
    }
  }

  boolean isEmpty() {
    return changesByKey.isEmpty() && changesByRange.isEmpty();
  }

  /** Adds an {@code operation} of the history that was first written at {@code position}. */
  void addChange(Operation operation, Position position) {
    findChangedKey(operation)
        .map(key -> new Operation.DeleteRange(key, key + '\0'))
        .or(() -> findDeletedRange(operation))
        .ifPresent(changed -> addChangedRange(changed, position));
  }

  /** Returns a key that {@code lost} would overwrite with an older value. */
  Optional<String> findConflict(WriteRecord lost) {
    return lost.operations().stream()
        .flatMap(
            operation ->
                findOverwrittenKey(operation)
                    .map(key -> new Change(changesByKey.getOrDefault(key, Position.START), key))
                    .or(() -> findDeletedRange(operation).map(changesByRange::get))
                    .stream())
        .filter(change -> isLater(change.position, lost.position()))
        .map(Change::key)
        .findFirst();
  }

  static boolean containsKey(Operation.DeleteRange range, String key) {
    return key.compareTo(range.startKey()) >= 0
        && (range.endKey() == null || key.compareTo(range.endKey()) < 0);
  }

  private void addChangedRange(Operation.DeleteRange changed, Position position) {
    String start = changed.startKey();
    String end = changed.endKey();
    (end == null ? changesByKey.tailMap(start) : changesByKey.subMap(start, end))
        .replaceAll((_, last) -> isLater(position, last) ? position : last);
    changesByRange.replaceAll(
        (range, last) -> {
          String key = start.compareTo(range.startKey()) > 0 ? start : range.startKey();
          return containsKey(range, key)
                  && containsKey(changed, key)
                  && isLater(position, last.position)
              ? new Change(position, key)
              : last;
        });
  }

  private static boolean isLater(Position position, Position other) {
    return Positions.WRITE_ORDER.compare(position, other) > 0;
  }

  private static Optional<String> findChangedKey(Operation operation) {
    return switch (operation) {
      case Operation.Append append -> Optional.of(append.key());
      case Operation.Overwrite overwrite -> Optional.of(overwrite.key());
      default -> findOverwrittenKey(operation);
    };
  }

  private static Optional<String> findOverwrittenKey(Operation operation) {
    return switch (operation) {
      case Operation.Put put -> Optional.of(put.key());
      case Operation.Delete delete -> Optional.of(delete.key());
      default -> Optional.empty();
    };
  }

  private static Optional<Operation.DeleteRange> findDeletedRange(Operation operation) {
    if (LifecycleMarks.isDeletion(operation)) {
      return Optional.of(new Operation.DeleteRange("", null));
    }
    return operation instanceof Operation.DeleteRange range && containsKey(range, range.startKey())
        ? Optional.of(range)
        : Optional.empty();
  }
}
