package dev.tenure.core.cluster;

import dev.tenure.core.model.IncarnationId;

/** Receives the events of the cluster layer. */
public interface ClusterListener {
  /** The node has a new lease and may claim objects. */
  default void handleIncarnationStarted(ReplicatedLog log) {}

  /** The committed end, the completed barrier, the pause state or the capacity changed. */
  default void handleLogProgress() {}

  /** This node's incarnation is over: pending work has an unknown outcome, and objects drop. */
  default void handleIncarnationEnded() {}

  /** Any node's lease was revoked. It is a prompt hint, which may be lost or repeated. */
  default void handleLeaseRevoked(IncarnationId incarnation) {}

  default void handleMembersChanged() {}

  /** Repeated on every tick while {@link Cluster#isWithdrawn} holds. */
  default void handleWithdrawal() {}

  /** The journal found the disk full, so caches on it should be evicted. */
  default void handleDiskFull() {}
}
