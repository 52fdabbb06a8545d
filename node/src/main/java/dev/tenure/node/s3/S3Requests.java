package dev.tenure.node.s3;

import dev.tenure.core.port.Bucket.Absent;
import dev.tenure.core.port.Bucket.BoundedResult;
import dev.tenure.core.port.Bucket.DeleteResult;
import dev.tenure.core.port.Bucket.Deleted;
import dev.tenure.core.port.Bucket.Entry;
import dev.tenure.core.port.Bucket.Failure;
import dev.tenure.core.port.Bucket.Found;
import dev.tenure.core.port.Bucket.GetResult;
import dev.tenure.core.port.Bucket.ListResult;
import dev.tenure.core.port.Bucket.Page;
import dev.tenure.core.port.Bucket.PutResult;
import dev.tenure.core.port.Bucket.Rejected;
import dev.tenure.core.port.Bucket.Stored;
import dev.tenure.core.port.Bucket.TooLarge;
import dev.tenure.node.s3.KeyVersions.Outcome;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.S3Response;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Translates between the bucket port and blocking SDK calls. A response that is not an expected
 * result throws, and {@link #toFailure} describes it.
 *
 * <p>Thread: any worker of an {@link S3Bucket}.
 *
 * @param isVersioned set once a response has shown that the bucket keeps versions
 */
record S3Requests(S3Client client, BucketUrl url, AtomicBoolean isVersioned) {
  private static final int MAX_BODY_BYTES = Integer.MAX_VALUE - 8;
  private static final int MAX_EMPTY_PAGES = 1000;
  private static final Failure WEB_PAGE = new Failure(200, "response is an HTML page");

  GetResult get(String key, Attempt attempt) throws IOException {
    return (GetResult) get(key, Long.MAX_VALUE, attempt);
  }

  BoundedResult get(String key, long maxBytes, Attempt attempt) throws IOException {
    GetObjectRequest request =
        GetObjectRequest.builder().bucket(url.bucketName()).key(url.keyPrefix() + key).build();
    try (ResponseInputStream<GetObjectResponse> stream = client.getObject(request)) {
      GetObjectResponse response = stream.response();
      recordVersionId(response.versionId());
      Long length = response.contentLength();
      if (length == null || length > MAX_BODY_BYTES || response.eTag() == null) {
        stream.abort();
        return new Failure(
            200, "unusable response: Content-Length=" + length + ", ETag=" + response.eTag());
      }
      if (length > maxBytes) {
        stream.abort();
        return new TooLarge(length);
      }
      return new Found(readFully(stream, length.intValue(), attempt), response.eTag());
    } catch (AwsServiceException e) {
      if (isNoSuchKey(e)) {
        return new Absent();
      }
      throw e;
    }
  }

  private static byte[] readFully(InputStream stream, int length, Attempt attempt)
      throws IOException {
    byte[] body = new byte[length];
    for (int index = 0; index < length; ) {
      attempt.recordProgress();
      int byteCount = stream.read(body, index, length - index);
      if (byteCount < 0) {
        throw new IOException("response body ended after " + index + " of " + length + " bytes");
      }
      index += byteCount;
    }
    return body;
  }

  PutResult put(String key, @Nullable String expectedEtag, byte[] body, Attempt attempt) {
    PutObjectRequest request =
        PutObjectRequest.builder()
            .bucket(url.bucketName())
            .key(url.keyPrefix() + key)
            .contentMD5(Md5Utils.md5AsBase64(body))
            .ifMatch(expectedEtag)
            .ifNoneMatch(expectedEtag == null ? "*" : null)
            .build();
    RequestBody content =
        RequestBody.fromContentProvider(
            () -> openUpload(body, attempt), body.length, "application/octet-stream");
    try {
      PutObjectResponse response = client.putObject(request, content);
      if (isWebPage(response)) {
        return WEB_PAGE;
      }
      recordVersionId(response.versionId());
      String etag = response.eTag();
      return etag == null ? new Failure(200, "response has no ETag") : new Stored(etag);
    } catch (AwsServiceException e) {
      if (e.statusCode() == 409 || e.statusCode() == 412 || isNoSuchKey(e)) {
        return new Rejected(e.statusCode());
      }
      throw e;
    }
  }

  private static InputStream openUpload(byte[] body, Attempt attempt) {
    return new ByteArrayInputStream(body) {
      @Override
      public synchronized int read(byte[] target, int offset, int length) {
        attempt.recordProgress();
        return super.read(target, offset, length);
      }
    };
  }

  ListResult list(String prefix, String startAfter) {
    String fullPrefix = url.keyPrefix() + prefix;
    String previousKey = startAfter.isEmpty() ? "" : url.keyPrefix() + startAfter;
    ListObjectsV2Request.Builder request =
        ListObjectsV2Request.builder()
            .bucket(url.bucketName())
            .prefix(fullPrefix)
            .startAfter(previousKey.isEmpty() ? null : previousKey);
    // S3 may return a truncated page without keys; only its token continues after it.
    for (int pageCount = 0; pageCount < MAX_EMPTY_PAGES; pageCount++) {
      ListObjectsV2Response response = client.listObjectsV2(request.build());
      if (response.isTruncated() == null) {
        return new Failure(200, "listing has no IsTruncated element");
      }
      if (!response.isTruncated() || !response.contents().isEmpty()) {
        return toPage(response, fullPrefix, previousKey);
      }
      request.continuationToken(response.nextContinuationToken());
    }
    return new Failure(200, "listing returned " + MAX_EMPTY_PAGES + " empty pages in a row");
  }

  private ListResult toPage(ListObjectsV2Response response, String fullPrefix, String startAfter) {
    List<Entry> entries = new ArrayList<>(response.contents().size());
    String previousKey = startAfter;
    for (S3Object object : response.contents()) {
      // Paging by the last key would skip or repeat keys of an unordered listing.
      if (!object.key().startsWith(fullPrefix) || object.key().compareTo(previousKey) <= 0) {
        return new Failure(
            200,
            "listing of '%s' is not in key order: '%s' follows '%s'"
                .formatted(fullPrefix, object.key(), previousKey));
      }
      previousKey = object.key();
      entries.add(
          new Entry(
              object.key().substring(url.keyPrefix().length()),
              object.size(),
              object.lastModified().toEpochMilli(),
              object.eTag()));
    }
    return new Page(entries, response.isTruncated());
  }

  /** Leaves only a delete marker if the store refuses to delete the key's versions. */
  DeleteResult delete(String key, Attempt attempt) {
    KeyVersions versions = selectVersions(key, attempt);
    Outcome outcome = isVersioned.get() ? versions.deleteVersions(true) : Outcome.NOT_FOUND;
    DeleteResult result = outcome == Outcome.DELETED ? new Deleted() : deleteCurrentVersion(key);
    if (outcome == Outcome.NOT_FOUND && result.equals(new Deleted(true))) {
      isVersioned.set(true);
      return new Deleted(versions.deleteVersions(true) != Outcome.DELETED);
    }
    return result;
  }

  DeleteResult deleteEarlierVersions(String key, Attempt attempt) {
    return new Deleted(
        isVersioned.get() && selectVersions(key, attempt).deleteVersions(false) != Outcome.DELETED);
  }

  private KeyVersions selectVersions(String key, Attempt attempt) {
    return new KeyVersions(client, url.bucketName(), url.keyPrefix() + key, attempt);
  }

  /** Some stores give every key of an unversioned bucket the id "null". */
  private void recordVersionId(@Nullable String versionId) {
    if (versionId != null && !versionId.equals(KeyVersions.NULL_VERSION_ID)) {
      isVersioned.set(true);
    }
  }

  private DeleteResult deleteCurrentVersion(String key) {
    try {
      DeleteObjectResponse response =
          client.deleteObject(
              request -> request.bucket(url.bucketName()).key(url.keyPrefix() + key));
      return isWebPage(response)
          ? WEB_PAGE
          : new Deleted(Boolean.TRUE.equals(response.deleteMarker()));
    } catch (AwsServiceException e) {
      if (!isNoSuchKey(e)) {
        throw e;
      }
    }
    return new Deleted();
  }

  /** A store confirms a write without a body. A page is the answer of a front end. */
  private static boolean isWebPage(S3Response response) {
    var http = response.sdkHttpResponse();
    return http.statusCode() != 204
        && http.firstMatchingHeader("Content-Type").orElse("").startsWith("text/html")
        && !http.firstMatchingHeader("Content-Length").orElse("").equals("0");
  }

  private static boolean isNoSuchKey(AwsServiceException e) {
    return e.statusCode() == 404
        && e.awsErrorDetails() != null
        && "NoSuchKey".equals(e.awsErrorDetails().errorCode());
  }

  static Failure toFailure(Exception exception) {
    if (exception instanceof AwsServiceException e && e.awsErrorDetails() != null) {
      return new Failure(
          e.statusCode(),
          Objects.toString(e.awsErrorDetails().errorCode(), "HTTP " + e.statusCode())
              + ": "
              + Objects.toString(e.awsErrorDetails().errorMessage(), "no message"));
    }
    return new Failure(0, Objects.toString(exception.getMessage(), exception.toString()));
  }
}
