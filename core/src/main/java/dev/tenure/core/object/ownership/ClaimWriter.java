package dev.tenure.core.object.ownership;

import dev.tenure.api.Position;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.HistoryStore.WriteResult;
import dev.tenure.core.storage.history.HistoryStore.Written;
import dev.tenure.core.storage.history.StoredHead;
import java.util.function.Consumer;

/**
 * Writes a claim, and declares a loss if the object's witness, its blobs or its image on this node
 * show that the bucket has lost its head or a revision of it (R18).
 *
 * <p>Invariant: only a claim that succeeded is judged, because a stale head proves nothing.
 *
 * <p>Thread: the event loop.
 */
record ClaimWriter(HostContext<?> host, ObjectKey objectKey, Consumer<WriteResult> callback) {
  void writeClaim(StoredHead stored, Head claim, HeadWitness witness) {
    HistoryStore store = host.urgentStore();
    var blobRevision = new Pending<Long>();
    if (stored.etag() == null) {
      // Beside the CAS, so that a new object does not wait for two requests.
      store.findLastBlobRevision(objectKey, blobRevision::complete);
    } else {
      blobRevision.complete(Head.ABSENT.revision());
    }
    writeHead(
        stored,
        claim,
        claimed ->
            blobRevision.await(
                revision -> {
                  if (revision == Head.ABSENT.revision()) {
                    new LossReporter(host, objectKey)
                        .checkCommittedWrite(
                            claimed.head(),
                            witness.lastPosition(),
                            "its witness",
                            () -> checkImage(claimed));
                  } else {
                    adoptBlobs(claimed, revision, witness.lastPosition().epoch());
                  }
                }));
  }

  /**
   * Raises the revision above the lost head's, so that a deletion erases that history too. The CAS
   * also shows that the blobs are not those of a later owner.
   */
  private void adoptBlobs(StoredHead claimed, long blobRevision, long lostEpoch) {
    writeHead(
        claimed,
        claimed.head().advancePast(blobRevision),
        advanced -> {
          host.images().removeImage(objectKey);
          new LossReporter(host, objectKey)
              .reportLostHead(
                  lostEpoch,
                  "a history without a head",
                  () -> callback.accept(new Written(advanced)));
        });
  }

  void checkImage(StoredHead claimed) {
    Position position = host.images().findImagePosition(objectKey);
    Runnable onDone = () -> callback.accept(new Written(claimed));
    if (position == null) {
      onDone.run();
    } else if (new LossReporter(host, objectKey)
        .checkCommittedWrite(claimed.head(), position, "an image", onDone)) {
      host.images().removeImage(objectKey);
    }
  }

  private void writeHead(StoredHead expected, Head head, Consumer<StoredHead> onWritten) {
    host.urgentStore()
        .writeHead(
            objectKey,
            expected,
            head,
            result -> {
              if (result instanceof Written(StoredHead written)) {
                onWritten.accept(written);
              } else {
                callback.accept(result);
              }
            });
  }
}
