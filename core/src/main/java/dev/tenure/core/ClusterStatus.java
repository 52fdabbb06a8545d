package dev.tenure.core;

import dev.tenure.core.cluster.health.HealthMonitor;
import dev.tenure.core.cluster.health.Impairment;
import dev.tenure.core.cluster.recovery.RecoveryStatus;
import dev.tenure.core.cluster.replication.LogStatus;
import dev.tenure.core.model.IncarnationId;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The state of a node's cluster layer.
 *
 * @param log null before the journal is loaded and after the node has closed its log
 * @param copyCount the copies of logs on this disk, the node's own included
 * @param followedLogs the other open logs that have a copy on this disk
 * @param isolated whether this node has withdrawn
 * @param impairment the cause of that, or null
 * @param withdrawnPeers those that report to this node; they may be unable to be members
 * @param bucketLost whether the bucket no longer holds this cluster (R17)
 * @param diskDiscardable whether no log depends on this disk, which holds after a clean shutdown
 */
public record ClusterStatus(
    @Nullable LogStatus log,
    int memberCount,
    int copyCount,
    List<FollowedLog> followedLogs,
    List<RecoveryStatus> recoveries,
    boolean isolated,
    @Nullable Impairment impairment,
    List<HealthMonitor.WithdrawnPeer> withdrawnPeers,
    boolean bucketLost,
    boolean leaving,
    boolean diskFailing,
    boolean diskDiscardable) {

  /** {@code unuploadedCount} counts the copy's writes that are not known to be in the bucket. */
  public record FollowedLog(IncarnationId incarnation, UUID ownerDiskId, long unuploadedCount) {}
}
