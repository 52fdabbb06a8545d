package dev.tenure.core.storage.maintenance;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.StoredHead;
import dev.tenure.core.storage.history.WakeUpEntry;

/**
 * Writes a wake-up entry for each object with pending work whose head names a log that has lost
 * segments. A record in those may have replaced the object's entry, and no drain visits an object
 * without records. Only the heads name such objects, so it reads them all.
 *
 * <p>Thread: the event loop.
 */
record WakeUpRestorer(BucketClient bucket, HistoryStore store, IncarnationId incarnation) {
  private static final int MAX_CONCURRENT_OBJECTS = 64;

  void restoreEntries(Runnable onDone) {
    visitPage("", onDone);
  }

  private void visitPage(String startAfter, Runnable onDone) {
    bucket.listPage(
        HistoryKeys.HEAD_PREFIX,
        startAfter,
        page ->
            Countdown.runAll(
                page.entries().stream()
                    .flatMap(entry -> HistoryKeys.parseHeadKey(entry.key()).stream())
                    .toList(),
                MAX_CONCURRENT_OBJECTS,
                this::restoreEntry,
                page.truncated()
                    ? () -> visitPage(page.entries().getLast().key(), onDone)
                    : onDone));
  }

  /** An unreadable head gets an entry too, because the error may be in transit. */
  private void restoreEntry(ObjectKey key, Runnable onDone) {
    store.readHead(
        key,
        result -> {
          if (result instanceof Success<StoredHead>(StoredHead stored)
              && (!incarnation.equals(stored.head().owner())
                  || stored.head().claim().indexedWakeUpMillis() == Long.MAX_VALUE)) {
            onDone.run();
          } else {
            new WakeUpEntry(key, WakeUpEntry.AT_ONCE).write(bucket, store.getRandom(), onDone);
          }
        });
  }
}
