package dev.tenure.cli.history;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.cli.scan.Workers;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.probe.BucketOrigin;
import dev.tenure.node.s3.BucketUrl;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;

/**
 * Compares a prefix that another tool has copied with its original. Nothing in the copy itself need
 * show that a head was copied before its last change.
 *
 * <p>Thread: one thread makes one call.
 */
final class CopyComparison {
  /** The blobs are covered by the replay of these heads. */
  private static final List<String> COMPARED_PREFIXES =
      List.of(HistoryKeys.HEAD_PREFIX, WakeUpEntry.PREFIX, LossRecord.PREFIX);

  private CopyComparison() {}

  /**
   * Reports each difference to {@code scan}, if {@code copy} is a copy on which no node has
   * started. Returns a warning if it is one, and cannot be compared.
   */
  static Optional<String> compareWithOriginal(BucketSession copy, ObjectScan scan) {
    Optional<BucketUrl> url =
        copy.readKey(BucketOrigin.ORIGIN_KEY)
            .flatMap(found -> BucketOrigin.parseOriginalUrl(found.body()))
            .filter(parsed -> !parsed.equals(copy.getConfig().url()));
    if (url.isEmpty()) {
      return Optional.empty();
    }
    Optional<ClusterIdentity> cluster = copy.readClusterIdentity();
    if (cluster.isEmpty()) {
      scan.addError(ClusterIdentity.KEY, "is missing from this copy of " + url.get());
      return Optional.empty();
    }
    String reason = "that is gone, or has run since";
    try (var original = BucketSession.openPossiblyEmpty(copy.getConfig().withUrl(url.get()))) {
      if (original.readClusterIdentity().equals(cluster)
          && copy.listKeys(Lease.PREFIX).containsAll(original.listKeys(Lease.PREFIX))
          && original.readOpenLeases().isEmpty()) {
        COMPARED_PREFIXES.forEach(prefix -> compareKeys(original, copy, prefix, scan));
        return Optional.empty();
      }
    } catch (OperatorException e) {
      reason = String.valueOf(e.getMessage());
    }
    return Optional.of(
        "%s may lack confirmed writes, because it is a copy and cannot be compared with %s: %s"
            .formatted(copy, url.get(), reason));
  }

  private static void compareKeys(
      BucketSession original, BucketSession copy, String prefix, ObjectScan scan) {
    var copiedEtags = new HashMap<String, String>();
    copy.visitEntries(prefix, entry -> copiedEtags.put(entry.key(), entry.etag()));
    try (var workers = new Workers()) {
      original.visitEntries(
          prefix,
          entry -> {
            // With some kinds of encryption, equal bodies have different ETags.
            if (!entry.etag().equals(copiedEtags.get(entry.key()))) {
              workers.submit(() -> compareKey(original, copy, entry.key(), scan));
            }
          });
    }
  }

  private static void compareKey(
      BucketSession original, BucketSession copy, String key, ObjectScan scan) {
    if (!Arrays.equals(readBody(original, key), readBody(copy, key))) {
      scan.addError(
          key,
          "is missing, or differs from the original in %s: the copy is torn".formatted(original));
    }
  }

  private static byte[] readBody(BucketSession session, String key) {
    return session.readKey(key).map(Bucket.Found::body).orElse(new byte[0]);
  }
}
