package dev.tenure.core.cluster.placement;

import java.time.Duration;

/**
 * Tunes placement. Load is in the units of {@link ObjectLoad}.
 *
 * @param reportInterval how often a node measures its load, reports it and considers a move
 * @param loadTolerance the share by which a node's load may differ from the mean
 * @param loadSlack a difference in load that is tolerated in addition
 * @param imbalanceThreshold a difference counts when its part beyond the tolerance, summed over the
 *     intervals, exceeds this multiple of the mean load
 * @param minResidency an object is not moved for balance before it has been resident this long
 * @param maxMovesPerInterval bounds the rate of a node's moves that do not follow sockets
 */
public record PlacementConfig(
    Duration reportInterval,
    double loadTolerance,
    long loadSlack,
    double imbalanceThreshold,
    Duration minResidency,
    int maxMovesPerInterval) {

  /** Returns how far a node's load may differ from {@code meanLoad}. */
  double getTolerance(double meanLoad) {
    return meanLoad * loadTolerance + loadSlack;
  }

  public static PlacementConfig createDefault() {
    return new PlacementConfig(Duration.ofSeconds(1), 0.25, 16, 5, Duration.ofSeconds(15), 16);
  }
}
