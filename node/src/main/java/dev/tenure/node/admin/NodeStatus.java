package dev.tenure.node.admin;

import dev.tenure.core.ClusterStatus;
import dev.tenure.core.cluster.placement.PlacementStatus;
import dev.tenure.core.memory.MemoryBudget;
import dev.tenure.core.object.actor.ActorHost;
import dev.tenure.core.object.host.ObjectHost;
import dev.tenure.core.session.routing.Router;
import dev.tenure.node.gateway.Gateway;
import dev.tenure.node.loop.CoreLoop;
import dev.tenure.node.transport.LoopTransport;
import dev.tenure.wire.SupportedVersions;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The state of one node, summed over its loops.
 *
 * @param enabledFormat the highest stored format that the node writes; null with {@code core}
 * @param readiness a sentence that explains {@code ready}
 * @param downNodeCount the nodes that are expected to run, and are not members
 * @param core null while the starting node waits for the bucket
 */
public record NodeStatus(
    String name,
    String zone,
    String version,
    SupportedVersions supportedVersions,
    @Nullable Integer enabledFormat,
    String applicationVersion,
    boolean ready,
    String readiness,
    int downNodeCount,
    BucketHealth.Status bucket,
    long diskUsableBytes,
    long diskTotalBytes,
    CoreLoop.Status loop,
    LoopTransport.Status peers,
    Gateway.Status gateway,
    MemoryBudget.Status memory,
    @Nullable Core core) {

  /** The JSON fields, at any depth, that name objects. */
  static final List<String> OBJECT_NAME_FIELDS =
      List.of("busiestObjects", "slowestObjects", "schemaRefusals");

  /** The status of each layer of the core. */
  public record Core(
      UUID diskId,
      ClusterStatus cluster,
      ObjectHost.Status objects,
      ActorHost.Status actors,
      Router.Status routing,
      PlacementStatus placement) {}
}
