package dev.tenure.client.transport;

import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Bounds how many sessions of one client hedge against the same silent node. In a mere stall,
 * thousands of second sockets would overload the other nodes. Once a hedge has found a new owner,
 * the node has failed, and all its sessions may leave at once.
 *
 * <p>Thread: any.
 */
public final class HedgeBudget {
  /**
   * Above the sessions that write at one time on a busy node. Any others wait for the failover of a
   * first object, and only then start that of their own.
   */
  static final int MAX_HEDGES_PER_NODE = 256;

  private static final long FAILOVER_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Map<URI, Integer> hedgeCounts = new HashMap<>();
  private final Map<URI, Long> failoverTimes = new HashMap<>();

  synchronized boolean tryAcquire(URI silentUrl, long nowNanos) {
    failoverTimes.values().removeIf(failoverNanos -> nowNanos - failoverNanos > FAILOVER_NANOS);
    if (hedgeCounts.getOrDefault(silentUrl, 0) >= MAX_HEDGES_PER_NODE
        && !failoverTimes.containsKey(silentUrl)) {
      return false;
    }
    hedgeCounts.merge(silentUrl, 1, Integer::sum);
    return true;
  }

  synchronized void release(URI silentUrl) {
    hedgeCounts.computeIfPresent(silentUrl, (_, count) -> count > 1 ? count - 1 : null);
  }

  synchronized void recordFailover(URI silentUrl, long nowNanos) {
    failoverTimes.put(silentUrl, nowNanos);
  }
}
