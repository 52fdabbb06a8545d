package dev.tenure.core.object.turn;

import dev.tenure.api.Write;
import dev.tenure.core.storage.state.StateView;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes of the write that commits a copy: a put for each key of the earlier pieces, and then
 * those of its own record. The values of the pieces are copied on access, because together they can
 * have the size of a whole state.
 */
final class CopyChanges extends AbstractList<Write.Change> {
  /** A string, its array's header and its slot in the list. */
  private static final long KEY_OVERHEAD_BYTES = 56;

  private final List<String> pieceKeys;
  private final StorageReader pieces;
  private final List<Write.Change> commitChanges;

  CopyChanges(StateView state, List<Write.Change> commitChanges, HandlerMemory memory) {
    this.pieces = new StorageReader(() -> state, memory);
    this.commitChanges = commitChanges;
    this.pieceKeys = new ArrayList<>(state.getEntryCount());
    state
        .scanKeys()
        .forEachRemaining(
            key -> {
              memory.addInput(KEY_OVERHEAD_BYTES + 2L * key.length());
              pieceKeys.add(key);
            });
  }

  @Override
  public Write.Change get(int index) {
    if (index >= pieceKeys.size()) {
      return commitChanges.get(index - pieceKeys.size());
    }
    String key = pieceKeys.get(index);
    return new Write.Put(key, pieces.get(key).orElseThrow());
  }

  @Override
  public int size() {
    return pieceKeys.size() + commitChanges.size();
  }
}
