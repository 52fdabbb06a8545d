package dev.tenure.core.cluster.placement;

import dev.tenure.api.ObjectId;
import dev.tenure.core.port.Scheduler;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Counts the sockets of one shard's objects by the process that holds them.
 *
 * <p>Thread: the shard.
 */
public final class SocketCensus {
  /** An object waits this long for the sockets that have not moved with the others. */
  private static final long STRAGGLER_NANOS = 2_000_000_000;

  /**
   * Where an object's sockets are.
   *
   * @param betterGatewayId the process at which a further third or more would be local, or null
   * @param stableNanos for how long that has been so
   * @param hasMovedOnRequest whether they went there after a Move, and no more are expected
   */
  public record Spread(
      int totalCount,
      int localCount,
      int plainCount,
      @Nullable UUID betterGatewayId,
      int betterGatewayCount,
      long stableNanos,
      boolean hasMovedOnRequest) {
    private static final Spread NONE = new Spread(0, 0, 0, null, 0, 0, false);

    public int getForwardedCount() {
      return totalCount - localCount;
    }
  }

  private static final class Counts {
    final Map<UUID, Integer> byGateway = new LinkedHashMap<>(2);
    int total;
    int plainTotal;
    @Nullable UUID betterGatewayId;

    /** Where the last moved socket went. */
    @Nullable UUID destinationId;

    long sinceNanos;
  }

  private final Scheduler scheduler;
  private final UUID localId;
  private final Map<ObjectId, Counts> objects = new HashMap<>();

  public SocketCensus(Scheduler scheduler, UUID localProcessId) {
    this.scheduler = scheduler;
    this.localId = localProcessId;
  }

  /** Counts an attached socket until the result is run. */
  public Runnable addSocket(ObjectId objectId, UUID gatewayId, boolean isPlain) {
    updateCounts(objectId, gatewayId, isPlain, 1);
    return () -> updateCounts(objectId, gatewayId, isPlain, -1);
  }

  /** Notes that a connection has moved to a socket at {@code gatewayId}. */
  public void recordMove(ObjectId objectId, UUID gatewayId) {
    Counts counts = objects.get(objectId);
    if (counts != null) {
      counts.destinationId = gatewayId;
    }
  }

  public Spread getSpread(ObjectId objectId) {
    Counts counts = objects.get(objectId);
    if (counts == null) {
      return Spread.NONE;
    }
    int betterCount = counts.byGateway.getOrDefault(counts.betterGatewayId, 0);
    long stableNanos = scheduler.getMonotonicNanos() - counts.sinceNanos;
    return new Spread(
        counts.total,
        counts.byGateway.getOrDefault(localId, 0),
        counts.plainTotal,
        counts.betterGatewayId,
        betterCount,
        stableNanos,
        counts.betterGatewayId != null
            && counts.betterGatewayId.equals(counts.destinationId)
            && (betterCount == counts.total || stableNanos >= STRAGGLER_NANOS));
  }

  /** Whether the object runs on this shard, and has a socket anywhere. */
  boolean hasSockets(ObjectId objectId) {
    return objects.containsKey(objectId);
  }

  /** Returns how many of an object's sockets the process {@code gatewayId} holds. */
  int countSockets(ObjectId objectId, UUID gatewayId) {
    Counts counts = objects.get(objectId);
    return counts == null ? 0 : counts.byGateway.getOrDefault(gatewayId, 0);
  }

  /** Whether the sockets of an object of this shard are here and at exactly one other process. */
  boolean isSplitInTwo(ObjectId objectId) {
    Counts counts = objects.get(objectId);
    return counts != null && counts.byGateway.size() == 2 && counts.byGateway.containsKey(localId);
  }

  private void updateCounts(ObjectId objectId, UUID gatewayId, boolean isPlain, int difference) {
    Counts counts = objects.computeIfAbsent(objectId, _ -> new Counts());
    counts.byGateway.merge(gatewayId, difference, Integer::sum);
    counts.byGateway.remove(gatewayId, 0);
    counts.total += difference;
    counts.plainTotal += isPlain ? difference : 0;
    if (counts.total == 0) {
      objects.remove(objectId);
    }
    UUID betterId = findBetterGateway(counts);
    if (!Objects.equals(betterId, counts.betterGatewayId)) {
      counts.sinceNanos = scheduler.getMonotonicNanos();
      counts.betterGatewayId = betterId;
    }
  }

  /** A move closes plain sockets, which might then reconnect elsewhere and cause the next move. */
  private @Nullable UUID findBetterGateway(Counts counts) {
    int localCount = counts.byGateway.getOrDefault(localId, 0);
    if (counts.plainTotal > 0 || localCount == counts.total) {
      return null;
    }
    Map.Entry<UUID, Integer> best =
        Collections.max(counts.byGateway.entrySet(), Map.Entry.comparingByValue());
    return 3 * (best.getValue() - localCount) >= counts.total ? best.getKey() : null;
  }
}
