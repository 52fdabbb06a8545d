package dev.tenure.core.object.actor;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.model.ObjectKey;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.WakeUpPause;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The {@link WakeUpPause}s of the last scan. It deletes one that its command has abandoned.
 *
 * <p>Thread: the shard.
 */
final class PausedWakeUps {
  /** Five minutes by default, whatever the wall clocks say. */
  private static final int EXPIRY_SCAN_COUNT = 60;

  private Map<String, Integer> scanCounts = Map.of();
  private Set<ObjectKey> objectKeys = Set.of();

  /** {@code entries} are the first page of the index. */
  void updatePauses(List<Bucket.Entry> entries, BucketClient bucket) {
    var counts = new HashMap<String, Integer>();
    var paused = new HashSet<ObjectKey>();
    for (Bucket.Entry entry : entries) {
      WakeUpPause pause = WakeUpPause.parseKey(entry.key()).orElse(null);
      if (pause == null) {
        break;
      }
      int count = scanCounts.getOrDefault(entry.key(), 0) + 1;
      counts.put(entry.key(), count);
      if (count < EXPIRY_SCAN_COUNT) {
        paused.add(pause.objectKey());
      } else if (count == EXPIRY_SCAN_COUNT) {
        bucket.delete(entry.key(), () -> {});
      }
    }
    scanCounts = counts;
    objectKeys = paused;
  }

  boolean isPaused(ObjectKey objectKey) {
    return objectKeys.contains(objectKey);
  }
}
