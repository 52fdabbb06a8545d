package dev.tenure.core.object.lifecycle;

import static java.util.Objects.requireNonNullElse;

import dev.tenure.api.Position;
import dev.tenure.core.object.model.NewerChanges;
import dev.tenure.core.object.ownership.OwnedObject;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.SalvageOrigin;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys, alarms and pins that salvaged records would overwrite, with their changes since the
 * loss.
 *
 * <p>Thread: the event loop while it scans, and then any.
 */
final class SalvageConflicts {
  private static final long PAGE_BYTES = 1 << 20;
  private static final String KEY_PREFIX = "key ";
  private static final String KEYS_END = "key!";

  /** Labels of keys from {@code start} up to, not including, {@code end}. */
  private record Target(String start, String end) {
    static Target of(String label) {
      return new Target(label, label + '\0');
    }

    boolean isRange() {
      return !equals(of(start));
    }

    boolean overlaps(Target other) {
      return start.compareTo(other.end) < 0 && other.start.compareTo(end) < 0;
    }
  }

  private record Overwrite(Target target, Position position) {}

  private final TreeMap<String, List<Overwrite>> overwritesByLabel = new TreeMap<>();
  private final List<Overwrite> rangeOverwrites = new ArrayList<>();
  private final Map<Position, String> conflictsByPosition = new HashMap<>();
  private final NewerChanges changes;
  private final Position firstPosition;
  private final boolean skipsExpiredHistory;
  private final boolean removesOutboxEntry;
  private long scannedSequence = Long.MAX_VALUE;
  private boolean hasSkippedHistory;

  /** The last record of an import that has followed the loss, or null. */
  private @Nullable WriteRecord importEnd;

  /** {@code records} are in the order of their writes. */
  SalvageConflicts(List<WriteRecord> records, boolean skipsExpiredHistory) {
    this.skipsExpiredHistory = skipsExpiredHistory;
    changes = new NewerChanges(records);
    removesOutboxEntry =
        records.stream()
            .flatMap(record -> record.operations().stream())
            .anyMatch(Operation.RemoveOutboxEntry.class::isInstance);
    firstPosition = records.isEmpty() ? Position.START : records.getFirst().position();
    for (WriteRecord record : records) {
      record.operations().stream()
          .filter(operation -> !(operation instanceof Operation.Append))
          .flatMap(operation -> findTarget(operation).stream())
          .forEach(target -> addOverwrite(new Overwrite(target, record.position())));
    }
  }

  /** Reads the history from the loss, or from the end of the last scan, to its current end. */
  void scanHistory(OwnedObject object, Consumer<HistoryResult<Boolean>> callback) {
    boolean needsExportedPosition = removesOutboxEntry && object.getImportedSequence() > 0;
    if (overwritesByLabel.isEmpty()
        && rangeOverwrites.isEmpty()
        && !changes.needsHistory()
        && !needsExportedPosition) {
      callback.accept(new HistoryResult.Success<>(true));
    } else if (scannedSequence == Long.MAX_VALUE) {
      object.findSurvivingPosition(
          firstPosition,
          HistoryResult.chain(
              callback,
              surviving -> {
                long importedSequence = object.getImportedSequence();
                scannedSequence = Math.max(surviving.sequence(), importedSequence);
                if (importedSequence > surviving.sequence()) {
                  findImportEnd(object, importedSequence, callback);
                } else {
                  scanHistory(object, callback);
                }
              }));
    } else if (scannedSequence < object.getLastPosition().sequence()) {
      hasSkippedHistory |= skipsExpiredHistory && object.getStartSequence() > scannedSequence;
      object.readRecords(
          Math.max(scannedSequence, skipsExpiredHistory ? object.getStartSequence() : 0),
          PAGE_BYTES,
          HistoryResult.chain(
              callback,
              page -> {
                page.forEach(this::addChanges);
                if (page.isEmpty()) {
                  callback.accept(new HistoryResult.Success<>(true));
                } else {
                  scanHistory(object, callback);
                }
              }));
    } else {
      callback.accept(new HistoryResult.Success<>(true));
    }
  }

