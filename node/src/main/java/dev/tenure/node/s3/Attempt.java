package dev.tenure.node.s3;

import dev.tenure.core.port.Bucket.Failure;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The deadline of one bucket call, which every transferred byte extends.
 *
 * <p>Invariant: exactly one of the response and the watchdog completes the call.
 *
 * <p>Thread: the pool's loop reports progress while the watchdog calls {@link #expireIfOverdue}.
 */
final class Attempt {
  /** Bounds what precedes the HTTP request: queueing, class loading and fetching credentials. */
  private static final long PREPARATION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * After the last byte of an upload, the store has to drain socket buffers and commit the object,
   * which shows no progress. This allows for that at 20 MB/s.
   */
  private static final long COMMIT_NANOS_PER_BYTE = 50;

  private enum State {
    RUNNING,
    /** The call has failed, and its request stays open for {@link AdaptiveTimeout}. */
    PROBING,
    ENDED
  }

  private final AdaptiveTimeout timeout;
  private final String key;
  private final long retryTimeoutNanos;
  private final long commitNanos;
  private final Consumer<Failure> onTimeout;
  private State state = State.RUNNING;
  private long lastProgressNanos = System.nanoTime();
  private long maxSilenceNanos;
  private @Nullable Runnable abortRequest;

  Attempt(AdaptiveTimeout timeout, String key, int uploadBytes, Consumer<Failure> onTimeout) {
    this.timeout = timeout;
    this.key = key;
    this.retryTimeoutNanos = timeout.getRetryNanos(key, System.nanoTime());
    this.commitNanos = uploadBytes * COMMIT_NANOS_PER_BYTE;
    this.onTimeout = onTimeout;
  }

  /**
   * Makes a timeout run {@code abortAction}, which closes the connection of the current request.
   */
  synchronized void attachRequest(Runnable abortAction) {
    abortRequest = abortAction;
    lastProgressNanos = System.nanoTime();
    if (state == State.ENDED) {
      abortAction.run();
    }
  }

  synchronized void recordProgress() {
    long nowNanos = System.nanoTime();
    maxSilenceNanos = Math.max(maxSilenceNanos, nowNanos - lastProgressNanos);
    lastProgressNanos = nowNanos;
  }

  /** Returns whether the result is to be delivered, because the call has not failed yet. */
  synchronized boolean complete(boolean isAnswered) {
    if (isAnswered) {
      recordProgress();
      timeout.recordAnswer(key, maxSilenceNanos - commitNanos, lastProgressNanos);
    }
    return moveToEnded();
  }

  synchronized boolean isEnded() {
    return state == State.ENDED;
  }

  synchronized void expireIfOverdue(long nowNanos) {
    long silenceNanos = nowNanos - lastProgressNanos;
    if (abortRequest == null) {
      if (silenceNanos > PREPARATION_NANOS) {
        abort(describeTimeout("the request was not sent within", PREPARATION_NANOS));
      }
      return;
    }
    long limitNanos =
        commitNanos
            + (state == State.PROBING
                ? timeout.getMaxNanos()
                : Math.max(retryTimeoutNanos, timeout.getNanos()));
    if (silenceNanos <= limitNanos) {
      return;
    }
    timeout.recordTimeout(key);
    String reason = describeTimeout("no progress for", limitNanos);
    if (state == State.RUNNING && timeout.tryStartProbe()) {
      state = State.PROBING;
      onTimeout.accept(new Failure(0, reason));
    } else {
      abort(reason);
    }
  }

  synchronized void abort(String reason) {
    if (state == State.ENDED) {
      return;
    }
    if (moveToEnded()) {
      onTimeout.accept(new Failure(0, reason));
    }
    if (abortRequest != null) {
      abortRequest.run();
    }
  }

  /** Returns whether the call was still running. */
  private boolean moveToEnded() {
    State previous = state;
    state = State.ENDED;
    if (previous == State.PROBING) {
      timeout.endProbe();
    }
    return previous == State.RUNNING;
  }

  private static String describeTimeout(String cause, long nanos) {
    return "timeout: %s %d ms".formatted(cause, TimeUnit.NANOSECONDS.toMillis(nanos));
  }
}
