package dev.tenure.core.cluster.placement;

import java.util.List;
import java.util.function.Consumer;

/** One shard's objects, as the {@link LoadBalancer} uses them. Thread: the shard. */
public interface LoadSource {
  /**
   * The load of one shard.
   *
   * @param socketCount the sockets of its objects, on any node
   * @param isMoving whether earlier moves are still in progress
   * @param movedTotal the objects that this incarnation has handed over
   */
  record Measurement(
      List<PlacedObject> objects,
      double load,
      double cappedLoad,
      int socketCount,
      int forwardedSocketCount,
      boolean isAccepting,
      boolean isCongested,
      boolean isMoving,
      long movedTotal) {}

  /** {@code callback} does not run if the incarnation ends first. */
  void measureLoad(Consumer<Measurement> callback);

  /** Starts those of {@code moves} whose objects run on this shard. */
  void moveObjects(List<MovePlanner.Move> moves);
}
