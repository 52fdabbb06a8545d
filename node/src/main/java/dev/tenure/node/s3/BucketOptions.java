package dev.tenure.node.s3;

import java.net.URI;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The picocli mixin of every command that opens the bucket. */
public final class BucketOptions {
  @Option(
      names = "--bucket",
      required = true,
      paramLabel = "s3://NAME/PREFIX",
      description = "The bucket and key prefix that hold the cluster.")
  private @Nullable String bucket;

  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      description = "An S3-compatible server to use instead of Amazon S3.")
  private @Nullable URI endpoint;

  @Option(
      names = "--region",
      paramLabel = "NAME",
      description = "The bucket's region. Default: AWS_REGION, or the profile's.")
  private @Nullable String region;

  @Option(
      names = "--access-key-id",
      paramLabel = "ID",
      description = "Default: AWS_ACCESS_KEY_ID, a web identity token, or the profile's.")
  private @Nullable String accessKeyId;

  @Option(
      names = "--secret-access-key",
      paramLabel = "SECRET",
      description = "The secret of --access-key-id. Default: AWS_SECRET_ACCESS_KEY.")
  private @Nullable String secretAccessKey;

  @Option(
      names = "--aws-profile",
      paramLabel = "NAME",
      description = "A profile in the AWS configuration files.")
  private @Nullable String profile;

  /**
   * Saves distributing keys. Off by default, so that no command contacts a link-local address
   * unasked; turn it on under an EC2 or ECS role. See journal/decisions/s3-adapter.md.
   */
  @Option(
      names = "--instance-credentials",
      fallbackValue = "true",
      arity = "0..1",
      description = "Allow credentials and region from the container or instance metadata service.")
  private boolean instanceCredentials;

  /**
   * Makes compare-and-swap work on some versions of Ceph RGW. Off by default, because HTTP requires
   * the quotes; turn it on if doctor suggests it. See journal/decisions/s3-adapter.md.
   */
  @Option(
      names = "--unquoted-etags",
      fallbackValue = "true",
      arity = "0..1",
      description = "Send If-Match without quotes, as some versions of Ceph RGW require.")
  private boolean unquotedEtags;

  /** Whether --bucket has a value, for a command that makes it optional. */
  public boolean isSet() {
    return bucket != null;
  }

  /**
   * Returns the parsed options.
   *
   * @throws IllegalArgumentException naming the option that is invalid
   */
  public S3Config toConfig() {
    BucketUrl url;
    try {
      url = BucketUrl.parse(bucket == null ? "" : bucket);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("--bucket: " + e.getMessage(), e);
    }
    return new S3Config(
        url,
        endpoint,
        region,
        accessKeyId,
        secretAccessKey,
        profile,
        instanceCredentials,
        unquotedEtags,
        S3Config.DEFAULT_PROGRESS_TIMEOUT);
  }
}
