package dev.tenure.simulation.port;

import dev.tenure.core.peer.Service;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;

/** Counts the I/O that one node starts, and lets a fault strike right after a chosen one. */
public final class TrafficCounts {
  private final Map<String, Long> bucketRequestCounts = new TreeMap<>();
  private final Map<Service, Long> frameCounts = new EnumMap<>(Service.class);
  private long openedConnectionCount;
  private int remainingOutputCount;
  private Runnable outputAction = () -> {};

  /** Runs {@code action} right after that many more bucket requests, disk writes and frames. */
  public void runAfterOutputs(int outputCount, Runnable action) {
    remainingOutputCount = outputCount;
    outputAction = action;
  }

  /** Returns counts by method and first key segment, such as {@code PUT leases}. */
  public Map<String, Long> getBucketRequestCounts() {
    return Collections.unmodifiableMap(bucketRequestCounts);
  }

  public Map<Service, Long> getFrameCounts() {
    return Collections.unmodifiableMap(frameCounts);
  }

  public long getOpenedConnectionCount() {
    return openedConnectionCount;
  }

  public void resetCounts() {
    bucketRequestCounts.clear();
    frameCounts.clear();
    openedConnectionCount = 0;
  }

  void countBucketRequest(String method, String key) {
    int slashIndex = key.indexOf('/');
    String prefix = slashIndex < 0 ? key : key.substring(0, slashIndex);
    bucketRequestCounts.merge(method + " " + prefix, 1L, Long::sum);
    countOutput();
  }

  void countFrame(Service service) {
    frameCounts.merge(service, 1L, Long::sum);
    countOutput();
  }

  void countDiskWrite() {
    countOutput();
  }

  void countConnection() {
    openedConnectionCount++;
  }

  private void countOutput() {
    if (remainingOutputCount > 0 && --remainingOutputCount == 0) {
      outputAction.run();
    }
  }
}
