package dev.tenure.node.s3;

import dev.tenure.core.port.Bucket.Failure;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.Abortable;

/**
 * The deadline of one bucket call, which every transferred byte extends.
 *
 * <p>Invariant: exactly one of the worker and the watchdog completes the call.
 *
 * <p>Thread: a worker reports progress while the watchdog calls {@link #expireIfOverdue}.
 */
final class Attempt {
  /** Bounds what precedes the HTTP request: queueing, class loading and fetching credentials. */
  private static final long PREPARATION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * After the last byte of an upload, the store has to drain socket buffers and commit the object,
   * which shows no progress. This allows for that at 20 MB/s.
   */
  private static final long COMMIT_NANOS_PER_BYTE = 50;

  private final long timeoutNanos;
  private final Consumer<Failure> onTimeout;
  private final AtomicBoolean completed = new AtomicBoolean();
  private volatile long deadlineNanos = System.nanoTime() + PREPARATION_NANOS;
  private volatile @Nullable Abortable request;

  Attempt(long progressTimeoutNanos, int uploadBytes, Consumer<Failure> onTimeout) {
    this.timeoutNanos = progressTimeoutNanos + uploadBytes * COMMIT_NANOS_PER_BYTE;
    this.onTimeout = onTimeout;
  }

  /** Makes a timeout close the connection of {@code httpRequest}. */
  void attachRequest(Abortable httpRequest) {
    request = httpRequest;
    recordProgress();
    if (completed.get()) {
      httpRequest.abort();
    }
  }

  void recordProgress() {
    deadlineNanos = System.nanoTime() + timeoutNanos;
  }

  /** Returns true to the one caller that may deliver the result. */
  boolean tryComplete() {
    return completed.compareAndSet(false, true);
  }

  boolean isCompleted() {
    return completed.get();
  }

  void expireIfOverdue(long nowNanos) {
    if (nowNanos - deadlineNanos > 0) {
      abort(
          request == null
              ? "timeout: the request was not sent within %d ms"
                  .formatted(TimeUnit.NANOSECONDS.toMillis(PREPARATION_NANOS))
              : "timeout: no progress for %d ms"
                  .formatted(TimeUnit.NANOSECONDS.toMillis(timeoutNanos)));
    }
  }

  void abort(String reason) {
    if (tryComplete()) {
      onTimeout.accept(new Failure(0, reason));
      Abortable httpRequest = request;
      if (httpRequest != null) {
        httpRequest.abort();
      }
    }
  }
}
