package dev.tenure.core.object.lifecycle;

import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.object.ownership.HostContext;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.StoredHead;
import java.util.function.Consumer;

/**
 * Writes the tombstone of an object whose head is damaged, or that has only blobs or a witness. The
 * caller has found no node that runs it.
 *
 * <p>Invariant: the tombstone's epoch and revision are at least the current time, and so exceed
 * those of the head that cannot be read (R18).
 *
 * <p>Thread: the event loop.
 */
record HeadlessDeletion(HostContext<?> host, ObjectKey objectKey) {
  /** Reports the head afterwards. One that can be read after all is left alone. */
  void writeTombstone(Consumer<HistoryResult<StoredHead>> callback) {
    HistoryStore store = host.urgentStore();
    store.findLastBlobRevision(
        objectKey,
        blobRevision ->
            host.node()
                .objectBucket()
                .get(
                    HistoryKeys.getHeadKey(objectKey),
                    found -> {
                      if (found.isEmpty()) {
                        replaceIfBlobsExist(blobRevision, callback);
                        return;
                      }
                      String etag = found.get().etag();
                      store.compute(
                          () -> new StoredHead(Head.decode(objectKey, found.get().body()), etag),
                          result -> {
                            if (result instanceof HistoryResult.Failure<StoredHead>) {
                              replaceHead(
                                  new StoredHead(Head.ABSENT, etag), blobRevision, callback);
                            } else {
                              callback.accept(result);
                            }
                          });
                    }));
  }

  private void replaceIfBlobsExist(
      long blobRevision, Consumer<HistoryResult<StoredHead>> callback) {
    host.node()
        .objectBucket()
        .listPage(
            HistoryKeys.getBlobPrefix(objectKey),
            "",
            page -> {
              if (page.entries().isEmpty()) {
                replaceIfWitnessExists(blobRevision, callback);
              } else {
                replaceHead(StoredHead.ABSENT, blobRevision, callback);
              }
            });
  }

  private void replaceIfWitnessExists(
      long blobRevision, Consumer<HistoryResult<StoredHead>> callback) {
    HeadWitness.read(
        host.urgentStore(),
        objectKey,
        witness -> {
          if (witness.equals(HeadWitness.ABSENT)) {
            callback.accept(new HistoryResult.Success<>(StoredHead.ABSENT));
          } else {
            replaceHead(StoredHead.ABSENT, blobRevision, callback);
          }
        });
  }

  private void replaceHead(
      StoredHead expected, long blobRevision, Consumer<HistoryResult<StoredHead>> callback) {
    long epoch = Math.max(host.scheduler().getWallMillis(), host.node().identity().firstEpoch());
    Head tombstone =
        Head.ABSENT.skipEpochsBelow(epoch + 1).advancePast(Math.max(epoch, blobRevision));
    host.urgentStore()
        .writeHead(
            objectKey,
            expected,
            tombstone,
            result ->
                callback.accept(
                    switch (result) {
                      case HistoryStore.Written(StoredHead written) ->
                          new HistoryResult.Success<>(written);
                      case HistoryStore.Replaced(HistoryResult<StoredHead> current) -> current;
                    }));
  }
}
