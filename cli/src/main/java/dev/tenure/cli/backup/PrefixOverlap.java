package dev.tenure.cli.backup;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.node.probe.BucketMarkers;
import dev.tenure.node.s3.S3Config;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;

/**
 * Refuses a backup and a cluster of which one is inside the other: one deletion would take both.
 */
final class PrefixOverlap {
  private PrefixOverlap() {}

  /** Throws an {@link IllegalArgumentException} if the options alone show an overlap. */
  static void checkOptions(S3Config cluster, S3Config backup) {
    if (Objects.equals(cluster.endpoint(), backup.endpoint())
        && (findRelativePrefix(cluster, backup).isPresent()
            || findRelativePrefix(backup, cluster).isPresent())) {
      throw createRefusal(cluster, backup);
    }
  }

  /**
   * Throws an {@link IllegalArgumentException} if one session sees the other's marker key, which
   * shows that two endpoints are one store.
   */
  static void checkContent(BucketSession cluster, String clusterMarkerKey, BucketSession backup) {
    if (containsKey(cluster, backup, BucketMarkers.BACKUP_KEY)
        || containsKey(backup, cluster, clusterMarkerKey)) {
      throw createRefusal(cluster.getConfig(), backup.getConfig());
    }
  }

  private static boolean containsKey(BucketSession outer, BucketSession inner, String key) {
    return findRelativePrefix(outer.getConfig(), inner.getConfig())
        .flatMap(prefix -> outer.readKey(prefix + key))
        .flatMap(
            seen -> inner.readKey(key).filter(found -> Arrays.equals(found.body(), seen.body())))
        .isPresent();
  }

  private static Optional<String> findRelativePrefix(S3Config outer, S3Config inner) {
    String outerPrefix = outer.url().keyPrefix();
    String innerPrefix = inner.url().keyPrefix();
    return outer.url().bucketName().equals(inner.url().bucketName())
            && innerPrefix.startsWith(outerPrefix)
        ? Optional.of(innerPrefix.substring(outerPrefix.length()))
        : Optional.empty();
  }

  private static IllegalArgumentException createRefusal(S3Config cluster, S3Config backup) {
    return new IllegalArgumentException(
        "--backup-bucket %s and --bucket %s overlap, so deleting one prefix would delete both; use separate prefixes"
            .formatted(backup.url(), cluster.url()));
  }
}
