package dev.tenure.core.object.salvage;

import dev.tenure.api.Position;
import dev.tenure.core.object.claim.OwnedObject;
import dev.tenure.core.storage.history.CopyMarks;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Cause;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.LostWrites;
import dev.tenure.core.storage.history.RestoredState;
import dev.tenure.core.storage.state.Operation;
import dev.tenure.core.storage.state.WriteRecord;
import dev.tenure.wire.HostError;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Prepares salvaged records for {@link SalvageEdit}: the keys of a copy move from its pieces to the
 * record that commits it, so a copy that did not commit changes nothing.
 *
 * <p>Thread: the event loop.
 */
public final class SalvagedCopies {
  /**
   * The lost writes with their copies merged.
   *
   * @param errorsByPosition the records that cannot be applied, because their copy's leading pieces
   *     are neither salvaged nor in the history
   */
  public record Merged(LostWrites lost, Map<Position, HostError> errorsByPosition) {}

  private final OwnedObject object;
  private final LostWrites lost;
  private final Consumer<HistoryResult<Merged>> callback;
  private final List<WriteRecord> mergedRecords = new ArrayList<>();
  private final List<Operation> pieceOperations = new ArrayList<>();
  private final Map<Position, HostError> errorsByPosition = new HashMap<>();
  private Position lastPiecePosition = Position.START;
  private @Nullable HostError missingPiecesError;

  private SalvagedCopies(
      OwnedObject object, LostWrites lost, Consumer<HistoryResult<Merged>> callback) {
    this.object = object;
    this.lost = lost;
    this.callback = callback;
  }

  public static void mergePieces(
      OwnedObject object, LostWrites lost, Consumer<HistoryResult<Merged>> callback) {
    new SalvagedCopies(object, lost, callback).mergeRemaining();
  }

  private void mergeRemaining() {
    List<WriteRecord> records = lost.records();
    while (mergedRecords.size() < records.size()) {
      WriteRecord record = records.get(mergedRecords.size());
      CopyMarks.Role role = CopyMarks.getRole(record);
      var previous = new Position(record.position().epoch(), record.position().sequence() - 1);
      boolean continuesCopy = role == CopyMarks.Role.LATER_PIECE || role == CopyMarks.Role.COMMIT;
      if (!continuesCopy) {
        missingPiecesError = null;
        pieceOperations.clear();
      } else if (!previous.equals(lastPiecePosition)) {
        readSurvivingPieces(previous);
        return;
      } else if (missingPiecesError != null) {
        errorsByPosition.put(record.position(), missingPiecesError);
      }
      record.operations().stream()
          .filter(operation -> !CopyMarks.changesMarker(operation))
          .forEach(pieceOperations::add);
      List<Operation> operations = List.of();
      switch (role) {
        case NONE, COMMIT -> operations = List.copyOf(pieceOperations);
        case FIRST_PIECE, LATER_PIECE -> lastPiecePosition = record.position();
        case ROLLBACK -> {}
      }
      mergedRecords.add(record.withOperations(operations));
    }
    callback.accept(
        new Success<>(
            new Merged(
                new LostWrites(mergedRecords, lost.forksByEpoch(), lost.repeats()),
                errorsByPosition)));
  }

  private void readSurvivingPieces(Position position) {
    object
        .getHistoryReader()
        .readState(
            new HistoryPoint.AtPosition(position),
            result -> {
              pieceOperations.clear();
              missingPiecesError = null;
              switch (result) {
                case Success<RestoredState>(RestoredState restored) -> addPieces(restored);
                case Failure<RestoredState> failure
                    when failure.cause() == Cause.EXPIRED
                        || failure.cause() == Cause.NOT_IN_HISTORY ->
                    missingPiecesError = failure.toError();
                case Failure<RestoredState> failure -> {
                  callback.accept(failure.retype());
                  return;
                }
              }
              lastPiecePosition = position;
              mergeRemaining();
            });
  }

  private void addPieces(RestoredState restored) {
    if (CopyMarks.hasPartialCopy(restored.state())) {
      restored
          .state()
          .scanPrefix("")
          .forEachRemaining(
              entry -> pieceOperations.add(new Operation.Put(entry.key(), entry.value())));
    }
    restored.reservation().release();
  }
}
