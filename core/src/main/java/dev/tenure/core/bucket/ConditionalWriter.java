package dev.tenure.core.bucket;

import dev.tenure.core.bucket.BucketClient.AttemptListener;
import dev.tenure.core.bucket.BucketClient.Request;
import dev.tenure.core.model.Pending;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Bucket.Failure;
import dev.tenure.core.port.Bucket.Found;
import dev.tenure.core.port.Cancellable;
import dev.tenure.wire.MalformedDataException;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes every key in the bucket (R4). No error proves anything: the same bytes are sent again
 * until a response or a read of the key shows them stored, or shows another writer's bytes.
 *
 * <p>Bytes that Tenure did not write, such as a front end's error page, are a failure. They count
 * as the key's content only after the store has rejected two attempts beside the same ETag.
 *
 * <p>The caller keeps one unresolved write per key, and makes each body of a key that is rewritten
 * unique, because equal bodies have equal ETags.
 */
public final class ConditionalWriter {
  /** About the 90th percentile of a small PUT to S3. */
  private static final long HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(120);

  /** Just above the median, so two writes in five are sent twice. */
  private static final long EARLY_HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** In units of {@link Bucket#getRequestEquivalentBytes}, which makes it 2 MiB. */
  private static final long MAX_HEDGED_BODY_COST = 64;

  private static final int MAX_PROBE_ATTEMPTS = 5;

  public sealed interface Outcome {}

  public record Applied(String etag) implements Outcome {}

  /** Another writer holds the key now. Our write may still have been applied before that. */
  public record Superseded(Found current) implements Outcome {}

  private final BucketClient client;
  private final long hedgeNanos;

  public ConditionalWriter(BucketClient client) {
    this(client, HEDGE_NANOS);
  }

  private ConditionalWriter(BucketClient client, long hedgeNanos) {
    this.client = client;
    this.hedgeNanos = hedgeNanos;
  }

  /** Returns a writer for the few writes that all objects of a failed node wait for. */
  public static ConditionalWriter createForRecovery(BucketClient client) {
    return new ConditionalWriter(client, EARLY_HEDGE_NANOS);
  }

  /**
   * Replaces the version with {@code expectedEtag}, or creates the key if that is null. A write
   * that is cancelled may still be applied at any later time.
   */
  public Cancellable write(
      String key, @Nullable String expectedEtag, byte[] body, Consumer<Outcome> callback) {
    return start(new Write(key, expectedEtag, body, null), callback);
  }

  /**
   * Like {@link #write}, but if the key has been deleted, it runs {@code onMissing} and creates the
   * key. {@code body} must not depend on the deleted version.
   */
  public void writeOrRecreate(
      String key,
      @Nullable String expectedEtag,
      byte[] body,
      Runnable onMissing,
      Consumer<Outcome> callback) {
    BooleanSupplier recreatesKey =
        () -> {
          onMissing.run();
          return true;
        };
    start(new Write(key, expectedEtag, body, recreatesKey), callback);
  }

  /** Like {@link #write}, but the result is empty if the key has been deleted. */
  public void writeUnlessDeleted(
      String key,
      @Nullable String expectedEtag,
      byte[] body,
      Consumer<Optional<Outcome>> callback) {
    var isDeleted = new Pending<Boolean>();
    Cancellable write =
        start(
            new Write(
                key,
                expectedEtag,
                body,
                () -> {
                  isDeleted.complete(true);
                  return false;
                }),
            outcome -> callback.accept(Optional.of(outcome)));
    isDeleted.await(
        _ -> {
          write.cancel();
          callback.accept(Optional.empty());
        });
  }

  /**
   * Creates a key, or replaces its damaged content. It is {@link Superseded} only by an intact
   * body.
   */
  public void createOrRepair(String key, byte[] body, Consumer<Outcome> callback) {
    repair(key, null, body, callback);
  }

  /**
   * Reports whether it can create the unused {@code key}, after a single attempt to delete it
   * again. It retries only a conflict, which is spurious for such a key.
   */
  public void probeWrite(String key, Consumer<Boolean> callback) {
    client.<Boolean>run(
        new Request(key, true, 0, BucketClient.NO_HEDGE),
        (bucket, listener) -> attemptProbeWrite(bucket, key, 1, listener),
        callback);
  }

  private static void attemptProbeWrite(
      Bucket bucket, String key, int attemptNumber, AttemptListener<Boolean> listener) {
    bucket.putConditionally(
        key,
        null,
        new byte[] {'\n'},
        result -> {
          if (result instanceof Bucket.Rejected && attemptNumber < MAX_PROBE_ATTEMPTS) {
            attemptProbeWrite(bucket, key, attemptNumber + 1, listener);
          } else {
            bucket.delete(key, _ -> listener.succeed(result instanceof Bucket.Stored));
          }
        });
  }

  /** Sends one request. If that does not report success, it may still be applied at any time. */
  public void writeOnce(
      String key, @Nullable String expectedEtag, byte[] body, Consumer<Bucket.PutResult> callback) {
    client.<Bucket.PutResult>run(
        new Request(key, true, body.length, BucketClient.NO_HEDGE),
        (bucket, listener) -> bucket.putConditionally(key, expectedEtag, body, listener::succeed),
        callback);
  }

  /** Like {@link #writeOnce} for an absent key, without waiting for any limiter. */
  public static void createOnce(
      Bucket bucket, String key, byte[] body, Consumer<Bucket.PutResult> callback) {
    bucket.putConditionally(key, null, body, callback);
  }

  /** Sends one request, which may fail. */
  public void deleteOnce(String key, Runnable onDone) {
    client.<Boolean>run(
        Request.createWithoutBody(key, BucketClient.NO_HEDGE),
        (bucket, listener) -> bucket.delete(key, _ -> listener.succeed(true)),
        _ -> onDone.run());
  }

  /** Whether {@code stored} is an envelope or a JSON document of any format version. */
  public static boolean isIntact(byte[] stored) {
    try {
      Envelope.checkIntegrity(stored);
      return true;
    } catch (MalformedDataException _) {
      return Json.findFormatVersion(stored).isPresent();
    }
  }

  private void repair(
      String key, @Nullable String damagedEtag, byte[] body, Consumer<Outcome> callback) {
    writeOrRecreate(
        key,
        damagedEtag,
        body,
        () -> {},
        outcome -> {
          if (outcome instanceof Superseded(Found found) && !isIntact(found.body())) {
            repair(key, found.etag(), body, callback);
          } else {
            callback.accept(outcome);
          }
        });
  }

  private Cancellable start(Write write, Consumer<Outcome> callback) {
    return client.run(createRequest(write.key, write.body), write, callback);
  }

  private Request createRequest(String key, byte[] body) {
    boolean isHedged = body.length <= MAX_HEDGED_BODY_COST * client.getRequestEquivalentBytes();
    return new Request(key, true, body.length, isHedged ? hedgeNanos : BucketClient.NO_HEDGE);
  }

  private static final class Write implements BucketClient.Attempt<Outcome> {
    private final String key;
    private final @Nullable String expectedEtag;
    private final byte[] body;

    /** Runs if the key has been deleted, and returns whether to create it. */
    private final @Nullable BooleanSupplier onMissing;

    private @Nullable String damagedEtag;

    Write(
        String key,
        @Nullable String expectedEtag,
        byte[] body,
        @Nullable BooleanSupplier onMissing) {
      this.key = key;
      this.expectedEtag = expectedEtag;
      this.body = body;
      this.onMissing = onMissing;
    }

    @Override
    public void start(MeasuredBucket bucket, AttemptListener<Outcome> listener) {
      bucket.putConditionally(
          key,
          expectedEtag,
          body,
          result -> {
            switch (result) {
              case Bucket.Stored(String etag) -> listener.succeed(new Applied(etag));
              case Bucket.Rejected _ -> readBack(bucket, listener, null);
              case Failure failure -> readBack(bucket, listener, failure);
            }
          });
    }

    /**
     * A store that throttles gets no further request, since a repeat of an applied write is
     * rejected, and read back then. The own lease is read if reads work, which shows a revocation.
     */
    private static boolean isReadBackUseful(MeasuredBucket bucket, Failure putFailure) {
      return !bucket.hasReadOutage() && (!putFailure.isThrottled() || bucket.queue().ignoresOutage);
    }

    /** {@code putFailure} is null if the store has rejected the attempt. */
    private void readBack(
        MeasuredBucket bucket, AttemptListener<Outcome> listener, @Nullable Failure putFailure) {
      Runnable onUnchanged = putFailure == null ? listener::retry : () -> listener.fail(putFailure);
      if (listener.isDone() || (putFailure != null && !isReadBackUseful(bucket, putFailure))) {
        onUnchanged.run();
        return;
      }
      bucket.get(
          key,
          result -> {
            switch (result) {
              case Found found when Arrays.equals(found.body(), body) -> {
                bucket.recordAppliedWrite();
                listener.succeed(new Applied(found.etag()));
              }
              case Found found when found.etag().equals(expectedEtag) -> onUnchanged.run();
              case Found found
                  when isIntact(found.body())
                      || (putFailure == null && found.etag().equals(damagedEtag)) ->
                  listener.succeed(new Superseded(found));
              case Found found -> {
                damagedEtag = putFailure == null ? found.etag() : null;
                onUnchanged.run();
              }
              case Bucket.Absent _ when expectedEtag == null -> onUnchanged.run();
              case Bucket.Absent _ when onMissing != null -> {
                if (onMissing.getAsBoolean()) {
                  new Write(key, null, body, null).start(bucket, listener);
                } else {
                  listener.retry();
                }
              }
              case Bucket.Absent _ ->
                  listener.fail(new Failure(404, "a key that Tenure never deletes is missing"));
              case Failure failure -> listener.fail(failure);
            }
          });
    }
  }
}
