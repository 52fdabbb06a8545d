package dev.tenure.core.storage.maintenance;

import dev.tenure.core.model.Countdown;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.HeadCheck;
import dev.tenure.core.storage.history.HeadStatus;
import dev.tenure.core.storage.history.HeldHeads;
import dev.tenure.core.storage.history.HistoryResult.Failure;
import dev.tenure.core.storage.history.HistoryResult.Success;
import dev.tenure.core.storage.history.HistoryStore;
import dev.tenure.core.storage.history.HoldKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes abandoned holds, and finishes the erasures that ended holds have delayed (R20).
 *
 * <p>Invariant: a held head is deleted only after its hold, and after the blobs that only it
 * reaches, so any node can repeat an interrupted sweep.
 *
 * <p>Thread: the event loop.
 */
public final class HoldSweeper {
  private static final Logger LOGGER = LoggerFactory.getLogger(HoldSweeper.class);
  private static final long INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();
  private static final int MAX_CONCURRENT_OBJECTS = 16;

  /** Listings are counted in place of time, so that a bucket outage ends no hold. */
  private static final int EXPIRY_LISTING_COUNT = 3;

  private final HistoryStore store;
  private final BooleanSupplier isActive;
  private Map<Bucket.Entry, Integer> listingCounts = Map.of();

  /** {@code isActive} tells whether the node may use the bucket. */
  public HoldSweeper(HistoryStore store, BooleanSupplier isActive) {
    this.store = store;
    this.isActive = isActive;
  }

  /** Sweeps once in each interval from now on. */
  public void scheduleSweep() {
    store.getScheduler().schedule(INTERVAL_NANOS, this::runSweep);
  }

  private void runSweep() {
    if (!isActive.getAsBoolean()) {
      scheduleSweep();
      return;
    }
    store
        .getBucket()
        .listAll(
            HoldKeys.PREFIX,
            entries ->
                deleteAbandonedHolds(entries, () -> eraseHeldHeads(entries, this::scheduleSweep)));
  }

  private void deleteAbandonedHolds(List<Bucket.Entry> entries, Runnable onDone) {
    var counts = new HashMap<Bucket.Entry, Integer>();
    var abandonedKeys = new ArrayList<String>();
    for (Bucket.Entry entry : entries) {
      if (HoldKeys.parseHoldKey(entry.key()).isPresent()) {
        int count = listingCounts.getOrDefault(entry, 0) + 1;
        counts.put(entry, count);
        if (count >= EXPIRY_LISTING_COUNT) {
          LOGGER.warn("a backup or export has stopped renewing its hold: key={}", entry.key());
          abandonedKeys.add(entry.key());
        }
      }
    }
    listingCounts = counts;
    Countdown.runAll(abandonedKeys, store.getBucket()::delete, onDone);
  }

  /**
   * A listing is no snapshot, so only a later one shows that the hold of a listed head has ended.
   */
  private void eraseHeldHeads(List<Bucket.Entry> entries, Runnable onDone) {
    List<HoldKeys.HeadKey> keys =
        entries.stream().flatMap(entry -> HoldKeys.HeadKey.parse(entry.key()).stream()).toList();
    List<String> requestKeys =
        entries.stream()
            .map(Bucket.Entry::key)
            .filter(key -> HoldKeys.parseRequestKey(key).isPresent())
            .toList();
    if (keys.isEmpty() && requestKeys.isEmpty()) {
      onDone.run();
      return;
    }
    new HeldHeads(store)
        .listHolds(
            holdIds ->
                Countdown.runAll(
                    keys.stream().filter(key -> !holdIds.contains(key.holdId())).toList(),
                    MAX_CONCURRENT_OBJECTS,
                    this::eraseHeldHead,
                    () -> deleteRequestKeys(requestKeys, holdIds, onDone)));
  }

  private void deleteRequestKeys(List<String> keys, List<UUID> openHoldIds, Runnable onDone) {
    Countdown.runAll(
        keys.stream()
            .filter(key -> !openHoldIds.contains(HoldKeys.parseRequestKey(key).orElseThrow()))
            .toList(),
        MAX_CONCURRENT_OBJECTS,
        store.getBucket()::delete,
        onDone);
  }

  /** The blobs of a damaged object stay, for its repair. */
  private void eraseHeldHead(HoldKeys.HeadKey key, Runnable onDone) {
    Runnable deleteKey = () -> store.getBucket().delete(key.toString(), onDone);
    new HeadCheck(store, key.objectKey())
        .classifyHead(
            status -> {
              if (!(status instanceof Success<HeadStatus>(HeadStatus.Intact intact))) {
                deleteKey.run();
                return;
              }
              new HistoryCollector(store)
                  .collectGarbage(
                      key.objectKey(),
                      intact.getHead(),
                      result -> {
                        if (result instanceof Failure<?> failure) {
                          LOGGER.error("cannot erase the blobs of {}: {}", key, failure.message());
                        }
                        deleteKey.run();
                      });
            });
  }
}
