package dev.tenure.core.cluster.replication;

import dev.tenure.core.log.journal.DiskForecast;
import dev.tenure.core.model.IncarnationId;
import java.util.List;

/**
 * The state of this node's own log.
 *
 * @param ensemble the names of the nodes whose disks store it
 * @param retainedBytes the size of the log above the floor
 * @param unuploadedBytes the size of the writes that are not yet in the bucket
 * @param unuploadedCount the number of those writes
 * @param bucketFailing whether lease writes or uploads have been getting no success for seconds
 */
public record LogStatus(
    IncarnationId incarnation,
    boolean paused,
    long leaseRemainingMillis,
    List<String> ensemble,
    long floorOffset,
    long uploadedEnd,
    long committedEnd,
    long appendedEnd,
    long retainedBytes,
    long unuploadedBytes,
    long unuploadedCount,
    boolean bucketFailing,
    DiskForecast.Status disk) {}
