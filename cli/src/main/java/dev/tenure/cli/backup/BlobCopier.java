package dev.tenure.cli.backup;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.scan.MemoryBudget;
import dev.tenure.cli.scan.Workers;
import dev.tenure.core.bucket.Envelope;
import dev.tenure.core.bucket.Json;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.storage.history.HistoryConfig;
import dev.tenure.core.storage.history.LossReport;
import dev.tenure.core.storage.history.SalvageBlob;
import dev.tenure.node.clock.ClockLag;
import dev.tenure.wire.MalformedDataException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Copies keys into one bucket, and checks each one's checksum on the way.
 *
 * <p>Thread: any.
 */
final class BlobCopier {
  private final BucketSession target;
  private final MemoryBudget memory = new MemoryBudget();
  private final AtomicLong byteCount = new AtomicLong();

  BlobCopier(BucketSession target) {
    this.target = target;
  }

  /**
   * Copies the blobs that an interrupted attempt has not copied yet.
   *
   * @param targetPrefix starts every result of {@code getTargetKey}
   */
  void copyBlobs(
      BucketSession source,
      Collection<String> keys,
      String targetPrefix,
      UnaryOperator<String> getTargetKey) {
    if (keys.isEmpty()) {
      return;
    }
    var existingKeys = new HashSet<>(target.listKeys(targetPrefix));
    Workers.runAll(
        keys.stream().filter(key -> !existingKeys.contains(getTargetKey.apply(key))).toList(),
        key ->
            byteCount.addAndGet(
                memory.runWithin(
                    HistoryConfig.createDefault().chunkBytes() / 2,
                    () -> createKey(getTargetKey.apply(key), readChecked(source, key, key)))));
  }

  /** Creates {@code key}, which may exist with the same body, and returns the size. */
  int createKey(String key, byte[] body) {
    if (!target.writeKey(key, null, body)) {
      throw new BucketSession.HistoryException(key + " has other content in " + target);
    }
    return body.length;
  }

  long getByteCount() {
    return byteCount.get();
  }

  /** Reads {@code key}, which holds what a cluster's bucket has under {@code clusterKey}. */
  static byte[] readChecked(BucketSession source, String key, String clusterKey) {
    return source.readRequiredKey(
        key,
        body -> {
          if (clusterKey.endsWith(LossRecord.KEY_SUFFIX)) {
            LossRecord.decode(key, body);
            return body;
          }
          try {
            Envelope.checkIntegrity(body);
            return body;
          } catch (MalformedDataException e) {
            throw new MalformedDataException("cannot read " + key + ": " + e.getMessage(), e);
          }
        });
  }

  /** Only the keys have a meaning. A backup keeps them for all its generations. */
  static void copyClockLags(BucketSession source, BucketSession target) {
    for (String key : source.listKeys(ClockLag.PREFIX)) {
      ClockLag.parseKey(key).ifPresent(lag -> target.writeKey(key, null, Json.encode(lag)));
    }
  }

  /** Lists the loss records and salvaged writes, but not what clients have reported. */
  static List<String> listLossKeys(BucketSession source) {
    return Stream.of(LossRecord.PREFIX, SalvageBlob.PREFIX)
        .flatMap(prefix -> source.listKeys(prefix).stream())
        .filter(key -> !key.startsWith(LossReport.PREFIX))
        .toList();
  }
}
