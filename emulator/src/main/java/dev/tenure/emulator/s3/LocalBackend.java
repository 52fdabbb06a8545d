package dev.tenure.emulator.s3;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_RANGE;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpHeaderNames.ETAG;
import static io.netty.handler.codec.http.HttpHeaderNames.IF_MATCH;
import static io.netty.handler.codec.http.HttpHeaderNames.IF_NONE_MATCH;
import static io.netty.handler.codec.http.HttpHeaderNames.LAST_MODIFIED;
import static io.netty.handler.codec.http.HttpHeaderNames.RANGE;

import dev.tenure.emulator.storage.ObjectStore;
import dev.tenure.emulator.storage.ObjectStore.Refused;
import dev.tenure.emulator.storage.ObjectStore.StoredObject;
import dev.tenure.emulator.storage.ObjectStore.Written;
import dev.tenure.emulator.storage.ObjectVersion;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The S3 operations that Tenure uses, on an {@link ObjectStore}. Every valid bucket name exists,
 * and signatures are not checked. Any other operation is refused with 501 rather than misread.
 *
 * <p>Thread: safe for any thread. One background thread compacts the store.
 */
public final class LocalBackend implements Backend {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalBackend.class);
  private static final int MAX_KEY_BYTES = 1024;
  private static final Duration RACE_WINDOW = Duration.ofMillis(20);
  private static final Pattern BUCKET_NAME = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");
  private static final DateTimeFormatter HTTP_DATE =
      DateTimeFormatter.ofPattern("EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);
  private static final Set<String> SUPPORTED_PARAMETERS =
      Set.of(
          "continuation-token",
          "delimiter",
          "encoding-type",
          "fetch-owner",
          "list-type",
          "marker",
          "max-keys",
          "prefix",
          "start-after",
          "x-id");

  private final ObjectStore store;
  private final ScheduledExecutorService compactor;

  public LocalBackend(Path directory) throws IOException {
    store = new ObjectStore(directory, ObjectStore.DEFAULT_LOG_FILE_BYTES);
    compactor =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("emulator-compaction").daemon().factory());
    var _ = compactor.scheduleWithFixedDelay(this::compactStore, 1, 1, TimeUnit.SECONDS);
  }

  private void compactStore() {
    try {
      store.compact();
    } catch (IOException e) {
      LOGGER.warn("compaction failed and will be retried: {}", e.toString());
    }
  }

  @Override
  public S3Response execute(S3Request request, Deviations deviations)
      throws IOException, InterruptedException {
    if (!BUCKET_NAME.matcher(request.bucket()).matches()) {
      return S3Response.createError(400, "InvalidBucketName", "expected /BUCKET or /BUCKET/KEY");
    }
    if (request.key().length() > MAX_KEY_BYTES) {
      return S3Response.createError(
          400, "KeyTooLongError", "a key has at most " + MAX_KEY_BYTES + " bytes");
    }
    if (!SUPPORTED_PARAMETERS.containsAll(request.parameters().keySet())
        || request.headers().contains("x-amz-copy-source")
        || (request.isConditional() && !request.method().equals(HttpMethod.PUT))) {
      return refuseUnsupported(request);
    }
    if (request.key().isEmpty()) {
      return switch (request.getOperation()) {
        case "LIST" -> new Listing(store, request).createPage(deviations.maxListKeys());
        case "PUT", "HEAD" -> S3Response.createEmpty(200);
        default -> refuseUnsupported(request);
      };
    }
    String storeKey = request.bucket() + "/" + request.key();
    return switch (request.getOperation()) {
      case "GET", "HEAD" -> getObject(storeKey, request, deviations);
      case "PUT" -> putObject(storeKey, request, deviations);
      case "DELETE" -> {
        store.delete(storeKey);
        S3Response response = S3Response.createEmpty(204);
        yield deviations.deleteMarkers()
            ? response.setHeader("x-amz-delete-marker", true)
            : response;
      }
      default -> refuseUnsupported(request);
    };
  }

  private S3Response getObject(String storeKey, S3Request request, Deviations deviations)
      throws IOException {
    String rangeHeader = deviations.ignoreRange() ? null : request.headers().get(RANGE);
    // A read fails without an error only if a write or a compaction completed during it.
    for (StoredObject object; (object = store.find(storeKey)) != null; ) {
      ObjectVersion version = object.getVersion();
      ByteRange range = ByteRange.parse(rangeHeader, version.size());
      if (range != null && range.length() == 0) {
        return S3Response.createError(
            416, "InvalidRange", "the range starts beyond the size " + version.size());
      }
      ByteRange part = range == null ? new ByteRange(0, version.size()) : range;
      int readLength = request.method().equals(HttpMethod.HEAD) ? 0 : part.length();
      byte[] body = store.read(storeKey, object, part.offset(), readLength);
      if (body != null) {
        S3Response response =
            S3Response.create(range == null ? 200 : 206, body)
                .setHeader(CONTENT_LENGTH, part.length())
                .setHeader(CONTENT_TYPE, "application/octet-stream")
                .setHeader(ETAG, version.getEtag())
                .setHeader(
                    LAST_MODIFIED,
                    HTTP_DATE.format(Instant.ofEpochMilli(version.modifiedMillis())));
        if (range != null) {
          int lastIndex = range.offset() + range.length() - 1;
          response.setHeader(
              CONTENT_RANGE, "bytes " + range.offset() + "-" + lastIndex + "/" + version.size());
        }
        return response;
      }
    }
    return createNoSuchKey();
  }

  private S3Response putObject(String storeKey, S3Request request, Deviations deviations)
      throws IOException, InterruptedException {
    String ifMatch = request.headers().get(IF_MATCH);
    String ifNoneMatch = request.headers().get(IF_NONE_MATCH);
    if (ifNoneMatch != null && (ifMatch != null || !ifNoneMatch.equals("*"))) {
      return refuseUnsupported(request);
    }
    byte[] body = AwsChunkedDecoder.decodeBody(request);
    Predicate<@Nullable ObjectVersion> condition =
        current ->
            current == null
                ? ifMatch == null || deviations.missingKeyStatus() == 200
                : ifNoneMatch == null && (ifMatch == null || matchesEtag(ifMatch, current));
    Predicate<@Nullable ObjectVersion> precondition =
        switch (deviations.preconditions()) {
          case ENFORCED -> condition;
          case IGNORED -> _ -> true;
          case RACY -> {
            StoredObject object = store.find(storeKey);
            boolean satisfied = condition.test(object == null ? null : object.getVersion());
            Thread.sleep(RACE_WINDOW);
            yield _ -> satisfied;
          }
        };
    return switch (store.put(storeKey, body, precondition)) {
      case Written written ->
          S3Response.createEmpty(200).setHeader(ETAG, written.version().getEtag());
      case Refused refused when refused.current() == null && deviations.missingKeyStatus() == 404 ->
          createNoSuchKey();
      case Refused _ -> S3Response.createPreconditionFailed();
    };
  }

  private static boolean matchesEtag(String ifMatch, ObjectVersion current) {
    return ifMatch.equals("*") || current.getEtag().equals('"' + ifMatch.replace("\"", "") + '"');
  }

  private static S3Response createNoSuchKey() {
    return S3Response.createError(404, "NoSuchKey", "the key does not exist");
  }

  private static S3Response refuseUnsupported(S3Request request) {
    return S3Response.createError(
        501,
        "NotImplemented",
        "the emulator does not implement this form of " + request.method() + " " + request.uri());
  }

  @Override
  public boolean supportsDeviations() {
    return true;
  }

  @Override
  public void close() throws IOException {
    compactor.close();
    store.close();
  }
}
