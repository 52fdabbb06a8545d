package dev.tenure.core.shard;

/**
 * What the log tells one shard. Offsets and barrier ids are the shard's own.
 *
 * @param leaseExpiryNanos the shard pauses by its own clock at this time (R3)
 */
record LogProgress(
    long committedEnd,
    long completedBarrier,
    long uploadedEnd,
    long checkpointTarget,
    long appendedBytes,
    long minTargetBytes,
    long maxTargetBytes,
    long leaseExpiryNanos,
    boolean hasCapacity,
    long recordHeapBytes,
    boolean isBucketFailing,
    boolean defersCheckpoints) {}
