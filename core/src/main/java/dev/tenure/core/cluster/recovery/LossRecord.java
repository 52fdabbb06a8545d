package dev.tenure.core.cluster.recovery;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.bucket.ConditionalWriter;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.ClusterContext;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Peer;
import dev.tenure.core.model.Verdict;
import dev.tenure.core.port.Bucket.Found;
import dev.tenure.wire.MalformedDataException;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * States that a log may lack acknowledged writes from {@code endOffset} on (R10, R11).
 *
 * @param verdict COMPLETE if the loss was found only later, on a disk that returned
 * @param salvageKeys the ranges of entries beyond {@code endOffset} that were salvaged; until
 *     format 4, the keys of their segments. The list only grows, which makes each version's body
 *     unique.
 */
public record LossRecord(
    IncarnationId incarnation,
    String ownerName,
    long timeMillis,
    Verdict verdict,
    long endOffset,
    List<UUID> missingDiskIds,
    List<String> salvageKeys) {

  public static final String PREFIX = "losses/";

  /** Ends the key of a loss record. */
  public static final String KEY_SUFFIX = "/record.json";

  private static final Logger LOGGER = LoggerFactory.getLogger(LossRecord.class);

  public static LossRecord decode(String key, byte[] stored) {
    return Json.decode(key, stored, LossRecord.class);
  }

  static LossRecord create(
      Lease lease,
      Lease.Closure closure,
      ClusterContext context,
      List<Peer> missingDisks,
      List<String> salvageKeys) {
    return new LossRecord(
        lease.incarnation(),
        lease.owner().name(),
        context.scheduler().getWallMillis(),
        closure.verdict(),
        closure.endOffset(),
        missingDisks.stream().map(Peer::diskId).toList(),
        salvageKeys);
  }

  /** Returns the element of {@link #salvageKeys} for a range of entries. */
  public static String describeRange(long startOffset, long endOffset) {
    return startOffset + "-" + endOffset;
  }

  /** Creates the record, or adds its salvage keys and a lower end to the one that exists. */
  public void store(BucketClient bucket, Runnable onStored) {
    write(bucket, null, onStored);
  }

  private String getKey() {
    return PREFIX + incarnation + KEY_SUFFIX;
  }

  private void write(BucketClient bucket, @Nullable String expectedEtag, Runnable onStored) {
    new ConditionalWriter(bucket)
        .write(
            getKey(),
            expectedEtag,
            Json.encode(this),
            outcome -> {
              switch (outcome) {
                case ConditionalWriter.Applied _ -> onStored.run();
                case ConditionalWriter.Superseded(Found found) -> merge(bucket, found, onStored);
              }
            });
  }

  private void merge(BucketClient bucket, Found found, Runnable onStored) {
    LossRecord existing;
    try {
      existing = decode(getKey(), found.body());
    } catch (MalformedDataException e) {
      LOGGER.error("a loss record exists but cannot be updated: {}", e.getMessage());
      onStored.run();
      return;
    }
    if (existing.salvageKeys.containsAll(salvageKeys) && existing.endOffset <= endOffset) {
      onStored.run();
      return;
    }
    new LossRecord(
            incarnation,
            existing.ownerName,
            existing.timeMillis,
            existing.endOffset <= endOffset ? existing.verdict : verdict,
            Math.min(existing.endOffset, endOffset),
            existing.missingDiskIds,
            Stream.concat(existing.salvageKeys.stream(), salvageKeys.stream()).distinct().toList())
        .write(bucket, found.etag(), onStored);
  }
}
