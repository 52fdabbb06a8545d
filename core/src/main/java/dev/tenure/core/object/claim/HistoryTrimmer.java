package dev.tenure.core.object.claim;

import dev.tenure.api.ObjectId;
import dev.tenure.api.Position;
import dev.tenure.core.memory.MemoryPurpose;
import dev.tenure.core.storage.history.BlobUploader;
import dev.tenure.core.storage.history.HeldHeads;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryRewriter;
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
 */
record HistoryTrimmer(
    HostContext<?> host,
    BlobUploader uploader,
    ObjectId objectId,
    History history,
    MemoryPurpose purpose) {
  /** Cuts at an existing snapshot, unless anything fails or there is a hold (R20). */
  void findRetentionCut(Duration retention, Consumer<Manifest> callback) {
    Manifest manifest = history.manifest();
    Consumer<HistoryResult<Optional<SnapshotRef>>> onResult =
        result -> {
          if (result instanceof Success<Optional<SnapshotRef>>(var cut) && cut.isPresent()) {
            new HeldHeads(uploader.store())
                .listHolds(
                    ids -> callback.accept(ids.isEmpty() ? manifest.cutAt(cut.get()) : manifest));
          } else {
            callback.accept(manifest);
          }
        };
    new ExpiredSnapshotSearch(uploader.store(), history, retention).findSnapshot(onResult);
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
    var rewriter = new HistoryRewriter(uploader, history.manifest());
    rewriter.setStateReader((point, next) -> memory.buildStateAt(history, point, next));
    operation.accept(
        rewriter,
        result -> {
          memory.getReservation().release();
          callback.accept(result);
        });
  }
}
