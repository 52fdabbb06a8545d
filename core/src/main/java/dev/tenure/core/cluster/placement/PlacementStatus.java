package dev.tenure.core.cluster.placement;

/**
 * A node's placement, as of its last measurement.
 *
 * @param socketCount the sockets of this node's objects
 * @param forwardedSocketCount those of them that other nodes hold
 * @param loadRatio this node's load divided by the mean
 * @param isFilling whether it lacks its share of the sockets, or they are still arriving
 * @param fillingNodeCount the nodes, this one included, of which that is true or not yet known
 * @param isCongested whether its clients wait, so that it receives no moves
 * @param movedObjectTotal the objects that it has handed over
 * @param movedSocketTotal the connections that have moved away at its request
 */
public record PlacementStatus(
    int socketCount,
    int forwardedSocketCount,
    double loadRatio,
    boolean isFilling,
    int fillingNodeCount,
    boolean isCongested,
    long movedObjectTotal,
    long movedSocketTotal) {
  static final PlacementStatus INITIAL = new PlacementStatus(0, 0, 1, true, 1, false, 0, 0);
}
