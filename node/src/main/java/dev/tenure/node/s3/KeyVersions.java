package dev.tenure.node.s3;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;

/**
 * Deletes the versions of one key of a versioned bucket.
 *
 * <p>Invariant: the latest version goes last, so an interruption makes no earlier one current.
 *
 * @param key includes the cluster's prefix
 */
record KeyVersions(S3Client client, String bucketName, String key, Attempt attempt) {
  /** The answers for a missing permission, a locked version, and a store without the operation. */
  private static final Set<Integer> REFUSAL_STATUSES = Set.of(400, 403, 405, 501);

  /** A write reuses this id while versioning is suspended, so it may become the latest version. */
  static final String NULL_VERSION_ID = "null";

  private record Version(String key, String id, boolean isLatest) {}

  enum Outcome {
    DELETED,
    /** The listing was empty, as it also is in a store that ignores the parameter for versions. */
    NOT_FOUND,
    KEPT
  }

  Outcome deleteVersions(boolean includesLatest) {
    try {
      while (true) {
        ListObjectVersionsResponse page =
            client.listObjectVersions(request -> request.bucket(bucketName).prefix(key));
        List<Version> versions = selectVersions(page);
        if (versions.isEmpty()) {
          return Outcome.NOT_FOUND;
        }
        List<Version> earlier = versions.stream().filter(version -> !version.isLatest()).toList();
        List<Version> deletable =
            earlier.stream()
                .filter(
                    version ->
                        includesLatest
                            || !version.id().equals(NULL_VERSION_ID)
                            || isVersioningEnabled())
                .toList();
        deletable.forEach(this::deleteVersion);
        if (!page.isTruncated() || deletable.isEmpty()) {
          versions.stream()
              .filter(version -> includesLatest && version.isLatest())
              .forEach(this::deleteVersion);
          return deletable.size() == earlier.size() ? Outcome.DELETED : Outcome.KEPT;
        }
      }
    } catch (AwsServiceException e) {
      if (REFUSAL_STATUSES.contains(e.statusCode())) {
        return Outcome.KEPT;
      }
      throw e;
    }
  }

  private boolean isVersioningEnabled() {
    try {
      return client.getBucketVersioning(request -> request.bucket(bucketName)).status()
          == BucketVersioningStatus.ENABLED;
    } catch (AwsServiceException e) {
      if (REFUSAL_STATUSES.contains(e.statusCode())) {
        return false;
      }
      throw e;
    }
  }

  private List<Version> selectVersions(ListObjectVersionsResponse page) {
    return Stream.concat(
            page.versions().stream()
                .map(each -> new Version(each.key(), each.versionId(), each.isLatest())),
            page.deleteMarkers().stream()
                .map(each -> new Version(each.key(), each.versionId(), each.isLatest())))
        .filter(version -> version.key().equals(key))
        .toList();
  }

  private void deleteVersion(Version version) {
    attempt.recordProgress();
    client.deleteObject(request -> request.bucket(bucketName).key(key).versionId(version.id()));
  }
}
