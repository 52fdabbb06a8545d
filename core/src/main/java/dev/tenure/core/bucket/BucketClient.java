package dev.tenure.core.bucket;

import dev.tenure.core.bucket.RequestQueue.Ticket;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Bucket.Entry;
import dev.tenure.core.port.Bucket.Failure;
import dev.tenure.core.port.Bucket.Found;
import dev.tenure.core.port.Bucket.Page;
import dev.tenure.core.port.Cancellable;
import dev.tenure.core.port.Scheduler;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats bucket operations until they are answered or cancelled, with jittered backoff, and
 * optionally a second attempt beside one that is slow. The {@link RequestLimiter} starts each
 * attempt. Writes go through {@link ConditionalWriter}.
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

  /**
   * After this many failures in a row, a failed attempt keeps its slot for a while. A prefix that
   * fails at once is no outage, and would otherwise get thousands of retries a second.
   */
  private static final int PACED_FAILURE_COUNT = 64;

  private static final long FAILURE_SLOT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The backoffs between this many attempts add up to about a second. */
  private static final int MAX_GET_FAILURE_COUNT = 8;

  private static final long OUTAGE_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A failed read discards its caller's progress, so it waits out a shorter outage. */
  private static final long LONG_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The body of a second attempt has no reservation of its own. */
  private static final int MAX_HEDGED_RANGE_BYTES = 256 << 10;

  static final long NO_HEDGE = -1;

  /** Whether a slow attempt is worth a second request. */
  public enum Urgency {
    HEDGED,
    BACKGROUND
  }

  /**
   * What each attempt of an operation asks of the store.
   *
   * @param byteCount the size of a write's body, or the expected size of a read's
   * @param hedgeNanos the least delay of a second attempt, or {@link #NO_HEDGE}
   */
  record Request(String key, boolean isWrite, long byteCount, long hedgeNanos) {
    /** A deletion waits with the reads, so that it can free space in a full bucket. */
    static Request createWithoutBody(String key, long hedgeNanos) {
      return new Request(key, false, 0, hedgeNanos);
    }
  }

  /** One try at an operation. It calls exactly one method of its {@link AttemptListener}. */
  interface Attempt<T> {
    void start(MeasuredBucket bucket, AttemptListener<T> listener);
  }

  interface AttemptListener<T> {
    void succeed(T result);

    /** The bucket is failing or throttling. */
    void fail(Failure failure);

    /** The bucket works, but the attempt settled nothing. */
    void retry();

    /** Whether the operation has a result or is cancelled. */
    boolean isDone();
  }

  /** Is told the outcome of each attempt, on the loop. */
  public interface AttemptObserver {
    void recordSuccess(String key, boolean isWrite);

    /**
     * Records an attempt after which its operation is repeated.
     *
     * @param failure null if the bucket has answered the attempt without settling it
     * @param retryingNanos the time since the operation's first attempt ended
     */
    void recordRetry(String key, boolean isWrite, @Nullable Failure failure, long retryingNanos);
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final RequestLimiter limiter;
  private final Urgency urgency;
  private final Map<Priority, BucketClient> clientsByPriority;
  private final Set<Operation<?>> waitingOperations = new LinkedHashSet<>();
  private MeasuredBucket bucket;
  private long retryCount;
  private boolean hasRetriedSinceSuccess;
  private boolean isCancelled;
  private @Nullable Failure lastFailure;

  /**
   * Creates a client with a limiter of its own, for work outside a node's core. Latencies only
   * delay its second attempts, because a command's bucket may answer from a cache, or have a queue
   * of its own.
   */
  public BucketClient(
      Bucket bucket,
      Scheduler scheduler,
      RandomGenerator random,
      int maxConcurrency,
      Urgency urgency) {
    this(
        new MeasuredBucket(
            bucket,
            new RequestLimiter(bucket, scheduler.getMonotonicNanos(), false),
            new RequestQueue(Priority.FOREGROUND, scheduler, maxConcurrency, false)),
        random,
        urgency,
        new EnumMap<>(Priority.class));
  }

  private BucketClient(
      MeasuredBucket bucket,
      RandomGenerator random,
      Urgency urgency,
      Map<Priority, BucketClient> clientsByPriority) {
    this.bucket = bucket;
    this.limiter = bucket.limiter();
    this.scheduler = bucket.queue().loop;
    this.random = random;
    this.urgency = urgency;
    this.clientsByPriority = clientsByPriority;
    clientsByPriority.putIfAbsent(bucket.queue().priority, this);
  }

  /** Creates the clients of one loop that share a node's limiter. */
  public record Factory(RequestLimiter limiter, Scheduler scheduler, RandomGenerator random) {
    public BucketClient createClient(Bucket bucket, Priority priority, int maxConcurrency) {
      return createClient(
          bucket,
          new RequestQueue(priority, scheduler, maxConcurrency, false),
          getUrgency(priority));
    }

    /** Creates a reserved client that sends no second attempt. */
    public BucketClient createUnhedgedClient(Bucket bucket, int maxConcurrency) {
      return createClient(
          bucket,
          new RequestQueue(Priority.RESERVED, scheduler, maxConcurrency, false),
          Urgency.BACKGROUND);
    }

    /** Creates a reserved client for the few requests that show whether the bucket works. */
    public BucketClient createProbingClient(Bucket bucket, int maxConcurrency) {
      return createClient(
          bucket,
          new RequestQueue(Priority.RESERVED, scheduler, maxConcurrency, true),
          Urgency.HEDGED);
    }

    private BucketClient createClient(Bucket bucket, RequestQueue queue, Urgency urgency) {
      return new BucketClient(
          new MeasuredBucket(bucket, limiter, queue),
          random,
          urgency,
          new EnumMap<>(Priority.class));
    }

    private static Urgency getUrgency(Priority priority) {
      return priority == Priority.BACKGROUND ? Urgency.BACKGROUND : Urgency.HEDGED;
    }
  }

  /** Returns the client of the same bucket and loop whose requests have {@code priority}. */
  public BucketClient withPriority(Priority priority) {
    BucketClient existing = clientsByPriority.get(priority);
    if (existing != null) {
      return existing;
    }
    var queue = new RequestQueue(priority, scheduler, bucket.queue().maxConcurrency, false);
    return new BucketClient(
        new MeasuredBucket(bucket.target(), limiter, queue),
        random,
        Factory.getUrgency(priority),
        clientsByPriority);
  }

  /** A client for one task whose priority may change while its requests wait. It is cheap. */
  public static final class Task {
    private final BucketClient client;

    public Task(BucketClient parent) {
      client =
          new BucketClient(parent.bucket, parent.random, parent.urgency, parent.clientsByPriority);
    }

    public BucketClient getClient() {
      return client;
    }

    /** Starts no further attempt. One that is in flight may still run its callback. */
    public void cancel() {
      client.isCancelled = true;
      List.copyOf(client.waitingOperations).forEach(Operation::cancel);
    }

    /** Applies to the waiting requests too, which then follow the others of {@code priority}. */
    public void setPriority(Priority priority) {
      MeasuredBucket target = client.withPriority(priority).bucket;
      if (!target.queue().equals(client.bucket.queue())) {
        client.bucket = target;
        List.copyOf(client.waitingOperations).forEach(Operation::resubmitAttempt);
      }
    }
  }

  /** Applies to every client of the same limiter. */
  public void setAttemptObserver(AttemptObserver observer) {
    limiter.attemptObserver = observer;
  }

  /** Describes the requests of the whole node. */
  public BucketAvailability getAvailability() {
    return limiter.availability;
  }

  /** Whether any of the node's foreground requests waits, or the store has a queue or an outage. */
  public boolean isCongested() {
    return limiter.isCongested(scheduler.getMonotonicNanos());
  }

  /** Whether none of the node's recent requests has been answered within 500 ms. */
  public boolean isRouteSlow() {
    return limiter.isRouteSlow(scheduler.getMonotonicNanos());
  }

  /** Returns the node's lowest recent latency of a write, or 0 before the first. */
  public long getBaseWriteNanos() {
    return limiter.getBaseNanos(true);
  }

  /**
   * For the next 2 s, the node's background work yields only to its own foreground work. A delay
   * may also come from a busy network, and some work must not wait for its end.
   */
  public void expediteBackground() {
    limiter.expediteBackground(scheduler.getMonotonicNanos());
  }

  public Cancellable get(String key, Consumer<Optional<Found>> callback) {
    return get(key, 0, callback);
  }

  /** Reads a body that may be large. {@code expectedBytes} is what the limiter counts for it. */
  public Cancellable get(String key, long expectedBytes, Consumer<Optional<Found>> callback) {
    return run(new Request(key, false, expectedBytes, READ_HEDGE_NANOS), createGet(key), callback);
  }

  /** Like {@link #get}, but passes on only the size of a body of over {@code maxBytes}. */
  public void getBounded(
      String key,
      long expectedBytes,
      long maxBytes,
      Consumer<Optional<Found>> onAnswer,
      LongConsumer onTooLarge) {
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
    run(new Request(key, false, expectedBytes, READ_HEDGE_NANOS), attempt, Runnable::run);
  }

  /** Like {@link #get}, for a body of which only one copy has memory. */
  public void getWithoutHedge(String key, long expectedBytes, Consumer<Optional<Found>> callback) {
    run(new Request(key, false, expectedBytes, NO_HEDGE), createGet(key), callback);
  }

  /**
   * Like {@link #get}, but reports the last of {@link #MAX_GET_FAILURE_COUNT} failures.
   *
   * @param failsInOutage whether to fail also while a long outage of reads delays the next attempt,
   *     which the limiter may do until its end
   */
  public void tryGet(
      String key,
      long expectedBytes,
      boolean failsInOutage,
      Consumer<Optional<Found>> onAnswer,
      Consumer<Failure> onFailure) {
    var request = new Request(key, false, expectedBytes, READ_HEDGE_NANOS);
    tryRead(request, createGet(key), failsInOutage, onAnswer, onFailure);
  }

  /**
   * Like {@link #tryGet}, for {@link Bucket#getRange}. The limiter counts {@code length}. It fails
   * in a long outage, and sends no second attempt for a range of over {@link
   * #MAX_HEDGED_RANGE_BYTES}.
   */
  public void tryGetRange(
      String key,
      long offset,
      int length,
      Consumer<Optional<Found>> onAnswer,
      Consumer<Failure> onFailure) {
    if (offset < 0 || length < 1) {
      throw new IllegalArgumentException(
          "a range needs offset >= 0 and length >= 1: key=%s, offset=%d, length=%d"
              .formatted(key, offset, length));
    }
    long hedgeNanos = length > MAX_HEDGED_RANGE_BYTES ? NO_HEDGE : READ_HEDGE_NANOS;
    tryRead(
        new Request(key, false, length, hedgeNanos),
        (target, listener) ->
            target.getRange(key, offset, length, result -> completeGet(result, listener)),
        true,
        onAnswer,
        onFailure);
  }

  private void tryRead(
      Request request,
      Attempt<Optional<Found>> attempt,
      boolean failsInOutage,
      Consumer<Optional<Found>> onAnswer,
      Consumer<Failure> onFailure) {
    var operation = new Operation<>(request, attempt, onAnswer);
    operation.onExhausted = onFailure;
    if (failsInOutage) {
      operation.scheduleOutageCheck(onFailure);
    }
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
    return run(
        Request.createWithoutBody(prefix, NO_HEDGE),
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
    return runDeletion(
        key,
        (target, listener) -> target.delete(key, result -> completeDelete(result, listener)),
        _ -> onDeleted.run());
  }

  public void deleteEarlierVersions(String key, Consumer<Bucket.Deleted> callback) {
    runDeletion(
        key,
        (target, listener) ->
            target.deleteEarlierVersions(key, result -> completeDelete(result, listener)),
        callback);
  }

  private Cancellable runDeletion(
      String key, Attempt<Bucket.Deleted> attempt, Consumer<Bucket.Deleted> callback) {
    var operation = new Operation<>(Request.createWithoutBody(key, NO_HEDGE), attempt, callback);
    operation.isDeletion = true;
    operation.submitAttempt();
    return operation;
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
    return bucket.queue().consecutiveFailureCount;
  }

  /** Whether this client's latest attempt has failed, or the node has an outage. */
  public boolean hasFailures() {
    return bucket.queue().consecutiveFailureCount > 0 || getAvailability().hasOutage();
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

  /** Returns the number of this client's attempts that wait in the limiter. */
  public int getWaitingCount() {
    return limiter.getWaitingCount(bucket.queue());
  }

  int getRequestEquivalentBytes() {
    return limiter.bytesPerCost;
  }

  <T> Cancellable run(Request request, Attempt<T> attempt, Consumer<T> callback) {
    var operation = new Operation<>(request, attempt, callback);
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
  private final class Operation<T> implements Cancellable {
    private final Request request;
    private final Attempt<T> attempt;
    private final Consumer<T> callback;
    private Cancellable timer = Cancellable.NONE;
    private @Nullable Ticket waitingTicket;
    private int inFlightCount;
    private long backoffNanos = MIN_BACKOFF_NANOS;
    private @Nullable Consumer<Failure> onExhausted;
    private Cancellable outageTimer = Cancellable.NONE;
    private boolean isDeletion;
    private int failureCount;
    private @Nullable Long firstRetryNanos;
    private boolean done;

    Operation(Request request, Attempt<T> attempt, Consumer<T> callback) {
      this.request = request;
      this.attempt = attempt;
      this.callback = callback;
    }

    void submitAttempt() {
      if (waitingTicket == null && !isCancelled) {
        waitingTicket = new AttemptRun().ticket;
        waitingTicket.isRepeat = failureCount > 0;
        waitingOperations.add(this);
        limiter.submit(waitingTicket);
      }
    }

    void scheduleOutageCheck(Consumer<Failure> onOutage) {
      Runnable checkOutage =
          () -> {
            if (inFlightCount == 0
                && getAvailability().reads.getOutageNanos(scheduler.getMonotonicNanos())
                    >= LONG_OUTAGE_NANOS) {
              cancel();
              onOutage.accept(new Failure(0, "the bucket has an outage of reads"));
            } else {
              scheduleOutageCheck(onOutage);
            }
          };
      outageTimer = scheduler.schedule(OUTAGE_CHECK_NANOS, checkOutage);
    }

    private RequestQueue selectQueue() {
      return isDeletion ? bucket.queue().getDeletionQueue(failureCount > 0) : bucket.queue();
    }

    void resubmitAttempt() {
      if (waitingTicket != null && limiter.cancel(waitingTicket)) {
        waitingTicket = null;
        submitAttempt();
      }
    }

    private void reportRetry(@Nullable Failure failure) {
      AttemptObserver observer = limiter.attemptObserver;
      if (observer != null) {
        long nowNanos = scheduler.getMonotonicNanos();
        if (firstRetryNanos == null) {
          firstRetryNanos = nowNanos;
        }
        observer.recordRetry(request.key(), request.isWrite(), failure, nowNanos - firstRetryNanos);
      }
    }

    private void submitHedge() {
      if (limiter.mayHedge(bucket.queue(), request.isWrite(), scheduler.getMonotonicNanos())) {
        submitAttempt();
      }
    }

    @Override
    public void cancel() {
      done = true;
      timer.cancel();
      outageTimer.cancel();
      if (waitingTicket != null) {
        limiter.cancel(waitingTicket);
        waitingOperations.remove(this);
      }
    }

    private final class AttemptRun implements AttemptListener<T> {
      final Ticket ticket =
          new Ticket(selectQueue(), request.isWrite(), request.byteCount(), this::start);

      private void start() {
        waitingTicket = null;
        waitingOperations.remove(Operation.this);
        if (done) {
          limiter.release(ticket);
          return;
        }
        timer.cancel();
        if (++inFlightCount == 1 && urgency == Urgency.HEDGED && request.hedgeNanos() != NO_HEDGE) {
          // A distant store would otherwise get every request twice.
          long delayNanos =
              Math.max(request.hedgeNanos(), 2 * limiter.getBaseNanos(request.isWrite()));
          timer = scheduler.schedule(delayNanos, Operation.this::submitHedge);
        }
        attempt.start(bucket, this);
      }

      @Override
      public boolean isDone() {
        return done;
      }

      @Override
      public void succeed(T result) {
        ticket.queue.consecutiveFailureCount = 0;
        if (isDeletion) {
          // Its first attempt has counted there.
          bucket.queue().getDeletionQueue(false).consecutiveFailureCount = 0;
        }
        hasRetriedSinceSuccess = false;
        AttemptObserver observer = limiter.attemptObserver;
        if (observer != null) {
          observer.recordSuccess(request.key(), request.isWrite());
        }
        limiter.release(ticket);
        if (!done) {
          cancel();
          callback.accept(result);
        }
      }

      @Override
      public void fail(Failure failure) {
        ticket.queue.consecutiveFailureCount++;
        lastFailure = failure;
        // The repeats for a key that always fails say nothing about the store's load. Nor do
        // deletions, whose successes are not counted.
        if (++failureCount == 1
            && !isDeletion
            && (failure.isThrottled() || failure.status() == 0)) {
          limiter.recordThrottled();
        }
        long nowNanos = scheduler.getMonotonicNanos();
        if (ticket.queue.consecutiveFailureCount >= 3
            && nowNanos - ticket.queue.nextLogNanos >= 0) {
          ticket.queue.nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
          LOGGER.warn(
              "bucket requests fail and are retried: key={}, status={}, reason={}",
              request.key(),
              failure.status(),
              failure.reason());
        }
        scheduleRetry(failure);
        if (onExhausted != null && !done && failureCount >= MAX_GET_FAILURE_COUNT) {
          cancel();
          onExhausted.accept(failure);
        }
      }

      @Override
      public void retry() {
        scheduleRetry(null);
      }

      private void scheduleRetry(@Nullable Failure failure) {
        inFlightCount--;
        if (ticket.queue.consecutiveFailureCount >= PACED_FAILURE_COUNT
            && ticket.queue.priority != Priority.RESERVED
            && !getAvailability().getDirection(request.isWrite()).hasOutage()) {
          scheduler.schedule(FAILURE_SLOT_NANOS, () -> limiter.release(ticket));
        } else {
          limiter.release(ticket);
        }
        // A hedged operation does not wait for its other attempt, which may hang until its timeout.
        if (!done) {
          hasRetriedSinceSuccess = true;
          retryCount++;
          reportRetry(failure);
          timer.cancel();
          timer =
              scheduler.schedule(
                  random.nextLong(backoffNanos / 2, backoffNanos), Operation.this::submitAttempt);
          backoffNanos = Math.min(MAX_BACKOFF_NANOS, backoffNanos * 2);
        }
      }
    }
  }
}
