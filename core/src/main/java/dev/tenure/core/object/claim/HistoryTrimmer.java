package dev.tenure.core.object.claim;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.storage.history.HeldHeads;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryRewriter;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.SnapshotRef;
import dev.tenure.core.storage.maintenance.ExpiredSnapshotSearch;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Prepares the shorter manifest of an owner's next head: for a retention, or for a purge.
 *
 * <p>Thread: the event loop.
 *
 * @param baseRevision the revision of the head that is to be replaced
 */
record HistoryTrimmer(
    HostContext<?> host,
    HistoryStore store,
    ObjectId objectId,
    long baseRevision,
    History history,
    MemoryPurpose purpose) {
  /**
   * Cuts at an existing snapshot. After any failure, or under a hold (R20), nothing is cut this
   * time.
   */
  void findRetentionCut(Duration retention, Consumer<Manifest> callback) {
    Manifest manifest = history.manifest();
    new ExpiredSnapshotSearch(store, history, retention)
        .findSnapshot(
            result -> {
              if (result instanceof Success<Optional<SnapshotRef>>(Optional<SnapshotRef> cut)
                  && cut.isPresent()) {
                new HeldHeads(store)
                    .listHolds(
                        holdIds ->
                            callback.accept(
                                holdIds.isEmpty() ? manifest.cutAt(cut.get()) : manifest));
              } else {
                callback.accept(manifest);
              }
            });
  }

  void keepPins(
      Manifest shortened, Collection<Position> pins, Consumer<HistoryResult<Manifest>> callback) {
    runRewriter((rewriter, next) -> rewriter.keepPins(shortened, pins, next), callback);
  }

  void purgeThrough(long sequence, Consumer<HistoryResult<Manifest>> callback) {
    runRewriter((rewriter, next) -> rewriter.purgeThrough(sequence, true, next), callback);
  }

  private void runRewriter(
      BiConsumer<HistoryRewriter, Consumer<HistoryResult<Manifest>>> operation,
      Consumer<HistoryResult<Manifest>> callback) {
    var memory = host.createLoadMemory(objectId, purpose);
    var rewriter =
        new HistoryRewriter(
            store, host.config().history(), history.objectKey(), baseRevision, history.manifest());
    rewriter.setStateReader((point, next) -> memory.buildStateAt(history, point, next));
    operation.accept(
        rewriter,
        result -> {
          memory.getReservation().release();
          callback.accept(result);
        });
  }
}
