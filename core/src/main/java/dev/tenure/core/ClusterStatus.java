package dev.tenure.core;

import dev.tenure.core.recovery.RecoveryStatus;
import dev.tenure.core.replication.LogStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a node's cluster layer.
 *
 * @param log null before the journal is loaded and after the node has closed its log
 * @param copyCount the copies of logs on this disk, the node's own included
 * @param diskDiscardable whether no log depends on this disk, which holds after a clean shutdown
 */
public record ClusterStatus(
    @Nullable LogStatus log,
    int memberCount,
    int copyCount,
    List<RecoveryStatus> recoveries,
    boolean isolated,
    boolean leaving,
    boolean diskFailing,
    boolean diskDiscardable) {}
