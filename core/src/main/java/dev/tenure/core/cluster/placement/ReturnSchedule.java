package dev.tenure.core.cluster.placement;

/**
 * Decides when a node asks its forwarded sockets to go to the node that their clients prefer. After
 * a restart, that is the owner. Congestion does not stop it, because forwarding may be its cause.
 *
 * <p>Invariant: sweeps follow only a rise in forwarding around a recovery, and end after a few that
 * do not lower it, as behind a random load balancer.
 *
 * <p>Thread: the log's loop.
 */
final class ReturnSchedule {
  /** Clients still reconnect after the logs are drained. */
  private static final int INTERVALS_AFTER_RECOVERY = 60;

  private static final int MAX_FAILED_SWEEP_COUNT = 3;
  private static final int PAUSE_INTERVALS_PER_FAILURE = 5;

  /** Less forwarding than this share of a node's groups is not worth a sweep. */
  private static final double MIN_FORWARDED_SHARE = 0.1;

  /** A sweep has failed if it leaves this share of the forwarded groups. */
  private static final double MAX_REMAINING_SHARE = 0.75;

  private final PlacementConfig config;
  private final SweepSchedule sweeps = new SweepSchedule();

  /** The number of forwarded groups before the recovery, or that sweeps have failed to lower. */
  private int baselineCount;

  /** The number of forwarded groups at the start of the running sweep, or 0. */
  private int initialCount;

  private int failedSweepCount;
  private int pauseIntervals;
  private int remainingIntervals;

  ReturnSchedule(PlacementConfig config) {
    this.config = config;
  }

  /** Returns the keys whose forwarded groups are probed in the next interval. */
  SweepSchedule.Slice advance(int forwardedCount, int groupCount, boolean isRecovering) {
    remainingIntervals =
        isRecovering ? INTERVALS_AFTER_RECOVERY : Math.max(0, remainingIntervals - 1);
    baselineCount =
        remainingIntervals == 0 ? forwardedCount : Math.min(baselineCount, forwardedCount);
    if (pauseIntervals > 0) {
      pauseIntervals--;
    } else if (initialCount > 0 && !sweeps.isSweeping()) {
      endSweep(forwardedCount);
    } else if (initialCount == 0
        && forwardedCount > baselineCount + config.getTolerance(baselineCount)
        && forwardedCount > MIN_FORWARDED_SHARE * groupCount) {
      initialCount = forwardedCount;
      sweeps.startSweep();
    }
    return sweeps.takeSlice(initialCount, 1);
  }

  private void endSweep(int forwardedCount) {
    failedSweepCount =
        forwardedCount > MAX_REMAINING_SHARE * initialCount ? failedSweepCount + 1 : 0;
    pauseIntervals = PAUSE_INTERVALS_PER_FAILURE * failedSweepCount;
    initialCount = 0;
    if (failedSweepCount == MAX_FAILED_SWEEP_COUNT) {
      failedSweepCount = 0;
      baselineCount = forwardedCount;
    }
  }
}
