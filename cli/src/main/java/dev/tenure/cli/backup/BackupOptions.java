package dev.tenure.cli.backup;

import dev.tenure.node.s3.BucketUrl;
import dev.tenure.node.s3.S3Config;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * Names the bucket of a backup. What it omits is taken from the options of the cluster's bucket.
 */
final class BackupOptions {
  @Option(
      names = "--backup-bucket",
      required = true,
      paramLabel = "s3://NAME/PREFIX",
      description = "The bucket and key prefix that hold the backup.")
  private String bucket = "";

  @Option(
      names = "--backup-endpoint",
      paramLabel = "URL",
      description = "Default: that of --endpoint.")
  private @Nullable URI endpoint;

  @Option(
      names = "--backup-region",
      paramLabel = "NAME",
      description = "Default: that of --bucket.")
  private @Nullable String region;

  @Option(
      names = "--backup-aws-profile",
      paramLabel = "NAME",
      description = "A profile with the backup's credentials. Default: those of --bucket.")
  private @Nullable String profile;

  S3Config toConfig(S3Config cluster) {
    BucketUrl url;
    try {
      url = BucketUrl.parse(bucket);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("--backup-bucket: " + e.getMessage(), e);
    }
    return cluster.withLocation(url, endpoint, region, profile);
  }
}
