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
  private Runnable outputListener = () -> {};

  /** Sets what runs after each bucket request, disk write and frame that the node starts. */
  public void setOutputListener(Runnable listener) {
    outputListener = listener;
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
    outputListener.run();
  }

  void countFrame(Service service) {
    frameCounts.merge(service, 1L, Long::sum);
    outputListener.run();
  }

  void countDiskWrite() {
    outputListener.run();
  }

  void countConnection() {
    openedConnectionCount++;
  }
}
