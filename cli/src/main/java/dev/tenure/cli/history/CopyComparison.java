package dev.tenure.cli.history;

import dev.tenure.cli.common.BucketSession;
import dev.tenure.cli.scan.ObjectScan;
import dev.tenure.cli.scan.Workers;
import dev.tenure.core.cluster.ClusterIdentity;
import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.storage.history.BatchStore;
import dev.tenure.core.storage.history.HistoryKeys;
import dev.tenure.core.storage.history.SalvageBlob;
import dev.tenure.core.storage.history.WakeUpEntry;
import dev.tenure.node.common.OperatorException;
import dev.tenure.node.probe.BucketOrigin;
import dev.tenure.node.s3.BucketUrl;
import dev.tenure.node.s3.S3Config;
import java.io.PrintWriter;
import java.net.URI;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Compares a prefix that another tool has copied with its original. Nothing in the copy itself need
 * show that a head was copied before its last change.
 *
 * <p>Thread: one thread makes one call.
 */
final class CopyComparison {
  /** The blobs are covered by the replay of these heads. */
  private static final List<String> COMPARED_PREFIXES =
      List.of(
          Lease.PREFIX,
          BatchStore.PREFIX,
          HistoryKeys.HEAD_PREFIX,
          WakeUpEntry.PREFIX,
          LossRecord.PREFIX,
          SalvageBlob.PREFIX);

  @Option(
      names = "--original-endpoint",
      paramLabel = "URL",
      description = "For a copied prefix, the store of its original. Default: that of --endpoint.")
  private @Nullable URI endpoint;

  @Option(
      names = "--original-region",
      paramLabel = "NAME",
      description = "Default: that of --bucket.")
  private @Nullable String region;

  @Option(
      names = "--original-aws-profile",
      paramLabel = "NAME",
      description = "A profile with the original's credentials. Default: those of --bucket.")
  private @Nullable String profile;

  @Option(
      names = "--allow-incomplete",
      description = "Pass a copied prefix that cannot be compared with its original.")
  private boolean allowsIncomplete;

  /**
   * Reports to {@code scan} if {@code copy} is a copy that is torn, or is not shown to be whole.
   *
   * @return whether it was compared with its original
   */
  boolean checkCopy(BucketSession copy, ObjectScan scan, PrintWriter errorOutput) {
    var origin = new BucketOrigin(copy.getBucketClient(), copy.getConfig().url());
    if (endpoint == null && !copy.<Boolean>await(origin::detectCopy) && !copy.isReplica()) {
      return false;
    }
    long earlierErrorCount = scan.getErrorCount();
    Optional<String> obstacle = compareWithOriginal(copy, scan);
    if (obstacle.isPresent() || scan.getErrorCount() > earlierErrorCount) {
      copy.await(origin::findDefect)
          .ifPresent(defect -> scan.addError(ClusterIdentity.KEY, defect));
    }
    if (obstacle.isPresent()) {
      String message =
          "%s may lack confirmed writes, because it is a copy and cannot be compared with its original: %s"
              .formatted(copy, obstacle.get());
      if (allowsIncomplete) {
        errorOutput.println("warning: " + message);
      } else {
        scan.addError(BucketOrigin.ORIGIN_KEY, message + "; --allow-incomplete accepts that");
      }
    }
    return obstacle.isEmpty();
  }

  /** Reports each difference to {@code scan}, or returns why there can be no comparison. */
  private Optional<String> compareWithOriginal(BucketSession copy, ObjectScan scan) {
    S3Config copyConfig = copy.getConfig();
    BucketUrl url =
        copy.readKey(BucketOrigin.ORIGIN_KEY)
            .flatMap(found -> BucketOrigin.parseOriginalUrl(found.body()))
            .orElse(copyConfig.url());
    S3Config config = copyConfig.withLocation(url, endpoint, region, profile);
    if (url.equals(copyConfig.url()) && Objects.equals(config.endpoint(), copyConfig.endpoint())) {
      return Optional.of(
          "%s is missing or names no other prefix; give the original's store with --original-endpoint"
              .formatted(BucketOrigin.ORIGIN_KEY));
    }
    Optional<ClusterIdentity> cluster = copy.readClusterIdentity();
    if (cluster.isEmpty()) {
      scan.addError(ClusterIdentity.KEY, "is missing from this copy of " + url);
      return Optional.of("it names no cluster");
    }
    try (var original = BucketSession.openPossiblyEmpty(config)) {
      if (!original.readClusterIdentity().equals(cluster)) {
        return Optional.of(url + " is gone, or is on the store that --original-endpoint must name");
      }
      if (!copy.listKeys(Lease.PREFIX).containsAll(original.listKeys(Lease.PREFIX))
          || !original.readOpenLeases().isEmpty()) {
        return Optional.of("a node has run on " + url + " since");
      }
      COMPARED_PREFIXES.forEach(prefix -> compareKeys(original, copy, prefix, scan));
      return Optional.empty();
    } catch (OperatorException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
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
