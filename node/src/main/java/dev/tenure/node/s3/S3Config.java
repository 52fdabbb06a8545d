package dev.tenure.node.s3;

import dev.tenure.node.common.Urls;
import dev.tenure.wire.UrlHosts;
import java.net.URI;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Where the bucket is and how to authenticate. A null region or access key is resolved from the
 * environment, as {@link AwsIdentity} describes.
 *
 * @param endpoint an S3-compatible server, addressed in path style; null for Amazon S3
 * @param instanceCredentials whether the container and instance metadata services may be contacted
 * @param unquotedEtags whether If-Match omits the quotes of an ETag
 * @param progressTimeout how long a request may transfer nothing before it fails
 */
public record S3Config(
    BucketUrl url,
    @Nullable URI endpoint,
    @Nullable String region,
    @Nullable String accessKeyId,
    @Nullable String secretAccessKey,
    @Nullable String profile,
    boolean instanceCredentials,
    boolean unquotedEtags,
    Duration progressTimeout) {
  public static final Duration DEFAULT_PROGRESS_TIMEOUT = Duration.ofMillis(1500);

  public S3Config {
    if (endpoint != null
        && (!UrlHosts.hasHost(endpoint)
            || !("http".equals(endpoint.getScheme()) || "https".equals(endpoint.getScheme())))) {
      throw new IllegalArgumentException(
          "--endpoint must be an http:// or https:// URL, got '%s'"
              .formatted(Urls.hideCredentials(endpoint.toString())));
    }
    if ((accessKeyId == null) != (secretAccessKey == null)) {
      throw new IllegalArgumentException(
          "--access-key-id and --secret-access-key must be given together");
    }
    if (!progressTimeout.isPositive()) {
      throw new IllegalArgumentException("progressTimeout must be > 0, got " + progressTimeout);
    }
  }

  /** Returns a configuration that reads nothing from the environment. */
  public static S3Config createWithKey(
      String url, URI endpoint, String accessKeyId, String secretAccessKey) {
    return new S3Config(
        BucketUrl.parse(url),
        endpoint,
        "us-east-1",
        accessKeyId,
        secretAccessKey,
        null,
        false,
        false,
        DEFAULT_PROGRESS_TIMEOUT);
  }

  /** Returns the settings for another prefix. A null argument keeps this one's setting. */
  public S3Config withLocation(
      BucketUrl otherUrl,
      @Nullable URI otherEndpoint,
      @Nullable String otherRegion,
      @Nullable String otherProfile) {
    return new S3Config(
        otherUrl,
        otherEndpoint == null ? endpoint : otherEndpoint,
        otherRegion == null ? region : otherRegion,
        otherProfile == null ? accessKeyId : null,
        otherProfile == null ? secretAccessKey : null,
        otherProfile == null ? profile : otherProfile,
        instanceCredentials,
        unquotedEtags,
        progressTimeout);
  }

  public S3Config withProgressTimeout(Duration timeout) {
    return new S3Config(
        url,
        endpoint,
        region,
        accessKeyId,
        secretAccessKey,
        profile,
        instanceCredentials,
        unquotedEtags,
        timeout);
  }

  /** Omits the secret, so that a configuration can be logged. */
  @Override
  public String toString() {
    return endpoint == null ? url.toString() : url + " at " + endpoint;
  }
}
