package dev.tenure.node.loop;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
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

  /** The limit for a turn that neither blocks nor gets a core. */
  private static final int SAMPLES_UNTIL_STARVED = 50;

  private static final int SAMPLES_UNTIL_PARK = 5;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Incremented at the start and at the end of each turn: odd while one runs. */
  private final AtomicLong state = new AtomicLong();

  private final Thread thread;
  private final Runnable onOverrun;

  /** Written before {@code state}, and read after it. */
  private long turnThreadId;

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
    turnThreadId = Thread.currentThread().threadId();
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
    long startCpuNanos = 0;
    while (!stopped) {
      LockSupport.parkNanos(SAMPLE_INTERVAL_NANOS);
      long current = state.get();
      unchangedCount = current == previous ? unchangedCount + 1 : 0;
      previous = current;
      if (current % 2 == 1) {
        if (unchangedCount == 1) {
          startCpuNanos = THREADS.getThreadCpuTime(turnThreadId);
        } else if (unchangedCount >= SAMPLES_UNTIL_DETACH
            && (unchangedCount >= SAMPLES_UNTIL_STARVED || isTurnAtFault(startCpuNanos))
            && endTurn(current)) {
          onOverrun.run();
        }
      } else if (unchangedCount >= SAMPLES_UNTIL_PARK) {
        parkUntilChange(current);
      }
    }
  }

  /**
   * Whether the turn blocks or computes. One that only waits for a core or for the collector gains
   * nothing from a new loop thread, whose buffer caches are empty.
   */
  private boolean isTurnAtFault(long startCpuNanos) {
    ThreadInfo info = THREADS.getThreadInfo(turnThreadId);
    return info != null
        && (info.isInNative()
            || info.getThreadState() != Thread.State.RUNNABLE
            || THREADS.getThreadCpuTime(turnThreadId) - startCpuNanos
                >= SAMPLE_INTERVAL_NANOS * 3 / 4);
  }

  private void parkUntilChange(long idleState) {
    parked = true;
    while (parked && state.get() == idleState && !stopped) {
      LockSupport.park();
    }
    parked = false;
  }
}
