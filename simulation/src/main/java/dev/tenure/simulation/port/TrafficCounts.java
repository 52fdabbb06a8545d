package dev.tenure.simulation.port;

import dev.tenure.core.peer.Service;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Counts the I/O that one node starts, and lets a fault strike right after a chosen one. */
public final class TrafficCounts {
  private final Map<String, Long> bucketRequestCounts = new HashMap<>();
  private final Map<Service, Long> frameCounts = new EnumMap<>(Service.class);
  private long listedKeyCount;
  private long openedConnectionCount;
  private long transitSegmentBytes;
  private long maxTransitSegmentBytes;
  private int remainingOutputCount;
  private Runnable outputAction = () -> {};

  /** Runs {@code action} right after that many more bucket requests, disk writes and frames. */
  public void runAfterOutputs(int outputCount, Runnable action) {
    remainingOutputCount = outputCount;
    outputAction = action;
  }

  /** Returns counts by method and first key segment, such as {@code PUT leases}. */
  public Map<String, Long> getBucketRequestCounts() {
    return new TreeMap<>(bucketRequestCounts);
  }

  /** Returns all counts by kind, such as {@code bucket PUT leases} or {@code frames APPEND}. */
  public Map<String, Long> getCounts() {
    var counts = new TreeMap<String, Long>();
    bucketRequestCounts.forEach((kind, count) -> counts.put("bucket " + kind, count));
    frameCounts.forEach((service, count) -> counts.put("frames " + service, count));
    counts.put("bucket keys listed", listedKeyCount);
    counts.put("connections opened", openedConnectionCount);
    return counts;
  }

  /** Returns the peak of the decoded sizes of the segments that were being read or written. */
  public long getMaxTransitSegmentBytes() {
    return maxTransitSegmentBytes;
  }

  public void resetCounts() {
    transitSegmentBytes = 0;
    maxTransitSegmentBytes = 0;
    bucketRequestCounts.clear();
    frameCounts.clear();
    listedKeyCount = 0;
    openedConnectionCount = 0;
  }

  void countBucketRequest(String kind) {
    bucketRequestCounts.merge(kind, 1L, Long::sum);
    countOutput();
  }

  void addTransitSegmentBytes(long difference) {
    transitSegmentBytes += difference;
    maxTransitSegmentBytes = Math.max(maxTransitSegmentBytes, transitSegmentBytes);
  }

  void countListedKeys(int keyCount) {
    listedKeyCount += keyCount;
  }

  void countFrame(Service service) {
    frameCounts.merge(service, 1L, Long::sum);
    countOutput();
  }

  void countConnection() {
    openedConnectionCount++;
  }

  void countOutput() {
    if (remainingOutputCount > 0 && --remainingOutputCount == 0) {
      outputAction.run();
    }
  }
}
