package dev.tenure.core.object.turn;

import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.memory.Reservation;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.CopyMarks.Role;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.RestoredState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.StateView;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reads an object's records for its application, without the changes of copies that did not commit.
 *
 * <p>Thread: the shard.
 */
final class VisibleRecords {
  private static final int SCAN_BYTES = 4 << 20;
  private static final String STATE_READ_PREFIX = "copy-read/";

  /** How the copy that was open at {@code openSequence} has ended. */
  private record CopyEnd(long openSequence, boolean isCommitted) {}

  /** By the sequence of the end. It saves each later page of a large copy the scan. */
  private final NavigableMap<Long, CopyEnd> copyEnds = new TreeMap<>();

  /**
   * The sequences inside a copy at which pages have ended. A page after one continues them, unless
   * the state there was ever read. Paging then needs no memory for a state.
   */
  private final Set<Long> pageEnds = new HashSet<>();

  /**
   * Records a read of the state at {@code sequence}, because its replay may reach another owner.
   */
  private record StateReadMark(long sequence) implements Work.WithoutHandler {
    @Override
    public void run(ObjectRuntime runtime) {
      if (!hasReadState(runtime.getState(), sequence)) {
        runtime.commitOperations(
            new Operation.SystemPut(STATE_READ_PREFIX + sequence, Bytes.EMPTY));
      }
    }
  }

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

  static boolean hasReadState(StateView current, long sequence) {
    return current.getSystemValue(STATE_READ_PREFIX + sequence) != null;
  }

  /** The continuation must be queued afterwards, so that its output follows the mark. */
  static void handleStateRead(ActorHandle actor, RestoredState restored) {
    if (CopyMarks.hasPartialCopy(restored.state())) {
      actor.enqueue(new StateReadMark(restored.position().sequence()));
    }
  }

  void readPage(
      ActorHandle actor,
      long afterSequence,
      boolean hasReadState,
      int maxCount,
      long maxBytes,
      Consumer<HistoryResult<List<WriteRecord>>> callback) {
    Consumer<List<WriteRecord>> handlePage =
        allRecords -> {
          List<WriteRecord> records = allRecords.stream().limit(maxCount).toList();
          boolean isCommitted = false;
          if (endsInsideCopy(records)) {
            long sequence = records.getLast().position().sequence();
            var end = copyEnds.higherEntry(sequence);
            if (end == null || end.getValue().openSequence() > sequence) {
              // The page is read again, because its reservation ends with this call.
              findCopyEnd(
                  actor,
                  sequence,
                  sequence,
                  callback,
                  () -> readPage(actor, afterSequence, hasReadState, maxCount, maxBytes, callback));
              return;
            }
            isCommitted = end.getValue().isCommitted();
            pageEnds.add(sequence);
          }
          List<WriteRecord> page = hideUncommittedCopies(records, isCommitted);
          if (startsInsideCopy(page) && (hasReadState || !pageEnds.contains(afterSequence))) {
            addEarlierPieces(actor, afterSequence, page, callback);
          } else {
            callback.accept(new HistoryResult.Success<>(page));
          }
        };
    actor
        .getOwned()
        .getHistoryReader()
        .readRecords(afterSequence, maxBytes, HistoryResult.chain(callback, handlePage));
  }

  /**
   * A state inside a copy reads as empty, so a replay from it gets its keys with the next write.
   */
  private static void addEarlierPieces(
      ActorHandle actor,
      long afterSequence,
      List<WriteRecord> page,
      Consumer<HistoryResult<List<WriteRecord>>> callback) {
    Consumer<RestoredState> addKeys =
        restored -> {
          Reservation reservation = restored.reservation();
          long stateBytes = restored.state().getHeapBytes();
          if (!actor.getMemory().getBudget().canReserve(MemoryPurpose.HISTORY, stateBytes)) {
            reservation.release();
            callback.accept(
                new HistoryResult.Failure<>(
                    HistoryResult.Cause.NO_MEMORY,
                    "no memory for the part of a copy before afterSequence=%d: byteCount=%d"
                        .formatted(afterSequence, stateBytes)));
            return;
          }
          reservation.resizeTo(reservation.getByteCount() + stateBytes);
          actor
              .getScheduler()
              .runInBackground(
                  () -> prependKeys(restored.state(), page),
                  extended -> {
                    reservation.release();
                    callback.accept(new HistoryResult.Success<>(extended));
                  });
        };
    actor
        .getOwned()
        .getHistoryReader()
        .readState(
            new HistoryPoint.AtSequence(afterSequence), HistoryResult.chain(callback, addKeys));
  }

  private static List<WriteRecord> prependKeys(StateView state, List<WriteRecord> page) {
    var operations = new ArrayList<Operation>();
    state
        .scanPrefix("")
        .forEachRemaining(entry -> operations.add(new Operation.Put(entry.key(), entry.value())));
    operations.addAll(page.getFirst().operations());
    var extended = new ArrayList<>(page);
    extended.set(0, page.getFirst().withOperations(operations));
    return extended;
  }

  /** A hidden piece has no role. */
  private static boolean startsInsideCopy(List<WriteRecord> page) {
    Role role = page.isEmpty() ? Role.NONE : CopyMarks.getRole(page.getFirst());
    return role == Role.LATER_PIECE || role == Role.COMMIT;
  }

  private void findCopyEnd(
      ActorHandle actor,
      long openSequence,
      long afterSequence,
      Consumer<HistoryResult<List<WriteRecord>>> onFailure,
      Runnable onFound) {
    if (actor.isStopping()) {
      return;
    }
    if (afterSequence >= actor.getOwned().getLastPosition().sequence()) {
      // The copy is still being written.
      actor.scheduleRetry(
          1, () -> findCopyEnd(actor, openSequence, afterSequence, onFailure, onFound));
      return;
    }
    Consumer<List<WriteRecord>> handlePage =
        records -> {
          for (WriteRecord record : records) {
            Role role = CopyMarks.getRole(record);
            if (endsOpenCopy(role)) {
              copyEnds.merge(
                  record.position().sequence(),
                  new CopyEnd(openSequence, role == Role.COMMIT),
                  (known, found) -> known.openSequence() < openSequence ? known : found);
              onFound.run();
              return;
            }
          }
          findCopyEnd(
              actor, openSequence, records.getLast().position().sequence(), onFailure, onFound);
        };
    actor
        .getOwned()
        .getHistoryReader()
        .readRecords(afterSequence, SCAN_BYTES, HistoryResult.chain(onFailure, handlePage));
  }

  private static boolean endsOpenCopy(Role role) {
    return role != Role.NONE && role != Role.LATER_PIECE;
  }

  private static boolean endsInsideCopy(List<WriteRecord> records) {
    Role last =
        records.reversed().stream()
            .map(CopyMarks::getRole)
            .filter(role -> role != Role.NONE)
            .findFirst()
            .orElse(Role.NONE);
    return last == Role.FIRST_PIECE || last == Role.LATER_PIECE;
  }
}
