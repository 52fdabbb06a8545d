package dev.tenure.node.probe;

import dev.tenure.core.port.Bucket.Failure;
import dev.tenure.core.port.Bucket.Rejected;
import dev.tenure.node.probe.CheckResult.Status;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides what an inconclusive answer means for one check. An outage, throttling or a spurious
 * conflict is retried until the timeout and ends as UNKNOWN; only a repeated refusal is a FAIL.
 *
 * <p>Thread: the thread of that check.
 */
final class ProbeRetries {
  private static final int MAX_REFUSALS = 3;
  private static final long MIN_BACKOFF_MILLIS = 20;
  private static final long MAX_BACKOFF_MILLIS = 500;

  private final long deadlineNanos;
  private long backoffMillis = MIN_BACKOFF_MILLIS;
  private int refusalCount;

  ProbeRetries(Duration timeout) {
    deadlineNanos = System.nanoTime() + timeout.toNanos();
  }

  /** Repeats {@code request} until {@code interpret} returns a value for its result. */
  <R, T> T repeat(String operation, Supplier<R> request, Function<R, @Nullable T> interpret)
      throws CheckException {
    backoffMillis = MIN_BACKOFF_MILLIS;
    while (true) {
      R result = request.get();
      T value = interpret.apply(result);
      if (value != null) {
        return value;
      }
      waitAfter(operation, result);
    }
  }

  /** Waits before the next attempt, or throws if there should be none. */
  void waitAfter(String operation, Object result) throws CheckException {
    refusalCount =
        result instanceof Failure failure && failure.isProbableRefusal() ? refusalCount + 1 : 0;
    if (refusalCount >= MAX_REFUSALS) {
      throw new CheckException(Status.FAIL, operation + " is refused: " + describe(result));
    }
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new CheckException(
          Status.UNKNOWN,
          "no conclusive answer to %s; the last was %s".formatted(operation, describe(result)));
    }
    try {
      Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CheckException(Status.UNKNOWN, "interrupted");
    }
    backoffMillis = Math.min(MAX_BACKOFF_MILLIS, 2 * backoffMillis);
  }

  private static String describe(Object result) {
    return switch (result) {
      case Failure failure when failure.status() == 0 -> failure.reason();
      case Failure failure -> "HTTP " + failure.status() + " " + failure.reason();
      case Rejected rejected -> "HTTP " + rejected.status();
      default -> result.getClass().getSimpleName();
    };
  }
}
