package dev.tenure.core.object.model;

import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.history.SalvageOrigin;
import dev.tenure.core.storage.history.SalvageStore;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the history since a loss has done to the alarms and pins that the lost records change, and
 * where it has the writes that their purges cover.
 *
 * <p>Thread: the search of the history and the replay use it in turns.
 */
public final class NewerChanges {
  private final Map<String, Position> firingsByName = new HashMap<>();
  private final Map<String, Position> replacementsByName = new HashMap<>();
  private final boolean tracksPins;
  private Position pinChange = Position.START;

  /** The position of the first lost purge of earlier writes, or null. */
  private final @Nullable Position firstPurge;

  private final TreeMap<Position, Long> sequencesByOrigin = new TreeMap<>(SalvageStore.WRITE_ORDER);
  private long firstNewerKeyWriteSequence = Long.MAX_VALUE;

  public NewerChanges(List<WriteRecord> lostRecords) {
    tracksPins = lostRecords.stream().anyMatch(NewerChanges::replacesPins);
    firstPurge =
        lostRecords.stream()
            .filter(record -> findPurgedSequence(record) > 0)
            .map(WriteRecord::position)
            .findFirst()
            .orElse(null);
    for (WriteRecord record : lostRecords) {
      for (Operation operation : record.operations()) {
        String name = findAlarmName(operation);
        if (name != null) {
          firingsByName.put(name, Position.START);
          replacementsByName.put(name, Position.START);
        }
      }
    }
  }

  /** Whether the lost records change any alarm or pin. */
  public boolean needsHistory() {
    return tracksPins || !firingsByName.isEmpty();
  }

  /** Adds a record of the history. A repeat changes nothing. */
  public void addRecord(WriteRecord record) {
    Position position = SalvageOrigin.getOriginalPosition(record);
    boolean isFiring = findFiredAlarm(record) != null;
    for (Operation operation : record.operations()) {
      String name = findAlarmName(operation);
      if (name != null && !isRetry(operation)) {
        (isFiring ? firingsByName : replacementsByName)
            .computeIfPresent(name, (_, last) -> isNewer(last, record) ? last : position);
      } else if (isPinTable(operation) && !isNewer(pinChange, record)) {
        pinChange = position;
      }
      isFiring = false;
    }
    long sequence = record.position().sequence();
    List<SalvageOrigin> origins = SalvageOrigin.listOrigins(record);
    origins.stream()
        .filter(SalvageOrigin::isApplied)
        .forEach(
            origin -> addReplay(new Position(origin.epoch(), origin.lastSequence()), sequence));
    if (firstPurge != null
        && origins.isEmpty()
        && SalvageStore.WRITE_ORDER.compare(position, firstPurge) > 0
        && record.operations().stream().anyMatch(Operation.KeyOperation.class::isInstance)) {
      firstNewerKeyWriteSequence = Math.min(firstNewerKeyWriteSequence, sequence);
    }
  }

  /** Records that the history has the lost write at {@code origin} from {@code sequence} on. */
  public void addReplay(Position origin, long sequence) {
    if (firstPurge != null) {
      sequencesByOrigin.put(origin, sequence);
    }
  }

  /** Whether a purge of earlier writes by {@code lost} would also erase a write since the loss. */
  public boolean purgesNewerWrite(WriteRecord lost) {
    return findReplayedPurgeSequence(lost).orElse(0L) >= firstNewerKeyWriteSequence;
  }

  /** Returns where salvage has applied the last earlier write that {@code lost} purges. */
  Optional<Long> findReplayedPurgeSequence(WriteRecord lost) {
    long purged = findPurgedSequence(lost);
    // The write may be of an earlier epoch than the purge.
    var entry = sequencesByOrigin.floorEntry(new Position(lost.position().epoch(), purged));
    while (entry != null && entry.getKey().sequence() > purged) {
      entry = sequencesByOrigin.floorEntry(new Position(entry.getKey().epoch(), purged));
    }
    return Optional.ofNullable(entry).map(Map.Entry::getValue);
  }

  /** Returns the earlier sequence through which {@code record} requests a purge, or 0. */
  private static long findPurgedSequence(WriteRecord record) {
    long sequence = 0;
    for (Operation operation : record.operations()) {
      if (operation instanceof Operation.SystemPut put && put.key().equals(LifecycleMarks.PURGE)) {
        sequence = new ByteReader(put.value()).readVarint();
      }
    }
    return sequence < record.position().sequence() ? sequence : 0;
  }

  /** Whether {@code lost} would remove a pin that was set after it, or bring back a removed one. */
  public boolean hasPinConflict(WriteRecord lost) {
    return replacesPins(lost) && isNewer(pinChange, lost);
  }

  /** Whether {@code lost} fired an alarm that has fired again, and not one that salvage has set. */
  boolean isFiredAgain(StateView state, WriteRecord lost) {
    String name = findFiredAlarm(lost);
    return name != null
        && isNewer(firingsByName.get(name), lost)
        && (state.getAlarm(name) == null || isNewer(replacementsByName.get(name), lost));
  }

  /** Whether {@code operation} of {@code lost} changes an alarm that a newer write has decided. */
  public boolean isSuperseded(WriteRecord lost, Operation operation) {
    String name = findAlarmName(operation);
    return name != null
        && (isNewer(replacementsByName.get(name), lost)
            || (isRetry(operation) && isNewer(firingsByName.get(name), lost)));
  }

  private static boolean isNewer(@Nullable Position change, WriteRecord record) {
    return change != null
        && SalvageStore.WRITE_ORDER.compare(change, SalvageOrigin.getOriginalPosition(record)) > 0;
  }

  /** Returns the name of the alarm whose run wrote {@code record}, or null. */
  public static @Nullable String findFiredAlarm(WriteRecord record) {
    return record.principal().equals(Principal.SYSTEM.name())
            && !record.operations().isEmpty()
            && record.operations().getFirst() instanceof Operation.DeleteAlarm(String name)
        ? name
        : null;
  }

  private static @Nullable String findAlarmName(Operation operation) {
    return switch (operation) {
      case Operation.SetAlarm alarm -> alarm.name();
      case Operation.DeleteAlarm alarm -> alarm.name();
      default -> null;
    };
  }

  /** Only an alarm whose handler has failed has a payload. */
  public static boolean isRetry(Operation operation) {
    return operation instanceof Operation.SetAlarm alarm && alarm.payload().length > 0;
  }

  private static boolean replacesPins(WriteRecord record) {
    return record.operations().stream()
        .anyMatch(operation -> isPinTable(operation) || LifecycleMarks.isErasureRequest(operation));
  }

  private static boolean isPinTable(Operation operation) {
    return operation instanceof Operation.SystemPut put && put.key().equals(Pins.KEY);
  }
}
