package dev.tenure.node.s3;

import static dev.tenure.node.s3.S3Documents.findText;
import static dev.tenure.node.s3.S3Documents.getText;

import dev.tenure.core.port.Bucket.Failure;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;

/**
 * Deletes the versions of one key of a versioned bucket.
 *
 * <p>Invariant: the latest version goes last, so an interruption makes no earlier one current.
 *
 * @param key includes the cluster's prefix
 */
record KeyVersions(S3Client client, String key, Attempt attempt) {
  /** The codes of a 400 for a locked version, and of stores that do not know the parameters. */
  private static final List<String> REFUSAL_CODES =
      List.of("InvalidRequest:", "InvalidArgument:", "NotImplemented:");

  /** A write reuses this id while versioning is suspended, so it may become the latest version. */
  static final String NULL_VERSION_ID = "null";

  private record Version(String id, boolean isLatest) {}

  enum Outcome {
    DELETED,
    /** The listing was empty, as it also is in a store that ignores the parameter for versions. */
    NOT_FOUND,
    KEPT
  }

  Outcome deleteVersions(boolean includesLatest) {
    try {
      while (true) {
        XmlElement page = readDocument(Map.of("versions", "", "prefix", key));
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
        if (!Boolean.parseBoolean(findText(page, "IsTruncated").orElse(""))
            || deletable.isEmpty()) {
          versions.stream()
              .filter(version -> includesLatest && version.isLatest())
              .forEach(this::deleteVersion);
          return deletable.size() == earlier.size() ? Outcome.DELETED : Outcome.KEPT;
        }
      }
    } catch (S3Exception e) {
      if (isFinalRefusal(e.toFailure())) {
        return Outcome.KEPT;
      }
      throw e;
    }
  }

  /** A kept version is not tried again, so any answer that is not listed here is repeated. */
  private static boolean isFinalRefusal(Failure failure) {
    return switch (failure.status()) {
      case 400 -> REFUSAL_CODES.stream().anyMatch(failure.reason()::startsWith);
      case 405, 501 -> true;
      default -> failure.isAccessDenied() || failure.reason().startsWith("Forbidden:");
    };
  }

  private boolean isVersioningEnabled() {
    try {
      return findText(readDocument(Map.of("versioning", "")), "Status")
          .orElse("")
          .equals("Enabled");
    } catch (S3Exception e) {
      if (isFinalRefusal(e.toFailure())) {
        return false;
      }
      throw e;
    }
  }

  private XmlElement readDocument(Map<String, String> query) {
    return S3Documents.parse(client.sendAndWait(HttpMethod.GET, "", query, attempt));
  }

  private List<Version> selectVersions(XmlElement page) {
    return Stream.of("Version", "DeleteMarker")
        .flatMap(name -> page.getElementsByName(name).stream())
        .filter(element -> getText(element, "Key").equals(key))
        .map(
            element ->
                new Version(
                    getText(element, "VersionId"),
                    Boolean.parseBoolean(getText(element, "IsLatest"))))
        .toList();
  }

  private void deleteVersion(Version version) {
    client.sendAndWait(HttpMethod.DELETE, key, Map.of("versionId", version.id()), attempt);
  }
}
