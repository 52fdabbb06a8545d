package dev.tenure.core.object.claim;

import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateSnapshot;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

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

  /** An edit first removes a partial copy, whose later rollback would remove the edit too. */
  static List<Operation> listRollback(StateSnapshot current) {
    return CopyMarks.hasPartialCopy(current) ? CopyMarks.ROLLBACK : List.of();
  }
}
