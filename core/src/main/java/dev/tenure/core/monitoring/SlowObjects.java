package dev.tenure.core.monitoring;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The slowest objects of one shard. Objects offer themselves, so nothing scans the fast ones.
 *
 * <p>Thread: the shard.
 */
public final class SlowObjects {
  private static final int MAX_OBJECT_COUNT = 10;
  private static final long MIN_OWN_NANOS = Duration.ofMillis(10).toNanos();

  private final List<ObjectLatency> objects = new ArrayList<>(MAX_OBJECT_COUNT);

  /** Returns the slowest of {@code summaries}, in descending order. */
  public static List<ObjectLatency.Summary> selectSlowest(Stream<ObjectLatency.Summary> summaries) {
    return summaries
        .sorted(Comparator.comparingDouble(ObjectLatency.Summary::computeOwnMillis).reversed())
        .limit(MAX_OBJECT_COUNT)
        .toList();
  }

  /** Keeps {@code object} instead of its earlier activation, or of a faster object. */
  public void offerObject(ObjectLatency object, long nowNanos) {
    long lowestNanos = object.computeOwnNanos(nowNanos);
    if (lowestNanos < MIN_OWN_NANOS) {
      return;
    }
    int fastestIndex = -1;
    for (int index = 0; index < objects.size(); index++) {
      if (objects.get(index).getObjectId().equals(object.getObjectId())) {
        objects.set(index, object);
        return;
      }
      long ownNanos = objects.get(index).computeOwnNanos(nowNanos);
      if (ownNanos < lowestNanos) {
        lowestNanos = ownNanos;
        fastestIndex = index;
      }
    }
    if (objects.size() < MAX_OBJECT_COUNT) {
      objects.add(object);
    } else if (fastestIndex >= 0) {
      objects.set(fastestIndex, object);
    }
  }

  public List<ObjectLatency.Summary> listSummaries(long nowNanos) {
    objects.removeIf(object -> object.computeOwnNanos(nowNanos) < MIN_OWN_NANOS);
    return selectSlowest(objects.stream().map(object -> object.createSummary(nowNanos)));
  }
}
