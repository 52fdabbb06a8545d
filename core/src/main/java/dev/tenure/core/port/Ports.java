package dev.tenure.core.port;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Everything outside the core. All but {@code shards} belong to the log's loop, and {@code events}
 * is usable on any. The buckets are one store behind separate connection pools, so that object
 * traffic cannot starve lease renewal or segment uploads.
 */
public record Ports(
    Scheduler scheduler,
    RandomGenerator random,
    EventRecorder events,
    PeerNetwork network,
    FrameTransport transport,
    Disk journalDisk,
    Disk indexDisk,
    Bucket leaseBucket,
    Bucket logBucket,
    List<ShardPorts> shards) {}
