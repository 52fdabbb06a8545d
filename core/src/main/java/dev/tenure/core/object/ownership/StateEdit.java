package dev.tenure.core.object.ownership;

import dev.tenure.api.Position;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HostWrites;
import dev.tenure.core.storage.history.LifecycleMarks;
import dev.tenure.core.storage.history.RestoreMarks;
import dev.tenure.core.storage.state.Entry;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.Operation.Delete;
import dev.tenure.core.storage.state.Operation.Put;
import dev.tenure.core.storage.state.OperationBatch;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * A change that an operator makes to a stopped object. Its records enter the history in the CAS
 * that releases the object, so the change is atomic whatever its size.
 *
 * <p>Thread: any.
 */
public interface StateEdit {
  /**
   * Returns the records that follow {@code current}, at least one, in {@code epoch}. The iterator
   * computes them, and is used off the loop.
   */
  Iterator<WriteRecord> createRecords(StateSnapshot current, long epoch, long timeMillis);

  /**
   * Reads what {@link #createRecords} needs of the history. The last call follows the object's
   * stop.
   */
  default void readHistory(OwnedObject object, Consumer<HistoryResult<Boolean>> callback) {
    callback.accept(new HistoryResult.Success<>(true));
  }

  /** Whether the records may leave work that needs no client: an alarm, a message or an erasure. */
  default boolean needsWakeUp() {
    return false;
  }

  /**
   * Makes the application's keys, the schema version and the progress of a migration those of
   * {@code target}.
   */
  static StateEdit createRestore(StateSnapshot target) {
    return createRestore(target, false);
  }

  /** With {@code clearsStorage}, it first deletes all keys, and so needs no current state. */
  static StateEdit createRestore(StateSnapshot target, boolean clearsStorage) {
    StateView targetStorage = CopyMarks.getVisibleStorage(target);
    return (current, epoch, timeMillis) -> {
      StateView storage = CopyMarks.getVisibleStorage(current);
      Stream<Operation> deletions =
          streamEntries(storage)
              .filter(entry -> targetStorage.getValueLength(entry.key()) < 0)
              .map(entry -> new Delete(entry.key()));
      Stream<Operation> puts =
          streamEntries(targetStorage)
              .filter(entry -> !Arrays.equals(entry.value(), storage.getValue(entry.key())))
              .map(entry -> new Put(entry.key(), entry.value()));
      byte[] migration = target.getSystemValue(LifecycleMarks.MIGRATION);
      Operation migrationMark =
          migration == null
              ? new Operation.SystemDelete(LifecycleMarks.MIGRATION)
              : new Operation.SystemPut(LifecycleMarks.MIGRATION, migration);
      Stream<Operation> operations =
          Stream.concat(
              Stream.concat(
                  (clearsStorage ? CopyMarks.ROLLBACK.reversed() : listRollback(current)).stream(),
                  deletions),
              Stream.concat(puts, Stream.of(migrationMark)));
      var first = new Position(epoch, current.getPosition().sequence() + 1);
      return HostWrites.createRecords(
          first,
          timeMillis,
          target.getSchemaVersion(),
          RestoreMarks.markBatches(
              OperationBatch.splitLazily("tenure:restore", operations.iterator()), epoch));
    };
  }

  private static Stream<Entry> streamEntries(StateView state) {
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(state.scanPrefix(""), Spliterator.ORDERED), false);
  }

  /** An edit first removes a partial copy, whose later rollback would remove the edit too. */
  static List<Operation> listRollback(StateSnapshot current) {
    return CopyMarks.hasPartialCopy(current) ? CopyMarks.ROLLBACK : List.of();
  }
}
