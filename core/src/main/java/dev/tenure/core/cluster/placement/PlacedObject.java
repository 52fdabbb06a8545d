package dev.tenure.core.cluster.placement;

import dev.tenure.core.model.Member;

/** An object with its sockets, which is the unit of placement. Load is as in {@link ObjectLoad}. */
public record PlacedObject(ObjectLoad object, SocketCensus.Spread sockets, boolean hasStreams) {
  private static final double DELIVERIES_PER_UNIT = 200;

  /** What forwarding adds at each of its ends, as a share of the forwarded work. */
  private static final double FORWARDING_SHARE = 0.2;

  private static final double LOAD_CAP = 4;

  /** Returns its part of {@link LoadReport#cappedLoad}. */
  public double getCappedLoad() {
    return Math.min(LOAD_CAP, getLoad());
  }

  /** Returns what its owner reports for it. */
  public double getLoad() {
    return getLoadWithFanOut() + getForwardingLoad(sockets.getForwardedCount());
  }

  /** Returns what its owner saves if it leaves. Fan-out stays where the sockets are. */
  double getRelief() {
    return getOwnerLoad(sockets.localCount());
  }

  /** Returns what {@code target} takes on if it arrives. */
  double getCost(Member target) {
    boolean hasSockets = target.peer().processId().equals(sockets.betterGatewayId());
    return getOwnerLoad(hasSockets ? sockets.betterGatewayCount() : 0);
  }

  /** Returns by how much owning the object raises the load of a node with {@code socketCount}. */
  private double getOwnerLoad(int socketCount) {
    return object.getLoad()
        + getForwardingLoad(sockets.totalCount() - socketCount)
        - getForwardingLoad(socketCount);
  }

  private double getLoadWithFanOut() {
    return object.getLoad()
        + object.requestsPerSecond() * sockets.totalCount() / DELIVERIES_PER_UNIT;
  }

  private double getForwardingLoad(int socketCount) {
    return FORWARDING_SHARE * getLoadWithFanOut() * socketCount / Math.max(1, sockets.totalCount());
  }
}
