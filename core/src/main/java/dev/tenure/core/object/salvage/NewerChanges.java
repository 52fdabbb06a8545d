package dev.tenure.core.object.salvage;

import static dev.tenure.core.object.salvage.AlarmRuns.findFiredAlarm;

import dev.tenure.api.Position;
import dev.tenure.api.Principal;
import dev.tenure.core.storage.history.ConnectionMarks;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.ImportedEpochs;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.LostWrites;
import dev.tenure.core.storage.history.Pins;
import dev.tenure.core.storage.history.Positions;
import dev.tenure.core.storage.history.RestoreMarks;
import dev.tenure.core.storage.history.RestoreNotices;
import dev.tenure.core.storage.history.SalvageOrigin;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.ByteReader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the history since a loss has done to the keys, alarms and pins that the lost records change,
 * and where it has the writes that their purges cover.
 *
 * <p>Thread: the search of the history and the replay use it in turns.
 */
public final class NewerChanges {
  private final Map<String, Position> firingsByName = new HashMap<>();
  private final Map<String, Position> replacementsByName = new HashMap<>();

  /** For the system key of each lost hook, whether such a hook has run since. */
  private final Map<String, Boolean> repetitionsByHookKey = new HashMap<>();

  /** The lost records that end the run of a script's alarm. */
  private final List<WriteRecord> scriptRuns;

  /** The first lost restore that is replayed. A later lost migration is that of its state. */
  private @Nullable Position firstRestore;

  private final boolean tracksPins;
  private Position pinChange = Position.START;

  /** The position of the first lost purge of earlier writes, or null. */
  private final @Nullable Position firstPurge;

  private final TreeMap<Position, Position> replaysByOrigin = new TreeMap<>(Positions.WRITE_ORDER);
  private long firstNewerKeyWriteSequence = Long.MAX_VALUE;

  private final LostWrites lostWrites;
  private final KeyConflicts keyConflicts = new KeyConflicts();
  private final DatabaseChanges databaseChanges;
  private final ResentRequests resentRequests;

  /** The epochs of the lost records, and of the salvage that they repeat. */
  private final Set<Long> lostEpochs = new HashSet<>();

  /** The alarms that only replayed records have set, so that they cannot have fired since. */
  private final Set<String> replayedAlarmNames = new HashSet<>();

  /** An import has an epoch of its own, and is as old as its export. */
  private final Map<Long, Position> exportsByImportEpoch = new HashMap<>();

  private long scannedSequence = Long.MAX_VALUE;
  private boolean hasSkippedHistory;
  private boolean hasKeyWrite;

  /** {@code lostRecords} are those of {@code lostWrites} that may be replayed. */
  public NewerChanges(LostWrites lostWrites, List<WriteRecord> lostRecords) {
    this.lostWrites = lostWrites;
    databaseChanges = new DatabaseChanges(lostWrites);
    resentRequests = new ResentRequests(lostWrites.records());
    scriptRuns = lostWrites.records().stream().filter(AlarmRuns::hasRunMark).toList();
    tracksPins = lostRecords.stream().anyMatch(NewerChanges::replacesPins);
    firstPurge =
        lostRecords.stream()
            .filter(record -> findPurgedSequence(record) > 0)
            .map(WriteRecord::position)
            .findFirst()
            .orElse(null);
    for (WriteRecord run : scriptRuns) {
      firingsByName.put(findFiredAlarm(run), Position.START);
      replacementsByName.put(findFiredAlarm(run), Position.START);
    }
    for (WriteRecord record : lostRecords) {
      long epoch = record.position().epoch();
      scannedSequence = Math.min(scannedSequence, lostWrites.getForkSequence(epoch));
      lostEpochs.add(epoch);
      addLostRestore(record);
      SalvageOrigin.listOrigins(record).forEach(origin -> lostEpochs.add(origin.epoch()));
      streamHookKeys(record).forEach(key -> repetitionsByHookKey.put(key, false));
      for (Operation operation : record.operations()) {
        String name = findAlarmName(operation);
        if (name != null) {
          firingsByName.put(name, Position.START);
          replacementsByName.put(name, Position.START);
        }
      }
    }
  }

  /**
   * Whether the lost records change an alarm or a pin, or have a hook or a request of several
   * transactions.
   */
  public boolean needsHistory() {
    return tracksPins
        || !firingsByName.isEmpty()
        || !resentRequests.isEmpty()
        || !repetitionsByHookKey.isEmpty();
  }

  public LostWrites getLostWrites() {
    return lostWrites;
  }

  DatabaseChanges getDatabaseChanges() {
    return databaseChanges;
  }

  ResentRequests getResentRequests() {
    return resentRequests;
  }

