package dev.tenure.core.object.lifecycle;

import dev.tenure.api.Position;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.ownership.HostContext;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.state.WriteRecord;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Finds, without the head, which epochs of an object in a closed log follow its last deletion. A
 * gap in the sequence may hold a restore or writes on another node, but also a deletion and an
 * import.
 *
 * <p>Thread: the event loop.
 *
 * @param epochEnds the last position of each epoch, ascending
 */
record LoggedEpochs(
    HostContext<?> host, IncarnationId incarnation, ObjectKey objectKey, List<Position> epochEnds) {
  /**
   * Reports the {@code epochEnds} after the last gap that may hold a deletion; none if the witness
   * shows that all are deleted, unless they continue a history that was put back or recovered.
   *
   * @param surviving the last write in the head before these epochs
   */
  void selectUndeleted(Position surviving, Consumer<List<Position>> callback) {
    HeadWitness.read(
        host.backgroundStore(),
        objectKey,
        witness -> {
          if (epochEnds.isEmpty()
              || (surviving.sequence() == 0
                  && epochEnds.getLast().epoch() <= witness.baseEpoch())) {
            callback.accept(List.of());
          } else {
            extendSelection(witness, epochEnds.size() - 1, callback);
          }
        });
  }

  private void extendSelection(
      HeadWitness witness, int selectedIndex, Consumer<List<Position>> callback) {
    int index = selectedIndex;
    while (index > 0
        && witness.excludesDeletion(
            epochEnds.get(index - 1).epoch(), epochEnds.get(index).epoch())) {
      index--;
    }
    List<Position> selected = epochEnds.subList(index, epochEnds.size());
    int previousIndex = index - 1;
    if (previousIndex < 0) {
      callback.accept(selected);
      return;
    }
    fetchFirstSequence(
        selected.getFirst().epoch(),
        1,
        sequence -> {
          if (sequence == epochEnds.get(previousIndex).sequence() + 1) {
            extendSelection(witness, previousIndex, callback);
          } else {
            callback.accept(selected);
          }
        });
  }

  /** Reports 0 if another node has drained the log. */
  private void fetchFirstSequence(long epoch, long maxBytes, LongConsumer callback) {
    host.cluster()
        .fetchTail(
            incarnation,
            objectKey,
            new Position(epoch, 0),
            maxBytes,
            page -> {
              if (!page.records().isEmpty()) {
                callback.accept(WriteRecord.peekPosition(page.records().getFirst()).sequence());
              } else if (page.isLast()) {
                callback.accept(0);
              } else {
                fetchFirstSequence(epoch, page.nextRecordBytes(), callback);
              }
            });
  }
}
