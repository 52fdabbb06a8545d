package dev.tenure.core.cluster;

import dev.tenure.core.bucket.BucketClient;
import dev.tenure.core.peer.Messenger;
import dev.tenure.core.port.Disk;
import dev.tenure.core.port.EventRecorder;
import dev.tenure.core.port.Scheduler;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * What the layers above the cluster share.
 *
 * @param objectBucket for requests that a client waits for; slow ones are hedged
 * @param backgroundBucket for checkpoints, drains and deletions
 */
public record NodeContext(
    UUID clusterId,
    Scheduler scheduler,
    RandomGenerator random,
    EventRecorder events,
    Messenger messenger,
    Cluster cluster,
    BucketClient objectBucket,
    BucketClient backgroundBucket,
    Disk imageDisk) {}
