package dev.tenure.core.recovery;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import java.util.UUID;

/** An operator's statements that disks will not return, which end the wait of R10. */
public final class AbandonedDisks {
  private static final int FORMAT_VERSION = 1;

  private record Statement(UUID diskId, long timeMillis) {}

  private AbandonedDisks() {}

  public static void giveUpDisk(
      BucketClient bucket, UUID diskId, long timeMillis, Runnable onStored) {
    byte[] body = Json.encode(FORMAT_VERSION, new Statement(diskId, timeMillis));
    new ConditionalWriter(bucket).write(getKey(diskId), null, body, _ -> onStored.run());
  }

  /**
   * Withdraws the statement about a disk that has returned, so that later recoveries wait for it.
   */
  public static void reclaimDisk(BucketClient bucket, UUID diskId) {
    String key = getKey(diskId);
    bucket.get(key, found -> found.ifPresent(_ -> bucket.delete(key, () -> {})));
  }

  static String getKey(UUID diskId) {
    return "abandoned-disks/" + diskId;
  }
}
