package dev.tenure.node.s3;

import dev.tenure.core.port.Bucket;
import dev.tenure.node.loop.ThreadClass;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The bucket port on one connection pool with its own threads.
 *
 * <p>Invariant: each call makes at most one attempt and runs its callback exactly once, through the
 * callback executor. A call never blocks; beyond the pool's size it fails.
 *
 * <p>Thread: any thread may call. A small read or write is signed by one of two threads and then
 * holds none, since a failover makes hundreds at once. Any other call has a background worker.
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
    CompletableFuture<R> start(S3Requests requests, Attempt attempt);
  }

  /** Each of the four operations may keep one request open as its {@link AdaptiveTimeout} probe. */
  static final int PROBE_CONNECTION_COUNT = 4;

  /** The checksums of a larger body would delay the small calls behind it. */
  private static final int MAX_SMALL_UPLOAD_BYTES = 64 << 10;

  /** One goes on while the other refreshes credentials. */
  private static final int SIGNER_COUNT = 2;

  /** They are no virtual threads, whose carriers application code can occupy. */
  private final ExecutorService workers;

  /** They also start the workers, which blocks the caller until the new thread has run. */
  private final ExecutorService signers;

  private final int maxCallCount;
  private final CompletableFuture<S3Requests> requests;
  private final Executor callbackExecutor;
  private final long progressTimeoutNanos;
  private final Map<String, AdaptiveTimeout> timeoutsByOperation = new ConcurrentHashMap<>();
  private final Set<Attempt> attempts = ConcurrentHashMap.newKeySet();
  private volatile Consumer<Sample> sampleListener = _ -> {};

  S3Bucket(
      String poolName,
      int maxConnections,
      Function<Executor, S3Requests> requestsFactory,
      Duration progressTimeout,
      Executor callbackExecutor) {
    // A call delivers its result before it ends, so a caller that keeps maxConnections calls in
    // flight exceeds that number.
    maxCallCount = 2 * (maxConnections + PROBE_CONNECTION_COUNT);
    workers = Executors.newCachedThreadPool(ThreadClass.BACKGROUND.createFactory("s3-" + poolName));
    signers =
        Executors.newFixedThreadPool(
            SIGNER_COUNT, Thread.ofPlatform().daemon().name("s3-sign-" + poolName).factory());
    requests = CompletableFuture.supplyAsync(() -> requestsFactory.apply(workers), signers);
    this.callbackExecutor = callbackExecutor;
    this.progressTimeoutNanos = progressTimeout.toNanos();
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
  public void getRange(String key, long offset, int length, Consumer<GetResult> callback) {
    submit(
        "get",
        key,
        0,
        (s3, attempt) -> s3.getRange(key, offset, length, attempt),
        failure -> failure,
        callback);
  }

  @Override
  public void putConditionally(
      String key, @Nullable String expectedEtag, byte[] body, Consumer<PutResult> callback) {
    Call<PutResult> call = (s3, attempt) -> s3.put(key, expectedEtag, body, attempt);
    submit(
        "put",
        key,
        body.length,
        body.length <= MAX_SMALL_UPLOAD_BYTES
            ? call
            : (s3, attempt) -> startOn(workers, () -> call.start(s3, attempt)),
        failure -> failure,
        callback);
  }

  @Override
  public void list(String prefix, String startAfter, Consumer<ListResult> callback) {
    submit(
        "list",
        prefix,
        0,
        moveToWorker((s3, attempt) -> s3.list(prefix, startAfter, attempt)),
        failure -> failure,
        callback);
  }

  @Override
  public void delete(String key, Consumer<DeleteResult> callback) {
    submit(
        "delete",
        key,
        0,
        moveToWorker((s3, attempt) -> s3.delete(key, attempt)),
        failure -> failure,
        callback);
  }

  @Override
  public void deleteEarlierVersions(String key, Consumer<DeleteResult> callback) {
    submit(
        "delete",
        key,
        0,
        moveToWorker((s3, attempt) -> s3.deleteEarlierVersions(key, attempt)),
        failure -> failure,
        callback);
  }

  private <R> Call<R> moveToWorker(BiFunction<S3Requests, Attempt, R> operation) {
    return (s3, attempt) ->
        CompletableFuture.supplyAsync(() -> operation.apply(s3, attempt), workers);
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
    var _ =
        startCall(call, attempt)
            .exceptionally(error -> asResult.apply(S3Requests.toFailure(error)))
            .thenAccept(
                result -> {
                  attempts.remove(attempt);
                  if (attempt.complete(!(result instanceof Failure))) {
                    deliver.accept(result);
                  }
                });
  }

  private <R> CompletableFuture<R> startCall(Call<R> call, Attempt attempt) {
    try {
      if (attempts.size() > maxCallCount) {
        throw new RejectedExecutionException();
      }
      return startOn(signers, () -> call.start(requests.join(), attempt));
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(
          new IllegalStateException("not sent: the connection pool is exhausted or closed", e));
    }
  }

  private static <R> CompletableFuture<R> startOn(
      Executor executor, Supplier<CompletableFuture<R>> start) {
    return CompletableFuture.completedFuture(start).thenComposeAsync(Supplier::get, executor);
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
    signers.shutdown();
    workers.shutdownNow();
    attempts.forEach(attempt -> attempt.abort("the store was closed"));
    var _ = requests.thenAccept(s3 -> s3.client().pool().close());
  }
}
