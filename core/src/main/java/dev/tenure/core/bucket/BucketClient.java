package dev.tenure.core.bucket;

import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Bucket.Entry;
import dev.tenure.core.port.Bucket.Failure;
import dev.tenure.core.port.Bucket.Found;
import dev.tenure.core.port.Bucket.Page;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats bucket operations until they are answered or cancelled, with jittered backoff, a bound on
 * concurrency, and optionally a second attempt beside one that is slow. Writes go through {@link
 * ConditionalWriter}.
 *
 * <p>Thread: the loop.
 */
public final class BucketClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(BucketClient.class);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(600);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** About the 95th percentile of a small request to S3. */
  private static final long READ_HEDGE_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

  /** From this many failures in a row on, the bucket counts as down. */
  private static final int OUTAGE_FAILURE_COUNT = 64;

  /**
   * How long an attempt that failed in an outage keeps its slot. The limiter bounds only the
   * concurrency, so a bucket that fails at once would otherwise get thousands of retries a second.
   */
  private static final long OUTAGE_SLOT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The backoffs between this many attempts add up to about a second. */
  private static final int MAX_GET_FAILURE_COUNT = 8;

  static final long NO_HEDGE = -1;

  /** Whether a slow attempt is worth a second request. */
  public enum Urgency {
    HEDGED,
    BACKGROUND
  }

  /** One try at an operation. It calls exactly one method of its {@link AttemptListener}. */
  interface Attempt<T> {
    void start(Bucket bucket, AttemptListener<T> listener);
  }

  interface AttemptListener<T> {
    void succeed(T result);

    /** The bucket is failing or throttling. */
    void fail(Failure failure);

    /** The bucket works, but the attempt settled nothing. */
    void retry();
  }

  private final Bucket bucket;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final RequestLimiter limiter;
  private final HedgeCredit hedgeCredit = new HedgeCredit();
  private final Urgency urgency;
  private final int shareCount;
  private int consecutiveFailureCount;
  private long retryCount;
  private boolean hasRetriedSinceSuccess;
  private @Nullable Failure lastFailure;
  private long lastLogNanos;

  public BucketClient(
      Bucket bucket,
      Scheduler scheduler,
      RandomGenerator random,
      int maxConcurrency,
      Urgency urgency) {
    this(bucket, scheduler, random, maxConcurrency, urgency, 1);
  }

  /**
   * Creates one of {@code shareCount} clients that together have the concurrency and the retry rate
   * of one.
   */
  public BucketClient(
      Bucket bucket,
      Scheduler scheduler,
      RandomGenerator random,
      int maxConcurrency,
      Urgency urgency,
      int shareCount) {
    this.shareCount = shareCount;
    this.bucket = bucket;
    this.scheduler = scheduler;
    this.random = random;
    this.limiter = new RequestLimiter(scheduler, maxConcurrency / shareCount);
    this.urgency = urgency;
    this.lastLogNanos = scheduler.getMonotonicNanos() - LOG_INTERVAL_NANOS;
  }

  public Cancellable get(String key, Consumer<Optional<Found>> callback) {
    return run(key, READ_HEDGE_NANOS, createGet(key), callback);
  }

  /** Like {@link #get}, but passes on only the size of a body of over {@code maxBytes}. */
  public void getBounded(
      String key, long maxBytes, Consumer<Optional<Found>> onAnswer, LongConsumer onTooLarge) {
    Attempt<Runnable> attempt =
        (target, listener) ->
            target.getBounded(
                key,
                maxBytes,
                result -> {
                  switch (result) {
                    case Found found -> listener.succeed(() -> onAnswer.accept(Optional.of(found)));
                    case Bucket.Absent _ ->
                        listener.succeed(() -> onAnswer.accept(Optional.empty()));
                    case Bucket.TooLarge(long size) ->
                        listener.succeed(() -> onTooLarge.accept(size));
                    case Failure failure -> listener.fail(failure);
                  }
                });
    run(key, READ_HEDGE_NANOS, attempt, Runnable::run);
  }

  /** Like {@link #get}, for a body of which only one copy has memory. */
  public void getWithoutHedge(String key, Consumer<Optional<Found>> callback) {
    run(key, NO_HEDGE, createGet(key), callback);
  }

  /** Like {@link #get}, but reports the last of {@link #MAX_GET_FAILURE_COUNT} failures. */
  public void tryGet(String key, Consumer<Optional<Found>> onAnswer, Consumer<Failure> onFailure) {
    var operation = new Operation<>(key, READ_HEDGE_NANOS, createGet(key), onAnswer);
    operation.onExhausted = onFailure;
    operation.submitAttempt();
  }

  private static Attempt<Optional<Found>> createGet(String key) {
    return (target, listener) -> target.get(key, result -> completeGet(result, listener));
  }

  private static void completeGet(
      Bucket.GetResult result, AttemptListener<Optional<Found>> listener) {
    switch (result) {
      case Found found -> listener.succeed(Optional.of(found));
      case Bucket.Absent _ -> listener.succeed(Optional.empty());
      case Failure failure -> listener.fail(failure);
    }
  }

  public Cancellable listPage(String prefix, String startAfter, Consumer<Page> callback) {
    return listPage(prefix, startAfter, NO_HEDGE, callback);
  }

  /** Starts a second attempt if the first takes {@code hedgeNanos}. */
  public Cancellable listPage(
      String prefix, String startAfter, long hedgeNanos, Consumer<Page> callback) {
    return run(
        prefix,
        hedgeNanos,
        (target, listener) ->
            target.list(
                prefix,
                startAfter,
                result -> {
                  switch (result) {
                    case Page page -> listener.succeed(page);
                    case Failure failure -> listener.fail(failure);
                  }
                }),
        callback);
  }

  /** Lists every page. The pages are not one snapshot of the bucket. */
  public Cancellable listAll(String prefix, Consumer<List<Entry>> callback) {
    var listing = new Listing(prefix, callback);
    listing.requestPage("");
    return listing;
  }

  public Cancellable delete(String key, Runnable onDeleted) {
    return delete(key, NO_HEDGE, onDeleted);
  }

  /** Starts a second attempt if the first takes {@code hedgeNanos}. Either may land late. */
  public Cancellable delete(String key, long hedgeNanos, Runnable onDeleted) {
    return this.<Bucket.Deleted>run(
        key,
        hedgeNanos,
        (target, listener) -> target.delete(key, result -> completeDelete(result, listener)),
        _ -> onDeleted.run());
  }

  public void deleteEarlierVersions(String key, Consumer<Bucket.Deleted> callback) {
    run(
        key,
        NO_HEDGE,
        (target, listener) ->
            target.deleteEarlierVersions(key, result -> completeDelete(result, listener)),
        callback);
  }

  private static void completeDelete(
      Bucket.DeleteResult result, AttemptListener<Bucket.Deleted> listener) {
    switch (result) {
      case Bucket.Deleted deleted -> listener.succeed(deleted);
      case Failure failure -> listener.fail(failure);
    }
  }

  public Urgency getUrgency() {
    return urgency;
  }

  /** Returns the number of attempts that failed since the last one that was answered. */
  public int getConsecutiveFailureCount() {
    return consecutiveFailureCount;
  }

  /** Returns the total number of attempts that have failed or settled nothing. */
  public long getRetryCount() {
    return retryCount;
  }

  /** Whether the latest attempt has settled nothing, also if the bucket has answered it. */
  public boolean hasRetriedSinceSuccess() {
    return hasRetriedSinceSuccess;
  }

  public @Nullable Failure getLastFailure() {
    return lastFailure;
  }

  /** Returns the number of attempts that wait for the concurrency bound. */
  public int getWaitingCount() {
    return limiter.getWaitingCount();
  }

  <T> Cancellable run(String key, long hedgeNanos, Attempt<T> attempt, Consumer<T> callback) {
    var operation = new Operation<>(key, hedgeNanos, attempt, callback);
    operation.submitAttempt();
    return operation;
  }

  private final class Listing implements Cancellable {
    private final String prefix;
    private final Consumer<List<Entry>> callback;
    private final List<Entry> entries = new ArrayList<>();
    private Cancellable request = Cancellable.NONE;

    Listing(String prefix, Consumer<List<Entry>> callback) {
      this.prefix = prefix;
      this.callback = callback;
    }

    void requestPage(String startAfter) {
      request =
          listPage(
              prefix,
              startAfter,
              page -> {
                entries.addAll(page.entries());
                if (page.truncated()) {
                  requestPage(entries.getLast().key());
                } else {
                  callback.accept(entries);
                }
              });
    }

    @Override
    public void cancel() {
      request.cancel();
    }
  }

  /** Has at most two attempts in flight, and one timer: for the hedge or for the backoff. */
  private final class Operation<T> implements Cancellable, AttemptListener<T> {
    private final String key;
    private final long hedgeNanos;
    private final Attempt<T> attempt;
    private final Consumer<T> callback;
    private Cancellable timer = Cancellable.NONE;
    private int inFlightCount;
    private long backoffNanos = MIN_BACKOFF_NANOS;
    private @Nullable Consumer<Failure> onExhausted;
    private int failureCount;
    private boolean done;

    Operation(String key, long hedgeNanos, Attempt<T> attempt, Consumer<T> callback) {
      this.key = key;
      this.hedgeNanos = urgency == Urgency.HEDGED ? hedgeNanos : NO_HEDGE;
      this.attempt = attempt;
      this.callback = callback;
      hedgeCredit.recordOperation();
    }

    void submitAttempt() {
      submitAttempt(this);
    }

    private void submitAttempt(AttemptListener<T> listener) {
      inFlightCount++;
      limiter.acquire(() -> startAttempt(listener));
    }

    private void startAttempt(AttemptListener<T> listener) {
      if (done) {
        limiter.release();
        return;
      }
      if (hedgeNanos != NO_HEDGE && inFlightCount == 1) {
        timer = scheduler.schedule(hedgeNanos, this::submitHedge);
      }
      attempt.start(bucket, listener);
    }

    private void submitHedge() {
      if (limiter.hasRoom() && hedgeCredit.tryStartHedge()) {
        submitAttempt(new HedgeListener());
      }
    }

    private final class HedgeListener implements AttemptListener<T> {
      @Override
      public void succeed(T result) {
        if (!done) {
          hedgeCredit.refundHedge();
        }
        Operation.this.succeed(result);
      }

      @Override
      public void fail(Failure failure) {
        Operation.this.fail(failure);
      }

      @Override
      public void retry() {
        Operation.this.retry();
      }
    }

    @Override
    public void succeed(T result) {
      consecutiveFailureCount = 0;
      hasRetriedSinceSuccess = false;
      limiter.recordSuccess();
      limiter.release();
      if (!done) {
        cancel();
        callback.accept(result);
      }
    }

    @Override
    public void fail(Failure failure) {
      consecutiveFailureCount++;
      lastFailure = failure;
      limiter.recordFailure();
      long nowNanos = scheduler.getMonotonicNanos();
      if (consecutiveFailureCount >= 3 && nowNanos - lastLogNanos >= LOG_INTERVAL_NANOS) {
        lastLogNanos = nowNanos;
        LOGGER.warn(
            "bucket requests fail and are retried: key={}, status={}, reason={}",
            key,
            failure.status(),
            failure.reason());
      }
      retry();
      if (onExhausted != null && !done && ++failureCount >= MAX_GET_FAILURE_COUNT) {
        cancel();
        onExhausted.accept(failure);
      }
    }

    @Override
    public void retry() {
      hasRetriedSinceSuccess = true;
      retryCount++;
      inFlightCount--;
      if (consecutiveFailureCount >= OUTAGE_FAILURE_COUNT / shareCount) {
        scheduler.schedule(OUTAGE_SLOT_NANOS * shareCount, limiter::release);
      } else {
        limiter.release();
      }
      // A hedged operation does not wait for its other attempt, which may hang until its timeout.
      if (!done) {
        timer.cancel();
        timer =
            scheduler.schedule(
                random.nextLong(backoffNanos / 2, backoffNanos), this::submitAttempt);
        backoffNanos = Math.min(MAX_BACKOFF_NANOS, backoffNanos * 2);
      }
    }

    @Override
    public void cancel() {
      done = true;
      timer.cancel();
    }
  }
}
