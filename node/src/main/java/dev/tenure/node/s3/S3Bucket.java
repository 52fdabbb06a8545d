package dev.tenure.node.s3;

import dev.tenure.core.port.Bucket;
import dev.tenure.node.loop.ThreadClass;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The bucket port on one connection pool with its own worker threads.
 *
 * <p>Invariant: each call makes at most one attempt and runs its callback exactly once, through the
 * callback executor. A call never blocks; beyond the pool's size it fails.
 *
 * <p>Thread: any thread may call. Signing, I/O and parsing run on the workers.
 */
public final class S3Bucket implements Bucket {
  /**
   * One completed call.
   *
   * @param status the HTTP status of a rejection or failure, else 200
   * @param isFailure the status does not tell: a 404 may be a missing key or a missing bucket, and
   *     a 200 may be unusable
   */
  public record Sample(
      String operation, int status, boolean isFailure, long durationNanos, long byteCount) {}

  private interface Call<R> {
    R execute(S3Requests requests, Attempt attempt) throws IOException;
  }

  /** Each of the four operations may keep one request open as its {@link AdaptiveTimeout} probe. */
  static final int PROBE_CONNECTION_COUNT = 4;

  private static final int MAX_DIRECT_POOL_CONNECTIONS = 64;
  private static final Duration WORKER_IDLE_TIMEOUT = Duration.ofSeconds(60);

  private final ExecutorService workers;

  /**
   * Hands the calls of a large pool to the workers: starting a thread blocks the caller until that
   * thread has run, and a failover makes hundreds of calls at once. The workers are no virtual
   * threads, whose carriers application code can occupy.
   */
  private final Executor dispatcher;

  private final CompletableFuture<S3Requests> requests;
  private final Executor callbackExecutor;
  private final long progressTimeoutNanos;
  private final Map<String, AdaptiveTimeout> timeoutsByOperation = new ConcurrentHashMap<>();
  private final Set<Attempt> attempts = ConcurrentHashMap.newKeySet();
  private volatile Consumer<Sample> sampleListener = _ -> {};

  S3Bucket(
      String poolName,
      int maxConnections,
      Supplier<S3Requests> requestsFactory,
      Duration progressTimeout,
      Executor callbackExecutor) {
    workers = createWorkers(maxConnections, ThreadClass.BACKGROUND.createFactory("s3-" + poolName));
    dispatcher =
        maxConnections <= MAX_DIRECT_POOL_CONNECTIONS
            ? Runnable::run
            : new ThreadPoolExecutor(
                0,
                1,
                WORKER_IDLE_TIMEOUT.toNanos(),
                TimeUnit.NANOSECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name("s3-dispatcher-" + poolName).factory());
    requests = CompletableFuture.supplyAsync(requestsFactory, workers);
    this.callbackExecutor = callbackExecutor;
    this.progressTimeoutNanos = progressTimeout.toNanos();
  }

  private static ExecutorService createWorkers(int maxConnections, ThreadFactory threadFactory) {
    // A worker delivers its result before it is idle again, so a caller that keeps maxConnections
    // calls in flight needs more workers than connections.
    return new ThreadPoolExecutor(
        0,
        2 * (maxConnections + PROBE_CONNECTION_COUNT),
        WORKER_IDLE_TIMEOUT.toNanos(),
        TimeUnit.NANOSECONDS,
        new SynchronousQueue<>(),
        threadFactory);
  }

  /** Reports every completed call to {@code listener}, from any thread. */
  public void setSampleListener(Consumer<Sample> listener) {
    sampleListener = listener;
  }

  @Override
  public void get(String key, Consumer<GetResult> callback) {
    submit("get", key, 0, (s3, attempt) -> s3.get(key, attempt), failure -> failure, callback);
  }

  @Override
  public void getBounded(String key, long maxBytes, Consumer<BoundedResult> callback) {
    submit(
        "get",
        key,
        0,
        (s3, attempt) -> s3.get(key, maxBytes, attempt),
        failure -> failure,
        callback);
  }

