package dev.tenure.node.admin;

import dev.tenure.core.cluster.lease.Lease;
import dev.tenure.core.cluster.recovery.LossRecord;
import dev.tenure.core.model.IncarnationId;
import dev.tenure.core.model.Peer;
import java.util.List;
import java.util.UUID;
import tools.jackson.databind.JsonNode;

/**
 * The document behind {@code tenure status} and the admin page.
 *
 * @param nodes each answering node's {@link NodeStatus}, as JSON, because its version may differ
 * @param unreachableNodes the names of members that did not answer
 * @param unspreadLogOwners the nodes whose logs are in fewer zones than the active nodes allow
 * @param reportedLossCount the reports of nodes.
 * @param unverifiedPositionCount the reports of clients
 * @param neededDisks if {@code errors} is empty, every other disk is safe to discard
 */
public record FleetStatus(
    FleetHealth health,
    List<JsonNode> nodes,
    List<String> unreachableNodes,
    List<LeaseSummary> leases,
    List<String> unspreadLogOwners,
    List<LossRecord> losses,
    int reportedLossCount,
    int unverifiedPositionCount,
    List<ReportedLosses.DamagedObject> damagedObjects,
    List<BucketStatus.NeededDisk> neededDisks,
    List<String> errors) {

  /** A lease, with its ensemble as node names. */
  public record LeaseSummary(
      IncarnationId incarnation,
      String owner,
      String zone,
      String address,
      UUID diskId,
      String applicationVersion,
      Lease.State state,
      List<String> ensemble) {

    static LeaseSummary create(Lease lease) {
      Peer owner = lease.owner();
      return new LeaseSummary(
          lease.incarnation(),
          owner.name(),
          owner.zone(),
          owner.address(),
          owner.diskId(),
          lease.applicationVersion(),
          lease.state(),
          BucketStatus.getPeers(lease).stream().map(Peer::name).toList());
    }
  }

  public static FleetStatus create(
      BucketStatus reading,
      List<JsonNode> nodes,
      List<Peer> unreachablePeers,
      List<RegisteredNode> downNodes) {
    // Only a node notices that the bucket has returned to an earlier version.
    boolean isBucketLost =
        nodes.stream().anyMatch(node -> node.at("/core/cluster/bucketLost").asBoolean(false));
    BucketStatus bucket =
        isBucketLost ? reading.withError(BucketStatus.LOST_CLUSTER_ERROR) : reading;

    return new FleetStatus(
        HealthAssessor.assessFleet(bucket, nodes, unreachablePeers, downNodes),
        nodes,
        unreachablePeers.stream().map(Peer::name).toList(),
        bucket.leases().stream().map(LeaseSummary::create).toList(),
        bucket.findUnspreadLogOwners(),
        bucket.losses(),
        bucket.reports().nodeReportCount(),
        bucket.reports().clientReportCount(),
        bucket.reports().damagedObjects(),
        bucket.findNeededDisks(),
        bucket.errors());
  }
}