  KeyConflicts getKeyConflicts() {
    return keyConflicts;
  }

  /** Returns the sequence through which the history has been added or skipped. */
  public long getScannedSequence() {
    return scannedSequence;
  }

  /** Whether a key may have changed since the loss, other than by salvage of the same writes. */
  public boolean isObjectChanged() {
    return hasKeyWrite || hasSkippedHistory;
  }

  boolean hasSkippedHistory() {
    return hasSkippedHistory;
  }

  /** Records that the history through {@code sequence} is expired or unreadable. */
  public void skipHistory(long sequence) {
    scannedSequence = sequence;
    hasSkippedHistory = true;
  }

  /** Adds the next record of the history. */
  void addRecord(WriteRecord record) {
    long epoch = record.position().epoch();
    ImportedEpochs.find(record).ifPresent(found -> exportsByImportEpoch.put(epoch, found.last()));
    Position position =
        exportsByImportEpoch.getOrDefault(epoch, SalvageOrigin.getOriginalPosition(record));
    BinaryOperator<Position> selectNewer = BinaryOperator.maxBy(Positions.WRITE_ORDER);
    boolean isFiring = findFiredAlarm(record) != null;
    for (Operation operation : AlarmRuns.listOperations(record)) {

      String name = findAlarmName(operation);
      if (name != null && !isRetry(operation)) {
        (isFiring ? firingsByName : replacementsByName)
            .computeIfPresent(name, (_, last) -> selectNewer.apply(last, position));
      } else if (isPinTable(operation)) {
        pinChange = selectNewer.apply(pinChange, position);
      }
      isFiring = false;
    }
    if (!keyConflicts.isEmpty() && CopyMarks.getRole(record) != CopyMarks.Role.ROLLBACK) {
      record.operations().forEach(operation -> keyConflicts.addChange(operation, position));
    }
    long sequence = record.position().sequence();
    List<SalvageOrigin> origins = SalvageOrigin.listOrigins(record);
    origins.stream()
        .filter(SalvageOrigin::isApplied)
        .forEach(
            origin ->
                addReplay(new Position(origin.epoch(), origin.lastSequence()), record.position()));
    databaseChanges.addRecord(record);
    if (origins.isEmpty()) {
      resentRequests.addRecord(record);
      streamHookKeys(record).forEach(key -> repetitionsByHookKey.replace(key, true));
    } else if (origins.stream()
        .anyMatch(origin -> origin.isApplied() && lostEpochs.contains(origin.epoch()))) {
      addLostRestore(record);
    }
    scannedSequence = sequence;
    if (record.operations().stream().noneMatch(Operation::changesValue)) {
      return;
    }
    hasKeyWrite |= origins.stream().noneMatch(origin -> lostEpochs.contains(origin.epoch()));
    if (firstPurge != null
        && origins.isEmpty()
        && Positions.WRITE_ORDER.compare(position, firstPurge) > 0) {
      firstNewerKeyWriteSequence = Math.min(firstNewerKeyWriteSequence, sequence);
    }
  }

  /** Records that the history has the lost write at {@code origin} from {@code replay} on. */
  public void addReplay(Position origin, Position replay) {
    if (tracksPins) {
      replaysByOrigin.put(origin, replay);
    }
  }

  /** Returns where salvage has applied the write at {@code position}, or else that position. */
  Position findReplay(Position position) {
    return replaysByOrigin.getOrDefault(position, position);
  }

  /** Whether a purge of earlier writes by {@code lost} would also erase a write since the loss. */
  boolean purgesNewerWrite(WriteRecord lost) {
    return findReplayedPurgeSequence(lost).orElse(0L) >= firstNewerKeyWriteSequence;
  }

  /** Returns where salvage has applied the last earlier write that {@code lost} purges. */
  Optional<Long> findReplayedPurgeSequence(WriteRecord lost) {
    long purged = findPurgedSequence(lost);
    // The write may be of an earlier epoch than the purge.
    var entry = replaysByOrigin.floorEntry(new Position(lost.position().epoch(), purged));
    while (entry != null && entry.getKey().sequence() > purged) {
      entry = replaysByOrigin.floorEntry(new Position(entry.getKey().epoch(), purged));
    }
    return Optional.ofNullable(entry).map(replay -> replay.getValue().sequence());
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
        && !isFiredLaterInEpoch(name, lost)
        && (state.getAlarm(name) == null || isNewer(replacementsByName.get(name), lost));
  }

  /** Only one transaction of a script's alarm has a mark, and no other names its handler. */
  boolean mayContinueRepeatedRun(StateView state, WriteRecord lost) {
    return lost.principal().equals(Principal.SYSTEM.name())
        && ResentRequests.isUnidentified(lost)
        && streamHookKeys(lost).findAny().isEmpty()
        && scriptRuns.stream()
            .anyMatch(
                run ->
                    run.position().epoch() == lost.position().epoch() && isFiredAgain(state, run));
  }

