package dev.tenure.core.object.turn;

import dev.tenure.core.object.activation.OwnedObject;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.CopyMarks.Role;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.RestoredState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads an object's records for its application, without the changes of copies that did not commit.
 *
 * <p>Thread: the shard.
 */
final class VisibleRecords {
  /**
   * @param pieces the state before the only record, if that commits a copy; its receiver releases
   *     it
   */
  record Page(List<WriteRecord> records, @Nullable RestoredState pieces) {}

  private VisibleRecords() {}

  /** {@code isOpenCopyCommitted} applies to a copy that has not ended within {@code records}. */
  static List<WriteRecord> hideUncommittedCopies(
      List<WriteRecord> records, boolean isOpenCopyCommitted) {
    var visible = new ArrayList<WriteRecord>(records.size());
    boolean isCommitted = isOpenCopyCommitted;
    for (WriteRecord record : records.reversed()) {
      Role role = CopyMarks.getRole(record);
      List<Operation> operations = record.operations();
      int hiddenCount =
          switch (role) {
            case NONE, COMMIT -> 0;
            case ROLLBACK -> CopyMarks.ROLLBACK.size();
            case FIRST_PIECE, LATER_PIECE -> isCommitted ? 0 : operations.size();
          };
      visible.add(
          record.withOperations(List.copyOf(operations.subList(hiddenCount, operations.size()))));
      isCommitted = endsOpenCopy(role) ? role == Role.COMMIT : isCommitted;
    }
    return visible.reversed();
  }

  /**
   * Hides the changes of all pieces, as the states at their positions do. The record that commits a
   * copy is a page of its own.
   */
  static void readPage(
      OwnedObject owned,
      long afterSequence,
      long maxBytes,
      Consumer<HistoryResult<Page>> callback) {
    Consumer<Page> onPage = page -> callback.accept(new HistoryResult.Success<>(page));
    Consumer<List<WriteRecord>> handleRecords =
        records -> {
          List<WriteRecord> beforeCommit =
              records.stream()
                  .takeWhile(record -> CopyMarks.getRole(record) != Role.COMMIT)
                  .toList();
          if (records.isEmpty() || !beforeCommit.isEmpty()) {
            onPage.accept(new Page(hideUncommittedCopies(beforeCommit, false), null));
          } else {
            WriteRecord commit = records.getFirst();
            owned.readState(
                new HistoryPoint.AtSequence(commit.position().sequence() - 1),
                HistoryResult.chain(
                    callback, pieces -> onPage.accept(new Page(List.of(commit), pieces))));
          }
        };
    owned.readRecords(afterSequence, maxBytes, HistoryResult.chain(callback, handleRecords));
  }

  private static boolean endsOpenCopy(Role role) {
    return role != Role.NONE && role != Role.LATER_PIECE;
  }
}
