package dev.tenure.core.cluster.placement;

import dev.tenure.core.cluster.ReplicatedLog;
import dev.tenure.core.port.Scheduler;
import java.time.Duration;

/**
 * Samples whether a shard's clients wait: for its thread, or for their writes to commit.
 *
 * <p>Thread: the shard.
 */
public final class CongestionProbe {
  private static final long MAX_COMMIT_NANOS = Duration.ofMillis(100).toNanos();
  private static final long MAX_TIMER_DELAY_NANOS = Duration.ofMillis(20).toNanos();

  private final Scheduler scheduler;
  private final ReplicatedLog log;
  private boolean isCongested;

  public CongestionProbe(Scheduler scheduler, ReplicatedLog log) {
    this.scheduler = scheduler;
    this.log = log;
  }

  /** Returns the last sample, and starts the next. */
  public boolean takeSample() {
    long appendedEnd = log.getAppendedEnd();
    long deadlineNanos = scheduler.getMonotonicNanos() + MAX_COMMIT_NANOS + MAX_TIMER_DELAY_NANOS;
    scheduler.schedule(
        MAX_COMMIT_NANOS,
        () ->
            isCongested =
                log.getCommittedEnd() < appendedEnd
                    || scheduler.getMonotonicNanos() - deadlineNanos > 0);
    return isCongested || !log.hasCapacity();
  }
}
