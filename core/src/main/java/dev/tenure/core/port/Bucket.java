package dev.tenure.core.port;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An S3 bucket below the cluster's key prefix. Each call is exactly one attempt, and always
 * completes: after about 1.5 s without progress, or longer while the store is slow, it reports
 * {@link Failure}.
 */
public interface Bucket {
  /** The ratio of a store that carries 16,000 requests or 500 MB a second. */
  int REQUEST_EQUIVALENT_BYTES = 32 << 10;

  /** Returns the size of a body whose transfer loads the store as much as one more request. */
  default int getRequestEquivalentBytes() {
    return REQUEST_EQUIVALENT_BYTES;
  }

  void get(String key, Consumer<GetResult> callback);

  /** Like {@link #get}, but a node's adapters do not buffer a body of over {@code maxBytes}. */
  default void getBounded(String key, long maxBytes, Consumer<BoundedResult> callback) {
    get(
        key,
        result ->
            callback.accept(
                result instanceof Found(byte[] body, _) && body.length > maxBytes
                    ? new TooLarge(body.length)
                    : result));
  }

  /**
   * Reads {@code length} bytes, at least 1, from {@code offset} on. The result has fewer, or none,
   * if the body ends before. Its ETag may be empty. The default transfers the whole body.
   */
  default void getRange(String key, long offset, int length, Consumer<GetResult> callback) {
    get(
        key,
        result ->
            callback.accept(
                result instanceof Found found ? found.selectRange(offset, length) : result));
  }

  /** Writes if the key has {@code expectedEtag}, or, if that is null, if the key is absent. */
  void putConditionally(
      String key, @Nullable String expectedEtag, byte[] body, Consumer<PutResult> callback);

  /** Lists one page, in key order. {@code startAfter} is empty for the first page. */
  void list(String prefix, String startAfter, Consumer<ListResult> callback);

  /** In a versioned bucket, it also deletes the key's versions if the store permits that. */
  void delete(String key, Consumer<DeleteResult> callback);

  /** Deletes the noncurrent versions of a key. The default is for a bucket without versions. */
  default void deleteEarlierVersions(String key, Consumer<DeleteResult> callback) {
    callback.accept(new Deleted());
  }

  sealed interface BoundedResult {}

  sealed interface GetResult extends BoundedResult {}

  sealed interface PutResult {}

  sealed interface ListResult {}

  sealed interface DeleteResult {}

  record Found(byte[] body, String etag) implements GetResult {
    /** Returns what {@link Bucket#getRange} reads of this whole body. */
    public Found selectRange(long offset, int length) {
      int start = (int) Math.min(offset, body.length);
      return new Found(
          Arrays.copyOfRange(body, start, start + Math.min(length, body.length - start)), etag);
    }
  }

  record TooLarge(long byteCount) implements BoundedResult {}

  /** NoSuchKey only. A 403 or a missing bucket is a {@link Failure}. */
  record Absent() implements GetResult {}

  record Stored(String etag) implements PutResult {}

  /** A 404, 409 or 412. It does not prove that another writer exists. */
  record Rejected(int status) implements PutResult {}

  record Entry(String key, long size, long modifiedMillis, String etag) {}

  /** If {@code truncated}, {@code entries} is not empty and further keys follow its last one. */
  record Page(List<Entry> entries, boolean truncated) implements ListResult {}

  /** With {@code keepsVersions}, a versioned bucket has only hidden the key's data. */
  record Deleted(boolean keepsVersions) implements DeleteResult {
    public Deleted() {
      this(false);
    }
  }

  /**
   * Any other result; {@code status} is 0 without a response. {@code reason} starts with the error
   * code of a response. A write may still be applied.
   */
  record Failure(int status, String reason)
      implements GetResult, PutResult, ListResult, DeleteResult {
    /** Whether the store has refused the request for its load. */
    public boolean isThrottled() {
      return isThrottling(status);
    }

    public static boolean isThrottling(int status) {
      return status == 503 || status == 429;
    }

    /** Whether the store names the request rate as the cause. Another 503 may be an outage. */
    public boolean isSlowDown() {
      return status == 429 || reason.startsWith("SlowDown");
    }

    /** Whether a policy or a lock forbids the request. A 403 for a skewed clock is not that. */
    public boolean isAccessDenied() {
      return status == 403 && reason.startsWith("AccessDenied");
    }

    /**
     * Whether the cause is probably the configuration: credentials, permissions, the bucket's name
     * or region, or an unsupported request. Only a repetition of such an answer is final.
     */
    public boolean isProbableRefusal() {
      return switch (status) {
        case 0, 200, 408, 409, 429 -> false;
        case 400 -> !reason.startsWith("RequestTimeout");
        default -> status < 500 || status == 501;
      };
    }

    /** Whether the store has answered that the bucket does not exist. */
    public boolean isBucketMissing() {
      return status == 404 && reason.startsWith("NoSuchBucket");
    }
  }
}
