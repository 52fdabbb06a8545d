package dev.tenure.core.cluster.placement;

/**
 * Tells a lasting deviation from the mean load from a transient one, by a cumulative sum (CUSUM). A
 * large deviation counts within seconds, and a small one only if it persists.
 *
 * <p>An imbalance ends at half the tolerance, so that noise cannot restart it.
 *
 * <p>Thread: the event loop.
 */
final class ImbalanceDetector {
  /**
   * While all loads rise, a node's own load is ahead of the reports that it has, which are up to
   * one rotation old. One rotation may therefore add only this much to the sum.
   */
  private static final double MAX_EXCESS_PER_ROTATION = 1.5;

  /** The same for one interval, because the loads of a small fleet are a little stale too. */
  private static final double MAX_EXCESS_PER_INTERVAL = 0.5;

  private final PlacementConfig config;
  private double excessSum;
  private boolean isImbalanced;

  ImbalanceDetector(PlacementConfig config) {
    this.config = config;
  }

  /** Adds one interval's {@code deviation}, and returns whether there is an imbalance. */
  boolean addSample(double deviation, double meanLoad, int nodeCount) {
    double tolerance = config.getTolerance(meanLoad);
    if (isImbalanced) {
      isImbalanced = deviation > tolerance / 2;
      excessSum = 0;
    } else {
      int rotationIntervals = Math.ceilDiv(Math.max(1, nodeCount), LoadExchange.REPORT_FAN_OUT);
      double maxExcess =
          Math.min(MAX_EXCESS_PER_INTERVAL, MAX_EXCESS_PER_ROTATION / rotationIntervals);
      double excess = Math.min(maxExcess, (deviation - tolerance) / Math.max(1, meanLoad));
      excessSum = Math.max(0, excessSum + excess);
      isImbalanced = excessSum > config.imbalanceThreshold();
    }
    return isImbalanced;
  }
}
