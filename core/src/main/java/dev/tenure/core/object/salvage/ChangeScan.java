package dev.tenure.core.object.salvage;

import dev.tenure.core.object.claim.OwnedObject;
import dev.tenure.core.storage.history.HistoryResult;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Reads the history since a loss into {@link NewerChanges}. It skips what a retention has removed.
 *
 * <p>Thread: the object's shard.
 *
 * @param isDecided whether no later record can change what the caller does
 */
public record ChangeScan(OwnedObject object, NewerChanges changes, BooleanSupplier isDecided) {
  private static final long PAGE_BYTES = 1 << 20;

  /** Reads from the end of the previous scan to the current end of the history. */
  public void scanHistory(Consumer<HistoryResult<Boolean>> callback) {
    long afterSequence = Math.max(changes.getScannedSequence(), object.getImportedSequence());
    if (afterSequence < object.getStartSequence() && !isDecided.getAsBoolean()) {
      afterSequence = object.getStartSequence();
      changes.skipHistory(afterSequence);
    }
    if (isDecided.getAsBoolean() || afterSequence >= object.getLastPosition().sequence()) {
      callback.accept(new HistoryResult.Success<>(true));
      return;
    }
    object
        .getHistoryReader()
        .readRecords(
            afterSequence,
            PAGE_BYTES,
            HistoryResult.chain(
                callback,
                page -> {
                  page.forEach(changes::addRecord);
                  if (page.isEmpty()) {
                    changes.skipHistory(Long.MAX_VALUE);
                  }
                  scanHistory(callback);
                }));
  }
}
