package dev.tenure.client.transport;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Bounds how many sessions of one client hedge against the same silent node. In a mere stall,
 * thousands of second sockets would overload the other nodes. Once a hedge has found a new owner,
 * the node has failed: all its sessions are told, and may leave at once. A node's key is that of
 * its {@link Destination}.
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

  private final Map<String, Integer> hedgeCounts = new HashMap<>();
  private final Map<String, Long> failoverTimes = new HashMap<>();
  private final Map<String, Set<Runnable>> failoverListeners = new HashMap<>();

  synchronized boolean tryAcquire(String nodeKey, long nowNanos) {
    removeExpiredFailovers(nowNanos);
    if (hedgeCounts.getOrDefault(nodeKey, 0) >= MAX_HEDGES_PER_NODE
        && !failoverTimes.containsKey(nodeKey)) {
      return false;
    }
    hedgeCounts.merge(nodeKey, 1, Integer::sum);
    return true;
  }

  synchronized void release(String nodeKey) {
    hedgeCounts.computeIfPresent(nodeKey, (_, count) -> count > 1 ? count - 1 : null);
  }

  /** Runs {@code listener} on any thread after a failover, until the result is run. */
  synchronized Runnable addFailoverListener(String nodeKey, Runnable listener) {
    failoverListeners.computeIfAbsent(nodeKey, _ -> new LinkedHashSet<>()).add(listener);
    return () -> removeFailoverListener(nodeKey, listener);
  }

  synchronized void recordFailover(String nodeKey, long nowNanos) {
    removeExpiredFailovers(nowNanos);
    if (failoverTimes.put(nodeKey, nowNanos) == null) {
      List.copyOf(failoverListeners.getOrDefault(nodeKey, Set.of())).forEach(Runnable::run);
    }
  }

  private synchronized void removeFailoverListener(String nodeKey, Runnable listener) {
    failoverListeners.computeIfPresent(
        nodeKey,
        (_, listeners) -> listeners.remove(listener) && listeners.isEmpty() ? null : listeners);
  }

  private void removeExpiredFailovers(long nowNanos) {
    failoverTimes.values().removeIf(failoverNanos -> nowNanos - failoverNanos > FAILOVER_NANOS);
  }
}