  @Override
  public void putConditionally(
      String key, @Nullable String expectedEtag, byte[] body, Consumer<PutResult> callback) {
    submit(
        "put",
        key,
        body.length,
        (s3, attempt) -> s3.put(key, expectedEtag, body, attempt),
        failure -> failure,
        callback);
  }

  @Override
  public void list(String prefix, String startAfter, Consumer<ListResult> callback) {
    submit("list", prefix, 0, (s3, _) -> s3.list(prefix, startAfter), failure -> failure, callback);
  }

  @Override
  public void delete(String key, Consumer<DeleteResult> callback) {
    submit(
        "delete", key, 0, (s3, attempt) -> s3.delete(key, attempt), failure -> failure, callback);
  }

  @Override
  public void deleteEarlierVersions(String key, Consumer<DeleteResult> callback) {
    submit(
        "delete",
        key,
        0,
        (s3, attempt) -> s3.deleteEarlierVersions(key, attempt),
        failure -> failure,
        callback);
  }

  private <R> void submit(
      String operation,
      String key,
      int uploadBytes,
      Call<R> call,
      Function<Failure, R> asResult,
      Consumer<R> callback) {
    long startNanos = System.nanoTime();
    Consumer<R> deliver =
        result -> {
          sampleListener.accept(createSample(operation, result, startNanos, uploadBytes));
          callbackExecutor.execute(() -> callback.accept(result));
        };
    AdaptiveTimeout timeout =
        timeoutsByOperation.computeIfAbsent(
            operation, _ -> new AdaptiveTimeout(progressTimeoutNanos));
    var attempt =
        new Attempt(timeout, key, uploadBytes, failure -> deliver.accept(asResult.apply(failure)));
    attempts.add(attempt);
    dispatcher.execute(() -> startWorker(call, attempt, asResult, deliver));
  }

  private <R> void startWorker(
      Call<R> call, Attempt attempt, Function<Failure, R> asResult, Consumer<R> deliver) {
    try {
      workers.execute(
          () -> {
            try {
              R result = execute(call, attempt, asResult);
              if (attempt.complete(!(result instanceof Failure))) {
                deliver.accept(result);
              }
            } finally {
              // After an Error the attempt stays registered, so that the watchdog completes it.
              if (attempt.isEnded()) {
                attempts.remove(attempt);
              }
            }
          });
    } catch (RejectedExecutionException e) {
      attempts.remove(attempt);
      attempt.abort("not sent: the connection pool is exhausted or closed");
    }
  }

  private <R> R execute(Call<R> call, Attempt attempt, Function<Failure, R> asResult) {
    try {
      return ScopedValue.where(AbortingHttpClient.CURRENT_ATTEMPT, attempt)
          .call(() -> call.execute(requests.join(), attempt));
    } catch (IOException | RuntimeException e) {
      return asResult.apply(S3Requests.toFailure(e));
    }
  }

  private static Sample createSample(
      String operation, Object result, long startNanos, int uploadBytes) {
    int status =
        switch (result) {
          case Failure failure -> failure.status();
          case Rejected rejected -> rejected.status();
          case Absent _ -> 404;
          default -> 200;
        };
    long byteCount = result instanceof Found found ? found.body().length : uploadBytes;
    return new Sample(
        operation, status, result instanceof Failure, System.nanoTime() - startNanos, byteCount);
  }

  void expireOverdueAttempts() {
    long nowNanos = System.nanoTime();
    for (Attempt attempt : attempts) {
      attempt.expireIfOverdue(nowNanos);
    }
    attempts.removeIf(Attempt::isEnded);
  }

  void close() {
    workers.shutdownNow();

    attempts.forEach(attempt -> attempt.abort("the store was closed"));
    var _ = requests.thenAccept(s3 -> s3.client().close());
  }
}
