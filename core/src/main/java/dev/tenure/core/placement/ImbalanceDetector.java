package dev.tenure.core.placement;

/**
 * Tells a lasting deviation from the mean load from a transient one, by a cumulative sum (CUSUM). A
 * large deviation counts within seconds, and a small one only if it persists.
 *
 * <p>An imbalance ends at half the tolerance, so that noise cannot restart it.
 *
 * <p>Thread: the event loop.
 */
final class ImbalanceDetector {
  private final PlacementConfig config;
  private double excessSum;
  private boolean isImbalanced;

  ImbalanceDetector(PlacementConfig config) {
    this.config = config;
  }

  /** Adds one interval's {@code deviation}, and returns whether there is an imbalance. */
  boolean addSample(double deviation, double meanLoad) {
    double tolerance = meanLoad * config.loadTolerance() + config.loadSlack();
    if (isImbalanced) {
      isImbalanced = deviation > tolerance / 2;
      excessSum = 0;
    } else {
      excessSum = Math.max(0, excessSum + (deviation - tolerance) / Math.max(1, meanLoad));
      isImbalanced = excessSum > config.imbalanceThreshold();
    }
    return isImbalanced;
  }
}
