package dev.tenure.core.cluster.placement;

/**
 * Whether a node is filling: it lacks its share of the objects with movable sockets, or they are
 * still arriving. A node starts so. Objects count instead of sockets, so that one crowded object
 * does not raise the others' share.
 *
 * <p>Thread: the log's loop.
 */
final class FillState {
  /** Intervals without an arrival that end filling, and with a shortage that restart it. */
  private static final int INTERVAL_COUNT = 5;

  /** A congested interval counts this much, so that a slow node does not fill forever. */
  private static final double CONGESTED_WEIGHT = 0.2;

  private final PlacementConfig config;
  private boolean isFilling = true;
  private boolean hasExcess;
  private long lastArrivedTotal;
  private double quietCount;
  private int shortageCount;

  FillState(PlacementConfig config) {
    this.config = config;
  }

  boolean isFilling() {
    return isFilling;
  }

  /** Whether the node has far more than its share, as when others have refused sockets. */
  boolean hasExcess() {
    return hasExcess;
  }

  /** Takes one interval's counts. Peers send no sockets to a node that {@code isCongested}. */
  void addSample(int groupCount, double meanGroupCount, long arrivedTotal, boolean isCongested) {
    double tolerance = config.getTolerance(meanGroupCount);
    boolean hasShortage = groupCount < meanGroupCount - tolerance;
    hasExcess = groupCount > meanGroupCount + (hasExcess ? tolerance / 4 : tolerance);
    shortageCount = hasShortage ? shortageCount + 1 : 0;
    quietCount =
        arrivedTotal > lastArrivedTotal ? 0 : quietCount + (isCongested ? CONGESTED_WEIGHT : 1);
    lastArrivedTotal = arrivedTotal;
    if (isFilling) {
      // Behind a random balancer the arrivals never end by themselves.
      boolean isFull = groupCount > meanGroupCount + tolerance / 2;
      isFilling = hasShortage || (quietCount < INTERVAL_COUNT && !isFull);
    } else if (shortageCount >= INTERVAL_COUNT) {
      isFilling = true;
      quietCount = 0;
    }
  }
}
