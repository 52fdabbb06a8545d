package dev.tenure.core.port;

import java.util.random.RandomGenerator;

/**
 * Everything outside the core. The three buckets are one store behind separate connection pools, so
 * that object traffic cannot starve lease renewal or segment uploads.
 */
public record Ports(
    Scheduler scheduler,
    RandomGenerator random,
    EventRecorder events,
    PeerNetwork network,
    Disk journalDisk,
    Disk imageDisk,
    Bucket leaseBucket,
    Bucket logBucket,
    Bucket objectBucket) {}
