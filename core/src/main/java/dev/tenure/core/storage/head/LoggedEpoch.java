package dev.tenure.core.storage.head;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.List;

/**
 * What a closed log holds of one epoch of an object.
 *
 * @param hasKeyWrite whether a record changes the application's keys
 */
record LoggedEpoch(Position first, Position last, boolean hasDeletion, boolean hasKeyWrite) {
  /** {@code encodedRecords} is not empty. */
  static LoggedEpoch summarizeRecords(List<byte[]> encodedRecords) {
    List<WriteRecord> records = encodedRecords.stream().map(WriteRecord::decode).toList();
    List<Operation> operations =
        records.stream().flatMap(record -> record.operations().stream()).toList();
    return new LoggedEpoch(
        records.getFirst().position(),
        records.getLast().position(),
        operations.stream().anyMatch(LifecycleMarks::isDeletion),
        operations.stream()
            .anyMatch(
                operation ->
                    operation instanceof Operation.KeyOperation
                        || operation instanceof Operation.Overwrite));
  }

  /**
   * Returns the last of the ascending {@code epochs} whose deletion is known to be complete, or 0.
   * An object that still delivers its outbox changes no key, so a later write is a successor's.
   */
  static long findDeletedEpoch(List<LoggedEpoch> epochs) {
    boolean hasLaterWrite = false;
    for (LoggedEpoch epoch : epochs.reversed()) {
      if (epoch.hasDeletion && hasLaterWrite) {
        return epoch.last.epoch();
      }
      hasLaterWrite |= epoch.hasKeyWrite;
    }
    return 0;
  }

  LoggedEpoch appendPage(LoggedEpoch page) {
    return new LoggedEpoch(
        first, page.last, hasDeletion || page.hasDeletion, hasKeyWrite || page.hasKeyWrite);
  }
}
