package dev.tenure.core.storage.maintenance;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.head.HeadChange.Amendment;
import dev.tenure.core.storage.head.HeadCommitter;
import dev.tenure.core.storage.head.HeadResult.Committed;
import dev.tenure.core.storage.history.Head;
import dev.tenure.core.storage.history.HeadCheck;
import dev.tenure.core.storage.history.HeadWitness;
import dev.tenure.core.storage.history.HeldHeads;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryPoint;
import dev.tenure.core.storage.history.HistoryReader;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.Manifest;
import dev.tenure.core.storage.history.Parallel;
import dev.tenure.core.storage.history.ReachableBlobs;
import dev.tenure.core.storage.history.SnapshotRef;
import dev.tenure.core.storage.history.StoredHead;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Deletes blobs that no head will ever refer to again. It depends on no clock and on no ownership:
 * see the invariant of {@link BlobId}.
 *
 * <p>Invariant (R18): a blob is deleted only after the witness excludes the heads that reach it.
 *
 * <p>Thread: the event loop.
 */
public final class HistoryCollector {
  private static final int MAX_CONCURRENT_DELETES = 16;

  /** What a collection deleted. */
  public record Collected(long blobCount, long byteCount) {}

  private final HistoryStore store;
  private final HistoryReader reader;

  public HistoryCollector(HistoryStore store) {
    this.store = store;
    this.reader = new HistoryReader(store);
  }

  /**
   * Lists the object's blobs, and deletes those that {@code head} does not reach and that were
   * uploaded for an earlier revision. {@code head} is any head that the bucket has held. The blobs
   * of {@link HeldHeads} are left to the {@link HoldSweeper}. If the witness is ahead of {@code
   * head}, it collects for the current head instead, and fails if that is damaged.
   */
  public void collectGarbage(
      ObjectKey objectKey, Head head, Consumer<HistoryResult<Collected>> callback) {
    Parallel.<ReachableBlobs, List<Bucket.Entry>, Collected>join(
        next -> ReachableBlobs.findBlobs(store, objectKey, head.manifest(), next),
        next ->
            store
                .getBucket()
                .listAll(
                    HistoryKeys.getBlobPrefix(objectKey),
                    entries -> next.accept(new Success<>(entries))),
        callback,
        (reachable, entries) ->
            deleteUnlessHeld(
                objectKey, head, selectGarbage(entries, head, reachable.getKeys()), callback));
  }

  /**
   * Raises the revision of {@code tombstone} above that of all blobs, which makes those of an
   * interrupted import or recovery garbage. One that is still running fails its CAS. It reports the
   * new head, or the old one if there is no such blob or another writer was first.
   */
  public void fenceUploads(ObjectKey objectKey, StoredHead tombstone, Consumer<Head> callback) {
    Head head = tombstone.head();
    store.findLastBlobRevision(
        objectKey,
        blobRevision -> {
          if (blobRevision < head.revision()) {
            callback.accept(head);
          } else {
            Head next = head.advancePast(blobRevision);
            new HeadCommitter(store, objectKey)
                .commit(
                    new Amendment(tombstone, next),
                    result -> callback.accept(result instanceof Committed ? next : head));
          }
        });
  }

  /**
   * Deletes the snapshots that a confirmed CAS from {@code before} to {@code after} dropped. The
   * caller has stored {@link HeadWitness#createForCollection} of that head.
   */
  public void deleteSupersededSnapshot(ObjectKey objectKey, Manifest before, Manifest after) {
    List<SnapshotRef> retained =
        after.snapshot() == null ? List.of() : after.snapshot().listLayers();
    var keys = new ArrayList<String>();
    for (SnapshotRef layer = before.snapshot(); layer != null; layer = layer.parent()) {
      if (!layer.equals(before.permanentSnapshot()) && !retained.contains(layer)) {
        keys.addAll(layer.listPartKeys(objectKey));
      }
    }
    deleteKeys(keys, () -> {});
  }

  /**
   * Finds the latest permanent snapshot that is earlier than {@code timeMillis}, if cutting the
   * history there removes anything. Every write stamped {@code timeMillis} or later stays readable.
   */
  public void findRetentionCut(
      History history, long timeMillis, Consumer<HistoryResult<Optional<SnapshotRef>>> callback) {
    Manifest manifest = history.manifest();
    if (Objects.equals(manifest.permanentSnapshot(), manifest.cut())
        || timeMillis <= manifest.getStart().timeMillis()) {
      callback.accept(new Success<>(Optional.empty()));
      return;
    }
    reader.findPrefix(
        history,
        new HistoryPoint.AtTime(timeMillis - 1),
        HistoryResult.map(
            callback,
            prefix ->
                Optional.ofNullable(prefix.base()).filter(base -> !base.equals(manifest.cut()))));
  }

  private static List<Bucket.Entry> selectGarbage(
      List<Bucket.Entry> entries, Head head, Set<String> reachableKeys) {
    return entries.stream()
        .filter(
            entry ->
                HistoryKeys.parseBlobKey(entry.key())
                    .filter(id -> id.baseRevision() < head.revision())
                    .isPresent())
        .filter(entry -> !reachableKeys.contains(entry.key()))
        .toList();
  }

  private void deleteUnlessHeld(
      ObjectKey objectKey,
      Head head,
      List<Bucket.Entry> garbage,
      Consumer<HistoryResult<Collected>> callback) {
    if (garbage.isEmpty()) {
      deleteBlobs(garbage, callback);
      return;
    }
    Consumer<List<ReachableBlobs>> deleteOthers =
        held ->
            deleteBlobs(
                garbage.stream()
                    .filter(
                        entry ->
                            held.stream().noneMatch(blobs -> blobs.getKeys().contains(entry.key())))
                    .toList(),
                callback);
    Runnable readHeldHeads =
        () ->
            new HeldHeads(store)
                .readHeads(
                    objectKey,
                    chain(
                        callback,
                        heads ->
                            Parallel.<Head, ReachableBlobs>map(
                                heads,
                                1,
                                (held, next) ->
                                    ReachableBlobs.findBlobs(
                                        store, objectKey, held.manifest(), next),
                                chain(callback, deleteOthers))));
    new HeadCommitter(store, objectKey)
        .excludeEarlierHeads(
            head,
            isLatest -> {
              if (isLatest) {
                readHeldHeads.run();
              } else {
                collectForCurrentHead(objectKey, callback);
              }
            });
  }

  /** A later head may continue one that the bucket has put back, and reach its blobs (R18). */
  private void collectForCurrentHead(
      ObjectKey objectKey, Consumer<HistoryResult<Collected>> callback) {
    new HeadCheck(store, objectKey)
        .readIntactHead(
            chain(callback, current -> collectGarbage(objectKey, current.head(), callback)));
  }

  private void deleteBlobs(
      List<Bucket.Entry> garbage, Consumer<HistoryResult<Collected>> callback) {
    var collected =
        new Collected(garbage.size(), garbage.stream().mapToLong(Bucket.Entry::size).sum());
    deleteKeys(
        garbage.stream().map(Bucket.Entry::key).toList(),
        () -> callback.accept(new Success<>(collected)));
  }

  private void deleteKeys(List<String> keys, Runnable onDeleted) {
    Countdown.runAll(keys, MAX_CONCURRENT_DELETES, store.getBucket()::delete, onDeleted);
  }
}