  /** Returns the label of something that {@code lost} would overwrite with an older value. */
  Optional<String> findConflict(WriteRecord lost) {
    return changes.hasPinConflict(lost)
        ? Optional.of("the pins")
        : Optional.ofNullable(conflictsByPosition.get(lost.position()));
  }

  /** Whether a part of the history since the loss had expired, so that it was not searched. */
  boolean hasSkippedHistory() {
    return hasSkippedHistory;
  }

  /**
   * Returns the exported position, if {@code epoch} lies between an export and its scanned import.
   */
  Optional<Position> findExportedPosition(long epoch) {
    return Optional.ofNullable(importEnd)
        .filter(end -> epoch < end.position().epoch())
        .map(SalvageOrigin::getOriginalPosition)
        .filter(exported -> exported.epoch() < epoch);
  }

  NewerChanges getChanges() {
    return changes;
  }

  private void findImportEnd(
      OwnedObject object, long afterSequence, Consumer<HistoryResult<Boolean>> callback) {
    object.readRecords(
        afterSequence,
        PAGE_BYTES,
        HistoryResult.chain(
            callback,
            page -> {
              // An import has an epoch of its own.
              List<WriteRecord> imported =
                  page.stream()
                      .takeWhile(
                          record ->
                              record.position().epoch()
                                  == requireNonNullElse(importEnd, page.getFirst())
                                      .position()
                                      .epoch())
                      .toList();
              if (!imported.isEmpty()) {
                importEnd = imported.getLast();
              }
              if (imported.isEmpty() || imported.size() < page.size()) {
                scanHistory(object, callback);
              } else {
                findImportEnd(object, imported.getLast().position().sequence(), callback);
              }
            }));
  }

  /** An import is as old as its export, whose position is the origin of its last record. */
  private WriteRecord withExportedPosition(WriteRecord record) {
    return importEnd == null || record.position().sequence() > importEnd.position().sequence()
        ? record
        : new WriteRecord(
            SalvageOrigin.getOriginalPosition(importEnd),
            record.timeMillis(),
            record.principal(),
            record.schemaVersion(),
            record.operations());
  }

  private void addOverwrite(Overwrite overwrite) {
    if (overwrite.target().isRange()) {
      rangeOverwrites.add(overwrite);
    } else {
      overwritesByLabel
          .computeIfAbsent(overwrite.target().start(), _ -> new ArrayList<>())
          .add(overwrite);
    }
  }

  private void addChanges(WriteRecord stored) {
    scannedSequence = stored.position().sequence();
    WriteRecord record = withExportedPosition(stored);
    changes.addRecord(record);
    if (CopyMarks.getRole(record) == CopyMarks.Role.ROLLBACK) {
      return;
    }
    Position position = SalvageOrigin.getOriginalPosition(record);
    record
        .operations()
        .forEach(
            operation -> findTarget(operation).ifPresent(target -> addChange(target, position)));
  }

  private void addChange(Target changed, Position position) {
    Stream.concat(
            overwritesByLabel.subMap(changed.start(), changed.end()).values().stream()
                .flatMap(List::stream),
            rangeOverwrites.stream().filter(overwrite -> overwrite.target().overlaps(changed)))
        .filter(overwrite -> SalvageStore.WRITE_ORDER.compare(overwrite.position(), position) < 0)
        .forEach(
            overwrite ->
                conflictsByPosition.putIfAbsent(
                    overwrite.position(),
                    (changed.isRange() ? overwrite.target() : changed).start()));
  }

  private static Optional<Target> findTarget(Operation operation) {
    return Optional.ofNullable(
            switch (operation) {
              case Operation.Put put -> Target.of(KEY_PREFIX + put.key());
              case Operation.Append append -> Target.of(KEY_PREFIX + append.key());
              case Operation.Delete delete -> Target.of(KEY_PREFIX + delete.key());
              case Operation.DeleteRange range ->
                  new Target(
                      KEY_PREFIX + range.startKey(),
                      range.endKey() == null ? KEYS_END : KEY_PREFIX + range.endKey());
              case Operation.SystemPut put when LifecycleMarks.isDeletion(put) ->
                  new Target(KEY_PREFIX, KEYS_END);
              default -> null;
            })
        .filter(target -> target.start().compareTo(target.end()) < 0);
  }
}
