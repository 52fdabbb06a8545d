package dev.tenure.core.storage.maintenance;

import static dev.tenure.core.storage.history.HistoryResult.chain;

import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Scheduler;
import dev.tenure.core.storage.history.History;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryResult;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.SnapshotRef;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Finds the snapshot at which a retention cuts a history. It must be old both by the writes' times
 * and by the store's modification times, so that neither clock alone erases history.
 *
 * <p>Thread: the event loop.
 *
 * @param history a blob of it has just been uploaded, which shows the store's current time
 */
public record ExpiredSnapshotSearch(HistoryStore store, History history, Duration retention) {
  /** Covers the time between a write and the upload of its snapshot. */
  private static final long TOLERANCE_MILLIS = 60_000;

  public void findSnapshot(Consumer<HistoryResult<Optional<SnapshotRef>>> callback) {
    // A single node follows the store, whose clock would then be the only evidence.
    Scheduler scheduler = store.getScheduler();
    long timeMillis =
        Math.min(scheduler.getWallMillis(), scheduler.getMachineMillis()) - retention.toMillis();
    findCandidate(
        timeMillis,
        callback,
        candidate ->
            store
                .getBucket()
                .listAll(
                    HistoryKeys.getBlobPrefix(history.objectKey()),
                    blobs -> checkStoredAge(candidate, timeMillis, blobs, callback)));
  }

  private void findCandidate(
      long timeMillis,
      Consumer<HistoryResult<Optional<SnapshotRef>>> onNone,
      Consumer<SnapshotRef> onFound) {
    new HistoryCollector(store)
        .findRetentionCut(
            history,
            timeMillis,
            chain(
                onNone,
                found ->
                    found.ifPresentOrElse(onFound, () -> onNone.accept(new Success<>(found)))));
  }

  private void checkStoredAge(
      SnapshotRef candidate,
      long timeMillis,
      List<Bucket.Entry> blobs,
      Consumer<HistoryResult<Optional<SnapshotRef>>> callback) {
    long nowMillis = blobs.stream().mapToLong(Bucket.Entry::modifiedMillis).max().orElse(0);
    long storedMillis =
        blobs.stream()
            .filter(
                blob -> HistoryKeys.parseBlobKey(blob.key()).equals(Optional.of(candidate.id())))
            .mapToLong(Bucket.Entry::modifiedMillis)
            .min()
            .orElse(nowMillis);
    long missingAgeMillis = retention.toMillis() - (nowMillis - storedMillis);
    if (missingAgeMillis <= TOLERANCE_MILLIS) {
      callback.accept(new Success<>(Optional.of(candidate)));
      return;
    }
    long earlierMillis = Math.min(candidate.mark().timeMillis(), timeMillis - missingAgeMillis);
    findCandidate(
        earlierMillis,
        callback,
        earlier -> checkStoredAge(earlier, earlierMillis, blobs, callback));
  }
}