  /**
   * Whether {@code lost} is the run or retry of an alarm that may have fired in skipped history.
   */
  boolean mayRepeatExpiredRun(WriteRecord lost) {
    String firedName = findFiredAlarm(lost);
    return hasSkippedHistory
        && Stream.concat(
                Stream.ofNullable(firedName),
                lost.operations().stream()
                    .filter(NewerChanges::isRetry)
                    .map(NewerChanges::findAlarmName))
            .anyMatch(name -> !replayedAlarmNames.contains(name));
  }

  /**
   * Whether {@code lost} is the run of an alarm of which nothing shows how it was set or removed.
   * An imported or recovered state of another branch may then have a run of its own.
   */
  boolean isRunOfUnknownAlarm(StateView state, WriteRecord lost) {
    String name = findFiredAlarm(lost);
    return name != null
        && state.getAlarm(name) == null
        && !replayedAlarmNames.contains(name)
        && !isNewer(replacementsByName.get(name), lost);
  }

  /** Records the alarms that the replayed record {@code lost} has fired and set. */
  void addReplayedAlarms(WriteRecord lost) {
    replayedAlarmNames.remove(findFiredAlarm(lost));
    for (Operation operation : lost.operations()) {
      if (operation instanceof Operation.SetAlarm alarm) {
        replayedAlarmNames.add(alarm.name());
      }
    }
  }

  /** Whether {@code operation} of {@code lost} changes an alarm that a newer write has decided. */
  public boolean isSuperseded(WriteRecord lost, Operation operation) {
    String name = findAlarmName(operation);
    return name != null
        && (isNewer(replacementsByName.get(name), lost)
            || isFiredLaterInEpoch(name, lost)
            || (isRetry(operation) && isNewer(firingsByName.get(name), lost)));
  }

  /** Whether an operator has applied a lost run that followed {@code lost} before {@code lost}. */
  private boolean isFiredLaterInEpoch(String name, WriteRecord lost) {
    Position firing = firingsByName.get(name);
    return firing != null
        && isNewer(firing, lost)
        && firing.epoch() == SalvageOrigin.getOriginalPosition(lost).epoch();
  }

  private static boolean isNewer(@Nullable Position change, WriteRecord record) {
    return change != null
        && Positions.WRITE_ORDER.compare(change, SalvageOrigin.getOriginalPosition(record)) > 0;
  }

  /**
   * Whether {@code lost} is a migration, or the report of a restore or of a connection's end, that
   * has run again.
   */
  boolean isHookRepeated(WriteRecord lost) {
    boolean followsRestore =
        firstRestore != null
            && Positions.WRITE_ORDER.compare(firstRestore, SalvageOrigin.getOriginalPosition(lost))
                < 0;
    return streamHookKeys(lost)
        .filter(key -> !followsRestore || !key.equals(LifecycleMarks.MIGRATION))
        .anyMatch(key -> repetitionsByHookKey.getOrDefault(key, false));
  }

  private void addLostRestore(WriteRecord record) {
    Position position = SalvageOrigin.getOriginalPosition(record);
    if (record.principal().equals(RestoreMarks.PRINCIPAL)
        && (firstRestore == null || Positions.WRITE_ORDER.compare(position, firstRestore) < 0)) {
      firstRestore = position;
    }
  }

  private static Stream<String> streamHookKeys(WriteRecord record) {
    // A restore, a copy and an import also change the marks of migrations and restores.
    boolean isSystem = record.principal().equals(Principal.SYSTEM.name());
    return record.operations().stream()
        .flatMap(operation -> findHookKey(operation, isSystem).stream());
  }

  private static Optional<String> findHookKey(Operation operation, boolean isSystem) {
    return switch (operation) {
      case Operation.SystemDelete removal
          when ConnectionMarks.isRemoval(removal)
              || (isSystem
                  && (RestoreNotices.isRemoval(removal)
                      || removal.key().equals(LifecycleMarks.MIGRATION))) ->
          Optional.of(removal.key());
      case Operation.SystemPut put when isSystem && put.key().equals(LifecycleMarks.MIGRATION) ->
          Optional.of(put.key());
      default -> Optional.empty();
    };
  }

  private static @Nullable String findAlarmName(Operation operation) {
    return switch (operation) {
      case Operation.SetAlarm alarm -> alarm.name();
      case Operation.DeleteAlarm alarm -> alarm.name();
      default -> null;
    };
  }

  /** Only an alarm whose handler has failed has a payload. */
  private static boolean isRetry(Operation operation) {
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
