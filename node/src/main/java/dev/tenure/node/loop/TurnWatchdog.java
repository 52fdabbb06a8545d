package dev.tenure.node.loop;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Detects a turn that occupies the loop thread for too long.
 *
 * <p>Invariant: for each turn, exactly one of {@link #endTurn} and the watchdog wins a
 * compare-and-set on {@code state}, and the winner owns the loop afterwards.
 *
 * <p>Thread: the loop thread calls {@link #beginTurn} and {@link #endTurn}. The watchdog's own
 * thread samples while turns run, and parks when none has run for a while.
 */
final class TurnWatchdog {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** More than one, so that a pause of the whole process does not look like a long turn. */
  private static final int SAMPLES_UNTIL_DETACH = 2;

  private static final int SAMPLES_UNTIL_PARK = 5;

  /** Incremented at the start and at the end of each turn: odd while one runs. */
  private final AtomicLong state = new AtomicLong();

  private final Thread thread;
  private final Runnable onOverrun;
  private volatile boolean parked;
  private volatile boolean stopped;

  /** {@code onOverrun} runs on the watchdog's thread, which owns the loop at that point. */
  TurnWatchdog(String threadName, Runnable onOverrun) {
    this.onOverrun = onOverrun;
    thread = Thread.ofPlatform().name(threadName).daemon().unstarted(this::sampleTurns);
  }

  void start() {
    thread.start();
  }

  void stop() {
    stopped = true;
    LockSupport.unpark(thread);
  }

  /** Returns the token for {@link #endTurn}. */
  long beginTurn() {
    long token = state.incrementAndGet();
    if (parked) {
      parked = false;
      LockSupport.unpark(thread);
    }
    return token;
  }

  /** Returns whether the calling thread still owns the loop. */
  boolean endTurn(long token) {
    return state.compareAndSet(token, token + 1);
  }

  private void sampleTurns() {
    long previous = 0;
    int unchangedCount = 0;
    while (!stopped) {
      LockSupport.parkNanos(SAMPLE_INTERVAL_NANOS);
      long current = state.get();
      unchangedCount = current == previous ? unchangedCount + 1 : 0;
      previous = current;
      if (current % 2 == 1) {
        if (unchangedCount >= SAMPLES_UNTIL_DETACH && endTurn(current)) {
          onOverrun.run();
        }
      } else if (unchangedCount >= SAMPLES_UNTIL_PARK) {
        parkUntilChange(current);
      }
    }
  }

  private void parkUntilChange(long idleState) {
    parked = true;
    while (parked && state.get() == idleState && !stopped) {
      LockSupport.park();
    }
    parked = false;
  }
}
