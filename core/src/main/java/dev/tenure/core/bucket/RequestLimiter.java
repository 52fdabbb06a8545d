package dev.tenure.core.bucket;

import dev.tenure.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the attempts in flight. The bound shrinks while attempts fail and grows while they
 * succeed, so that a backlog does not flood a bucket that throttles or has just returned.
 */
final class RequestLimiter {
  private static final int MIN_WINDOW = 4;
  private static final long DECREASE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Scheduler scheduler;
  private final int maxWindow;
  private final ArrayDeque<Runnable> waitingAttempts = new ArrayDeque<>();
  private double window;
  private int inFlightCount;
  private long lastDecreaseNanos;
  private boolean starting;

  RequestLimiter(Scheduler scheduler, int maxWindow) {
    this.scheduler = scheduler;
    this.maxWindow = maxWindow;
    this.window = maxWindow;
    this.lastDecreaseNanos = scheduler.getMonotonicNanos() - DECREASE_INTERVAL_NANOS;
  }

  /** Runs {@code attempt} when there is room. It must lead to exactly one {@link #release}. */
  void acquire(Runnable attempt) {
    waitingAttempts.add(attempt);
    startWaitingAttempts();
  }

  boolean hasRoom() {
    return waitingAttempts.isEmpty() && inFlightCount < window;
  }

  void release() {
    inFlightCount--;
    startWaitingAttempts();
  }

  void recordSuccess() {
    window = Math.min(maxWindow, window + 0.5);
  }

  void recordFailure() {
    long nowNanos = scheduler.getMonotonicNanos();
    if (nowNanos - lastDecreaseNanos >= DECREASE_INTERVAL_NANOS) {
      lastDecreaseNanos = nowNanos;
      window = Math.max(Math.min(MIN_WINDOW, maxWindow), window * 0.7);
    }
  }

  int getWaitingCount() {
    return waitingAttempts.size();
  }

  private void startWaitingAttempts() {
    // A cancelled attempt releases at once; the flag keeps a long run of them off the stack.
    if (starting) {
      return;
    }
    starting = true;
    while (inFlightCount < window && !waitingAttempts.isEmpty()) {
      inFlightCount++;
      waitingAttempts.remove().run();
    }
    starting = false;
  }
}
