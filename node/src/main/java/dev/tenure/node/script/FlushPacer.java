package dev.tenure.node.script;

import dev.tenure.core.port.Scheduler;
import java.time.Duration;

/**
 * Decides when a shard's messages leave for a worker. A batch wakes three threads and the worker,
 * which costs more than a small handler, so on a busy node the messages of sockets wait for each
 * other. See journal/decisions/script-write-cost.md.
 *
 * <p>Invariant: a message waits for at most one interval. The intervals of all workers end
 * together, so that their commits also share the log's packets and syncs. Thread: the shard.
 */
final class FlushPacer {
  private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(4).toNanos();

  /** Between these CPU utilizations, the interval grows from 0 to its maximum. */
  private static final double START_UTILIZATION = 0.3;

  private static final double END_UTILIZATION = 0.6;

  /** The interval has few values, so that nodes with similar loads have the same. */
  private static final int STEP_COUNT = 4;

  /** Further messages would save little, and a worker at its capacity must not wait for them. */
  private static final int FULL_BATCH_COUNT = 32;

  private final Scheduler scheduler;
  private final Runnable flush;
  private int messageCount;
  private boolean isFlushDeferred;
  private boolean isTimerSet;

  FlushPacer(Scheduler scheduler, Runnable flush) {
    this.scheduler = scheduler;
    this.flush = flush;
  }

  /** Follows each message. One that may not wait takes the earlier ones with it. */
  void requestFlush(boolean mayWait) {
    if (isFlushDeferred) {
      return;
    }
    long intervalNanos = mayWait && ++messageCount < FULL_BATCH_COUNT ? computeIntervalNanos() : 0;
    if (intervalNanos == 0) {
      isFlushDeferred = true;
      scheduler.defer(this::flushMessages);
    } else if (!isTimerSet) {
      isTimerSet = true;
      long delayNanos = intervalNanos - Math.floorMod(scheduler.getMonotonicNanos(), intervalNanos);
      scheduler.schedule(delayNanos, this::handleIntervalEnd);
    }
  }

  private long computeIntervalNanos() {
    double share =
        (scheduler.getCpuUtilization() - START_UTILIZATION) / (END_UTILIZATION - START_UTILIZATION);
    return MAX_INTERVAL_NANOS * Math.round(STEP_COUNT * Math.clamp(share, 0, 1)) / STEP_COUNT;
  }

  private void handleIntervalEnd() {
    isTimerSet = false;
    // The turns of this iteration may add events.
    requestFlush(false);
  }

  private void flushMessages() {
    isFlushDeferred = false;
    messageCount = 0;
    flush.run();
  }
}
