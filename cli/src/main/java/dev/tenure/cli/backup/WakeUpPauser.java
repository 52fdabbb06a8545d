package dev.tenure.cli.backup;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.model.Countdown;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.model.Pending;
import dev.tenure.core.model.RandomIds;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.WakeUpPause;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Stores the {@link WakeUpPause}s of one run, and renews them before the nodes' timeout.
 *
 * <p>Thread: the event loop.
 */
final class WakeUpPauser {
  private static final long RENEWAL_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int MAX_CONCURRENT_REQUESTS = 32;

  private final HistoryStore store;
  private final BucketClient bucket;
  private final List<WakeUpPause> pauses;
  private Pending<Boolean> lastRenewal = new Pending<>();
  private boolean isResumed;

  WakeUpPauser(HistoryStore store, List<ObjectKey> objectKeys) {
    this.store = store;
    this.bucket = store.getBucket();
    this.pauses = objectKeys.stream().map(WakeUpPause::new).toList();
  }

  void pauseWakeUps(Runnable onStored) {
    storeKeys((_, onDone) -> onDone.run());
    lastRenewal.await(_ -> onStored.run());
  }

  /** Waits for a renewal in progress, whose keys would otherwise remain. */
  void resumeWakeUps(Runnable onDeleted) {
    isResumed = true;
    lastRenewal.await(
        _ ->
            Countdown.runAll(
                pauses,
                MAX_CONCURRENT_REQUESTS,
                (pause, onDone) -> pause.deleteKeys(bucket, onDone),
                onDeleted));
  }

  private void storeKeys(BiConsumer<WakeUpPause, Runnable> deletePreviousKey) {
    UUID id = RandomIds.createId(store.getRandom());
    lastRenewal = new Pending<>();
    Countdown.runAll(
        pauses,
        MAX_CONCURRENT_REQUESTS,
        (pause, onDone) ->
            pause.storeKey(bucket, id, () -> deletePreviousKey.accept(pause, onDone)),
        () -> {
          store.getScheduler().schedule(RENEWAL_INTERVAL_NANOS, () -> renewKeys(id));
          lastRenewal.complete(true);
        });
  }

  private void renewKeys(UUID previousId) {
    if (!isResumed) {
      storeKeys((pause, onDone) -> pause.deleteKey(bucket, previousId, onDone));
    }
  }
}
