package dev.tenure.node.s3;

import static dev.tenure.node.s3.S3Documents.getText;
import static dev.tenure.node.s3.S3Documents.isNoSuchKey;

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
import dev.tenure.node.s3.HttpConnection.Response;
import dev.tenure.node.s3.KeyVersions.Outcome;
import dev.tenure.node.s3.S3Client.Call;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.protocols.query.unmarshall.XmlElement;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Translates between the bucket port and S3's HTTP interface. An operation that gets no usable
 * response may throw, and {@link #toFailure} describes that.
 *
 * <p>Thread: any that may block. Listings and deletions wait for their responses.
 *
 * @param isVersioned set once a response has shown that the bucket keeps versions
 */
record S3Requests(
    S3Client client, S3Config config, ReplicaDetector replicaDetector, AtomicBoolean isVersioned) {
  private static final int MAX_BODY_BYTES = Integer.MAX_VALUE - 8;
  private static final int MAX_EMPTY_PAGES = 1000;
  private static final Failure WEB_PAGE = new Failure(200, "response is an HTML page");

  CompletableFuture<GetResult> get(String key, Attempt attempt) {
    return get(key, Long.MAX_VALUE, attempt).thenApply(GetResult.class::cast);
  }

  CompletableFuture<BoundedResult> get(String key, long maxBytes, Attempt attempt) {
    int maxResponseBytes = Math.clamp(maxBytes, 0, MAX_BODY_BYTES);
    var call =
        new Call(
            HttpMethod.GET, addPrefix(key), Map.of(), Map.of(), S3Client.NO_BODY, maxResponseBytes);
    return client.send(call, attempt).thenApply(response -> toGetResult(key, response));
  }

  CompletableFuture<GetResult> getRange(String key, long offset, int length, Attempt attempt) {
    var headers = Map.of("range", "bytes=" + offset + "-" + (offset + length - 1));
    var call =
        new Call(HttpMethod.GET, addPrefix(key), Map.of(), headers, S3Client.NO_BODY, length);
    return client
        .send(call, attempt)
        .thenApply(response -> toRangeResult(key, offset, length, response));
  }

  /** HTTP lets a server answer a range with the whole body and 200 (RFC 9110, section 14.2). */
  private GetResult toRangeResult(String key, long offset, int length, Response response) {
    if (response.status() == 416) {
      return new Found(S3Client.NO_BODY, "");
    }
    String range = response.headers().get(HttpHeaderNames.CONTENT_RANGE);
    return switch (toGetResult(key, response)) {
      case Found whole when response.status() == 200 -> whole.selectRange(offset, length);
      case Found part when isRequestedRange(range, offset, length, part.body().length) -> part;
      case Found _, TooLarge _ ->
          new Failure(
              response.status(),
              "the store has not answered the range: offset=%d, length=%d, Content-Range=%s"
                  .formatted(offset, length, range));
      case GetResult other -> other;
    };
  }

  /** A body may be shorter than {@code length} only if it ends with the object. */
  private static boolean isRequestedRange(
      @Nullable String range, long offset, int length, int bodyLength) {
    long end = offset + bodyLength;
    String prefix = "bytes " + offset + "-" + (end - 1) + "/";
    return range != null
        && (bodyLength == length ? range.startsWith(prefix) : range.equals(prefix + end));
  }

  private BoundedResult toGetResult(String key, Response response) {
    if (!response.isSuccessful()) {
      Failure failure = S3Documents.parseError(response);
      return isNoSuchKey(failure) ? new Absent() : failure;
    }
    HttpHeaders headers = response.headers();
    recordVersionId(headers);
    replicaDetector.recordRead(key, headers);
    String length = headers.get(HttpHeaderNames.CONTENT_LENGTH);
    String etag = headers.get(HttpHeaderNames.ETAG);
    if (length == null || Long.parseLong(length) > MAX_BODY_BYTES || etag == null) {
      return new Failure(200, "unusable response: Content-Length=" + length + ", ETag=" + etag);
    }
    return response.isTooLarge()
        ? new TooLarge(Long.parseLong(length))
        : new Found(response.body(), etag);
  }

  /** Object Lock needs a checksum, and several stores refuse the newer kinds. */
  CompletableFuture<PutResult> put(
      String key, @Nullable String expectedEtag, byte[] body, Attempt attempt) {
    var headers = new HashMap<String, String>();
    headers.put("content-length", Integer.toString(body.length));
    headers.put("content-md5", Md5Utils.md5AsBase64(body));
    headers.put("content-type", "application/octet-stream");
    if (expectedEtag == null) {
      headers.put("if-none-match", "*");
    } else {
      headers.put(
          "if-match", config.unquotedEtags() ? expectedEtag.replace("\"", "") : expectedEtag);
    }
    var call =
        new Call(
            HttpMethod.PUT, addPrefix(key), Map.of(), headers, body, S3Client.MAX_DOCUMENT_BYTES);
    return client.send(call, attempt).thenApply(this::toPutResult);
  }

  private PutResult toPutResult(Response response) {
    if (response.status() == 409 || response.status() == 412) {
      return new Rejected(response.status());
    }
    if (!response.isSuccessful()) {
      Failure failure = S3Documents.parseError(response);
      return isNoSuchKey(failure) ? new Rejected(response.status()) : failure;
    }
    if (isWebPage(response)) {
      return WEB_PAGE;
    }
    recordVersionId(response.headers());
    String etag = response.headers().get(HttpHeaderNames.ETAG);
    return etag == null ? new Failure(200, "response has no ETag") : new Stored(etag);
  }

  ListResult list(String prefix, String startAfter, Attempt attempt) {
    String fullPrefix = addPrefix(prefix);
    String previousKey = startAfter.isEmpty() ? "" : addPrefix(startAfter);
    var query = new HashMap<>(Map.of("list-type", "2", "prefix", fullPrefix));
    if (!previousKey.isEmpty()) {
      query.put("start-after", previousKey);
    }
    // S3 may return a truncated page without keys; only its token continues after it.
    for (int pageCount = 0; pageCount < MAX_EMPTY_PAGES; pageCount++) {
      XmlElement page = S3Documents.parse(client.sendAndWait(HttpMethod.GET, "", query, attempt));
      boolean isTruncated = Boolean.parseBoolean(getText(page, "IsTruncated"));
      List<XmlElement> objects = page.getElementsByName("Contents");
      if (!isTruncated || !objects.isEmpty()) {
        return toPage(objects, isTruncated, fullPrefix, previousKey);
      }
      query.put("continuation-token", getText(page, "NextContinuationToken"));
    }
    return new Failure(200, "listing returned " + MAX_EMPTY_PAGES + " empty pages in a row");
  }

  private ListResult toPage(
      List<XmlElement> objects, boolean isTruncated, String fullPrefix, String startAfter) {
    List<Entry> entries = new ArrayList<>(objects.size());
    String previousKey = startAfter;
    for (XmlElement object : objects) {
      String key = getText(object, "Key");
      // Paging by the last key would skip or repeat keys of an unordered listing.
      if (!key.startsWith(fullPrefix) || key.compareTo(previousKey) <= 0) {
        return new Failure(
            200,
            "listing of '%s' is not in key order: '%s' follows '%s'"
                .formatted(fullPrefix, key, previousKey));
      }
      previousKey = key;
      entries.add(
          new Entry(
              key.substring(config.url().keyPrefix().length()),
              Long.parseLong(getText(object, "Size")),
              Instant.parse(getText(object, "LastModified")).toEpochMilli(),
              S3Documents.findText(object, "ETag").orElse("")));
    }
    return new Page(entries, isTruncated);
  }

  /** Leaves only a delete marker if the store refuses to delete the key's versions. */
  DeleteResult delete(String key, Attempt attempt) {
    KeyVersions versions = selectVersions(key, attempt);
    Outcome outcome = isVersioned.get() ? versions.deleteVersions(true) : Outcome.NOT_FOUND;
    DeleteResult result =
        outcome == Outcome.DELETED ? new Deleted() : deleteCurrentVersion(key, attempt);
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
    return new KeyVersions(client, addPrefix(key), attempt);
  }

  /** Some stores give every key of an unversioned bucket the id "null". */
  private void recordVersionId(HttpHeaders headers) {
    String versionId = headers.get("x-amz-version-id");
    if (versionId != null && !versionId.equals(KeyVersions.NULL_VERSION_ID)) {
      isVersioned.set(true);
    }
  }

  private DeleteResult deleteCurrentVersion(String key, Attempt attempt) {
    try {
      Response response = client.sendAndWait(HttpMethod.DELETE, addPrefix(key), Map.of(), attempt);
      return isWebPage(response)
          ? WEB_PAGE
          : new Deleted(Boolean.parseBoolean(response.headers().get("x-amz-delete-marker")));
    } catch (S3Exception e) {
      return isNoSuchKey(e.toFailure()) ? new Deleted() : e.toFailure();
    }
  }

  private String addPrefix(String key) {
    return config.url().keyPrefix() + key;
  }

  /** A store confirms a write without a body. A page is the answer of a front end. */
  private static boolean isWebPage(Response response) {
    return (response.body().length > 0 || response.isTooLarge())
        && response.headers().get(HttpHeaderNames.CONTENT_TYPE, "").startsWith("text/html");
  }

  static Failure toFailure(Throwable error) {
    Throwable cause = error.getCause();
    return switch (error) {
      case S3Exception e -> e.toFailure();
      case CompletionException _, UncheckedIOException _, DecoderException _ when cause != null ->
          toFailure(cause);
      case SSLException _ when cause != null ->
          new Failure(0, "TLS has failed: " + toFailure(cause).reason());
      default -> new Failure(0, Objects.toString(error.getMessage(), error.toString()));
    };
  }
}
