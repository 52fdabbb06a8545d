package dev.tenure.core.object.salvage;

import static java.util.Objects.requireNonNull;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.LostWrites;
import dev.tenure.core.storage.history.Positions;
import dev.tenure.core.storage.history.SalvageOrigin;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an object's SQL database is the one that a lost record was written on. Its pages
 * fit no other.
 */
final class DatabaseChanges {
  private final LostWrites lostWrites;

  /** The sequence at which salvage has applied each lost change of the database. */
  private final NavigableMap<Position, Long> sequencesByOrigin =
      new TreeMap<>(Positions.WRITE_ORDER);

  private long lastOwnSequence;

  /** Where the branch of the last checked record leaves the history. */
  private @Nullable Position fork;

  private int nextIndex;
  private long nextSequence;
  private boolean isBranchApplied;

  DatabaseChanges(LostWrites lostWrites) {
    this.lostWrites = lostWrites;
  }

  /** Adds the next record of the history. */
  void addRecord(WriteRecord record) {
    if (record.operations().stream().anyMatch(DatabaseChanges::changesDatabase)) {
      List<SalvageOrigin> origins = SalvageOrigin.listOrigins(record);
      long sequence = record.position().sequence();
      if (origins.isEmpty()) {
        lastOwnSequence = sequence;
      } else {
        sequencesByOrigin.put(
            new Position(origins.getLast().epoch(), origins.getLast().lastSequence()), sequence);
      }
    }
  }

  /**
   * Whether the changes since the loss are exactly those before {@code lost}. Calls are in the
   * order of the writes.
   */
  boolean isBaseOf(WriteRecord lost) {
    Position surviving =
        requireNonNull(lostWrites.forksByEpoch().get(lost.position().epoch())).surviving();
    if (!surviving.equals(fork)) {
      fork = surviving;
      nextIndex = 0;
      nextSequence = surviving.sequence() + 1;
      isBranchApplied =
          sequencesByOrigin.headMap(surviving, true).values().stream()
              .allMatch(sequence -> sequence <= surviving.sequence());
    }
    for (; !lostWrites.records().get(nextIndex).position().equals(lost.position()); nextIndex++) {
      WriteRecord earlier = lostWrites.records().get(nextIndex);
      if (Positions.WRITE_ORDER.compare(earlier.position(), surviving) > 0) {
        isBranchApplied &=
            earlier.position().sequence() == nextSequence++ && isAppliedIfNeeded(earlier);
      }
    }
    return isBranchApplied
        && lost.position().sequence() == nextSequence
        && lastOwnSequence <= surviving.sequence()
        && sequencesByOrigin.ceilingKey(lost.position()) == null;
  }

  /** A record that the operator has not selected is loaded without its operations. */
  private boolean isAppliedIfNeeded(WriteRecord lost) {
    return sequencesByOrigin.containsKey(lost.position())
        || (!lost.principal().isEmpty()
            && lost.operations().stream().noneMatch(DatabaseChanges::changesDatabase));
  }

  private static boolean changesDatabase(Operation operation) {
    return switch (operation) {
      case Operation.Delete delete -> delete.key().startsWith(Operation.DATABASE_PREFIX);
      case Operation.DeleteRange range ->
          range.startKey().startsWith(Operation.DATABASE_PREFIX)
              || KeyConflicts.containsKey(range, Operation.DATABASE_PREFIX);
      default -> operation.writesDatabasePage();
    };
  }
}
